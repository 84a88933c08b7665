#include "store/session.h"

#include "format/log_source.h"
#include "model/error.h"
#include "model/text.h"
#include "store/proposer.h"
#include "store/remover.h"

namespace laggard::store {
namespace {

constexpr net::Time kQuorumTimeout = std::chrono::seconds(5);
constexpr net::Time kReadTimeout = std::chrono::minutes(10);  // Fetchers give up on silence sooner.
constexpr int kReadRounds = 3;

}  // namespace

bool Session::wait(net::Time timeout) {
  const auto is_done = [this] { return !reader_.busy(); };
  // This process may have stood still past the timeout, with answers that suffice by now.
  if (!loop_.run_until(reader_, is_done, timeout)) reader_.on_tick();
  return is_done();
}

// As the next root would. Stores whose root lives turn it down.
void Session::settle_last_vote() {
  Proposer proposer(loop_, reader_.directory().addresses(), run_);
  proposer.campaign();
  loop_.run_until(
      proposer, [&] { return proposer.role() == Proposer::Role::kLeading; }, 2 * kLease);
  proposer.resign();
  reader_.find_saved();
}

bool Session::is_receiving(net::Time since) {
  for (uint32_t store = 0; store < kStores; ++store) {
    if (loop_.receiving_at(reader_.directory().address(store)) >= since) return true;
  }
  return false;
}

const Mark& Session::find_saved(Stores needed) {
  reader_.find_saved();
  bool is_found = wait(kLease);
  if (!is_found && reader_.end_is_in_doubt() && needed == Stores::kTwo) settle_last_vote();
  is_found = is_found || wait(kQuorumTimeout - kLease);
  // Answers may be queued behind a piece that it no longer needs.
  for (net::Time since = loop_.now() - kQuorumTimeout; !is_found && is_receiving(since);) {
    since = loop_.now();
    is_found = wait(kQuorumTimeout);
  }
  if (reader_.removal()) throw Error("{}", removal_text(run_, *reader_.removal()));
  if (is_found || (needed == Stores::kAny && reader_.make_do())) return reader_.saved();
  std::vector<std::string> states;
  for (uint32_t store = 0; store < kStores; ++store) {
    const net::Address& address = reader_.directory().address(store);
    std::string state(reader_.answer_of(store));
    if (state.empty()) state = loop_.last_failure(address);
    if (state.empty()) state = "silent or recovering";
    states.push_back(fmt::format("{}: {}", printable(address), state));
  }
  throw format::Unanswered("cannot read run {} without two stores that hold it ({})", run_,
                           fmt::join(states, "; "));
}

void Session::read_records(const Mark& to, const TakeRecords& take) {
  for (Mark from; from.records() < to.records();) {
    const auto advance = [&](std::string_view records, const Mark& after) {
      take(records);
      from = after;
    };
    read(from.records(), [&](LogReader& reader) { reader.read_records(from, to, advance); });
  }
}

format::RecordHead Session::read_last_head(const Mark& saved) {
  format::RecordHead last;
  read(saved.records() - 1, [&](LogReader& reader) {
    reader.fetcher().fetch_head(run_, saved.bytes() - saved.last_bytes(),
                                [&](auto head) { last = std::move(head); });
  });
  return last;
}

void Session::read(uint64_t index, const std::function<void(LogReader&)>& start) {
  for (int round = 0; round < kReadRounds; ++round) {
    start(reader_);
    while (!wait(kReadTimeout) && is_receiving(loop_.now() - kQuorumTimeout)) continue;
    if (reader_.fetcher().result() == Fetcher::Result::kAccepted) return;
    if (reader_.may_be_removed()) find_saved();  // Which says so.
    if (reader_.fetcher().result() == Fetcher::Result::kDamaged) {
      throw Error("record {} of run {} is damaged on every store that answers", index, run_);
    }
  }
  throw format::Unanswered("no store that answers has record {} of run {}", index, run_);
}

}  // namespace laggard::store
