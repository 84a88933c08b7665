#include "tree/root/block_ends.h"

#include <algorithm>
#include <utility>

#include "format/clock_error.h"
#include "format/manifest.h"
#include "format/process_facts.h"
#include "format/record.h"
#include "format/roll.h"
#include "model/endings.h"
#include "model/invariant.h"
#include "model/limits.h"
#include "model/sequences.h"
#include "tree/census/ends.h"
#include "tree/census/opening.h"

namespace laggard::tree {
namespace {

using Ranks = std::vector<RankRange>;

// The details take no more than one part in so many of a block's room.
constexpr uint64_t kRoomForDetails = 4;
// Any block may take this much for them, which holds a first death and the sums of tails.
constexpr uint64_t kLeastBytesForDetails = 96;
// A field's number and length.
constexpr uint64_t kFramingBytes = 8;

// With times since the run's start.
Endings endings_of(const wire::Census& census, const format::Ledger& ledger, uint32_t ranks) {
  Endings endings = format::from_message(census.ends().endings(), ranks);
  const int64_t start_ns = start_of_run(census, ledger);
  if (endings.last_finish_ns > 0)
    endings.last_finish_ns = std::max<int64_t>(endings.last_finish_ns - start_ns, 0);
  for (Death& death : endings.deaths) {
    death.earliest_ns = std::max<int64_t>(death.earliest_ns - start_ns, 0);
    if (death.latest_ns) death.latest_ns = std::max<int64_t>(*death.latest_ns - start_ns, 0);
  }
  // Readers allow for the largest known error of any ledger, which the last record cannot raise.
  const uint32_t error_ms = clock_error_ms(census, ledger);
  format::allow_for_clock_error(
      error_ms - (error_ms == kUnknownClockError ? 0 : ledger.clock_error_ms()), endings.deaths);
  Endings by_calendar = format::from_message(census.ends().by_calendar(), ranks);
  // Nothing tells a rank that began late from one whose calendar is ahead, so the bounds allow
  // both.
  for (Death& death : by_calendar.deaths) {
    death.earliest_ns = std::max<int64_t>(death.earliest_ns - census.last_opened_ns(), 0);
    if (death.latest_ns)
      death.latest_ns = std::max<int64_t>(*death.latest_ns - first_opened_ns(census, ledger), 0);
  }
  endings.add(by_calendar);
  return endings;
}

// As much as fits, down to the first death, all others as one, and two sums of tails.
format::Endings fitted(Endings endings, uint64_t bytes) {
  constexpr size_t kFewestDeaths = 2;
  for (size_t most = std::max<size_t>(endings.deaths.size(), kMaxRegions);; most /= 2) {
    endings.deaths = shortened(std::move(endings.deaths), std::max(most, kFewestDeaths));
    endings.tails = shortened(std::move(endings.tails), std::min<size_t>(most, kMaxRegions));
    for (Tail& count : endings.tail_counts)
      count.longest.resize(std::min(count.longest.size(), most));
    format::Endings message = format::to_message(endings);
    if (most == 0 && message.ByteSizeLong() > bytes && !endings.tail_counts.empty()) {
      message.clear_tail_counts();
      message.add_tail_counts();  // One without a name says that the counts were left out.
    }
    if (most == 0 || message.ByteSizeLong() <= bytes) return message;
  }
}

void add_to_roll(const wire::Ends& ends, uint32_t ranks, format::Roll& roll) {
  uint64_t listings = count_of(format::gone_ranks(roll, ranks));
  for (const ProcessState how : kWaysToEnd) {
    Ranks more;
    for (const format::Departure& some : ends.departures()) {
      if (format::way_of_end(some) == how) append(more, format::from_runs(some.ranks(), ranks));
    }
    listings += count_of(more);
    format::add_gone_ranks(more, how, ranks, roll);
  }

  const Ranks gone = format::gone_ranks(roll, ranks);
  LAGGARD_EXPECT(count_of(gone) == listings);  // No life ends twice.
  roll.mutable_ahead()->MergeFrom(ends.ahead());
  for (format::Roll::Ahead& some : std::exchange(*roll.mutable_ahead(), {})) {
    *some.mutable_ranks() = format::to_runs(without(format::from_runs(some.ranks(), ranks), gone));
    if (!some.ranks().empty()) *roll.add_ahead() = std::move(some);
  }
}

// The hosts of the ranks that end in this record, and no names for the others.
format::Placement hosts_of_ended(const wire::Census& census, uint32_t ranks) {
  Ranks ended;
  for (const auto& some : census.ends().departures())
    append(ended, format::from_runs(some.ranks(), ranks));
  for (const auto& some : census.ends().ahead())
    append(ended, format::from_runs(some.ranks(), ranks));
  ended = merged(std::move(ended));

  const format::Placement& all = census.placement();
  format::HostList hosts;
  uint32_t next = 0, first = 0;
  for (int i = 0; i < all.hosts_size(); first += all.counts(i++)) {
    for (const RankRange here : overlap(ended, {{first, all.counts(i)}})) {
      if (here.first > next) hosts.add("", here.first - next);
      hosts.add(all.names(static_cast<int>(all.hosts(i))), here.count);
      next = here.end();
    }
  }
  if (next < ranks) hosts.add("", ranks - next);
  return hosts.placement;
}

// Such a rank departs after its last step, and so lived in the time of later steps.
bool may_have_long_tail(const Endings& endings) {
  double ns = 0;
  for (const Tail& tail : endings.tails)
    ns += tail.longest.empty() ? 0 : static_cast<double>(tail.longest.front().ns);
  return ns >= kLongTailNs;
}

// Whether the saved windows reach beyond the ends of all ranks that have departed.
bool has_saved_past_departed(const format::Header& header, const format::Ledger& ledger) {
  const int64_t ended_us = ledger.gap_reaches_ns() / 1000 - ledger.start_clock_ns() / 1000;
  return ledger.saved_through() == ledger.next_step() &&
         (header.no_clock() || std::cmp_less_equal(ended_us, ledger.elapsed_us()));
}

}  // namespace

void note_ends(const format::Header& header, const wire::Census& census, uint64_t room_bytes,
               format::Manifest& manifest) {
  format::Block& block = *manifest.mutable_block();
  format::Ledger& ledger = *manifest.mutable_ledger();
  const wire::Ends& ends = census.ends();
  if (block.first_step() < ledger.next_step()) ledger.clear_gone_at_next_step();
  if (has_saved_past_departed(header, ledger)) ledger.clear_gap_reaches_ns();
  if (ends.departures().empty() && ends.ahead().empty()) return;

  *block.mutable_departures() = ends.departures();
  add_to_roll(ends, header.ranks(), *ledger.mutable_roll());
  ledger.set_launch(ledger.launch() - ends.launch());
  ledger.set_clock_error_ms(clock_error_ms(census, ledger));
  Endings endings = endings_of(census, ledger, header.ranks());
  const bool lived_on = may_have_long_tail(endings);
  for (const format::Departure& some : ends.departures()) {
    LAGGARD_EXPECT(some.step() <= ledger.next_step());  // Windows and gaps cover the whole life.
    if (some.step() > ledger.saved_through() || lived_on)
      ledger.set_gap_reaches_ns(std::max(ledger.gap_reaches_ns(), ends.last_departure_ns()));
    if (some.step() < ledger.next_step()) continue;
    ledger.set_gone_at_next_step(ledger.gone_at_next_step() +
                                 count_of(format::from_runs(some.ranks(), header.ranks())));
  }
  if (!endings.empty()) {
    *block.mutable_endings() =
        fitted(std::move(endings), std::max(room_bytes / kRoomForDetails, kLeastBytesForDetails));
  }
  if (ledger.start_clock_ns() == 0) ledger.set_start_clock_ns(census.first_start_ns());
  // By the first saved step their agents may have gone, and a new leaf would not know their hosts.
  if (!ledger.placement_saved() && !header.no_hosts())
    block.set_placement(format::compress_placement(hosts_of_ended(census, header.ranks())));
}

void note_lost_ends(const format::Header& header, const format::Ledger& lost,
                    format::Manifest& manifest) {
  format::Ledger& ledger = *manifest.mutable_ledger();
  if (!lost.has_roll()) return;  // That of a run's end has none.
  const Ranks listed = format::gone_ranks(ledger.roll(), header.ranks());
  for (const ProcessState how : kWaysToEnd) {
    const Ranks gone = without(format::gone_ranks(lost.roll(), how, header.ranks()), listed);
    if (gone.empty()) continue;
    *manifest.mutable_block()->add_departures() =
        format::to_message(Departure{gone, ledger.next_step(), how});
  }
  *ledger.mutable_roll() = lost.roll();
  ledger.set_launch(lost.launch());
  ledger.set_launch_is_open(lost.launch_is_open());
  *ledger.mutable_silences() = lost.silences();
  ledger.set_start_clock_ns(lost.start_clock_ns());
}

void note_length(const wire::Census& census, const format::Ledger& before, format::Ledger& last) {
  if (last.saved_through() == last.next_step()) return;
  const auto reach = [&](int64_t ns, int64_t start_ns) {
    if (start_ns <= 0 || ns <= start_ns) return;
    const uint64_t us = std::min(ns - start_ns, kLongestLifeNs) / 1000;
    last.set_elapsed_us(std::max(last.elapsed_us(), us));
  };
  reach(before.gap_reaches_ns(), before.start_clock_ns());
  if (census.has_first_start_ns())
    reach(census.ends().last_departure_ns(), start_of_run(census, before));
}

void note_last_ends(const format::Header& header, const wire::Census& census,
                    const format::Ledger& before, format::Manifest& manifest) {
  const auto room_bytes = [&] {
    const uint64_t taken = before.bytes_before() + sizeof(format::RecordHeader) +
                           manifest.ByteSizeLong() + kFramingBytes;
    return header.budget_bytes() - std::min(taken, header.budget_bytes());
  };
  format::End& end = *manifest.mutable_end();
  if (Endings endings = endings_of(census, before, header.ranks()); !endings.empty()) {
    *end.mutable_endings() = fitted(std::move(endings), room_bytes() / 2);
    if (room_bytes() == 0) end.clear_endings();
  }
  // No saved window follows, so nothing rests on these.
  for (const format::Departure& some : census.ends().departures()) {
    if (some.ByteSizeLong() + kFramingBytes > room_bytes()) break;
    *end.add_departures() = some;
  }
}

format::End::How way_of_runs_end(const wire::Progress& progress) {
  if (progress.running() > 0 || progress.died()) return format::End::INTERRUPTED;
  return progress.some_status_unknown() ? format::End::STATUS_UNKNOWN : format::End::FINISHED;
}

}  // namespace laggard::tree
