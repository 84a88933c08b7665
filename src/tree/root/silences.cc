#include "tree/root/silences.h"

#include <algorithm>
#include <optional>

#include "format/process_facts.h"
#include "format/roll.h"
#include "model/endings.h"
#include "model/sequences.h"
#include "tree/census/ends.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

using Ranks = std::vector<RankRange>;
using Found = wire::Census::Silence;

// An agent that lives speaks again within this time.
constexpr int64_t kNextWordNs = (kBeat + kOverdue).count();
// An outage silences all hosts at once. Of any further ones, only their leaves know the last word.
constexpr int kMostNotesWithoutProof = 8;
// A rank that began late seems quicker than it was.
constexpr double kQuickestPace = 1.0 / 16;

// Some ranks that the census found silent, with all that is known of them.
struct Silent {
  Ranks ranks;
  format::Silence note;
  const Found* found;

  bool is_proven() const { return note.has_doubt_ns(); }
};

Ranks departing_ranks(const wire::Census& census, uint32_t ranks) {
  Ranks departing;
  for (const format::Departure& some : census.ends().departures())
    append(departing, format::from_runs(some.ranks(), ranks));
  return merged(std::move(departing));
}

// A leaf that has moved knows less than the ledger, and one that has heard the host again knows
// more. A host that speaks after its supposed end is not gone.
format::Silence updated(format::Silence note, const Found& found) {
  if (note.has_doubt_ns() && found.heard_ns() > note.until_ns()) note.Clear();
  if (!found.host().empty()) note.set_host(found.host());
  note.set_heard_ns(std::max(note.heard_ns(), found.heard_ns()));
  if (found.own_steps() > note.own_steps()) {
    note.set_own_steps(found.own_steps());
    if (!note.has_doubt_ns()) note.set_age_ns(found.age_ns());
  }
  return note;
}

std::vector<Silent> find_silent(const wire::Census& census, const format::Ledger& ledger,
                                uint32_t ranks) {
  const Ranks departing = departing_ranks(census, ranks);
  std::vector<Silent> all;
  for (const Found& found : census.silences()) {
    Ranks rest = without(format::from_runs(found.ranks(), ranks), departing);
    for (const format::Silence& note : ledger.silences()) {
      Ranks both = overlap(rest, format::from_runs(note.ranks(), ranks));
      if (both.empty()) continue;
      rest = without(rest, both);
      all.push_back({std::move(both), updated(note, found), &found});
    }
    if (!rest.empty()) all.push_back({std::move(rest), updated({}, found), &found});
  }
  return all;
}

int64_t at_their_pace(int64_t others_ns, const format::Silence& note) {
  return static_cast<int64_t>(static_cast<double>(others_ns) * (note.pace() > 0 ? note.pace() : 1));
}

// For the steps of which no length is known. Zero if nothing tells.
int64_t usual_step_ns(const format::Silence& note, const SilenceOrder& order) {
  if (order.usual_step_ns > 0) return at_their_pace(order.usual_step_ns, note);
  return note.age_ns() / static_cast<int64_t>(std::max<uint64_t>(note.own_steps(), 1));
}

// Empty if the proof does not fit what was heard. A host that has started anew proves the end only
// of a namesake that had spoken for the last time before.
std::optional<format::Silence> with_proof(const Silent& silent, const Proof& proof,
                                          const SilenceOrder& order, const Schedule& schedule) {
  format::Silence note = silent.note;
  const wire::Gone& gone = proof.gone;
  const int64_t heard_ns = note.heard_ns();
  const int64_t said_ns = proof.received_ns - std::clamp<int64_t>(gone.ago_ns(), 0, kLongestLifeNs);
  if (gone.has_ago_ns() && (heard_ns > said_ns || (heard_ns == 0 && gone.has_rebooted())))
    return std::nullopt;
  note.set_doubt_ns(gone.has_ago_ns() && heard_ns != 0 ? said_ns - heard_ns : kNextWordNs);
  if (heard_ns != 0) {
    note.set_until_ns(heard_ns + note.doubt_ns());
  } else if (!gone.has_ago_ns() && silent.found->recorded() > 0) {  // A segment has its last rows.
    const int64_t last_row_ns = schedule.mark_of(silent.found->recorded() + 1).ns;
    note.set_until_ns(schedule.by_clock() ? last_row_ns + kNextWordNs : said_ns);
  } else {  // Nothing says how far it got, so it may have got as far as any.
    note.set_own_steps(std::max(note.own_steps(), schedule.mark_of(order.recorded).own_steps));
    note.set_until_ns(said_ns);
    note.clear_age_ns();
  }
  note.set_doubt_ns(note.doubt_ns() +
                    usual_step_ns(note, order));  // It may have been about to end a step.
  return note;
}

