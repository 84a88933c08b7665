#include "tree/root/block_manifest.h"

#include <algorithm>

#include "format/manifest.h"
#include "format/record.h"
#include "tree/census/count_census.h"
#include "tree/census/grouping.h"
#include "tree/census/opening.h"
#include "tree/census/region_census.h"
#include "tree/merge.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

using format::Gap;

// Fifty years. No clock that is wrong by more can overflow a sum.
constexpr int64_t kLongestNs = int64_t{50} * 365 * 24 * 3600 * 1'000'000'000;

// A copy against damage takes no more than one part in so many of its block's room.
constexpr uint64_t kRoomForACopy = 8;

// The least that a trace can hold.
constexpr int64_t kShortestStepNs = 1000;

// Zero for the one nameless group of single threads that a reader assumes. Names that only tell
// groups apart may change from block to block, and do not count.
uint32_t digest_of(format::Profiles profiles) {
  const auto& first = profiles.profiles(0);
  if (profiles.profiles_size() == 1 && first.group().empty() && first.threads() == 1) return 0;
  std::vector<std::string> names;
  for (format::Profiles::Profile& profile : *profiles.mutable_profiles()) {
    const size_t number = std::ranges::find(names, profile.group()) - names.begin();
    if (number == names.size()) names.push_back(profile.group());
    profile.set_group(std::to_string(number));
  }
  return static_cast<uint32_t>(format::checksum(profiles.SerializeAsString())) | 1;
}

// Ranks that are launched together begin within so long.
constexpr int64_t kLateStartNs = 1'000'000'000;

// A step ends when its last rank ends it. That moves on by no less than the shortest length that a
// rank measured, and no more than the longest, whatever happens to a host's calendar. So it is with
// the first tick too, which begins earlier for the ranks that were ahead. But once the slowest has
// finished, the others' steps may lie beside its last, and then end by `latest_end_ns`.
int64_t measured_length_ns(const wire::Census::Step& step, int64_t begin_ns, int64_t end_ns,
                           int64_t tick_ns, int64_t latest_end_ns) {
  const int64_t longest_ns = std::clamp<int64_t>(step.longest_ns(), 0, kMaxStepNs);
  if (longest_ns == tick_ns) return longest_ns;  // A process's last tick is cut short.
  const int64_t least_ns =
      std::min(step.shortest_ns(), std::max(latest_end_ns - begin_ns, kShortestStepNs));
  return std::clamp(end_ns - begin_ns, std::clamp<int64_t>(least_ns, 0, longest_ns), longest_ns);
}

// A rank's age says too little if it began late. Hosts' calendars that differ only say too much.
int64_t latest_end_ns(const wire::Census& census, const wire::Census::Step& step,
                      const format::Ledger& ledger) {
  if (!census.has_first_opened_ns()) return kLongestNs;
  const int64_t first_ns = first_opened_ns(census, ledger);
  const auto since_ns = static_cast<int64_t>(static_cast<uint64_t>(step.end_unix_ns()) - first_ns);
  return std::clamp<int64_t>(since_ns, 0, kLongestNs);
}

// Without the run's clock, only calendars tell steps that lie beside a finished rank's last from
// those of a late rank. So nothing does if they say that the ranks began far apart.
bool rests_on_unequal_calendars(const wire::Census& census) {
  return census.some_lack_clock() && census.some_gone() &&
         census.last_opened_ns() - kLateStartNs > census.first_opened_ns();
}

// The run's age at a step's end.
struct Age {
  int64_t least_ns = 0;
  int64_t most_ns = 0;
};

// It is no less than any rank's. The run's clock makes up for one that began late. Calendars are
// many clocks, and count only where they lie within that one's error, or some rank lacks it.
Age age_at(const wire::Census& census, const wire::Census::Step& step,
           const format::Ledger& ledger) {
  const int64_t own_ns = std::clamp<int64_t>(step.since_open_ns(), 0, kLongestNs);
  const int64_t by_calendars_ns = latest_end_ns(census, step, ledger);
  if (census.first_start_ns() <= 0 || step.end_ns() <= census.first_start_ns())
    return {own_ns, by_calendars_ns};
  const int64_t by_clock_ns = std::min(step.end_ns() - start_of_run(census, ledger), kLongestNs);
  constexpr int64_t kMsNs = 1'000'000, kUsualNs = kUsualClockErrorMs * kMsNs;
  if (census.some_lack_clock() || std::abs(by_calendars_ns - by_clock_ns) <= kUsualNs) {
    return {std::max(own_ns, std::min(by_clock_ns - kClocksAgree.count(), by_calendars_ns)),
            by_calendars_ns};
  }
  const int64_t least_ns = by_clock_ns - kUsualNs - ledger.clock_error_ms() * kMsNs;
  const int64_t most_ns =
      std::min(by_clock_ns + kUsualNs, by_calendars_ns >= least_ns ? by_calendars_ns : kLongestNs);
  return {std::max(own_ns, least_ns), std::max(own_ns, most_ns)};
}

}  // namespace

void add_gap(format::Block& block, StepRange steps, Gap::Cause cause, const wire::Ranks& lacking) {
  auto& gaps = *block.mutable_gaps();
  if (gaps.empty() || gaps.rbegin()->cause() != cause ||
      gaps.rbegin()->first_step() + gaps.rbegin()->steps() != steps.first) {
    gaps.Add()->set_first_step(steps.first);
  }
  Gap& gap = *gaps.rbegin();
  gap.set_cause(cause);
  gap.set_steps(gap.steps() + steps.count);

  std::vector<RankRange> ranges;
  for (const auto* list : {&gap.missing(), &lacking.ranges()}) {
    for (const format::RankRange& range : *list) ranges.push_back({range.first(), range.count()});
  }
  wire::Ranks all;
  for (const RankRange range : merged(std::move(ranges))) add_ranks(all, range);
  *gap.mutable_missing() = all.ranges();
  gap.set_more_missing(gap.more_missing() || lacking.more() || all.more());
}

