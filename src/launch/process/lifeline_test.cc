#include "launch/process/lifeline.h"

#include <gtest/gtest.h>

#include <list>
#include <thread>

#include "launch/process/reserved_port.h"

namespace laggard::launch {
namespace {

// Enough looks for a connection on loopback to be made, reset and made again.
bool is_soon_cut(LifelineWatch& watch) {
  for (int look = 0; look < 20; ++look) {
    if (watch.is_cut()) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return false;
}

TEST(Lifeline, IsCutWhenItsLastHolderGoes) {
  const ReservedPort port("127.0.0.1");
  std::list<Lifeline> holders;
  for (int holder = 0; holder < 4; ++holder) holders.emplace_back(port.address());
  LifelineWatch watch(port.address());
  for (; !holders.empty(); holders.pop_front()) EXPECT_FALSE(is_soon_cut(watch));
  bool is_cut = false;
  for (int tries = 0; tries < 1000 && !is_cut; ++tries) is_cut = is_soon_cut(watch);
  EXPECT_TRUE(is_cut);
}

TEST(Lifeline, IsNotCutIfItWasNeverReached) {
  const ReservedPort port("127.0.0.1");
  LifelineWatch watch(port.address());
  EXPECT_FALSE(is_soon_cut(watch));
}

}  // namespace
}  // namespace laggard::launch