void apply(const Proof& proof, const SilenceOrder& order, const Schedule& schedule, uint32_t ranks,
           std::vector<Silent>& all) {
  for (size_t place = 0, count = all.size(); place < count; ++place) {
    Silent& silent = all[place];
    *silent.note.mutable_ranks() = format::to_runs(silent.ranks);
    const Ranks meant = ranks_meant(proof.gone, silent.note, ranks);
    if (meant.empty() || silent.is_proven()) continue;
    std::optional<format::Silence> note = with_proof(silent, proof, order, schedule);
    if (!note) continue;
    if (!proof.gone.host().empty()) note->set_host(proof.gone.host());
    silent.ranks = without(silent.ranks, meant);
    all.push_back({meant, *std::move(note), silent.found});
  }
  std::erase_if(all, [](const Silent& silent) { return silent.ranks.empty(); });
}

// The time that the lost ranks would at least have needed for a step, which is the trace's
// `number`. That is what the quickest of the others took, so a step in which all of those waited
// counts in full. It is less if the lost ranks had got to their last step sooner than any other.
int64_t least_length_ns(const wire::Census::Step& step, uint64_t number, int64_t usual_ns,
                        format::Silence& note) {
  const int64_t mean_ns = step.least_age_ns() / static_cast<int64_t>(number + 1);
  if (const int64_t begin_ns = step.least_age_ns() - (step.shortest_ns() > 0 ? 0 : mean_ns);
      note.pace() == 0 && begin_ns > 0 && note.age_ns() > 0) {
    note.set_pace(static_cast<float>(std::clamp(
        static_cast<double>(note.age_ns()) / static_cast<double>(begin_ns), kQuickestPace, 1.0)));
  }
  const int64_t others_ns = step.shortest_ns() > 0 ? step.shortest_ns() : mean_ns;
  return others_ns > 0 ? at_their_pace(others_ns, note) : usual_ns;
}

// Counts the census's steps against the doubt. Returns the step at which it ends, if it does.
std::optional<uint64_t> use_up_doubt(Silent& silent, const wire::Census& census,
                                     const SilenceOrder& order, uint64_t first_step) {
  const Schedule& schedule = order.schedule;
  format::Silence& note = silent.note;
  const uint64_t end = first_step + census.steps_size();
  if (schedule.by_clock()) {
    const uint64_t last =
        std::max({schedule.steps_at({0, note.until_ns()}), silent.found->recorded(), first_step});
    return last < end ? std::optional(last + 1) : std::nullopt;
  }
  // If nothing says how far they got, their doubt begins after all that any rank began in their
  // time.
  const bool may_lead = note.heard_ns() == 0 && silent.found->recorded() == 0;
  uint64_t step = schedule.steps_at({note.own_steps(), 0});
  const int64_t usual_ns = usual_step_ns(note, order);
  if (step < first_step && usual_ns > 0) {  // Those were given up before the proof came.
    const int64_t passed_ns =
        static_cast<int64_t>(std::min<uint64_t>(first_step - step, kLongestLifeNs / usual_ns)) *
        usual_ns;
    note.set_doubt_ns(std::max<int64_t>(note.doubt_ns() - passed_ns, 0));
    if (note.age_ns() > 0) note.set_age_ns(std::min(note.age_ns() + passed_ns, kLongestLifeNs));
  }
  for (step = std::max(step, first_step); step < end; ++step) {
    const auto& found = census.steps(static_cast<int>(step - first_step));
    if (may_lead && census.has_first_start_ns() &&
        (found.least_age_ns() == 0 ||
         found.least_age_ns() <= note.until_ns() - census.first_start_ns()))
      continue;
    const int64_t length_ns = least_length_ns(found, step, usual_ns, note);
    note.set_doubt_ns(std::max<int64_t>(note.doubt_ns() - length_ns, 0));
    if (note.age_ns() > 0) note.set_age_ns(note.age_ns() + length_ns);  // As own_steps grows.
    // Much of a long step may have passed before their last word, and ticks count no steps.
    // Without that word, until_ns is only the time of the proof.
    const bool ended_while_they_lived =
        note.heard_ns() != 0 && found.end_ns() > 0 && found.end_ns() <= note.until_ns();
    if (note.doubt_ns() == 0 && !ended_while_they_lived) return step + 1;
  }
  note.set_own_steps(std::max(note.own_steps(), schedule.mark_of(end).own_steps));
  return std::nullopt;
}

