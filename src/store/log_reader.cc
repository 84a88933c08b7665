#include "store/log_reader.h"

#include <utility>

namespace laggard::store {
namespace {

constexpr net::Time kAskInterval = std::chrono::milliseconds(50);
// An end that two stores hold is one that every later reader finds, so they get nearly all of a
// client's patience.
constexpr net::Time kPatienceForTwo = std::chrono::seconds(4);

}  // namespace

LogReader::LogReader(net::Io& io, Directory directory, std::string run)
    : io_(io),
      run_(std::move(run)),
      directory_(std::move(directory)),
      quorum_(io, directory_, run_),
      fetcher_(io, directory_) {}

void LogReader::on_message(const net::Address& from, net::Service service, std::string_view bytes) {
  std::optional<Message> message = parse(bytes);
  if (service != net::Service::kStore || !message) return;
  if (message->has_data()) fetcher_.on_data(from, *message->mutable_data());
  may_be_removed_ |= message->status().state().has_removal();
  if (message->has_status() && finding_ && quorum_.on_status(message->status())) weigh_answers();
}

void LogReader::on_tick() {
  fetcher_.on_tick();
  if (!finding_) return;
  const std::optional<Status>& furthest = quorum_.furthest();
  const bool has_end = furthest && furthest->state().committed().ended();
  if (has_end) {
    candidate_ = furthest->state().committed();
    candidate_is_merged_ = furthest->ready();
  }
  if (!quorum_.removal() && candidate_ && candidate_->ended() && io_.now() >= one_will_do_at_) {
    found(*candidate_, furthest->index());
    return;
  }
  for (uint32_t store = 0; store < kStores; ++store) {
    if (quorum_.is_due(store, kAskInterval)) ask(store);
  }
}

void LogReader::find_saved() {
  finding_ = true;
  one_will_do_at_ = io_.now() + kPatienceForTwo;
  candidate_.reset();
  heard_two_ = end_is_in_doubt_ = false;
  quorum_.forget();
  ask_all();
}

bool LogReader::make_do() {
  const std::optional<Status>& furthest = quorum_.furthest();
  if (!furthest || quorum_.removal()) return false;
  found(furthest->state().committed(), furthest->index());
  return true;
}

void LogReader::ask_all() {
  for (uint32_t store = 0; store < kStores; ++store) ask(store);
}

void LogReader::ask(uint32_t store) {
  // A copy that is not merged may be that of a deleted run, which no store must take on.
  const std::optional<Status>& status = quorum_.status(store);
  const bool has_begun = status && status->state().committed().records() > 0;
  Ask ask;
  if (candidate_ && (candidate_is_merged_ || has_begun)) *ask.mutable_chosen() = *candidate_;
  quorum_.ask(store, ask);
}

void LogReader::weigh_removal() {
  if (!quorum_.two([](const Status& status) { return status.state().has_removal(); })) return;
  is_removed_ = heard_two_ = true;
  found({}, 0);
}

void LogReader::weigh_answers() {
  if (quorum_.removal()) return weigh_removal();
  const std::optional<Status>& furthest = quorum_.furthest();
  if (candidate_ && are_of_different_logs(*candidate_, furthest->state().committed()))
    candidate_.reset();
  const bool first_look = !candidate_;
  if (first_look) {
    const auto answers = quorum_.two([](const Status&) { return true; });
    if (!answers) return;
    candidate_ = furthest_commit(*answers);
    candidate_is_merged_ = true;
  }
  const auto holders = quorum_.two(
      [this](const Status& status) { return leads_to(*candidate_, status.state().committed()); });
  if (holders && !candidate_->ended() && weigh_votes_for_the_end()) return;
  if (holders) {
    heard_two_ = true;
    found(*candidate_, (*holders)[io_.random() % 2]->index());
  } else if (first_look) {
    ask_all();
  }
}

// Returns whether an end may have been chosen after the candidate.
bool LogReader::weigh_votes_for_the_end() {
  std::vector<const Status*> heard, voters;
  for (uint32_t store = 0; store < kStores; ++store) {
    const std::optional<Status>& status = quorum_.status(store);
    if (!status) continue;
    // The third answer may show that store's vote committed, which is not the lack of a vote.
    const Mark& committed = status->state().committed();
    if (committed.ended() && leads_to(*candidate_, committed)) return pass_on_end(committed);
    heard.push_back(&*status);
    const Mark& voted = status->state().vote().mark();
    if (voted.ended() && voted.records() == candidate_->records() + 1) voters.push_back(&*status);
  }
  end_is_in_doubt_ = voters.size() > (heard.size() == kStores ? 1 : 0);
  for (const Status* voter : voters) {
    const Vote& vote = voter->state().vote();
    if (quorum_.two([&](const Status& status) { return status.state().vote() == vote; }))
      return pass_on_end(vote.mark());
  }
  return end_is_in_doubt_;
}

bool LogReader::pass_on_end(const Mark& end) {
  candidate_ = end;
  end_is_in_doubt_ = false;
  ask_all();
  return true;
}

void LogReader::found(const Mark& saved, uint32_t holder) {
  finding_ = false;
  saved_ = saved;
  led_ = quorum_.two(&Status::led).has_value();
  may_lack_records_ =
      quorum_.any([](const Status& status) { return status.state().may_lack_records(); });
  fetcher_.keep_to(saved);
  fetcher_.prefer(holder);
}

std::string_view LogReader::answer_of(uint32_t store) const {
  const std::optional<Status>& status = quorum_.status(store);
  if (!status) return "";
  if (status->state().has_removal()) return "has removed it";
  const bool behind = candidate_ && !leads_to(*candidate_, status->state().committed());
  if (end_is_in_doubt_) return "answered, but cannot tell alone whether the run has ended";
  return behind ? "behind, and has not caught up" : "answered";
}

void LogReader::read_heads(const Mark& from, const Mark& to,
                           std::function<void(std::vector<format::RecordHead>, const Mark&)> take) {
  const auto accept = [from, to, take = std::move(take)](std::string& bytes) {
    std::vector<format::RecordHead> heads;
    Mark mark = from;
    std::string_view rest = bytes;
    while (auto head = take_head(rest)) {
      if (!follows(mark, head->header)) break;
      mark = mark_after(mark, head->header);
      heads.push_back(std::move(*head));
    }
    if (heads.empty() || !leads_to(mark, to)) return false;
    take(std::move(heads), mark);
    return true;
  };
  fetcher_.fetch(read_request(run_, Read::HEADS, from.bytes(), to.bytes()), accept);
}

void LogReader::read_records(const Mark& from, const Mark& to,
                             std::function<void(std::string_view, const Mark&)> take) {
  const auto accept = [from, to, take = std::move(take)](std::string& bytes) {
    const Mark mark = extend(from, bytes);
    if (mark == from || !leads_to(mark, to)) return false;
    take(std::string_view(bytes).substr(0, mark.bytes() - from.bytes()), mark);
    return true;
  };
  fetcher_.fetch(read_request(run_, Read::RECORDS, from.bytes(), to.bytes()), accept);
}

void LogReader::read_range(uint64_t offset, uint64_t bytes, uint64_t checksum,
                           std::function<void(std::string)> take) {
  const auto accept = [bytes, checksum, take = std::move(take)](std::string& data) {
    if (data.size() != bytes || format::checksum(data) != checksum) return false;
    take(std::move(data));
    return true;
  };
  fetcher_.fetch(read_request(run_, Read::RANGE, offset, offset + bytes), accept);
}

}  // namespace laggard::store
