#include "analysis/waits/stages.h"

#include <algorithm>
#include <cmath>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"
#include "analysis/sample/workers.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// The largest models have had 64 stages, 16 ranks in a tensor group and 16 batches for each stage.
constexpr uint32_t kMostStages = 64;
constexpr uint32_t kLargestTeam = 16;
constexpr uint32_t kMostBatchesForStage = 16;
// A rung must show in all but this share of the pipelines. Decoding may hide it in those.
constexpr double kShareWithoutRung = 0.2;
// The last stage waits for half of the ladder before it begins. A heavy one waits a little less.
constexpr double kLeastFilling = 0.3;
// Loading data and updating weights take less of a stage's work than this. Layers take more.
constexpr double kLeastLayer = 0.09;
// A wait that leaves less than this share of the differences between pipelines joins them.
constexpr double kJoined = 0.7;
// A stage's own region is all of its excess unless its layers differ too, by this share of that.
constexpr double kLeastTraded = 0.1;
// The model misses up to this share of a step through the split into forward and backward.
constexpr double kLeastSlowLink = 0.035;
// A link serves all the ranks that it delays by this share of the most.
constexpr double kPartOfLink = 0.45;
// Stages are cleared of a slow link only if blaming them fits so many times worse than the best.
constexpr double kWorseFit = 1.5;
// A ladder of an earlier wait, or a finer one, must leave less than this share of the misfit.
constexpr double kBetterFit = 0.92;
// One whose rungs do not show must leave less than this.
constexpr double kBetterUnseen = 0.75;
// The true schedule misses a typical rank's end by less than this share of the ladder.
constexpr double kMostMisfitOfLadder = 0.2;
// So many ladders of each wait are played, those with the most stages.
constexpr size_t kMostLadders = 2;
// What ranks take without a slow link, even if most have one.
constexpr double kSoundQuantile = 0.2;

// The bound on a decoded value, as a share of the largest.
constexpr double kDecodingError = 0.02;

using Line = std::vector<float>;  // By rank.
using Lines = std::vector<Line>;  // By column.

// A step's meetings, in order.
enum Place : uint8_t { kBefore, kPassing, kJoining, kAfter, kPlaces };

Line sum_in(const Lines& lines, std::span<const size_t> columns) {
  Line sums(lines[0].size());
  for (const size_t of : columns)
    std::ranges::transform(sums, lines[of], sums.begin(), std::plus{});
  return sums;
}

Line minus(Line a, const Line& b) {
  std::ranges::transform(a, b, a.begin(), std::minus{});
  return a;
}

Lines lines_of(const Sample& sample, size_t plane) {
  return mapped(indexes(sample.columns()), [&](size_t of) {
    return Line(sample.line(plane, of).begin(), sample.line(plane, of).end());
  });
}

// A few ranks of the first stage.
std::vector<uint32_t> heads_of(const Pipeline& pipeline, size_t ranks) {
  return mapped(
      thinned<uint32_t>(all_but({}, ranks / pipeline.stages), kFewRanks), [&](uint32_t i) {
        return i / pipeline.stride * pipeline.stride * pipeline.stages + i % pipeline.stride;
      });
}

// The values of those that follow the heads, in one stage.
Line in_stage(const Pipeline& pipeline, std::span<const uint32_t> heads, const Line& line,
              size_t stage) {
  return mapped(heads, [&](uint32_t head) { return line[head + stage * pipeline.stride]; });
}

Line by_stage(const Pipeline& pipeline, std::span<const uint32_t> heads, const Line& line) {
  return mapped(indexes(pipeline.stages), [&](size_t stage) {
    return static_cast<float>(middle(in_stage(pipeline, heads, line, stage)));
  });
}

struct Ladder {
  Pipeline pipeline = {};
  double ns = 0;        // Zero unless every rung shows.
  double rough_ns = 0;  // By how much a rung differs from pipeline to pipeline.
};

Ladder ladder_of(const Pipeline& pipeline, const Line& ends) {
  const std::vector<uint32_t> heads = heads_of(pipeline, ends.size());
  Ladder ladder = {pipeline};
  double lowest_ns = INFINITY;
  for (const size_t stage : indexes(1, pipeline.stages)) {
    const Line rungs =
        minus(in_stage(pipeline, heads, ends, stage - 1), in_stage(pipeline, heads, ends, stage));
    const double ns = median(rungs);
    if (quantile(rungs, kShareWithoutRung) <= std::max(kLargeLoss * ns, 0.0)) return {};
    ladder.ns += ns;
    lowest_ns = std::min(lowest_ns, ns);
    ladder.rough_ns +=
        mean(mapped(rungs, [&](float of) { return std::min(std::abs(of - ns), ns); })) /
        (pipeline.stages - 1);
  }
  // Two replicas of one stage differ a little too.
  return lowest_ns * pipeline.stages > kShareWithoutRung * ladder.ns ? ladder : Ladder();
}

