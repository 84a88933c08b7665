#include "store/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

namespace laggard::store {
namespace {

constexpr size_t kMostListed = 10'000;
// Time lost waiting for a tick is made up, so the pace holds even when reads are small.
constexpr net::Time kMostCredit = std::chrono::milliseconds(100);
// A run's files cost about so much to open, so many small runs are read no faster than a large one.
constexpr uint64_t kBytesForARun = 64 << 10;

struct Checked {
  Mark intact;
  bool state_is_whole = true;
};

}  // namespace

Scrubber::Scrubber(Context& context, Replicas& replicas)
    : context_(context),
      replicas_(replicas),
      fetcher_(context.io, context.directory, context.options.index) {}

void Scrubber::on_tick() {
  fetcher_.on_tick();
  advance();
}

net::Time Scrubber::idle_until() const {
  if (step_ == Step::kOnDisk) return net::kNoDeadline;
  return step_ == Step::kWaiting ? resume_at_ : net::kAtOnce;
}

bool Scrubber::on_data(const net::Address& from, Data& data) {
  return fetcher_.on_data(from, data);
}

void Scrubber::advance() {
  if (step_ == Step::kFetching && !fetcher_.busy()) skip_damage();
  if (step_ != Step::kWaiting || context_.io.now() < resume_at_) return;
  if (!run_.empty() &&
      (replicas_.at(run_).is_being_removed() ||
       replicas_.at(run_).state().committed().origin() != origin_)) {  // Set aside or removed.
    std::erase_if(damaged_, [this](const auto& damage) { return damage.first == run_; });
    end_ = 0;
  }
  if (cursor_.bytes() >= end_) next_run();
  if (cursor_.bytes() < end_) check(replicas_.at(run_));
}

void Scrubber::next_run() {
  auto next = replicas_.all().upper_bound(run_);
  while (next != replicas_.all().end() && next->second->is_being_removed()) ++next;
  const bool pass_is_over = next == replicas_.all().end();
  run_ = pass_is_over ? "" : next->first;
  cursor_.Clear();
  end_ = pass_is_over ? 0 : next->second->state().committed().bytes();
  origin_ = pass_is_over ? 0 : next->second->state().committed().origin();
  if (!pass_is_over) fetcher_.keep_to(next->second->state().committed());
  if (pass_is_over) resume_at_ = context_.io.now() + context_.options.scrub_pause;
}

void Scrubber::move_to(const Mark& mark) {
  damaged_.erase(damaged_.lower_bound({run_, cursor_.bytes()}),
                 damaged_.lower_bound({run_, mark.bytes()}));
  cursor_ = mark;
}

void Scrubber::check(Replica& replica) {
  step_ = Step::kOnDisk;
  auto checked = std::make_shared<Checked>(Checked{cursor_});
  // After a repair that failed, a damaged record may read well and yet not be on the disk.
  const auto known = damaged_.lower_bound({run_, cursor_.bytes()});
  const uint64_t end = known != damaged_.end() && known->first == run_ ? known->second : end_;
  context_.read(
      [&files = replica.files(), checked, end, most_bytes = context_.options.piece_bytes] {
        const uint64_t offset = checked->intact.bytes();
        if (offset == 0) checked->state_is_whole = files.state_is_whole();
        files.evict(offset, most_bytes);
        checked->intact = extend(checked->intact, files.read_records(offset, end, most_bytes));
      },
      [this, &replica, checked](bool) {
        if (replica.is_being_removed()) {
          step_ = Step::kWaiting;
          return;
        }
        if (!checked->state_is_whole) replica.rewrite_state();
        if (checked->intact == cursor_) return fetch_repair();
        const uint64_t bytes =
            checked->intact.bytes() - cursor_.bytes() + (cursor_.bytes() == 0 ? kBytesForARun : 0);
        resume_at_ = std::max(resume_at_, context_.io.now() - kMostCredit) +
                     net::Time(bytes * 1'000'000'000 / context_.options.scrub_bytes_per_second);
        move_to(checked->intact);
        step_ = Step::kWaiting;
        advance();
      });
}

void Scrubber::fetch_repair() {
  if (damaged_.size() < kMostListed && damaged_.emplace(run_, cursor_.bytes()).second) {
    spdlog::warn("store {}: record {} of run {} is damaged", context_.options.index,
                 cursor_.records(), run_);
  }
  step_ = Step::kFetching;
  const Read read = read_request(run_, Read::RECORDS, cursor_.bytes(), cursor_.bytes() + 1);
  fetcher_.fetch(read, [this](std::string& record) {
    const Mark after = extend(cursor_, record);
    if (after.records() != cursor_.records() + 1 || after.last_bytes() != record.size()) {
      return false;
    }
    repair(std::move(record), after);
    return true;
  });
}

void Scrubber::repair(std::string record, const Mark& after) {
  step_ = Step::kOnDisk;
  context_.write([&files = replicas_.at(run_).files(), offset = cursor_.bytes(),
                  record = std::move(record)] { files.repair(offset, record); },
                 [this, after](bool saved) {
                   // The log may have been deleted just before, and is then there again.
                   if (Replica& replica = replicas_.at(run_); replica.is_being_removed())
                     replica.rewrite_state();
                   if (saved) {
                     spdlog::info("store {}: repaired record {} of run {}", context_.options.index,
                                  cursor_.records(), run_);
                     ++repaired_;
                     move_to(after);
                   }
                   cursor_ = after;
                   step_ = Step::kWaiting;
                   if (saved) advance();
                 });
}

// No peer has the record just now. The next pass tries again.
void Scrubber::skip_damage() {
  step_ = Step::kOnDisk;
  auto header = std::make_shared<std::optional<format::RecordHeader>>();
  context_.read([&files = replicas_.at(run_).files(), offset = cursor_.bytes(),
                 header] { *header = files.header_at(offset); },
                [this, header](bool) {
                  if (*header && follows(cursor_, **header)) {
                    cursor_ = mark_after(cursor_, **header);
                  } else {
                    end_ = 0;
                  }
                  step_ = Step::kWaiting;
                });
}

}  // namespace laggard::store
