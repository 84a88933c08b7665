// Codes the offsets of open ranks in one wait and era, and places their outsiders. All of it is
// inline, so that it becomes part of the loop over the ranks. One coder belongs to one thread.
#pragma once

#include "codec/decode/v2/clocks.h"
#include "codec/decode/v2/outsider_guess.h"
#include "codec/decode/v2/wait_symbols.h"

namespace laggard::codec {

// What a phase keeps from era to era.
struct OutsiderModel {
  float work_variance = 0;     // Of a rank's delay in this phase.
  float earlier_variance = 0;  // Of its delays in the phases before.
  OutsiderGuess guess;
  std::vector<float> surprises;  // Of the guess, for each rank in the last era.
};

class OutsiderCoder {
 public:
  // `shifts_ns` are part of every prediction.
  OutsiderCoder(OutsiderModel& model, Clocks& clocks, WaitSymbols& symbols, const Strip& shifts_ns,
                Later later, float unit_ns, float step_ns)
      : model_(model),
        clocks_(clocks),
        symbols_(symbols),
        shifts_ns_(shifts_ns),
        later_(later),
        unit_ns_(unit_ns),
        step_ns_(step_ns) {}

  // The offset of an open rank, which tells when its outsider arrives or that it is early. The
  // prediction is moved only if the outsider leads.
  int64_t code_offset(uint32_t rank, int64_t offset, float variance, Strip& predicted) {
    Strip arrival;  // Less the shift, so that a clock less this is a prediction.
    for_strip(length_, [&, own = clocks_.arrivals[rank]](size_t lane) {
      arrival[lane] = own[lane] - shifts_ns_[lane];
    });
    delays_.add_estimate(delays_.error(rank), arrival.data());
    const OutsiderGuess::Clues clues = clues_for(rank);
    OutsiderGuess& guess = model_.guess;
    const float guess_ns = guess.guess(clues) * unit_ns_;
    const float lead_ns = guess_ns - (predicted[usual_] + arrival[usual_] - clocks_.mean_ns);
    offset = symbols_.code_open_offset(
        offset, variance, {lead_ns / step_ns_, guess.deviation() * (unit_ns_ / step_ns_)});

    const auto steps = static_cast<float>(offset);
    const bool leads = offset > 0 && steps * steps > kOutsiderEvidence * variance;
    const float error = leads ? guess.saw(clues, (steps * step_ns_ - lead_ns) / unit_ns_)
                              : guess.missed(clues, (kUnseenLead * step_ns_ - lead_ns) / unit_ns_);
    note_surprise(rank, error);
    Strip outsider =
        place_outsider(rank, guess_ns + error * unit_ns_ - (leads ? kSoftLead * step_ns_ : 0));
    clocks_.ranks[rank].outsider_leads = leads;
    if (!leads) return offset;
    const float usual_ns = predicted[usual_] + steps * step_ns_;
    for_strip(length_, [&](size_t lane) {
      predicted[lane] = later_(predicted[lane], outsider[lane] - arrival[lane]);
    });
    for_strip(length_, [&, rest_ns = usual_ns - predicted[usual_]](size_t lane) {
      predicted[lane] += rest_ns;
    });
    return offset;
  }

 private:
  // An offset is put down to an outsider if its square is this many times its variance.
  static constexpr float kOutsiderEvidence = 2;
  // In steps: how late an outsider may be that is not seen, and how much of a seen one's lead is
  // due to the softness of its meeting.
  static constexpr float kUnseenLead = 0.5F;
  static constexpr float kSoftLead = 0.14F;
  // A surprise lasts: it keeps this much of those that were its clues, and the earlier ranks'
  // follows it at the second rate.
  static constexpr float kKeptSurprise = 0.15F;
  static constexpr float kEarlierRanksRate = 0.3F;
  // An outsider's own variance, from that of a rank's work and of the phases before.
  static constexpr float kOutsiderWork = 0.97F;
  static constexpr float kOutsiderStart = 2.8F;

  OutsiderGuess::Clues clues_for(uint32_t rank) const {
    const Clocks::Rank& own = clocks_.ranks[rank];
    const auto place = [&](float ns) { return (ns - clocks_.mean_ns) / unit_ns_; };
    return {1,
            place(own.outsider_started ? clocks_.outsider_starts[rank][usual_] : own.start_ns),
            place(own.start_ns),
            place(clocks_.arrivals[rank][usual_]),
            own.surprise_ns / unit_ns_,
            model_.surprises[rank],
            last_surprise_,
            earlier_surprises_};
  }

  void note_surprise(uint32_t rank, float error) {
    const float surprise =
        error + kKeptSurprise * (model_.surprises[rank] + last_surprise_ + earlier_surprises_);
    clocks_.ranks[rank].surprise_ns = surprise * unit_ns_;
    earlier_surprises_ += kEarlierRanksRate * (last_surprise_ - earlier_surprises_);
    model_.surprises[rank] = last_surprise_ = surprise;
  }

  // Makes the outsider usually arrive this long after the tile's mean, and in each window as its
  // start suggests. Returns its arrivals with the estimates of its delays.
  Strip place_outsider(uint32_t rank, float usual_ns) {
    const bool started = clocks_.ranks[rank].outsider_started;
    const float persistence = started ? model_.guess.persistence() : 0;
    const uint32_t clock = clocks_.outsider_of(rank);
    delays_.fade(clock, persistence);
    delays_.own_variance(clock) =
        kOutsiderWork * model_.work_variance +
        kOutsiderStart * (1 - persistence * persistence) * model_.earlier_variance;
    Strip whole;
    for_strip(length_, [&](size_t lane) { whole[lane] = 0; });
    delays_.add_estimate(delays_.error(clock), whole.data());
    const ConstLine start = started ? clocks_.outsider_starts[rank] : clocks_.arrivals[rank];
    const float mean_ns = clocks_.mean_ns;
    const float steady_ns = usual_ns - persistence * (start[usual_] - mean_ns) - whole[usual_];
    for_strip(length_, [&, outsider = clocks_.outsider_arrivals[rank]](size_t lane) {
      outsider[lane] =
          mean_ns + persistence * (start[lane] - mean_ns) + steady_ns * clocks_.gains[lane];
      whole[lane] += outsider[lane];
    });
    return whole;
  }

  OutsiderModel& model_;
  Clocks& clocks_;
  Delays& delays_ = clocks_.delays;
  WaitSymbols& symbols_;
  const Strip& shifts_ns_;
  const size_t usual_ = clocks_.usual();
  const size_t length_ = clocks_.length();
  const Later later_;
  const float unit_ns_;
  const float step_ns_;
  float last_surprise_ = 0;
  float earlier_surprises_ = 0;
};

}  // namespace laggard::codec
