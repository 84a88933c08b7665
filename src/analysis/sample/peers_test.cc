#include "analysis/sample/peers.h"

#include <gtest/gtest.h>

#include "support/program.h"

namespace laggard::analysis {
namespace {

using namespace laggard::testing;  // NOLINT(google-build-using-namespace)

TEST(Peers, RanksThatOnlyWaitForOneAreNoGroupOfTheirOwn) {
  const Answer answer(Program(4)
                          .add({"read"}, some({0, 1}, 40, 0))
                          .add({"main"}, some({0, 1}, 0, 0.005))
                          .barrier()
                          .trace());
  EXPECT_TRUE(answer.report.groups.empty()) << answer.page();
  EXPECT_EQ(answer.finding().kind, Finding::Kind::kOverloaded);
}

}  // namespace
}  // namespace laggard::analysis
