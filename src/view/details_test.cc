#include "view/details.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/trace_builder.h"

namespace laggard::view {
namespace {

TEST(Details, ADeathAloneHoldsNoLiveRunUp) {
  using enum Whereabouts::State;
  const auto described = [](int64_t others_ms) {
    const Pulse pulse = {true,
                         {{{{0, 3}}, 3, kRunning, "sum", true, others_ms, others_ms},
                          {{{3, 1}}, 1, kDead, "solve"}}};
    return describe_run({query::TraceBuilder({.ranks = 4}).open(), true, pulse}, "t");
  };
  EXPECT_EQ(described(10)["state"], "live");
  EXPECT_EQ(described(10)["whereabouts"][0]["text"], "rank 3 died in solve");
  EXPECT_EQ(described(10'000)["state"], "held up");
}

}  // namespace
}  // namespace laggard::view
