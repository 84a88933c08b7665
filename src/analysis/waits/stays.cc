#include "analysis/waits/stays.h"

#include <algorithm>

#include "analysis/patterns/structure.h"
#include "analysis/sample/replay.h"
#include "analysis/sample/ticks.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// The errors of single steps cancel within one of so many spans of the run, and a link that fails
// on the way still shows.
constexpr size_t kSpans = 8;
// A shorter stay than this share of a step may be an error of decoding that lasts.
constexpr double kLeastStay = 0.02;
// So may one within so many deviations of what is unexplained among all ranks.
constexpr double kLeastDeviations = 3;
// Two times that differ by less than this share have one cause.
constexpr double kSameLength = 0.2;
// A played clock is moved by this share of its wait's misfit, so that the errors of its work do not
// add up. See journal/who-waits-for-whom.md.
constexpr float kClockGain = 0.3F;
// Where barriers keep the steps apart, so many values of a wait are enough to follow.
constexpr size_t kFollowedValues = 1 << 20;

using Line = std::vector<float>;                     // By rank.
using Unexplained = std::vector<std::vector<Line>>;  // By meeting and span.

// Either may be empty.
void add_to(Line& sums, const Line& more) {
  sums.resize(std::max(sums.size(), more.size()));
  std::ranges::transform(sums, more, sums.begin(), std::plus{});
}

// Plays one meeting, whose work must be its first phase. Returns by how much the recorded waits
// pass the played ones and the slow transfers that are known, or nothing if nobody waited.
Line follow(const Replay& replay, const Sample& values, const WaitModel& model, size_t plane,
            size_t place, std::span<float> clocks) {
  const Meeting& meeting = model.meetings[place];
  Line ns(clocks.size());
  Line played(clocks.size());
  values.add_up(plane, meeting.work, ns);
  model.meet(plane, place, ns, clocks, played);
  for (const size_t wait : meeting.waits) {
    if (replay.phases.phase_of(wait) == replay.phase_count()) continue;
    for (const std::span<float> line : {clocks, std::span(played)})
      std::ranges::transform(line, replay.sample.line(plane, wait), line.begin(), std::plus{});
  }
  values.add_up(plane, meeting.waits, ns);
  if (largest(ns) == 0) return {};
  std::ranges::transform(ns, played, ns.begin(), std::minus{});
  return ns;
}

// In a mean step.
Unexplained unexplained_by(const Replay& replay, const Sample& values, const WaitModel& model) {
  const size_t ranks = values.ranks();
  const size_t span = model.meetings[0].planes_of_span;
  const size_t followed = model.has_barriers() ? kFollowedValues / kSpans / ranks + 1 : span;
  const size_t spans = (values.planes() + span - 1) / span;
  Unexplained all(model.meetings.size(), std::vector<Line>(spans));
  const auto follow_span = [&](size_t index, Line& clocks) {
    const size_t first = index * span;
    for (std::vector<Line>& lines : all) lines[index].resize(ranks);
    const auto planes =
        thinned<uint32_t>(all_but({}, std::min(span, values.planes() - first)), followed);
    for (const size_t i : indexes(planes.size() * all.size())) {
      const size_t plane = first + planes[i / all.size()];
      const size_t place = i % all.size();
      const Meeting& meeting = model.meetings[place];
      Line ns = follow(replay, values, model, plane, place, clocks);
      if (ns.empty()) continue;
      const std::span<const float> own = meeting.own(ns);
      const auto usual_ns = static_cast<float>(middle(thinned(own, kFewestRanks)));
      const float gain = model.all_meet(plane, place) ? 0 : kClockGain;
      const std::span<float> sums = meeting.own(all[place][index]);
      for (size_t rank = 0; float& clock : meeting.own(clocks)) {
        clock += gain * (own[rank] - usual_ns);
        sums[rank] += own[rank] / static_cast<float>(planes.size());
        ++rank;
      }
    }
  };
  // The clocks carry over from one span to the next only where those follow each other.
  const size_t chain = values.whole() ? spans : 1;
  query::parallel_for(spans / chain, [&](size_t first) {
    Line clocks(ranks);
    for (const size_t index : indexes(first, first + chain)) follow_span(index, clocks);
  });
  return all;
}

// A slow transfer stays with its ranks. Stays that are on other ranks in nearly every span are
// waiting for a load that moves, by partners that the model lacks.
bool wander(const std::vector<Line>& spans) {
  const auto has_stays = [](const Line& of) {
    return std::ranges::count(of, 0.0F) < std::ssize(of);
  };
  const auto count = static_cast<size_t>(std::ranges::count_if(spans, has_stays));
  return 2 * count >= kSpans && std::ranges::none_of(indexes(spans[0].size()), [&](size_t rank) {
           return 2 * filtered(indexes(spans.size()), [&](size_t i) { return spans[i][rank] != 0; })
                          .size() >
                  count;
         });
}

