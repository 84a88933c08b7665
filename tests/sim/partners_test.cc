// Partners, which go the way of calls and bytes, under every kind of fault.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

TEST(Partners, AreRightOrUnknown) {
  TraceCounts all;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    all += simulate(seed, {.partners = true}).counts;
    all += simulate(seed, {.partners = true, .segments = true}).counts;
    all += simulate(seed, {.partners = true, .rebooted = true}).counts;
    all += simulate_job(seed, {.partners = true}).counts;
  }
  // They give way in many of these runs, but the check must have had something to judge.
  EXPECT_GT(all.known_partners, all.unknown_partners / 2);
}

TEST(Partners, TheCheckNoticesOneTooFew) {
  const auto add_one = [](Deployment& deployment) {
    for (Process& process : deployment.application.processes()) process.neighbours.insert(1 << 20);
  };
  const auto simulate_some = [&] {
    for (uint64_t seed = 0; seed < 10; ++seed)
      simulate(seed, {.partners = true}, {nullptr, add_one});
  };
  EXPECT_THAT(simulate_some, testing::ThrowsMessage<Violation>(testing::HasSubstr("partners of")));
}

}  // namespace
}  // namespace laggard::sim
