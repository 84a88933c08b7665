#include "dense_polls.h"

#include "address.h"
#include "recorder/library/warm_up.h"

namespace laggard::mpi {
namespace {

// A timed poll takes up to 0.5% of this.
constexpr int64_t kDensePeriodNs = 16'000;
// It must make even the longest round of dense polls clearly longer.
constexpr int64_t kDelayNs = 4'000;
// A loop's own call and test take less than this.
constexpr int64_t kLeastWorkNs = 10;
// A lease lasts so many times as long as its trial did, within these limits. A loop that waits
// loses nothing to a trial, and may soon have work again.
constexpr int64_t kTrialsOfLease = 4000;
constexpr int64_t kTrialsOfTimedLease = 400;
constexpr int64_t kShortestLeaseNs = 10'000'000;
constexpr int64_t kLongestLeaseNs = 4'000'000'000;
// All polls take the long way amid a trial. So one that began at a poll which the loop seldom makes
// is given up, and that poll stays timed.
constexpr int64_t kFirstPatience = 256;
constexpr int64_t kPatienceOfRound = 8;

// A mean, since a counter may move in steps of 10 ns.
int64_t ticks_of_reading() {
  constexpr int kReadings = 32;
  int64_t least = INT64_MAX;
  for (int round = 0; round < 8; ++round) {
    const int64_t begin = fenced_ticks();
    for (int reading = 1; reading < kReadings; ++reading) fenced_ticks();
    least = std::min(least, (fenced_ticks() - begin) / kReadings);
  }
  return least;
}

}  // namespace

DensePolls::DensePolls(TickRate rate, const OwnStack& stack)
    : dense_period_(rate.to_ticks(kDensePeriodNs)),
      rate_(rate),
      stack_(stack),
      bare_gap_(2 * ticks_of_reading() + rate.to_ticks(kLeastWorkNs)) {
  find_callers_of_gates();
}

void DensePolls::begin_trial(uint16_t site, uint8_t call, uint64_t pc, int64_t now) {
  tried_site_ = site;
  patience_ = kFirstPatience;
  tried_pc_ = pc;
  tried_since_ = now;
  tried_calls_ = 0;
  for (uint16_t& site : tried_sites_) store_in_loop(site, paths::kNoSite);
  trial_.begin();
  probe_gates(PollCalls{1} << call);
}

void DensePolls::end_trial() {
  if (std::exchange(tried_pc_, 0) != 0) close_gates();
}

// A sanitizer in the program has guard zones on the stack, and a coroutine's may end anywhere.
[[gnu::no_sanitize_address]] void DensePolls::observe(const paths::Call& poll, uint16_t site,
                                                      int64_t now) {
  if (credit_ < price() / 2) return end_trial();
  tried_calls_ |= PollCalls{1} << poll.number;
  if (site != paths::kNoSite) tried_sites_[site % kLeases] = site;
  if (poll.caller.pc != tried_pc_) {
    if (--patience_ > 0) return;
    lease_of(tried_site_) = {now + rate_.to_ticks(kLongestLeaseNs), 0, tried_site_};
    return end_trial();
  }
  patience_ += kPatienceOfRound;

  LoopTrial::State state;
  uint64_t* word = std::ranges::copy(laggard_probed.words, state.data()).out;
  for (uint64_t place = poll.caller.sp; word != state.data() + state.size(); place += sizeof *word)
    *word++ = stack_.holds(place) ? *pointer_at<const volatile uint64_t>(place) : 0;
  if (const auto verdict = trial_.observe(state, laggard_probed.ticks - returned_at_ > bare_gap_)) {
    give_leases(*verdict, now);
    return end_trial();
  }
  const int64_t until = now + (trial_.wants_delay() ? rate_.to_ticks(kDelayNs) : 0);
  while (fenced_ticks() < until) {
  }
}

void DensePolls::give_leases(LoopTrial::Verdict verdict, int64_t now) {
  const int64_t trials =
      verdict == LoopTrial::Verdict::kWaits ? kTrialsOfTimedLease : kTrialsOfLease;
  const int64_t until =
      now + std::clamp(trials * (now - tried_since_), rate_.to_ticks(kShortestLeaseNs),
                       rate_.to_ticks(kLongestLeaseNs));
  for (const uint16_t site : tried_sites_) {
    if (site != paths::kNoSite) lease_of(site) = {until, tried_calls_, site, verdict};
  }
}

}  // namespace laggard::mpi
