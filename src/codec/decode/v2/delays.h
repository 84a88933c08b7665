// What the decoded clocks do not know. Each rank's work in each phase is off by an unknown delay. A
// rank that waits takes over the delays of the rank that it waits for, so many waits share one.
// What a wait's symbols reveal is shared out among its delays, as by a Kalman filter without
// covariances, and improves the predictions that follow. One object belongs to one thread.
#pragma once

#include <utility>
#include <vector>

#include "codec/decode/v2/strips.h"

namespace laggard::codec {

struct DelayTerm {
  uint32_t delay = 0;  // Delay 0 is always zero.
  float weight = 0;
};
// Two delays that the clock took over, and its own of this phase.
using ClockError = std::array<DelayTerm, 3>;

// The error of one clock less that of another.
struct WaitError {
  std::array<DelayTerm, 6> terms;
  float variance = 0;  // In squared nanoseconds, like all here.
};

class Delays {
 public:
  // No delay has a variance or an estimate yet. Clock number `clocks` has no error.
  void begin_era(uint32_t clocks, size_t strip_length) {
    clocks_ = clocks;
    length_ = strip_length;
    delays_.assign(1, {});
    errors_.resize(clocks + 1);
    next_errors_.resize(clocks + 1);
    errors_[clocks] = next_errors_[clocks] = {};
    estimated_.clear();
    begin_handing_on();
    end_handing_on();
    for (uint32_t clock = 0; clock < clocks; ++clock) fade(clock, 0);
  }

  const ClockError& error(uint32_t clock) const { return errors_[clock]; }
  float& own_variance(uint32_t clock) { return delays_[first_own_ + clock].variance; }
  // The clock keeps only this share of what it took over. With zero it need not have been handed
  // any.
  void fade(uint32_t clock, float share) {
    const auto faded = [=](DelayTerm term) {
      return share == 0 ? DelayTerm{} : DelayTerm{term.delay, term.weight * share};
    };
    errors_[clock] = {faded(errors_[clock][0]), faded(errors_[clock][1]), {first_own_ + clock, 1}};
  }

  WaitError difference(uint32_t late, uint32_t early) const {
    const ClockError& plus = errors_[late];
    const ClockError& minus = errors_[early];
    WaitError wait{{plus[0], plus[1], plus[2], minus[0], minus[1], minus[2]}};
    const auto cancel = [&](DelayTerm& a, DelayTerm& b) {
      const float shared = b.weight * static_cast<float>(a.delay == b.delay);
      a.weight -= shared;
      b.weight -= shared;
    };
    auto& [a, b, c, d, e, f] = wait.terms;
    cancel(a, d);
    cancel(a, e);
    cancel(b, d);
    cancel(b, e);
    cancel(c, f);
    for (DelayTerm* term : {&d, &e, &f}) term->weight = -term->weight;
    for (const DelayTerm term : wait.terms) wait.variance += variance_of(term);
    return wait;
  }

  template <size_t kCount>
  void add_estimate(const std::array<DelayTerm, kCount>& terms, float* strip) const {
    std::array<const float*, kCount> estimates;
    for (size_t i = 0; i < kCount; ++i)
      estimates[i] = &estimates_[delays_[terms[i].delay].estimate][0];
    for_strip(length_, [=](size_t lane) {
      float sum = strip[lane];
#pragma GCC unroll 6
      for (size_t i = 0; i < kCount; ++i) sum += terms[i].weight * estimates[i][lane];
      strip[lane] = sum;
    });
  }

  // The wait was off by `surprises`. `precision` is the reciprocal of their variance.
  void learn(const WaitError& wait, float precision, const Strip& surprises) {
    for (const DelayTerm term : wait.terms) {
      Delay& delay = delays_[term.delay];
      const float gain = term.weight * delay.variance * precision;
      if (!(gain * term.weight > kLeastShare)) continue;
      const float* const before = &estimates_[delay.estimate][0];
      if (delay.estimate == 0) {
        delay.estimate = estimated_.size() + 1;
        estimated_.push_back(term.delay);
      }
      for_strip(length_, [&, after = &estimates_[delay.estimate][0]](size_t lane) {
        after[lane] = before[lane] + gain * surprises[lane];
      });
    }
  }

  // The wait has been seen with this precision, so its delays are less uncertain.
  void narrow(const WaitError& wait, float precision) {
    for (const DelayTerm term : wait.terms) {
      delays_[term.delay].variance *= 1 - variance_of(term) * precision;
    }
  }

  // Between these two, each clock gets its error for the next phase. The estimates are then
  // forgotten, so the caller adds them to the clocks.
  void begin_handing_on() {
    first_own_ = delays_.size();
    delays_.resize(first_own_ + clocks_);
  }
  void end_handing_on() {
    std::swap(errors_, next_errors_);
    for (const uint32_t delay : estimated_) delays_[delay].estimate = 0;
    estimated_.clear();
    estimates_.reshape(1 + 3 * clocks_, length_);
    std::ranges::fill(estimates_[0], 0);
  }
  // Of the two delays that `from` took over, the smaller becomes part of the new one.
  void hand_on(uint32_t from, uint32_t to) {
    const ClockError& error = errors_[from];
    const float first = variance_of(error[0]);
    const float second = variance_of(error[1]);
    next_errors_[to] = {error[first < second], error[2], {first_own_ + to, 1}};
    own_variance(to) = lesser(first, second);
  }

 private:
  // A delay that explains less of a surprise is not worth an estimate.
  static constexpr float kLeastShare = 0.03F;

  struct Delay {
    float variance = 0;
    uint32_t estimate = 0;  // Which strip holds it. The first is all zeros.
  };

  float variance_of(DelayTerm term) const {
    return term.weight * term.weight * delays_[term.delay].variance;
  }

  uint32_t clocks_ = 0;
  size_t length_ = 0;
  std::vector<Delay> delays_;
  uint32_t first_own_ = 0;  // Of the newest phase.
  std::vector<ClockError> errors_, next_errors_;
  Lines estimates_;
  std::vector<uint32_t> estimated_;
};

}  // namespace laggard::codec
