#include "query/whereabouts.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/trace_builder.h"

namespace laggard::query {
namespace {

TEST(Whereabouts, ASampledFunctionIsAGuessUnlessTheRankHasStayedThere) {
  using enum Whereabouts::State;
  const auto place = [](Whereabouts::State state, const std::string& region, int64_t ms) {
    return std::vector<Whereabouts>{
        {{{0, 1}}, 1, state, region, false, ms, ms, region == "advect"}};
  };
  const auto text = [&](auto... facts) { return whereabouts_text(place(facts...), 1); };
  EXPECT_EQ(text(kDead, "advect", 0), "rank 0 died in advect (a guess from earlier samples)");
  EXPECT_EQ(text(kDead, "solve", 0), "rank 0 died in solve");
  EXPECT_EQ(text(kRunning, "advect", 90'000), "rank 0 has been in advect for 90.0 s");
  EXPECT_EQ(describe_whereabouts(place(kDead, "advect", 0))[0]["guess"], true);
  EXPECT_EQ(describe_whereabouts(place(kDead, "solve", 0))[0]["guess"], false);
  EXPECT_EQ(describe_whereabouts(place(kRunning, "advect", 90'000))[0]["guess"], false);
}

TEST(Whereabouts, ARankThatFinishedBeforeAnyDiedIsSaidToBeFirst) {
  using enum Whereabouts::State;
  const auto text = [](int64_t finished_ms, int64_t died_ms) {
    return whereabouts_text(
        {{.ranks = {{0, 1}}, .count = 1, .state = kFinished, .ended_ms = finished_ms},
         {.ranks = {{1, 1}}, .count = 1, .state = kDead, .region = "sum", .ended_ms = died_ms}},
        2);
  };
  EXPECT_EQ(text(500, 1500), "rank 1 died in sum; rank 0 finished first, 1.00 s before any died");
  for (const auto& [finished_ms, died_ms] : {std::pair(1490, 1500), {0, 1500}, {500, 0}})
    EXPECT_EQ(text(finished_ms, died_ms), "rank 1 died in sum; rank 0 finished");
}

TEST(Whereabouts, ATraceKnowsItsSampledPlacesByTheirRegions) {
  using enum Whereabouts::State;
  const Trace trace =
      TraceBuilder({.ranks = 2})
          .add_steps({{.name = "advect", .sampling_error_ns = 1'000'000}, {"solve"}},
                     Grid(1, 2, {0, 2}))
          .end(format::End::INTERRUPTED,
               {{{{0, 1}}, 1, kDead, "advect"}, {{{1, 1}}, 1, kDead, "solve"}})
          .open();
  EXPECT_EQ(whereabouts_text(trace.whereabouts(), 2),
            "rank 0 died in advect (a guess from earlier samples); rank 1 died in solve");
}

TEST(Whereabouts, AReplayedDeathHasNoPlace) {
  const std::vector<Whereabouts> all = {{{{0, 1}}, 1, Whereabouts::State::kDead, "", false, 0, 0}};
  EXPECT_EQ(whereabouts_text(all, 1), "rank 0 died outside every region");
  EXPECT_EQ(whereabouts_text(all, 1, /*is_replayed=*/true), "rank 0 died");
}

}  // namespace
}  // namespace laggard::query