double deviation(const Line& line) { return std::sqrt(covariation(line, line) / line.size()); }

class Finder {
 public:
  Finder(const Input& input, const Phases& roles)
      : input_(input), sample_(input.sample), roles_(roles), step_ns_(input.series.step_ns()) {
    const std::vector<uint32_t> ranks = all_but({}, sample_.ranks());
    means_ = query::parallel_map(sample_.columns(), [&](size_t column) {
      return mapped(sample_.over_run({&column, 1}, ranks),
                    [&](double ns) { return static_cast<float>(ns / input.series.saved_steps); });
    });
  }

  std::optional<Stages> find() {
    // Later waits level the pipelines and so show the rungs best, unless a slow link breaks some.
    size_t waits = 0;
    std::vector<Ladder> ladders;
    for (size_t tried = roles_.slack.size() - 1; tried > 0; --tried) {
      for (const Ladder& found : find_ladders(tried)) {
        waits = tried;
        if (std::ranges::count(ladders, found.pipeline, &Ladder::pipeline) == 0)
          ladders.push_back(found);
      }
    }
    if (ladders.empty()) return std::nullopt;
    auto planes =
        thinned<uint32_t>(all_but({}, sample_.planes()),
                          std::clamp<size_t>(kFewValues / sample_.ranks(), 1, kFewestPlanes));
    // With little noise, only a stall shows which ranks are a team.
    planes.push_back(std::ranges::max(all_but({}, sample_.planes()), {}, [&](size_t of) {
      const Moment& moment = input_.series.moments[sample_.moment_of(of)];
      return moment.work.imbalance_ns() / moment.steps.count;
    }));
    tried_ = mapped(planes, [&](size_t of) { return lines_of(sample_, of); });
    const size_t usually_inside = std::max<size_t>(roles_.slack.size() - 2, 1);
    const Ladder ladder = likeliest(ladders, usually_inside);
    fit(ladder.pipeline, usually_inside);
    // A slow link in the joining wait hides that it joins, so another count must also fit better.
    if (const size_t inside = waits_inside(std::min(waits, usually_inside));
        inside != usually_inside) {
      const double usual_ns = misfit_ns();
      fit(ladder.pipeline, inside);
      if (misfit_ns() > usual_ns) fit(ladder.pipeline, usually_inside);
    }
    // A slow link in a later wait may have made the ladder seem higher.
    const Line ends = by_stage(pipeline_, heads_, recorded_ends(means_));
    const double ladder_ns = std::min<double>(ladder.ns, ends.front() - ends.back());
    if (!follows_each_step(ladder_ns)) return Stages{std::nullopt, ladder.ns, misfit_ns()};
    Waits found = {.phases = roles_, .models = {}};
    find_slow_stages(found.transfers);
    find_slow_joins(found.transfers);
    // A link serves a whole host. What other ranks seem to lose is the schedule's error.
    std::erase_if(found.transfers, [&](const SlowTransfers& of) {
      return !may_share_a_link(input_.trace, of.ranks);
    });
    found.trades = find_trades();
    found.misplaced_ns = misfit_ns();
    found.are_reproduced = found.misplaced_ns < kMostMisfitOfLadder * ladder_ns;
    found.are_missed = !found.are_reproduced;
    found.models = {model(found.transfers)};
    return Stages{std::move(found), ladder_ns, misfit_ns()};
  }

 private:
  // The first so many waits are those between the stages.
  void fit(const Pipeline& pipeline, size_t inside) {
    pipeline_ = pipeline;
    heads_ = heads_of(pipeline_, sample_.ranks());
    meetings_.assign(kPlaces, {});
    place_work();
    for (size_t i = 0; i < roles_.slack.size(); ++i)
      meetings_[i < inside                    ? kPassing
                : i + 1 < roles_.slack.size() ? kJoining
                                              : kAfter]
          .waits.push_back(roles_.slack[i]);
    count_batches(heads_);
    size_teams();
    count_batches(heads_);
  }

