#include "paths/steadiness.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

using Kind = Steadiness::Expected::Kind;

class SteadinessTest : public testing::Test {
 protected:
  enum : uint16_t { kWork, kFollower, kNamedCall, kUnnamedCall, kPoll, kMeters };

  SteadinessTest() {
    steadiness_.expect({{Kind::kWork, kWork, 3e6, {}},
                        {Kind::kWork, kWork, 0, {}},
                        {Kind::kNamedCall, kNamedCall, 1e6, {}},
                        {Kind::kUnnamedCall, kUnnamedCall, 1e3, {}},
                        {Kind::kPoll, kPoll, 0, {}}});
  }

  void add(uint16_t meter, double visits, double ns) {
    totals_[meter].visits += visits;
    totals_[meter].ns += ns;
  }
  bool holds() {
    return steadiness_.holds([&](size_t meter) { return totals_[meter]; });
  }

  Steadiness steadiness_;
  Steadiness::Totals totals_[kMeters];
};

TEST_F(SteadinessTest, NoiseDoesNotAddUpFromBeatToBeat) {
  for (int beat = 0; beat < 8; ++beat) {
    add(kWork, 400, 400 * 3e6 + 30e6);
    EXPECT_TRUE(holds());
  }
}

TEST_F(SteadinessTest, OneLongVisitOrQuickerOnesEndIt) {
  add(kWork, 400, 400 * 3e6 + 50e6);
  EXPECT_FALSE(holds());
  add(kWork, 400, 400 * 2.8e6);
  EXPECT_FALSE(holds());
}

TEST_F(SteadinessTest, MetersOfOneStretchCountTogether) {
  add(kWork, 200, 200 * 5e6);
  add(kFollower, 200, 200 * 1e6);
  EXPECT_TRUE(holds());
}

TEST_F(SteadinessTest, OnlyAWaitWithoutARegionEndsIt) {
  add(kNamedCall, 1, 1e9);
  EXPECT_TRUE(holds());
  add(kUnnamedCall, 400, 60e6);
  EXPECT_FALSE(holds());
}

TEST_F(SteadinessTest, AnyPollEndsIt) {
  add(kPoll, 1, 100);
  EXPECT_FALSE(holds());
}

}  // namespace
}  // namespace laggard::paths