// `choose` turns a line of unexplained waiting into stays. Returns whether there were any.
bool add_stays(const Replay& replay, const Sample& values, WaitModel& model,
               const std::function<void(const Meeting&, size_t span, Line&)>& choose) {
  bool any = false;
  for (size_t place = 0; std::vector<Line> & spans : unexplained_by(replay, values, model)) {
    Meeting& meeting = model.meetings[place++];
    query::parallel_for(spans.size(), [&](size_t span) { choose(meeting, span, spans[span]); });
    const Line more = flattened(spans);
    if (std::ranges::count(more, 0.0F) == std::ssize(more) || wander(spans)) continue;
    add_to(meeting.stays_ns, more);
    any = true;
  }
  return any;
}

// By how much the heaviest rank lay over the middle one in a mean step of some planes: in each work
// region, and in all the work before each wait.
std::vector<double> leads_ns(const Sample& values, const WaitModel& model, size_t span) {
  const size_t length = model.meetings[0].planes_of_span;
  const auto planes =
      thinned<uint32_t>(all_but({}, std::min(length, values.planes() - span * length)), kFewPlanes);
  std::vector<std::vector<size_t>> parts = mapped(model.meetings, &Meeting::work);
  for (const size_t column : flattened(parts)) parts.push_back({column});
  return query::parallel_map(parts.size(), [&](size_t part) {
    const std::vector<size_t>& columns = parts[part];
    Line sums(values.ranks());
    Line line(values.ranks());
    for (const size_t plane : planes) {
      values.add_up(span * length + plane, columns, line);
      add_to(sums, line);
    }
    return (largest(sums) - median(thinned<float>(sums, kFewRanks))) / planes.size();
  });
}

}  // namespace

std::optional<WaitModel> with_stays(const Replay& replay, WaitModel likeliest, const Waits& waits) {
  if (!waits.by_wait) return std::nullopt;
  const auto waits_of = [](const WaitModel& of) { return mapped(of.meetings, &Meeting::waits); };
  WaitModel model = *waits.by_wait;
  const bool is_likeliest = waits_of(model) == waits_of(likeliest);
  // Columns that have all waits after all work do not tell which wait comes first.
  const std::vector<size_t>& slack = replay.phases.slack;
  const bool lie_together =
      slack.size() > 1 && std::ranges::max(slack) - std::ranges::min(slack) < slack.size();
  if (!is_likeliest && lie_together) return std::nullopt;
  for (WaitModel* of : {&model, &likeliest}) {
    for (Meeting& meeting : of->meetings)
      meeting.planes_of_span = (replay.planes() - 1) / kSpans + 1;
  }
  for (Meeting& meeting : model.meetings) meeting.phases = {0};
  Sample values = replay.recorded;
  if (replay.series.in_ticks())
    average_ticks(replay.series, values.planes() / kFewestPlanes, values);

  // What all ranks wait alike holds nobody up. Where the partners are in doubt, every rank near a
  // heavy one would seem to stay on. But links belong to hosts, and partners do not.
  const auto least_ns = static_cast<float>(kLeastStay * replay.series.step_ns());
  const bool knows_partners = is_likeliest && waits.are_reproduced;
  bool any = add_stays(replay, values, model, [&](const Meeting& meeting, size_t span, Line& ns) {
    const Line few = thinned<float>(meeting.own(ns), kFewRanks);
    const auto usual_ns = static_cast<float>(std::max(median(few), 0.0));
    const double far_ns = std::max<double>(least_ns, kLeastDeviations * spread(few));
    for (float& of : ns) of = of - usual_ns > far_ns ? of - usual_ns : 0;
    const auto staying = filtered(all_but({}, ns.size()), [&](uint32_t of) { return ns[of] > 0; });
    if (staying.empty() || !on_whole_hosts(replay.trace, staying).empty()) return;
    // A model may fit nearly all ranks, and lack just the few partners of a heavy one. Those stay
    // on for as long as it has more work.
    const auto is_awaited = [stay_ns = median(gather(ns, staying))](double lead_ns) {
      return std::abs(stay_ns - lead_ns) < kSameLength * lead_ns;
    };
    if (!knows_partners || std::ranges::any_of(leads_ns(values, model, span), is_awaited))
      std::ranges::fill(ns, 0.0F);
  });
  // What all of one group wait alike makes them late for the other groups.
  if (is_likeliest && replay.groups.size() > 1) {
    any |= add_stays(replay, values, model, [&](const Meeting& meeting, size_t, Line& ns) {
      const auto mean_ns = static_cast<float>(meeting.among ? mean(meeting.own(ns)) : 0);
      std::ranges::fill(meeting.own(ns), std::abs(mean_ns) > least_ns ? mean_ns : 0);
    });
  }
  if (!any) return std::nullopt;
  // A barrier that only the steps' lengths show may be the doing of such a transfer.
  if (!is_likeliest && likeliest.met.empty()) {
    likeliest.meetings.erase(likeliest.meetings.begin(), likeliest.meetings.end() - 1);
    likeliest.meetings[0].phases = mapped(indexes(replay.phase_count()), std::identity());
  }
  for (size_t i = 0; i < model.meetings.size(); ++i)
    add_to((is_likeliest ? likeliest.meetings[i] : likeliest.meetings.back()).stays_ns,
           model.meetings[i].stays_ns);
  return likeliest;
}

}  // namespace laggard::analysis