  // How far a typical rank's recorded end lies from the played one, beyond what all have in common.
  double misfit_ns() const {
    return middle(mapped(tried_, [&](const Lines& lines) {
      const Line left = unplayed(pipeline_, lines);
      return mean(
          mapped(left, [usual_ns = median(left)](float ns) { return std::abs(ns - usual_ns); }));
    }));
  }

  // Ranks that differ for other reasons make ladders too, but the schedule gives only the true one.
  Ladder likeliest(std::vector<Ladder> ladders, size_t inside) {
    Ladder best = ladders[0];
    double least_ns = INFINITY;
    for (size_t i = 0, given = ladders.size(); i < ladders.size(); ++i) {
      const Ladder of = ladders[i];
      fit(of.pipeline, inside);
      // A slow rank can level a rung, and then each two stages seem to be one team.
      if (i < given && pipeline_.team_size == pipeline_.stride && pipeline_.stride % 2 == 0)
        ladders.push_back({{2 * pipeline_.stages, pipeline_.stride / 2}, of.ns});
      if (const double ns = misfit_ns(); ns < (i < given ? kBetterFit : kBetterUnseen) * least_ns)
        std::tie(least_ns, best) = std::pair(ns, of);
    }
    return best;
  }

  // When each rank has done all work and so many of the waits.
  Line ends_after(const Lines& lines, size_t waits) const {
    std::vector<size_t> columns = roles_.columns[0];
    append(columns, first_of(roles_.slack, waits));
    return sum_in(lines, columns);
  }

  // Every second rung is a ladder too, and so are those of other pipelines, further apart. One
  // with more stages than there are is rough, since some of its ranks share a stage.
  std::vector<Ladder> find_ladders(size_t waits) const {
    const Line ends = ends_after(means_, waits);
    const double shortest_ns = std::ranges::min(sum_in(means_, first_of(roles_.slack, waits)));
    std::vector<Ladder> all;
    for (const auto& [stride, stages] : all_axes(sample_.ranks())) {
      // A single row of ranks may as well be the queue at a lock.
      if (stages > kMostStages || stages == sample_.ranks()) continue;
      const Ladder ladder = ladder_of({stages, stride}, ends);
      if (ladder.ns > kLeastExcess * step_ns_ && shortest_ns > kLeastFilling * ladder.ns)
        all.push_back(ladder);
    }
    std::vector<Ladder> even = filtered(all, [&](const Ladder& of) {
      return of.rough_ns <= kWorseFit * std::ranges::min(mapped(all, &Ladder::rough_ns)) +
                                kLeastExcess * of.ns / of.pipeline.stages;
    });
    std::ranges::stable_sort(even, std::greater{},
                             [](const Ladder& of) { return std::pair(of.pipeline.stages, of.ns); });
    even.resize(std::min(even.size(), kMostLadders));
    return even;
  }

  // The stages of a pipeline are tied to each other in every step, and not just on average.
  bool follows_each_step(double ladder_ns) const {
    const auto off_ns = mapped(tried_, [&](const Lines& lines) {
      const Line left = unplayed(pipeline_, lines);
      const Line apart = minus(in_stage(pipeline_, heads_, left, 0),
                               in_stage(pipeline_, heads_, left, pipeline_.stages - 1));
      return mean(mapped(apart, [](float ns) { return std::abs(ns); })) -
             kDecodingError * largest(recorded_ends(lines));
    });
    const auto ladders_ns = mapped(tried_, [&](const Lines& lines) {
      const Line ends = by_stage(pipeline_, heads_, recorded_ends(lines));
      return ends.front() - ends.back();
    });
    return median(off_ns) < kLeastFilling * ladder_ns &&
           middle(ladders_ns) > kLeastFilling * ladder_ns;
  }

  // The layers lie together among the columns.
  void place_work() {
    std::vector<size_t> work = roles_.columns[0];
    std::ranges::sort(work);
    const auto most_ns = [&](size_t of) {
      return largest(by_stage(pipeline_, heads_, means_[of]));
    };
    const double least_ns =
        std::min<double>(kLeastLayer * mean(sum_in(means_, work)), largest(mapped(work, most_ns)));
    const auto layers = filtered(work, [&](size_t of) { return most_ns(of) >= least_ns; });
    for (const size_t of : work)
      meetings_[of < layers.front()  ? kBefore
                : of > layers.back() ? kAfter
                                     : kPassing]
          .work.push_back(of);
  }

