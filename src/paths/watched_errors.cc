// The part of a WatchedProcess that states how far each function's time may be off.

#include <algorithm>
#include <cmath>

#include "paths/watched_process.h"

namespace laggard::paths {
namespace {

// A process's period is longer than the host's by its spread, and by its queueing for a core.
constexpr double kMostThinPeriods = 8;

}  // namespace

// The samples of usual visits are counted look by look. But their rows go by the spell's last
// split.
void WatchedProcess::count_error(const Spell& spell, Uncertainty& uncertainty) {
  uncertainty.add(spell.span.meter, *spell.split, spell.ns,
                  spell.is_one_visit ? spell.evidence.expected + spell.evidence.behind : INFINITY,
                  spell.unexplained, names_);
  uncertainty.add_late(*spell.split, spell.ns, names_);
  if (!spell.is_one_visit) return;
  Booking booking{spell.ns};
  booking.allow(shares_by_function(*spell.split, names_));
  uncertainty.add_booked(booking);
}

// The spells that it overlaps count by their lengths.
ByName WatchedProcess::shares_of(const Span& span) {
  ByName shares;
  double left = 1;
  const auto add = [&](const Split& split, double weight) {
    for (const auto& [name, share] : shares_by_function(split, names_))
      shares[name] += weight * share;
    left -= weight;
  };
  for (const Spell& spell : profile_.unsettled()) {
    const Span both{span.meter, std::max(span.begin_ns, spell.span.begin_ns),
                    std::min(span.end_ns, spell.span.end_ns)};
    if (!spell.is_one_visit && spell.span.meter == span.meter && both.ns() > 0)
      add(*spell.split, both.ns() / span.ns());
  }
  if (left > 0) add(*naming_.meters[span.meter].split, left);
  return shares;
}

// A row goes by the split that holds when it is sent, which may be that of any look until then.
void WatchedProcess::follow_unsent() {
  std::erase_if(unsent_, [&](Unsent& time) {
    if (has_news_ || time.booking.shares.empty()) time.booking.allow(shares_of(time.span));
    const bool is_sent = time.span.end_ns <= std::max(good_through_ns_, looked_ns_ - kSettlingNs);
    if (is_sent) uncertainty_.add_booked(time.booking);
    return is_sent;
  });
  if (doubt_ < kLeastDoubt) good_through_ns_ = looked_ns_;
}

void WatchedProcess::state_errors() {
  uncertainty_.set_longest_period(kMostThinPeriods * static_cast<double>(host_.thin_period_ns));
  const auto is_divided = [](const Use& use) {
    return !use.is_call() && use.purpose.within == kNoRegion;
  };
  for (size_t meter = 0; meter < named_.size(); ++meter) {
    const Use& use = profile_.uses()[meter];
    if (!is_divided(use)) continue;
    uncertainty_.add(meter, *naming_.meters[meter].split, use.recent_ns,
                     samples_a_ns_ * use.recent_ns, named_[meter].doubt.unexplained, names_);
    if (use.recent_ns > 0)
      unsent_.push_back(
          {{static_cast<uint16_t>(meter), profile_.credited_before_ns(), profile_.credited_ns()},
           {use.recent_ns}});
  }
  follow_unsent();
  if (!has_news_) return;
  Uncertainty so_far = uncertainty_;
  for (const Unsent& time : unsent_) so_far.add_booked(time.booking);
  for (const Spell& spell : profile_.unsettled()) count_error(spell, so_far);
  for (size_t meter = 0; meter < named_.size(); ++meter) {
    const Use& use = profile_.uses()[meter];
    if (is_divided(use)) so_far.add_late(*naming_.meters[meter].split, use.present.ns, names_);
  }
  so_far.report(names_, profile_.sampled());
}

}  // namespace laggard::paths
