#include "tree/census/ends.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "format/process_facts.h"
#include "model/endings.h"
#include "model/invariant.h"
#include "model/sequences.h"
#include "tree/census/whereabouts.h"

namespace laggard::tree {
namespace {

using Listed = HeardProcess::Listed;
using Ranks = std::vector<RankRange>;
// By step, by way, and by whether that step is only reckoned.
using Departures = std::map<std::tuple<uint64_t, ProcessState, bool>, Ranks>;

int64_t span(int64_t ns) { return std::clamp<int64_t>(ns, 0, kLongestLifeNs); }

Death death_of(RankRange own, const HeardProcess& process) {
  const format::Life::End& end = *process.end;
  const int64_t ns = end_ns_of(process);
  return {.ranks = {own},
          .earliest_ns = ns,
          .latest_ns = end.has_doubt_ns() ? std::optional(ns + span(end.doubt_ns())) : std::nullopt,
          .region = std::string(process.open() ? process.open()->whole() : ""),
          .status_unknown = process.state == wire::Rows::ENDED};
}

// Ranks that reach equally far share one note, with the latest of their marks.
class AheadNotes {
 public:
  void add(RankRange own, const HeardProcess& process) {
    const format::Life::End& end = *process.end;
    auto& [note, ranks] = notes_[{process.recorded, process.how(), process.has_tail,
                                  process.has_long_tail, end.has_ns()}];
    ranks.push_back(own);
    format::set_way_of_end(process.how(), note);
    note.set_has_tail(process.has_tail);
    note.set_has_long_tail(process.has_long_tail);
    note.set_own_steps(std::max(note.own_steps(), end.own_steps()));
    if (end.has_ns()) note.set_ns(std::max(note.ns(), end.ns()));
    note.set_unseen_until_ns(std::max(note.unseen_until_ns(), unseen_until_ns(end)));
  }

  void write(wire::Ends& ends) {
    for (auto& [key, entry] : notes_) {
      *entry.first.mutable_ranks() = format::to_runs(merged(std::move(entry.second)));
      *ends.add_ahead() = entry.first;
    }
  }

 private:
  std::map<std::tuple<uint64_t, ProcessState, bool, bool, bool>,
           std::pair<format::Roll::Ahead, Ranks>>
      notes_;
};

void write(const Departures& departures, wire::Ends& ends) {
  ends.clear_departures();
  for (const auto& [when, ranks] : departures) {
    const auto [step, how, is_reckoned] = when;
    *ends.add_departures() = format::to_message(
        Departure{.ranks = merged(ranks), .step = step, .how = how, .is_reckoned = is_reckoned});
  }
}

void add_endings(format::Endings& into, const Endings& more, uint32_t ranks) {
  Endings all = format::from_message(into, ranks);
  all.add(more);
  into = format::to_message(all);
}

// Each step of a rank's life has its row or is a gap, and no later step has a row of it.
bool rows_fit_life(const TileView& tile, uint32_t place) {
  const HeardProcess& process = tile.processes[place];
  for (uint64_t step = tile.steps.first; step < tile.steps.end(); ++step) {
    const auto run = std::ranges::upper_bound(tile.runs_of(step), place, {},
                                              [](const RowRun& of) { return of.places.end(); });
    const bool is_in_life = step < process.recorded;
    if (run->slab ? !is_in_life : is_in_life && process.why_no_row(step) == format::Gap::UNKNOWN)
      return false;
  }
  return true;
}

}  // namespace

int64_t end_ns_of(const HeardProcess& process) {
  const format::Life::End& end = *process.end;
  if (process.opened_ns && end.has_ns()) return std::clamp<int64_t>(end.ns(), 0, kLatestDeathNs);
  return std::clamp<int64_t>(process.opened_ns.value_or(process.opened_unix_ns), 0,
                             kLatestDeathNs - kLongestLifeNs) +
         span(end.lived_ns());
}

wire::Ends list_ends(const wire::Task& task, const TileView& tile) {
  wire::Ends ends;
  Departures departures;
  AheadNotes ahead;
  Endings endings, by_calendar;
  for (uint32_t rank = tile.ranks.first; const HeardProcess& process : tile.processes) {
    const RankRange own{rank++, 1};
    // For the run's length: see note_length().
    if (task.census().is_last() && process.state == wire::Rows::RUNNING && !process.is_lost &&
        !process.was_heard_from_segment && process.open_region != kUnknownPlace)
      ends.set_last_departure_ns(std::max(ends.last_departure_ns(), process.reported_ns));
    if (!process.has_known_end() || process.listed == Listed::kGone) continue;
    if (task.census().is_last() || process.is_over_by(tile.steps.end())) {
      LAGGARD_EXPECT(rows_fit_life(tile, own.first - tile.ranks.first));
      // The steps since its end may have been given up before anyone heard of that.
      const uint64_t step =
          std::max(process.recorded, process.has_exact_end ? 0 : tile.steps.first);
      departures[{step, process.how(), false}].push_back(own);
      if (process.end) {
        // The end of a process without ticks has no time of its own.
        const int64_t ns =
            process.opened_ns ? death_of(own, process).earliest_ns : process.end->ns();
        ends.set_last_departure_ns(std::max(ends.last_departure_ns(), ns));
      }
      if (process.end && process.table) {
        const std::vector tail(process.end->tail_ns().begin(), process.end->tail_ns().end());
        append(endings.tails, tails_of(own.first, *process.table, tail));
        append(endings.tail_counts, tail_counts_of(own.first, *process.table, tail));
      }
      if (process.end ? process.end->lost_tail() : process.has_tail)
        endings.lost_tails.push_back(own);
    } else if (tile.steps.count == 0 && process.listed == Listed::kNot) {
      ahead.add(own, process);
    } else {
      continue;
    }
    if (process.listed != Listed::kNot) continue;
    if (!process.is_lost) ends.set_launch(ends.launch() + process.opened_unix_ns);
    if (!process.broke_off() && process.opened_ns && process.end->has_ns())
      endings.last_finish_ns = std::max(endings.last_finish_ns, death_of(own, process).earliest_ns);
    if (process.broke_off())
      (process.opened_ns ? endings : by_calendar).deaths.push_back(death_of(own, process));
  }
  write(departures, ends);
  ahead.write(ends);
  if (!endings.empty()) add_endings(*ends.mutable_endings(), endings, tile.ranks.end());
  if (!by_calendar.empty()) add_endings(*ends.mutable_by_calendar(), by_calendar, tile.ranks.end());
  return ends;
}

void join_ends(wire::Ends& into, const wire::Ends& higher, uint32_t ranks) {
  if (higher.ByteSizeLong() == 0) return;
  Departures departures;
  for (const wire::Ends* part : {&std::as_const(into), &higher}) {
    for (const format::Departure& some : part->departures())
      append(departures[{some.step(), format::way_of_end(some), some.is_reckoned()}],
             format::from_runs(some.ranks(), ranks));
  }
  write(departures, into);
  into.mutable_ahead()->MergeFrom(higher.ahead());
  add_endings(*into.mutable_endings(), format::from_message(higher.endings(), ranks), ranks);
  add_endings(*into.mutable_by_calendar(), format::from_message(higher.by_calendar(), ranks),
              ranks);
  into.set_last_departure_ns(std::max(into.last_departure_ns(), higher.last_departure_ns()));
  into.set_launch(into.launch() + higher.launch());
}

}  // namespace laggard::tree