  // The wait that joins the pipelines is as a rule the last but one.
  size_t waits_inside(size_t least_inside) const {
    const auto apart_ns = [&](size_t waits) {
      return sum_of(tried_, [&](const Lines& lines) {
        Line ends = ends_after(lines, waits);
        const Line usual = by_stage(pipeline_, heads_, ends);
        for (size_t i = 0; i < ends.size(); ++i) ends[i] -= usual[pipeline_.stage_of(i)];
        return deviation(ends);
      });
    };
    const size_t last = roles_.slack.size() - 1;
    size_t inside = std::max(least_inside, last - 1);
    for (const size_t waits : indexes(least_inside, last)) {
      if (apart_ns(waits + 1) < kJoined * apart_ns(waits)) inside = waits;
    }
    return inside;
  }

  Line recorded_ends(const Lines& lines) const {
    return sum_in(lines, flattened<size_t>({meetings_[kBefore].work, meetings_[kPassing].work,
                                            meetings_[kPassing].waits}));
  }

  Line played_ends(const Pipeline& pipeline, const Lines& lines) const {
    Line clocks = sum_in(lines, meetings_[kBefore].work);
    pipeline.pass(sum_in(lines, meetings_[kPassing].work), clocks);
    return clocks;
  }

  Line unplayed(const Pipeline& pipeline, const Lines& lines) const {
    return minus(recorded_ends(lines), played_ends(pipeline, lines));
  }

  // A rung is one batch's way back, so more batches make a lower ladder. Transfers add to the
  // recorded one, which is why the played one is rounded down more readily than up.
  void count_batches(std::span<const uint32_t> heads) {
    const auto played_ns = [&](uint32_t batches) {
      Pipeline tried = pipeline_;
      tried.batches = batches;
      const Line ends = by_stage(tried, heads, played_ends(tried, means_));
      return ends.front() - ends.back();
    };
    const Line ends = by_stage(pipeline_, heads, recorded_ends(means_));
    uint32_t& batches = pipeline_.batches;
    for (batches = 1; batches < kMostBatchesForStage * pipeline_.stages; ++batches) {
      if (std::lerp(played_ns(batches + 1), played_ns(batches), kNearlyAlways) <
          ends.front() - ends.back())
        break;
    }
  }

  void size_teams() {
    double least_ns = INFINITY;
    for (Pipeline tried = pipeline_; tried.team_size <= kLargestTeam; ++tried.team_size) {
      if (tried.stride % tried.team_size != 0) continue;
      const double ns =
          sum_of(tried_, [&](const Lines& of) { return deviation(unplayed(tried, of)); });
      if (ns < least_ns) std::tie(least_ns, pipeline_) = std::pair(ns, tried);
    }
  }

  // A slow link delays all stages of its pipeline, and only the rungs tell whose it is. Returns how
  // much of a transfer each stage needs to end so much later. All that may have the link get some.
  Line transfers_behind(const Line& work, const Line& delays, size_t fewest) const {
    const Pipeline one = {pipeline_.stages, 1, pipeline_.batches};
    const auto ends_with = [&](const Line& transfers) {
      Line ends(work.size());
      one.pass(work, ends, transfers);
      return ends;
    };
    const Line sound = ends_with(Line(work.size()));
    const auto fitted = [&](size_t first, size_t last) {
      Line transfers(work.size());
      // The delay is all but linear in the transfer, so a few corrections find that.
      double ns = mean(delays);
      for (size_t round = 0; round < kFewestPlanes; ++round) {
        std::fill(&transfers[first], &transfers[last] + 1, ns);
        ns *= std::sqrt(mean(delays) / (mean(minus(ends_with(transfers), sound)) + 1));
      }
      return transfers;
    };
    std::vector<std::tuple<double, size_t, size_t>> misfits;
    for (const size_t first : indexes(work.size())) {
      // A host holds a few stages at most, and its link also serves those beside them.
      for (const size_t last :
           indexes(first + fewest - 1, std::min(work.size(), first + fewest + kMostCauses)))
        misfits.emplace_back(deviation(minus(minus(ends_with(fitted(first, last)), sound), delays)),
                             first, last);
    }
    auto [least_ns, from, to] = std::ranges::min(misfits);
    for (const auto& [ns, first, last] : misfits) {
      if (ns < kWorseFit * least_ns)
        std::tie(from, to) = std::pair(std::min(from, first), std::max(to, last));
    }
    return fitted(from, to);
  }

