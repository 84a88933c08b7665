#include "agent/kept_roll.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/rings.h"

namespace laggard::tree {
namespace {

using KeptRollTest = RingFolderTest;

TEST_F(KeptRollTest, IsReadOnlyWholeAndByItsOwnLaunch) {
  const KeptRoll kept(parent_, "tide", 7);
  EXPECT_EQ(kept.read().next_step(), 0U);
  format::Ledger ledger;
  ledger.set_next_step(' ');
  kept.write(ledger);
  EXPECT_EQ(kept.read().next_step(), ledger.next_step());
  EXPECT_EQ(KeptRoll(parent_, "tide", 8).read().next_step(), 0U);
  EXPECT_EQ(KeptRoll(parent_, "surge", 7).read().next_step(), 0U);

  std::fstream(parent_ / "roll").seekp(-1, std::ios::end).put('!');
  EXPECT_EQ(kept.read().next_step(), 0U);
}

}  // namespace
}  // namespace laggard::tree
