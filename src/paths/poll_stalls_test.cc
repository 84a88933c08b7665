#include "paths/poll_stalls.h"

#include <gtest/gtest.h>

#include <random>

namespace laggard::paths {
namespace {

class PollStallsTest : public testing::Test {
 protected:
  std::vector<Seen> of_loop(size_t count) {
    std::vector<Seen> samples(count);
    for (Seen& sample : samples) sample.name = random_() % 10 == 0 ? poll_ : loop_;
    return samples;
  }

  std::mt19937 random_;
  Names names_;
  Name* loop_ = names_.intern({{"loop"}});
  Name* poll_ = names_.intern({{"poll"}});
  Name* stall_ = names_.intern({{"stall"}});
  PollStalls stalls_;
};

TEST_F(PollStallsTest, ALoopHasNone) {
  for (int look = 0; look < 100; ++look) EXPECT_TRUE(stalls_.find(of_loop(33)).empty());
}

TEST_F(PollStallsTest, AStallIsFoundEachTimeAndFollowedIntoTheNextLook) {
  using Runs = std::vector<PollStalls::Run>;
  for (int time = 0; time < 20; ++time) {
    std::vector<Seen> samples = of_loop(33);
    samples.resize(38, {0, stall_});
    EXPECT_EQ(stalls_.find(samples), (Runs{{33, 38}}));
    samples = of_loop(33);
    samples[0].name = stall_;
    EXPECT_EQ(stalls_.find(samples), (Runs{{0, 1}}));
  }
}

}  // namespace
}  // namespace laggard::paths