  // The wait of a meeting in which these ranks lie furthest over the quicker ones.
  size_t longest_wait(Place place, std::span<const uint32_t> ranks) const {
    return std::ranges::max(meetings_[place].waits, {}, [&](size_t of) {
      return mean(gather(means_[of], ranks)) - quantile(means_[of], kSoundQuantile);
    });
  }

  void find_slow_stages(std::vector<SlowTransfers>& found) {
    const auto delay_ns = [&](const Line& line, uint32_t head) {
      return sum_over(pipeline_.stages,
                      [&](size_t of) { return line[head + of * pipeline_.stride]; }) /
             pipeline_.stages;
    };
    const auto delays_ns = [&](const Line& line, std::span<const uint32_t> heads) {
      return mapped(heads, [&](uint32_t of) { return delay_ns(line, of); });
    };
    const auto unplayed_in = [&](size_t plane) {
      return unplayed(pipeline_, lines_of(sample_, plane));
    };
    const auto lasting = [&] {
      const auto planes =
          thinned<uint32_t>(all_but({}, sample_.planes()),
                            std::max(kFewestPlanes, kFewestPlanes * kFewValues / sample_.ranks()));
      const Lines all =
          query::parallel_map(planes.size(), [&](size_t i) { return unplayed_in(planes[i]); });
      return mapped(sum_in(all, mapped(indexes(all.size()), std::identity())),
                    [&](float ns) { return ns / all.size(); });
    };
    Line left = lasting();
    const auto all_heads = filtered(all_but({}, left.size()),
                                    [&](uint32_t of) { return pipeline_.stage_of(of) == 0; });
    const double sound_ns = quantile(delays_ns(left, heads_), kSoundQuantile);
    const double worst_ns = std::ranges::max(delays_ns(left, all_heads)) - sound_ns;
    if (worst_ns < kLeastSlowLink * step_ns_) return;
    const double most_ns = sound_ns + kPartOfLink * worst_ns;
    const auto slow =
        filtered(all_heads, [&](uint32_t of) { return delay_ns(left, of) > most_ns; });
    const auto sound = filtered(heads_, [&](uint32_t of) { return delay_ns(left, of) <= most_ns; });
    count_batches(sound);
    left = lasting();
    const Line delays = minus(by_stage(pipeline_, slow, left), by_stage(pipeline_, sound, left));
    if (mean(delays) <= 0) return;
    // A link serves all stages on its host.
    const std::vector<uint32_t>& hosts = input_.trace.hosts().of_rank;
    const size_t on_a_host =
        hosts.empty() ? 1 : std::ranges::count_if(indexes(pipeline_.stages), [&](size_t of) {
          return hosts[slow[0] + of * pipeline_.stride] == hosts[slow[0]];
        });
    const Line transfers = transfers_behind(
        by_stage(pipeline_, slow, sum_in(means_, meetings_[kPassing].work)), delays, on_a_host);
    const auto ranks = filtered(all_but({}, left.size()), [&](uint32_t of) {
      const uint32_t stage = pipeline_.stage_of(of);
      return transfers[stage] > 0 &&
             std::ranges::binary_search(slow, of - stage * pipeline_.stride);
    });
    append(found, query::parallel_map(sample_.planes(), [&, wait = longest_wait(kPassing, ranks)](
                                                            size_t plane) {
             const Line now = unplayed_in(plane);
             const double share =
                 (mean(delays_ns(now, slow)) - middle(delays_ns(now, sound))) / mean(delays);
             return SlowTransfers{
                 static_cast<uint32_t>(plane), wait, ranks,
                 Line(ranks.size(), static_cast<float>(std::max(share, 0.0)) * largest(transfers))};
           }));
  }

