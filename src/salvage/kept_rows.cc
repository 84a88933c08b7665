#include "salvage/kept_rows.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <tuple>

#include "format/file.h"
#include "model/error.h"
#include "model/life.h"
#include "salvage/old/converter.h"

namespace laggard::salvage {
namespace {

namespace fs = std::filesystem;
using segment::Segment;

// Further segments that are no files go into a temporary one.
constexpr uint64_t kMostBytesInMemory = uint64_t{1} << 30;

bool is_own(const fs::path& folder) {
  struct stat status = {};
  return stat(folder.c_str(), &status) == 0 && status.st_uid == geteuid();
}

// A host may have sealed a rank while it ran, and again after its end.
auto worth_of(const KeptRows::Process& kept) {
  const segment::stored::Process& process = kept.stored();
  return std::tuple(process.life().has_end(), kept.doubt.empty(), process.own_steps(),
                    process.end_ns());
}

}  // namespace

// Those that are still being written have a dot in front.
std::vector<fs::path> hosts_in(std::vector<fs::path> folders) {
  if (std::ranges::any_of(folders, is_own)) std::erase_if(folders, std::not_fn(is_own));
  std::vector<fs::path> hosts;
  for (const fs::path& rows : folders) {
    std::error_code absent;
    if (fs::is_regular_file(rows, absent)) hosts.push_back(rows);
    for (const fs::directory_entry& entry : fs::directory_iterator(rows, absent)) {
      if (!entry.path().filename().string().starts_with('.')) hosts.push_back(entry);
    }
  }
  std::ranges::sort(hosts);
  return hosts;
}

KeptRows::KeptRows(const std::vector<fs::path>& folders) {
  std::vector<fs::path> old_hosts;
  for (const fs::path& host : hosts_in(folders)) {
    if (fs::is_directory(host)) {
      old_hosts.push_back(host);
      continue;
    }
    Segment::Shared segment;
    try {
      segment = Segment::of_file(host);
    } catch (const Error&) {
      continue;
    }
    add(segment, host);
  }
  old::convert(old_hosts,
               [this](const fs::path& host, std::string bytes, const std::string& doubt) {
                 add(hold(std::move(bytes)), host, doubt);
               });
}

void KeptRows::belong_to(const std::string& run, const std::string& identity) {
  run_ = run;
  if (identity.empty()) return;
  if (!identity_.empty() && identity_ != identity)
    throw Error("the rows in {} are those of another run", identified_by_);
  identity_ = identity;
}

void KeptRows::add(const Segment::Shared& segment, const std::string& where,
                   const std::string& doubt) {
  const segment::stored::Origin& origin = segment->origin();
  if (identity_.empty()) {
    identity_ = origin.identity();
    identified_by_ = where;
  } else if (!origin.identity().empty() && origin.identity() != identity_) {
    throw Error("{} and {} hold the rows of different runs", identified_by_, where);
  }
  if (run_.empty()) run_ = origin.run();
  if (settings_.empty()) settings_.assign(origin.settings().begin(), origin.settings().end());
  if (ranks_ != 0 && segment->head().ranks() != ranks_) return;
  for (size_t place = 0; const segment::stored::Process& process : segment->head().processes()) {
    Process kept{segment, place++, doubt};
    const Segment::Soundness soundness = segment->check(kept.place);
    if (soundness == Segment::Soundness::kCutShort) continue;
    if (soundness == Segment::Soundness::kDamaged) {
      kept.doubt =
          fmt::format("{} is damaged, so some steps are gaps; copy that file again", where);
    }
    ranks_ = segment->head().ranks();
    if (process.has_freed()) {
      const Mark so_far = freed_.value_or(Mark{});
      freed_ = {std::max(so_far.own_steps, process.freed().own_steps()),
                std::max(so_far.ns, process.freed().ns())};
    }
    const auto [known, is_new] = processes_.emplace(process.life().rank(), kept);
    if (!is_new && worth_of(kept) > worth_of(known->second)) known->second = kept;
  }
}

void KeptRows::add_from_store(const Segment::Shared& segment, const std::string& where) {
  const std::string& identity = segment->origin().identity();
  if (identity.empty() || identity_.empty() || identity == identity_) add(segment, where);
}

Segment::Shared KeptRows::hold(std::string bytes) {
  const uint64_t size = bytes.size();
  if ((held_bytes_ += size) <= kMostBytesInMemory)
    return Segment::of_bytes(std::make_shared<const std::string>(std::move(bytes)));
  if (!spill_) {
    FILE* const file = std::tmpfile();
    if (file == nullptr) format::fail_to("create", "a temporary file");
    spill_.reset(file, std::fclose);
  }
  const auto file = std::make_shared<format::File>(dup(fileno(spill_.get())), "a temporary file");
  const uint64_t start = file->size();
  file->write(start, bytes);
  const auto read = [spill = spill_, start, size](uint64_t offset, uint64_t count) {
    const format::File own(dup(fileno(spill.get())), "a temporary file");
    return own.read(start + offset, std::min(count, size - std::min(size, offset)));
  };
  return std::make_shared<const Segment>(read, size);
}

bool KeptRows::has_ends_of(RankRange ranks) const {
  const auto is_final = [](const auto& entry) {
    return entry.second.stored().life().has_end() && entry.second.doubt.empty();
  };
  return std::count_if(processes_.lower_bound(ranks.first), processes_.lower_bound(ranks.end()),
                       is_final) == ranks.count;
}

std::string KeptRows::doubt() const {
  for (const auto& [rank, kept] : processes_) {
    if (!kept.doubt.empty()) return kept.doubt;
  }
  return {};
}

bool KeptRows::have_freed_past(const Schedule& schedule, uint64_t step) const {
  if (step == 0 || !freed_) return freed_.has_value();
  const Mark mark = schedule.mark_of(step);
  return schedule.by_clock() && mark.ns != 0 ? freed_->ns > mark.ns
                                             : freed_->own_steps > mark.own_steps;
}

}  // namespace laggard::salvage
