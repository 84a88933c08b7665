// Reports whose figures must allow for what they leave out: other groups, or a kind settled later.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::HasSubstr;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)

// Rank 3 of the ocean takes 150 ms, where its peers take 100.
double saving_of_ocean_ms(double ice_ms, std::string& text) {
  const auto ocean = [](size_t, uint32_t rank) { return rank >= 16 ? 0 : rank == 3 ? 150 : 100; };
  const Program program =
      Program(24)
          .add({"ocean"}, ocean)
          .add({"ice"}, [=](size_t, uint32_t rank) { return rank < 16 ? 0 : ice_ms; })
          .barrier();
  query::TraceBuilder builder = program.builder();
  builder.set_groups({{"ocean", {{0, 16}}}, {"ice", {{16, 8}}}});
  const query::Trace trace = program.trace(builder);
  query::Selection selection = query::Selection::all(trace);
  selection.group = 0;
  const Report report(trace, selection);
  text = describe(report, report.findings.at(0)).sentences;
  return report.findings[0].lost_ns / kSteps / kMs;
}

TEST(Scope, AGroupsSavingEndsWhereAnotherSetsThePace) {
  std::string text;
  EXPECT_NEAR(saving_of_ocean_ms(60, text), 48, 3);
  EXPECT_THAT(text, ::testing::Not(HasSubstr("pace")));
  EXPECT_NEAR(saving_of_ocean_ms(138, text), 10, 3);
  EXPECT_THAT(text, HasSubstr("but then ice sets the pace"));
  EXPECT_NEAR(saving_of_ocean_ms(170, text), 0, 1);
  EXPECT_THAT(text, HasSubstr("but then ice sets the pace"));
}

TEST(Scope, TotalsThatAreWorkedOutAfterALateDisputeAreNotCalledExact) {
  for (const uint32_t ranks : {4, 12}) {
    Grid grid(64, 2, {0, ranks});
    for (size_t step = 0; step < 64; ++step) {
      std::ranges::fill(grid.line(step, 0), 5'000'000);
      grid.line(step, 1)[0] = 8'000'000;
    }
    const Answer answer(query::TraceBuilder({.ranks = ranks}, 32, {.has_clock = false})
                            .add_steps({{"solve"}, {"io", RegionKind::kWait}}, grid)
                            .add_steps({{"solve"}, {.name = "io", .kind_disputed = true}}, grid)
                            .end()
                            .open());
    EXPECT_EQ(to_json(answer.report)["processes_exact"], ranks <= kSlowest);
    EXPECT_EQ(answer.page().find("(estimates, from") == std::string::npos, ranks <= kSlowest);
  }
}

}  // namespace
}  // namespace laggard::analysis
