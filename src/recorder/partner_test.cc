// The neighbours that a process states, through handles.
#include "format/traffic.pb.h"
#include "recorder/library/partner_log.h"
#include "support/rings.h"

namespace laggard {
namespace {

using testing::ElementsAre;

class PartnerTest : public RingFolderTest {
 protected:
  PartnerTest() {
    options_.rank = 5;
    options_.size = 1000;
    open_handle(1);
    halo_ = laggard_recorder_region(handle_, "halo", LAGGARD_WAIT);
  }

  int state(const std::vector<int>& ranks) {
    return laggard_recorder_neighbours(handle_, halo_, ranks.data(),
                                       static_cast<int>(ranks.size()));
  }
  static format::OwnTraffic traffic_of(Ring& ring) {
    ring.status();
    format::OwnTraffic traffic;
    EXPECT_TRUE(traffic.ParseFromString(ring.traffic()));
    return traffic;
  }

  int halo_ = 0;
};

TEST_F(PartnerTest, OnlyChangesAreKeptAndOnlyUntilTheirStepsAreSaved) {
  for (int step = 0; step < 10; ++step) {
    EXPECT_EQ(state(step < 4 ? std::vector{6, 4, 5, 4} : std::vector{9}), LAGGARD_OK);
    record({1, 1});
  }
  const auto ring = only_ring();
  const format::OwnTraffic traffic = traffic_of(*ring);
  ASSERT_EQ(traffic.statements_size(), 2);
  EXPECT_THAT(traffic.statements(0).partners().offsets(), ElementsAre(-1, 1));
  EXPECT_EQ(traffic.statements(1).step(), 4);
  EXPECT_EQ(traffic.sites(0).calls(), 2);
  ring->release(5);
  EXPECT_EQ(traffic_of(*ring).statements_size(), 1);
  EXPECT_THAT(traffic_of(*ring).sites(0).partners().offsets(), ElementsAre(4));
}

TEST_F(PartnerTest, AnAgentThatComesLateHasTheLatestAndKnowsHowManyItLacks) {
  constexpr int kStatements = 900;
  for (int step = 0; step < kStatements; ++step) {
    ASSERT_EQ(state(std::vector(1 + step % PartnerLog::kMostNeighbours, step)), LAGGARD_OK);
    record({1, 1});
  }
  const format::OwnTraffic traffic = traffic_of(*only_ring());
  EXPECT_EQ(traffic.sites(0).calls(), kStatements);
  EXPECT_GT(traffic.statements_size(), 50);
  for (int step = kStatements - traffic.statements_size();
       const auto& told : traffic.statements()) {
    EXPECT_EQ(told.serial(), step);
    EXPECT_THAT(told.partners().offsets(), ElementsAre(step++ - 5));
  }
}

TEST_F(PartnerTest, BadListsAreRefusedAndChangeNothing) {
  EXPECT_EQ(state({1000}), LAGGARD_INVALID);
  EXPECT_EQ(state({-1}), LAGGARD_INVALID);
  EXPECT_EQ(state(std::vector<int>(PartnerLog::kMostNeighbours + 1)), LAGGARD_FULL);
  EXPECT_EQ(laggard_recorder_neighbours(handle_, halo_, nullptr, 1), LAGGARD_INVALID);
  EXPECT_EQ(laggard_recorder_neighbours(handle_, 0, nullptr, LAGGARD_EVERYONE), LAGGARD_INVALID);
  EXPECT_EQ(only_ring()->traffic(), "");
  EXPECT_EQ(laggard_recorder_neighbours(handle_, halo_, nullptr, LAGGARD_EVERYONE), LAGGARD_OK);
  EXPECT_TRUE(traffic_of(*only_ring()).sites(0).partners().everyone());
}

}  // namespace
}  // namespace laggard