// Their agent may have looked at them a while before it spoke. Without the run's start on its
// clock, nothing dates their end.
void depart(const format::Silence& note, Departure departure, uint32_t ranks,
            wire::Census& census) {
  const Ranks& lost = departure.ranks;
  if (lost.empty()) return;
  Death end{.ranks = lost, .status_unknown = true};
  if (census.has_first_start_ns()) {
    end.earliest_ns = std::clamp<int64_t>(note.heard_ns() - kSilence.count(),
                                          census.first_start_ns(), kLatestDeathNs);
    if (note.has_doubt_ns())  // The ledger of a spent budget has no silences.
      end.latest_ns =
          std::clamp(note.until_ns(), end.earliest_ns, end.earliest_ns + kLongestLifeNs);
  }
  wire::Ends ends;
  departure.how = ProcessState::kEnded;
  *ends.add_departures() = format::to_message(departure);
  Endings endings;
  endings.deaths.push_back(std::move(end));
  *ends.mutable_endings() = format::to_message(endings);
  join_ends(*census.mutable_ends(), ends, ranks);
}

}  // namespace

SilenceNews follow_silences(const SilenceOrder& order, uint64_t first_step, uint32_t ranks,
                            const format::Ledger& ledger, wire::Census& census) {
  const Schedule& schedule = order.schedule;
  std::vector<Silent> all = find_silent(census, ledger, ranks);
  for (const Proof& proof : order.proofs) apply(proof, order, schedule, ranks, all);

  const Ranks were_lost = format::from_set(ledger.roll().lost(), ranks);
  uint64_t end = first_step + census.steps_size();
  Ranks proven, lost;
  std::vector<const Silent*> departing;
  SilenceNews news;
  for (int without_proof = 0; Silent & silent : all) {
    if (silent.is_proven()) {
      // Ranks whose end is known depart in the usual way.
      const auto doubt_end = silent.found->have_ended()
                                 ? std::nullopt
                                 : use_up_doubt(silent, census, order, first_step);
      if (doubt_end) {
        end = std::min(end, *doubt_end);
        departing.push_back(&silent);
        continue;
      }
      append(proven, silent.ranks);
      const bool is_given_up = order.stops_waiting && silent.found->complete() <= first_step;
      append(lost, is_given_up ? silent.ranks : overlap(silent.ranks, were_lost));
    } else if (silent.note.heard_ns() == 0 || without_proof++ >= kMostNotesWithoutProof) {
      continue;
    }
    *silent.note.mutable_ranks() = format::to_runs(silent.ranks);
    *news.silences.Add() = std::move(silent.note);
  }

  news.steps = end - first_step;
  news.lost = merged(std::move(lost));
  news.opens_launch = news.lost != were_lost || !departing.empty();
  news.is_worth_a_record =
      news.opens_launch || merged(std::move(proven)) != proven_ranks(ledger, ranks);
  for (const Silent* silent : departing) {
    depart(silent->note, {.ranks = silent->ranks, .step = end, .is_reckoned = !schedule.by_clock()},
           ranks, census);
  }
  return news;
}

void SilenceNews::write_to(format::Ledger& ledger) const {
  *ledger.mutable_silences() = silences;
  if (opens_launch) ledger.set_launch_is_open(true);
  if (!lost.empty()) *ledger.mutable_roll()->mutable_lost() = format::to_set(lost);
  if (lost.empty() && ledger.has_roll()) ledger.mutable_roll()->clear_lost();
}

void depart_at_the_end(const format::Ledger& ledger, uint64_t recorded, uint32_t ranks,
                       wire::Census& census) {
  const uint64_t step = std::max(ledger.next_step(), recorded);  // The budget may be spent.
  const Ranks lost = format::from_set(ledger.roll().lost(), ranks);
  for (const Silent& silent : find_silent(census, ledger, ranks)) {
    depart(silent.note, {.ranks = overlap(silent.ranks, lost), .step = step}, ranks, census);
  }
}

Ranks proven_ranks(const format::Ledger& ledger, uint32_t ranks) {
  Ranks proven;
  for (const format::Silence& note : ledger.silences()) {
    if (note.has_doubt_ns()) append(proven, format::from_runs(note.ranks(), ranks));
  }
  return merged(std::move(proven));
}

Ranks ranks_meant(const wire::Gone& gone, const format::Silence& silence, uint32_t ranks) {
  Ranks silent = format::from_runs(silence.ranks(), ranks);
  if (!gone.host().empty() && gone.host() == silence.host()) return silent;
  Ranks named;
  for (const format::RankRange& range : gone.ranks()) {
    if (range.first() < ranks) named.push_back({range.first(), std::min(range.count(), ranks)});
  }
  return overlap(silent, merged(std::move(named)));
}

}  // namespace laggard::tree
