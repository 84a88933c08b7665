#include "store/lost_disks.h"

#include <gtest/gtest.h>

namespace laggard::store {
namespace {

// How many disks store 0 calls lost, after store 1 has started again.
int lost_after(Roster roster, Gossip gossip, bool has_less_than_before) {
  const Directory directory({"a", "b", "c"});
  for (uint32_t store = 0; store < kStores; ++store) {
    roster.add_members()->set_incarnation(1);
    gossip.add_members()->set_incarnation(2);
  }
  gossip.set_index(1);
  gossip.set_recovering(true);
  LostDisks lost(directory, roster);
  lost.on_gossip(gossip, has_less_than_before);
  Gossip answer;
  lost.describe(answer);
  return answer.lost_disks_size();
}

TEST(LostDisks, ABackupIsNoWitnessOfWhatItsPeersHeld) {
  Roster restored;
  restored.set_restored(true);
  EXPECT_EQ(lost_after({}, {}, false), 0);
  EXPECT_EQ(lost_after({}, {}, true), 1);
  EXPECT_EQ(lost_after(restored, {}, true), 0);
}

TEST(LostDisks, AnEmptyFolderIsNoLossInANewCluster) {
  Roster roster;
  Gossip empty;
  empty.set_blank(true);
  EXPECT_EQ(lost_after(roster, empty, false), 1);
  roster.set_blank(true);
  EXPECT_EQ(lost_after(roster, empty, false), 0);
}

}  // namespace
}  // namespace laggard::store
