#include "paths/other_threads.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace laggard::paths {
namespace {

constexpr double kRecentNs = 3e9;
// An overlap that is known to within this share of the time needs no more.
constexpr double kCloseEnough = 0.02;
// It takes so many samples, and that share of them, to show a spin.
constexpr double kFewestIdleSamples = 3;
constexpr double kLeastIdleShare = 0.75;
constexpr double kSamplesKept = 30;

using Slot = OtherThreads::Slot;

double least_of(const Slot& slot) {
  return std::max(slot.others_waited_ns + slot.least_asleep_ns - slot.ns, 0.0);
}
double most_of(const Slot& slot) {
  return std::max(std::min(slot.others_waited_ns, slot.ns - slot.least_awake_ns), least_of(slot));
}

}  // namespace

// Without a peek, the waiting that is in doubt is taken to be like the rest. With no rest it is
// taken to overlap, since threads mostly sleep for each other.
std::vector<double> OtherThreads::behind_ns(const Interval& interval) {
  const auto& [wall_ns, outside_ns, asleep_ns, slots, pool_ns] = interval;
  double waited_ns = 0;
  double least_of_slots = 0;
  double most_of_slots = 0;
  for (const Slot& slot : slots) {
    waited_ns += slot.others_waited_ns;
    least_of_slots += least_of(slot);
    most_of_slots += most_of(slot);
  }
  const double most_ns = std::max(std::min({most_of_slots, asleep_ns, outside_ns}), 0.0);
  const double least_ns = std::clamp(
      std::max(least_of_slots, waited_ns + asleep_ns - wall_ns) - (wall_ns - outside_ns) - pool_ns,
      0.0, most_ns);
  const double share =
      peeks_ >= 1 ? peeks_asleep_ / peeks_
                  : (least_of_slots + 1) / (waited_ns - most_of_slots + least_of_slots + 1);
  const double all_ns =
      std::clamp(share * waited_ns - (peeks_ >= 1 ? 0 : pool_ns), least_ns, most_ns);
  open_ns_ = most_ns - least_ns;
  needs_peeks_ = open_ns_ > kCloseEnough * wall_ns;
  const double kept = std::exp(-wall_ns / kRecentNs);
  peeks_ *= kept;
  peeks_asleep_ *= kept;

  const double of_least = std::min(all_ns / (least_of_slots + 1), 1.0);
  const double of_rest =
      std::max(all_ns - least_of_slots, 0.0) / (most_of_slots - least_of_slots + 1);
  std::vector<double> behind;
  behind.reserve(slots.size());
  for (const Slot& slot : slots)
    behind.push_back(of_least * least_of(slot) + of_rest * (most_of(slot) - least_of(slot)));
  return behind;
}

void OtherThreads::note_peek(bool none_worked) {
  ++peeks_;
  peeks_asleep_ += none_worked ? 1 : 0;
}

// A sample lies in a wait with the chance of its slot's share of waiting, and counts for that.
void OtherThreads::IdleSamples::note(const Slot& slot, bool was_idle) {
  const double share = slot.others_waited_ns / (slot.ns + 1);
  const double kept = 1 - share / kSamplesKept;
  came = kept * came + (was_idle ? share : 0);
  due = kept * due + share * share;
}

bool OtherThreads::IdleSamples::show_spin() const {
  return came >= std::max(kFewestIdleSamples, kLeastIdleShare * due);
}

bool OtherThreads::works_through_some() const {
  return kLeastIdleShare * own_.due >= kFewestIdleSamples && !spins();
}

double OtherThreads::take_spin_for_sleep(std::vector<Slot>& slots) const {
  double spun_ns = 0;
  for (Slot& slot : std::span(slots).first(spins() ? slots.size() : 0)) {
    const double ns = std::clamp(slot.others_waited_ns - slot.least_asleep_ns, 0.0,
                                 std::max(slot.least_awake_ns, 0.0));
    slot.least_awake_ns -= ns;
    slot.least_asleep_ns += ns;
    spun_ns += ns;
  }
  return spun_ns;
}

void spread_wait(double waited_ns, size_t first, size_t last, std::vector<Slot>& slots) {
  const auto fill = [&](Slot& slot, double most_ns) {
    const double ns =
        std::max(std::min({waited_ns, most_ns, slot.ns - slot.others_waited_ns}), 0.0);
    slot.others_waited_ns += ns;
    waited_ns -= ns;
  };
  double before_ns = 0;
  for (size_t slot = first; slot < last; ++slot) before_ns += slots[slot].ns;
  if (first == 0) {
    const double share = waited_ns / (before_ns + slots[last].ns);
    for (size_t slot = 0; slot <= last; ++slot) fill(slots[slot], share * slots[slot].ns);
    return;
  }
  const bool ran_before = waited_ns >= before_ns - 1;
  fill(slots[last], ran_before ? waited_ns - before_ns : waited_ns);
  for (size_t slot = last; slot-- > 0 && waited_ns >= 1;) fill(slots[slot], waited_ns);
}

// A loop of naps is one sleep, as long as it stays in one region.
void forget_unanswered(bool may_be_answered, std::vector<Slot>& slots) {
  std::optional<uint16_t> sleeps_in;
  bool has_woken = false;  // Between this slot and the answer.
  for (size_t number = slots.size(); number-- > 0;) {
    Slot& slot = slots[number];
    may_be_answered |= slot.has_answer;
    if (slot.has_answer || !sleeps_in) {
      sleeps_in = slot.region;
      has_woken = false;
    } else {
      const bool is_elsewhere = slot.region && slot.region != sleeps_in;
      if (is_elsewhere && (has_woken || slot.least_awake_ns == 0)) {
        slot.others_waited_ns = 0;
      } else if (is_elsewhere) {
        slot.region = sleeps_in;  // The sleep began in this slot, after its mark.
      }
      has_woken |= slot.least_awake_ns > 0;
    }
    if (!may_be_answered) slot.others_waited_ns = 0;
    if (!slot.has_answer && 2 * slot.least_awake_ns > slot.ns) may_be_answered = false;
  }
}

std::optional<bool> wakes_at_answers(const std::vector<Slot>& slots) {
  constexpr size_t kSlotsToWake = 8;  // It may have to queue for a core.
  int at_once = 0;
  int later = 0;
  size_t answered = 0;
  for (size_t number = 1; number < slots.size(); ++number) {
    const auto is_awake = [&](size_t of) { return 2 * slots[of].least_awake_ns > slots[of].ns; };
    if (slots[number].has_answer) answered = number;
    if (!is_awake(number)) continue;
    if (answered > 0 && !is_awake(number - 1))
      ++(number - answered <= kSlotsToWake ? at_once : later);
    answered = 0;
  }
  return at_once + later > 0 ? std::optional(at_once > later) : std::nullopt;
}

void extend_regions(std::vector<Slot>& slots) {
  std::optional<uint16_t> region;
  for (size_t number = slots.size(); number-- > 0;) {
    Slot& slot = slots[number];
    if (slot.region) {
      region = slot.region;
    } else {
      slot.region = region;
      if (slot.least_awake_ns > 0) region.reset();
    }
  }
}

}  // namespace laggard::paths
