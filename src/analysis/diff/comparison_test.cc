#include "analysis/diff/comparison.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "analysis/diff/trial.h"
#include "model/error.h"
#include "support/summaries.h"
#include "support/trace_builder.h"

namespace laggard::analysis {
namespace {

using ::testing::HasSubstr;
using Model = testing::Run;
using testing::slow_down;

constexpr Range<size_t> kAllWork = {0, Model::kWork};
constexpr Model kCalm = {.ranks = 32, .steps = 160, .spread = 0.01};

query::Trace trace_of(const Grid& grid, const query::BlockOptions& options = {},
                      format::End::How how = format::End::FINISHED,
                      const std::vector<Region>& regions = Model::regions()) {
  return query::TraceBuilder({.ranks = grid.ranks().count, .tile_ranks = 16}, 32,
                             {.has_clock = false})
      .add_steps(regions, grid, options)
      .end(how)
      .open();
}

Comparison compare(const query::Trace& a, const query::Trace& b) {
  return {{a, query::Selection::all(a), "a"}, {b, query::Selection::all(b), "b"}};
}

Grid scaled(Model model, size_t steps, double factor, uint64_t seed = 1) {
  model.steps = steps;
  model.seed = seed;
  Grid grid = model.grid();
  slow_down(grid, {0, steps}, {0, model.ranks}, {0, grid.regions()}, factor);
  return grid;
}

TEST(Diff, RanksThatDiedDoNotLowerTheMeanWork) {
  Grid halved = kCalm.grid();
  slow_down(halved, {64, 96}, {0, 16}, {0, halved.regions()}, 0);
  const query::Trace whole = trace_of(kCalm.grid());
  const query::Trace with_deaths =
      query::TraceBuilder({.ranks = 32, .tile_ranks = 16}, 32, {.has_clock = false})
          .depart({{{0, 16}}, 64, ProcessState::kDied})
          .add_steps(Model::regions(), halved, {})
          .end()
          .open();
  const auto work_ns = [](const query::Trace& of) {
    return RunProfile(of, query::Selection::all(of), "t").work.mean_ns;
  };
  EXPECT_NEAR(work_ns(with_deaths) / work_ns(whole), 1, 0.02);
}

TEST(Diff, TimeAfterTheLastStepIsPartOfTheRun) {
  const auto ending_in = [](const Endings& endings) {
    return query::TraceBuilder({.ranks = 32, .tile_ranks = 16})
        .depart({{{0, 32}}, 160}, endings)
        .add_steps(Model::regions(), kCalm.grid(), {.window_steps = 160, .step_lists = false})
        .end()
        .open();
  };
  constexpr int64_t kMinuteNs = 60'000'000'000;
  const query::Trace prompt = ending_in({.last_finish_ns = ending_in({}).elapsed_ns()});
  // The first is outside all regions, and the second as release 1.4.0 has it.
  for (const Endings& endings :
       {Endings{.last_finish_ns = prompt.elapsed_ns() + kMinuteNs},
        Endings{.tails = {{"work0", false, kMinuteNs, {{3, kMinuteNs}}}}}}) {
    const query::Trace late = ending_in(endings);
    const Comparison whole = compare(prompt, late);
    EXPECT_EQ(whole.verdict(), "slower");
    EXPECT_NEAR(whole.total.change_ns(), kMinuteNs, 1);
    EXPECT_NEAR(whole.regions[0].change_ns() + whole.outside.change_ns(), kMinuteNs, 2);
    query::Selection steps = query::Selection::all(late);
    steps.steps = {0, 160};
    EXPECT_EQ(Comparison({prompt, steps, "a"}, {late, steps, "b"}).verdict(), "same");
  }
}

TEST(Diff, AnEndInNoRegionMayBeThatOfEitherGroup) {
  const auto ending_at = [](int64_t finish_ns) {
    return query::TraceBuilder({.ranks = 4})
        .set_groups({{"ice", {{0, 2}}}, {"ocean", {{2, 2}}}})
        .depart({{{0, 4}}, 160}, {.last_finish_ns = finish_ns})
        .add_steps(Model::regions(), Model{.ranks = 4, .steps = 160, .spread = 0.01}.grid())
        .end()
        .open();
  };
  const query::Trace prompt = ending_at(ending_at(0).elapsed_ns());
  const query::Trace late = ending_at(prompt.elapsed_ns() + 60'000'000'000);
  query::Selection ice = query::Selection::all(prompt);
  ice.group = 0;
  EXPECT_TRUE(Comparison({prompt, ice, "a"}, {prompt, ice, "b"}).exact());
  const Comparison changed({prompt, ice, "a"}, {late, ice, "b"});
  EXPECT_FALSE(changed.exact());
  EXPECT_EQ(changed.verdict(), "unknown");
  const std::vector<ComparedRun> before = {{prompt, ice, "a1"}, {prompt, ice, "a2"}};
  const std::vector<ComparedRun> after = {{late, ice, "b1"}, {late, ice, "b2"}};
  EXPECT_EQ(judge({before, after}, {}).verdict, "unknown");
}

TEST(Diff, AHangAfterTheLastStepIsInTheTotal) {
  using State = Whereabouts::State;
  constexpr int64_t kHangMs = 90'000;
  const auto ended = [](format::End::How how, const std::vector<Whereabouts>& places) {
    return query::TraceBuilder({.ranks = 32, .tile_ranks = 16})
        .add_steps(Model::regions(), kCalm.grid())
        .end(how, places)
        .open();
  };
  const std::string wait = Model::regions().back().name;
  const query::Trace whole = ended(format::End::FINISHED, {});
  const query::Trace hung = ended(format::End::INTERRUPTED,
                                  {{{{0, 31}}, 31, State::kDead, wait, true, kHangMs, kHangMs},
                                   {{{31, 1}}, 1, State::kDead, "work0", false, kHangMs, kHangMs}});
  const Comparison changed = compare(whole, hung);
  EXPECT_NEAR(changed.total.change_ns(), kHangMs * 1e6, 1);
  EXPECT_NEAR(changed.outside.change_ns(), 0, 1);
  EXPECT_THAT(describe_verdict(changed), HasSubstr("B hung for"));
}

TEST(Diff, TheRegionsChangesAddUpToTheTotal) {
  Grid before = kCalm.grid();
  slow_down(before, {0, 160}, {0, 32}, {1, 1}, 3);
  std::vector<Region> renamed = Model::regions();
  renamed[4].name = "new";
  const Comparison changed =
      compare(trace_of(before), trace_of(Model{.ranks = 16, .steps = 160, .spread = 0.01}.grid(),
                                         {}, format::End::FINISHED, renamed));
  EXPECT_EQ(changed.verdict(), "faster");
  EXPECT_EQ(changed.regions[0].region.name, "work1");
  EXPECT_NEAR(changed.regions[0].change_ns(), -160 * 120e6, 160 * 2e6);
  double sum_ns = changed.outside.change_ns();
  for (const RegionChange& region : changed.regions) sum_ns += region.change_ns();
  EXPECT_NEAR(sum_ns, changed.total.change_ns(), 2);
  const std::string text = to_terminal(to_document(changed, 20), nullptr);
  EXPECT_THAT(text, HasSubstr("gone"));
  EXPECT_THAT(text, HasSubstr("16 processes against 32"));
}

TEST(Diff, WorkThatWasOnlyEvenedOutLeadsTheList) {
  Grid before = kCalm.grid();
  slow_down(before, {0, 160}, {0, 8}, {2, 1}, 2.5);
  slow_down(before, {0, 160}, {8, 24}, {2, 1}, 0.5);
  slow_down(before, {0, 160}, {0, 32}, {1, 1}, 1.1);
  const Comparison changed = compare(trace_of(before), trace_of(kCalm.grid()));
  EXPECT_EQ(changed.regions[0].region.name, "work2");
  EXPECT_EQ(changed.regions[1].region.name, "work1");
  EXPECT_LT(std::abs(changed.regions[0].change_ns()), std::abs(changed.regions[1].change_ns()));
}

TEST(Diff, MoreAndShorterStepsAreJudgedByTheirTotal) {
  const Comparison changed =
      compare(trace_of(scaled(kCalm, 30, 1)), trace_of(scaled(kCalm, 170, 0.4)));
  EXPECT_EQ(changed.verdict(), "slower");
  EXPECT_FALSE(changed.step);
  EXPECT_THAT(describe_verdict(changed), HasSubstr("steps are not compared"));
}

TEST(Diff, ALongerRunOfLikeStepsIsAlsoComparedByStep) {
  const Comparison changed = compare(trace_of(scaled(kCalm, 80, 1)), trace_of(kCalm.grid()));
  EXPECT_EQ(changed.verdict(), "slower");
  EXPECT_EQ(changed.step.value_or(changed.total).verdict(), "same");
}

TEST(Diff, ARunThatWasCutShortIsNotFasterForThat) {
  const query::Trace killed = trace_of(scaled(kCalm, 40, 1.5), {}, format::End::INTERRUPTED);
  EXPECT_EQ(compare(trace_of(kCalm.grid()), killed).verdict(), "slower");
}

TEST(Diff, GapsSaveNoTime) {
  const Comparison same =
      compare(trace_of(kCalm.grid()), trace_of(kCalm.grid(), {.gaps = {{20, 30}}}));
  EXPECT_EQ(same.verdict(), "same");
  EXPECT_FALSE(same.exact());
}

TEST(Diff, EqualTimingsAtTwoBudgetsAreTheSame) {
  Grid grid = kCalm.grid();
  slow_down(grid, {0, 160}, {0, 32}, {Model::kWait, 1}, 0);
  for (uint32_t step = 0; step < 160; ++step)
    slow_down(grid, {step, 1}, {step % 32, 1}, kAllWork, 1.5);
  Grid slower = grid;
  slow_down(slower, {0, 160}, {0, 32}, kAllWork, 1.05);
  const query::BlockOptions wide = {.window_steps = 16, .step_lists = false};
  for (const query::BlockOptions& narrow :
       {query::BlockOptions{}, {.window_steps = 2, .step_lists = false}, {.window_steps = 32}}) {
    const Comparison same = compare(trace_of(grid, narrow), trace_of(grid, wide));
    EXPECT_EQ(compare(trace_of(slower, wide), trace_of(grid, narrow)).verdict(), "faster");
    EXPECT_EQ(same.verdict(), "same") << narrow.window_steps;
    EXPECT_FALSE(same.exact());
  }
}

TEST(Diff, TellsNoiseFromASmallChangeDespiteAWarmUp) {
  const auto run = [](uint64_t seed, double factor) {
    Grid grid = scaled({.ranks = 16, .spread = 0.01, .noise = 0.05}, 160, factor, seed);
    slow_down(grid, {0, 1}, {0, 16}, kAllWork, 50);
    return trace_of(grid);
  };
  for (uint64_t seed = 2; seed < 8; ++seed) {
    EXPECT_EQ(compare(run(1, 1), run(seed, 1)).verdict(), "same") << seed;
    EXPECT_EQ(compare(run(1, 1), run(seed, 1.05)).verdict(), "slower") << seed;
  }
}

TEST(Diff, LongStepsAreNotAddedToTheLeastAllowance) {
  const auto run = [](int64_t wall_ns, size_t long_step, int64_t extra_ns) {
    std::vector walls_ns(kCalm.steps, wall_ns);
    walls_ns[long_step] += extra_ns;
    return query::TraceBuilder({.ranks = 32})
        .add_steps(Model::regions(), kCalm.grid(), {.wall_ns = walls_ns})
        .end()
        .open();
  };
  // Three standard errors are 1.3% of the run, and the change is 2.4%.
  const Comparison longer =
      compare(run(1'000'000'000, 40, 500'000'000), run(1'015'000'000, 90, 2'000'000'000));
  EXPECT_NEAR(longer.total.noise_ns / longer.total.ns[0], 0.02, 1e-9);
  EXPECT_EQ(longer.verdict(), "slower");
}

TEST(Diff, AChangeWithinTheErrorOfTheSamplesIsMarked) {
  std::vector<Region> regions = Model::regions();
  regions[1].sampling_error_ns = regions[2].sampling_error_ns = 500'000'000;
  Grid after = kCalm.grid();
  slow_down(after, {0, 160}, {0, 32}, {1, 1}, 1.05);
  slow_down(after, {0, 160}, {0, 32}, {2, 2}, 2);
  const Comparison changed = compare(trace_of(kCalm.grid(), {}, format::End::FINISHED, regions),
                                     trace_of(after, {}, format::End::FINISHED, regions));
  for (const RegionChange& change : changed.regions)
    EXPECT_EQ(change.doubtful, change.region.name == "work1") << change.region.name;
  const std::string text = to_terminal(to_document(changed, 20), nullptr);
  EXPECT_THAT(text, HasSubstr("so a difference within its error"));
  EXPECT_THAT(text, ::testing::ContainsRegex("work1 [^\n]* ±1.00 s +\\+5.0%"));
}

TEST(Diff, TheWallClockCountsTimeThatNoRegionRecorded) {
  const auto run = [](int64_t wall_ns) {
    return query::TraceBuilder({.ranks = 32})
        .add_steps(Model::regions(), kCalm.grid(), {.wall_ns = std::vector(kCalm.steps, wall_ns)})
        .end()
        .open();
  };
  const Comparison changed = compare(run(2'000'000'000), run(3'000'000'000));
  EXPECT_EQ(changed.verdict(), "slower");
  EXPECT_NEAR(changed.outside.change_ns(), 160e9, 1e6);
}

TEST(Diff, SaysWhenCoresWereTakenAway) {
  const auto run = [](int64_t wall_ns, int64_t off_core_ns) {
    return query::TraceBuilder({.ranks = 32})
        .add_steps(Model::regions(), kCalm.grid(),
                   {.wall_ns = std::vector(kCalm.steps, wall_ns),
                    .interference = {{{{0, 16}}, {0, 64}, off_core_ns}}})
        .end()
        .open();
  };
  EXPECT_THAT(
      describe_verdict(compare(run(1'000'000'000, 2'000'000), run(1'100'000'000, 20'000'000'000))),
      HasSubstr("off its core for 20.0 s against 2.00 ms"));
}

TEST(Diff, SaysWhenRegionsHoldMoreThanTheClock) {
  const auto text = [](int64_t wall_ns) {
    const query::Trace run = query::TraceBuilder({.ranks = 32})
                                 .add_steps(Model::regions(), kCalm.grid(),
                                            {.wall_ns = std::vector(kCalm.steps, wall_ns)})
                                 .end()
                                 .open();
    return to_terminal(to_document(compare(run, run), 20), nullptr);
  };
  EXPECT_THAT(text(50'000'000), HasSubstr("regions overlap"));
  EXPECT_THAT(text(1'000'000'000), ::testing::Not(HasSubstr("regions overlap")));
}

TEST(Diff, DelaysThatOverlapDoNotRaiseTheTime) {
  // In each step another rank works for 100 ms and the others for 20.
  const auto run = [](int64_t step_ms, bool has_clock) {
    Grid grid(64, Model::regions().size(), {0, 16});
    for (size_t step = 0; step < 64; ++step) {
      std::ranges::fill(grid.line(step, 0), 20'000'000);
      grid.line(step, 0)[step % 16] = 100'000'000;
      std::ranges::fill(grid.line(step, Model::kWait), (step_ms - 25) * 1'000'000);
    }
    return query::TraceBuilder({.ranks = 16}, 16, {.has_clock = has_clock})
        .add_steps(Model::regions(), grid, {.wall_ns = std::vector(64, step_ms * 1'000'000)})
        .end()
        .open();
  };
  for (const bool has_clock : {true, false}) {
    const Comparison changed = compare(run(100, has_clock), run(62, has_clock));
    EXPECT_EQ(changed.verdict(), "faster");
    EXPECT_NEAR(changed.total.change_ns(), -64 * 38e6, 1e6);
  }
}

TEST(Diff, TimeThatOnlyChangedItsNameIsNoChange) {
  // A's samples put nearly all of work1 into a function that B does not know.
  Grid sampled = kCalm.grid();
  Grid plain = sampled;
  slow_down(plain, {0, 160}, {0, 32}, {2, 1}, 0);
  for (size_t step = 0; step < 160; ++step)
    std::ranges::copy(plain.line(step, 1), sampled.line(step, 2).begin());
  slow_down(sampled, {0, 160}, {0, 32}, {1, 1}, 0.1);
  slow_down(sampled, {0, 160}, {0, 32}, {2, 1}, 0.9);
  for (const std::string parent : {"work1", ""}) {
    std::vector<Region> regions = Model::regions();
    regions[2] = {.name = "kernel", .parent = parent};
    const Comparison same =
        compare(trace_of(sampled, {}, format::End::FINISHED, regions), trace_of(plain));
    EXPECT_EQ(same.verdict(), "same");
    const std::string text = to_terminal(to_document(same, 20), nullptr);
    EXPECT_THAT(text, ::testing::Not(HasSubstr("+900%")));
    EXPECT_THAT(text, HasSubstr(parent.empty() ? "to different regions" : "work1 and 1 inside"));
  }
}

TEST(Diff, UndecidedTimeIsNotCalledWaiting) {
  std::vector<Region> regions = Model::regions();
  regions[Model::kWait] = undecided_region("poll (undecided)");
  const query::Trace trace = trace_of(kCalm.grid(), {}, format::End::FINISHED, regions);
  EXPECT_THAT(to_terminal(to_document(compare(trace, trace), 3), nullptr),
              HasSubstr("Waits or undecided"));
}

TEST(Diff, RefusesAnEmptyRun) {
  EXPECT_THROW(
      compare(trace_of(kCalm.grid()), query::TraceBuilder({.ranks = 4}).add_gap(9).end().open()),
      Error);
}

}  // namespace
}  // namespace laggard::analysis