  // Those that stay in the joining wait after the last of their stage has come.
  void find_slow_joins(std::vector<SlowTransfers>& found) const {
    if (meetings_[kJoining].waits.empty()) return;
    const Lines over = query::parallel_map(sample_.planes(), [&](size_t plane) {
      const Lines lines = lines_of(sample_, plane);
      const Line ends = recorded_ends(lines);
      Line last(pipeline_.stages);
      for (size_t i = 0; i < ends.size(); ++i)
        last[pipeline_.stage_of(i)] = std::max(last[pipeline_.stage_of(i)], ends[i]);
      Line ns = sum_in(lines, meetings_[kJoining].waits);
      for (size_t i = 0; i < ns.size(); ++i) ns[i] -= last[pipeline_.stage_of(i)] - ends[i];
      return minus(ns, Line(ns.size(), quantile(thinned<float>(ns, kFewRanks), kSoundQuantile)));
    });
    const Line totals = sum_in(over, mapped(indexes(over.size()), std::identity()));
    if (largest(totals) < kLeastSlowLink * step_ns_ * over.size()) return;
    const double least_ns = kPartOfLink * largest(totals);
    const auto ranks =
        filtered(all_but({}, totals.size()), [&](uint32_t of) { return totals[of] > least_ns; });

    // Widened windows hide stalls, and then all who waited for them seem to stay on.
    const bool is_widened = has_widened_windows(input_.trace, input_.series.steps);
    if (2 * ranks.size() > (is_widened ? kNearlyWhole : 1) * totals.size()) return;
    const size_t wait = longest_wait(kJoining, ranks);
    for (uint32_t plane = 0; plane < over.size(); ++plane)
      found.push_back({plane, wait, ranks, mapped(ranks, [&](uint32_t of) {
                         return std::max(over[plane][of], 0.0F);
                       })});
  }

  // A stage with a region of its own, such as the model's head, is given fewer layers for it.
  std::vector<Trade> find_trades() const {
    const std::vector<size_t>& work = meetings_[kPassing].work;
    const auto levels = [&](size_t column) { return by_stage(pipeline_, heads_, means_[column]); };
    const auto is_common = [&](size_t of) {
      return std::ranges::min(levels(of)) > kLargeLoss * largest(levels(of));
    };
    const std::vector<size_t> common = filtered(work, is_common);
    const Line layers = by_stage(pipeline_, heads_, sum_in(means_, common));
    std::vector<Trade> trades;
    for (const size_t column : filtered(work, std::not_fn(is_common))) {
      const Line own = levels(column);
      const size_t stage = std::ranges::max_element(own) - own.begin();
      Line others = layers;
      others.erase(others.begin() + stage);
      if (std::abs(median(others) - layers[stage]) > kLeastTraded * own[stage])
        trades.push_back({column, common, 2 * own[stage]});
    }
    return trades;
  }

  WaitModel model(std::span<const SlowTransfers> transfers) const {
    WaitModel model = {meetings_};
    model.meetings[kPassing].pipeline = pipeline_;
    // A stage's transfers are part of each batch. Those of the joining delay what comes after it.
    for (const auto& [from, to] : {std::pair(kPassing, kPassing), {kJoining, kAfter}}) {
      append(model.meetings[to].work, filtered(meetings_[from].waits, [&](size_t of) {
               return std::ranges::count(transfers, of, &SlowTransfers::column) > 0;
             }));
    }
    const auto its_stage = static_cast<uint8_t>(model.partners.size());
    model.partners.push_back(
        {.ranks = sample_.ranks(), .firsts = mapped(indexes(sample_.ranks()), [&](size_t of) {
                                     return pipeline_.stage_of(of) * pipeline_.stride;
                                   })});
    for (size_t plane = 0; plane < sample_.planes(); ++plane)
      append(model.met,
             std::array{WaitModel::kNobody, WaitModel::kNobody, its_stage, WaitModel::kEveryone});
    return model;
  }

  const Input& input_;
  const Sample& sample_;
  const Phases& roles_;
  double step_ns_;
  Lines means_;               // Of a step, over the run.
  std::vector<Lines> tried_;  // A few planes.
  Pipeline pipeline_;

  std::vector<uint32_t> heads_;
  std::vector<Meeting> meetings_;
};

}  // namespace

std::optional<Stages> find_stages(const Input& input, const Phases& roles) {
  const Sample& sample = input.sample;
  if (roles.slack.size() < 2 || roles.columns[0].empty()) return std::nullopt;
  // Most programs have a rank that hardly waits, and need no closer look.
  const std::vector<uint32_t> ranks = all_but({}, sample.ranks());
  const auto shortest_ns =
      mapped(thinned<uint32_t>(all_but({}, sample.planes()), kMostCauses),
             [&](size_t of) { return std::ranges::min(sample.totals(of, roles.slack, ranks)); });
  if (largest(shortest_ns) < kLeastExcess * input.series.step_ns()) return std::nullopt;
  // Groups with waits of their own run side by side.
  const auto is_of_one_group = [&](size_t wait) {
    return groups_in(sample, input.groups, wait).size() == 1;
  };
  if (input.groups.size() > 1 && std::ranges::count_if(roles.slack, is_of_one_group) > 1)
    return std::nullopt;
  return Finder(input, roles).find();
}

}  // namespace laggard::analysis
