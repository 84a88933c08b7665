#include "paths/others_bytes.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

constexpr int64_t kSecond = 1'000'000'000;

TEST(OthersBytes, EachByteCountsOnceUnderAnyAgent) {
  const auto bytes = std::make_shared<UncountedBytes>();
  int64_t in_ring = 0;
  int64_t in_rows = 0;
  std::optional<OthersBytes> agent;
  // That is more claims than the file holds.
  constexpr int64_t kSeconds = int64_t{3} * UncountedBytes::kClaims;
  for (int64_t second = 1; second <= kSeconds; ++second) {
    if (second % 100 == 1) agent.emplace(bytes);
    bytes->add(1000);
    if (second % 7 == 0) in_ring += bytes->take();
    agent->claim(second * kSecond, /*has_ended=*/second == kSeconds);
    in_rows += OthersBytes(bytes).between((second - 1) * kSecond, second * kSecond);
    EXPECT_GE(in_ring + in_rows, 1000 * (second - 1));
  }
  EXPECT_EQ(in_ring + in_rows, 1000 * kSeconds);
}

TEST(OthersBytes, AreLeftToARecordingThreadThatTakesThemUntilItDies) {
  const auto bytes = std::make_shared<UncountedBytes>();
  OthersBytes agent(bytes);
  agent.claim(kSecond, /*has_ended=*/false);
  for (const bool has_ended : {false, true}) {
    bytes->take();
    bytes->add(5);
    agent.claim(2 * kSecond, has_ended);
    EXPECT_EQ(agent.between(0, 2 * kSecond), has_ended ? 5 : 0);
  }
}

}  // namespace
}  // namespace laggard::paths
