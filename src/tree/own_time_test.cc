#include "tree/own_time.h"

#include <gtest/gtest.h>

namespace laggard::tree {
namespace {

TEST(OwnTime, AddsWhatOtherRolesTakeAfterTheirStartThoughOneDies) {
  OwnTime time;
  EXPECT_EQ(time.read(50ms, 0, 300ms).host_us(), 50'000);
  EXPECT_EQ(time.read(52ms, 0, 340ms).host_us(), 92'000);
  EXPECT_EQ(time.read(54ms, 0, 100ms).host_us(), 94'000);
  EXPECT_EQ(time.read(56ms, 0, 110ms).host_us(), 106'000);
}

TEST(OwnTime, KeepsItsOwnLongestBurstForTwoBlocks) {
  OwnTime time;
  time.read(50ms, 0, 300ms);
  EXPECT_EQ(time.read(52ms, 64, 900ms).burst_us(), 50'000);
  EXPECT_EQ(time.read(55ms, 128, 900ms).burst_us(), 3'000);
}

}  // namespace
}  // namespace laggard::tree
