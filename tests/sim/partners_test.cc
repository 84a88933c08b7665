// Partners, which go the way of calls and bytes, under every kind of fault.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/simulation.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

// They give way in the runs that are short of budget.
TEST(Partners, AreRightOrUnknownAndInMostRunsAllKnown) {
  int whole = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    for (const Outcome& of :
         {simulate(seed, {.partners = true}), simulate(seed, {.partners = true, .segments = true}),
          simulate(seed, {.partners = true, .rebooted = true}),
          simulate_job(seed, {.partners = true})})
      whole += of.counts.known_partners > 0 && of.counts.unknown_partners == 0 ? 1 : 0;
  }
  EXPECT_GE(whole, 48) << "of 80";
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
