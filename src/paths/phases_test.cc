#include "paths/phases.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

struct Way {
  Chain chain;
  uint32_t calls = 50;
  uint32_t first_moment = 10;
  uint32_t last_moment = 20;
};

// That of the first way.
Phases::Division division_among(const std::vector<Way>& ways, const Chain& around_work = {"main"},
                                double load = 1) {
  Phases phases;
  phases.add_work(around_work, load * 1e9);
  phases.add_time(1e9);
  std::vector<Phases::Taken> taken;
  taken.reserve(ways.size());
  for (const Way& way : ways)
    taken.push_back({&phases.path_of(way.chain), way.calls, way.first_moment, way.last_moment});
  phases.note_calls(taken);
  return phases.divide(*taken[0].path);
}

std::string_view phase_among(const std::vector<Way>& ways, const Chain& around_work = {"main"},
                             double load = 1) {
  return ways[0].chain[division_among(ways, around_work, load).phase];
}

TEST(Phases, EachCallerOfASharedRoutineIsOne) {
  const Way advect{{"halo", "advect", "main"}};
  EXPECT_EQ(phase_among({advect}), "halo");
  EXPECT_EQ(phase_among({advect, {{"halo", "reflux", "main"}, 5}}), "advect");
  EXPECT_EQ(phase_among({advect, {{"halo", "main"}}}), "advect");
  EXPECT_EQ(phase_among({advect, {{"sum", "reflux", "main"}}}), "halo");
}

TEST(Phases, LayersOfHelpersArePassedButNoInlinedCaller) {
  const std::vector<Way> ways{{{"wait", "copy_end", "copy", "reflux", "step", "run", "main"}},
                              {{"wait", "copy_end", "copy", "reflux", "run", "main"}},
                              {{"wait", "copy_end", "copy", "fill_patch", "step", "run", "main"}},
                              {{"wait", "fill_end", "fill", "fill_patch", "step", "run", "main"}}};
  EXPECT_EQ(phase_among(ways), "reflux");
  EXPECT_EQ(ways[0].chain[division_among(ways).around_all], "run");
}

TEST(Phases, OnlyTheWorkTellsAPhaseFromAHelper) {
  const std::vector<Way> ways{{{"wait", "a", "middle", "x", "main"}},
                              {{"wait", "a", "middle", "y", "main"}},
                              {{"wait", "b", "middle", "x", "main"}}};
  EXPECT_EQ(phase_among(ways, {"middle", "x", "main"}), "a");
  EXPECT_EQ(phase_among(ways, {"x", "main"}), "x");
  EXPECT_EQ(phase_among(ways, {"wait", "a", "middle", "x", "main"}), "wait");
  EXPECT_EQ(phase_among(ways, {"middle", "x", "main"}, /*load=*/0.01), "x");
}

TEST(Phases, ARarePathHasItsOwnAndRenamesNoOther) {
  const Way step{{"halo", "step", "main"}, 500};
  const Way checkpoint{{"halo", "checkpoint", "main"}, 10};
  EXPECT_EQ(phase_among({step, checkpoint}), "halo");
  EXPECT_EQ(phase_among({checkpoint, step}), "checkpoint");
  EXPECT_EQ(division_among({checkpoint, step}).around_all, 0);
  EXPECT_EQ(phase_among({{step.chain, 60'000}, {checkpoint.chain, 1000}}), "step");
}

TEST(Phases, AShortSetUpRenamesNotEvenTheFirstSteps) {
  const Chain step{"halo", "step", "main"};
  const Chain earlier{"halo", "earlier", "main"};
  EXPECT_EQ(phase_among({{step, 2}, {earlier, 12, 0, 9}}), "halo");
  for (const uint32_t calls : {1, 60'000})
    EXPECT_EQ(phase_among({{step, calls}, {earlier, 30, 0, 9}}), "step");
}

TEST(Phases, AStackThatWasCutShortIsNoOtherPath) {
  EXPECT_EQ(phase_among({{{"halo", "step", "main"}}, {{"halo", "step"}}}), "halo");
}

}  // namespace
}  // namespace laggard::paths