size_t describe_gaps(const wire::Census& census, Gap::Cause cause_of_whole_steps,
                     format::Block& block) {
  size_t runs = 0;
  bool in_run = false;
  uint64_t step = block.first_step();
  for (const wire::Census::Step& found : census.steps()) {
    const Gap::Cause cause = found.lack() != Gap::UNKNOWN ? found.lack() : cause_of_whole_steps;
    if (cause != Gap::UNKNOWN) {
      add_gap(block, {step, 1}, cause, found.lacking());
    } else {
      runs += !in_run;
      block.set_unbalanced_calls(block.unbalanced_calls() + found.unbalanced_calls());
    }
    in_run = cause == Gap::UNKNOWN;
    ++step;
  }
  return runs;
}

void describe_processes(const format::Header& header, const wire::Census& census,
                        uint64_t room_bytes, format::Manifest& manifest) {
  format::Block& block = *manifest.mutable_block();
  format::Ledger& ledger = *manifest.mutable_ledger();
  describe_regions(census, block);
  describe_counts(census, block);
  *block.mutable_interference() = census.interference();
  block.set_more_interference(census.more_interference());
  block.set_scheduler_read(!census.scheduler_unread());

  // Later blocks depend on the groups and hosts, so each is stored again in the next block that can
  // afford it, and wherever the header is.
  const auto affords = [&](const std::string& copy) {
    return copy.size() <= room_bytes / kRoomForACopy;
  };
  const format::Profiles profiles = choose_groups(census, header.ranks());
  const uint32_t digest = digest_of(profiles);
  const bool changed = digest != ledger.profiles();
  if (digest != 0 && (changed || ledger.profiles_lack_copy() || manifest.has_header_copy())) {
    std::string packed = format::compress_profiles(profiles);
    if (changed || manifest.has_header_copy() || affords(packed))
      block.set_profiles(std::move(packed));
  }
  if (changed || !block.profiles().empty()) ledger.set_profiles_lack_copy(changed && digest != 0);
  ledger.set_profiles(digest);
  // A new leaf does not know the hosts of departed ranks whose agent has gone.
  const auto& hosts = census.placement().names();
  const bool is_partial = ledger.placement_saved() && std::ranges::count(hosts, "") > 0;
  if (!hosts.empty() && !header.no_hosts() && !is_partial) {
    std::string packed = format::compress_placement(census.placement());
    if (!ledger.placement_saved() || affords(packed)) {
      block.set_placement(std::move(packed));
      if (!census.origins().kinds().empty()) *block.mutable_origins() = census.origins();
      ledger.set_placement_lacks_copy(!ledger.placement_saved());
    }
  }
  ledger.set_placement_saved(true);
}

// Lengths that processes measured are added up. The processes' ages bridge gaps, and time the steps
// that none measured. The calendar only dates the run's start.
std::vector<format::StepTime> time_steps(const wire::Census& census, const format::Block& block,
                                         format::Ledger& ledger) {
  ledger.set_clock_error_ms(rests_on_unequal_calendars(census) ? kUnknownClockError
                                                               : clock_error_ms(census, ledger));
  std::vector<format::StepTime> times;
  const auto tick_ns = static_cast<int64_t>(block.tick_us()) * 1000;
  int64_t elapsed_ns = static_cast<int64_t>(ledger.elapsed_us()) * 1000;
  for (int i = 0; i < census.steps_size(); ++i) {
    const wire::Census::Step& found = census.steps(i);
    if (found.lack() != Gap::UNKNOWN) continue;
    const uint64_t step = block.first_step() + i, skipped = step - ledger.saved_through();
    const auto [age_ns, latest_ns] = age_at(census, found, ledger);
    // No rank measures the wait for one that began late, which is part of the first step.
    const bool began_late = step == 0 && tick_ns == 0 && found.longest_ns() > 0 &&
                            age_ns - kLateStartNs > std::max<int64_t>(found.since_open_ns(), 0);
    const int64_t measured_ns =
        began_late
            ? std::min(age_ns, kMaxStepNs)
            : measured_length_ns(found, elapsed_ns, age_ns, tick_ns,
                                 census.some_gone() || tick_ns != 0 ? latest_ns : kLongestNs);
    const bool adds_up = measured_ns > 0 && skipped == 0;
    if (ledger.start_unix_ms() == 0) {
      // A lateness that is too small to count in the first step still lies after the start.
      const bool is_made_up = tick_ns == 0 && age_ns > found.since_open_ns();
      const int64_t since_start_ns =
          adds_up ? std::max(measured_ns, is_made_up ? age_ns : 0) : age_ns;
      ledger.set_start_unix_ms((found.end_unix_ns() - since_start_ns) / 1'000'000);
    }
    const int64_t passed_ns = adds_up ? measured_ns : std::max(age_ns - elapsed_ns, measured_ns);
    elapsed_ns = std::min(elapsed_ns + passed_ns, kLongestNs);
    const auto shared_ns = static_cast<int64_t>(passed_ns / (skipped + 1));
    times.push_back(
        {step, found.label(), 0, elapsed_ns, measured_ns > 0 ? measured_ns : shared_ns});
    ledger.set_saved_through(step + 1);
  }
  ledger.set_elapsed_us(elapsed_ns / 1000);
  return times;
}

}  // namespace laggard::tree
