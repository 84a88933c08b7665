#include "launch/protocol/evidence.h"

#include <gtest/gtest.h>

#include "launch/protocol/assignment.h"

namespace laggard::launch {
namespace {

bool differ(const std::vector<const char*>& ones, const std::vector<const char*>& others) {
  wire::RingSet one, other;
  for (const char* name : ones) one.add_master(name);
  for (const char* name : others) other.add_master(name);
  EXPECT_FALSE(are_of_different_launches(one, other));
  one.set_command("1");
  other.set_command("2");
  EXPECT_EQ(are_of_different_launches(one, other), are_of_different_launches(other, one));
  return are_of_different_launches(one, other);
}

TEST(Evidence, DifferentMastersPartLaunches) {
  EXPECT_TRUE(differ({"n0"}, {"n2"}));
  EXPECT_TRUE(differ({"n1"}, {"n10"}));
  EXPECT_TRUE(differ({"192.0.2.1", "n0"}, {"192.0.2.12"}));
}

TEST(Evidence, SpellingsOfOneMasterDoNot) {
  for (const char* spelling : {"n1", "N1.example.org", "n1-ib", "localhost", "192.0.2.1", "::1"})
    EXPECT_FALSE(differ({"n1"}, {spelling})) << spelling;
  EXPECT_FALSE(differ({"0.0.0.0"}, {"192.0.2.1"}));
  EXPECT_FALSE(differ({"198.51.100.1", "n1", "192.0.2.1"}, {"192.0.2.1"}));
  EXPECT_FALSE(differ({}, {"n1"}));
}

TEST(Evidence, RanksThatAlternateBetweenHostsAreNotShared) {
  wire::RingSet even, odd;
  for (uint32_t rank = 0; rank < 6; ++rank)
    add_rank(*(rank % 2 == 0 ? even : odd).mutable_span(), rank);
  EXPECT_FALSE(are_of_different_launches(even, odd));
  EXPECT_TRUE(are_of_different_launches(even, even));
}

}  // namespace
}  // namespace laggard::launch
