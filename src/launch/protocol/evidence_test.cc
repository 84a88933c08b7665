#include "launch/protocol/evidence.h"

#include <gtest/gtest.h>

#include "launch/protocol/assignment.h"

namespace laggard::launch {
namespace {

// Host nX has the address 192.0.2.X, and n1 also has 198.51.100.1.
Masters masters_of_a_job() {
  Masters masters([](const std::string& name) -> std::optional<std::vector<std::string>> {
    if (name == "slow") return std::nullopt;
    if (name == "N1.example.org") return std::vector<std::string>{"192.0.2.1"};
    if (name == "n1-ib" || name == "fast-one") return std::vector<std::string>{"198.51.100.1"};
    return std::vector<std::string>();
  });
  for (const std::string number : {"0", "1", "2", "10", "12"}) {
    for (const std::string& alias : {"n" + number, "192.0.2." + number, std::string("172.17.0.1")})
      masters.add_alias("n" + number, alias);
  }
  masters.add_alias("n1", "198.51.100.1");
  return masters;
}

wire::RingSet meeting_at(const char* master, const char* step = "") {
  wire::RingSet set;
  set.set_master(master);
  set.set_step(step);
  return set;
}

// The commands must make no difference.
bool differ(wire::RingSet one, wire::RingSet other) {
  const Masters masters = masters_of_a_job();
  const bool verdict = are_of_different_launches(one, other, masters);
  one.set_command("1");
  other.set_command("2");
  EXPECT_EQ(are_of_different_launches(other, one, masters), verdict);
  return verdict;
}

bool differ(const char* one, const char* other) {
  return differ(meeting_at(one), meeting_at(other));
}

TEST(Evidence, DifferentMastersPartLaunches) {
  EXPECT_TRUE(differ("n0", "n2"));
  EXPECT_TRUE(differ("n1", "n10"));
  EXPECT_TRUE(differ("n0.example.org", "n2.example.org"));
  EXPECT_TRUE(differ("192.0.2.1", "192.0.2.12"));
  EXPECT_TRUE(differ("fast-one", "192.0.2.12"));
}

TEST(Evidence, SpellingsOfOneMasterDoNot) {
  for (const char* spelling :
       {"n1", "N1.example.org", "n1-ib", "fast-one", "localhost", "192.0.2.1", "::1"})
    EXPECT_FALSE(differ("n1", spelling)) << spelling;
  EXPECT_FALSE(differ("0.0.0.0", "192.0.2.1"));
  EXPECT_FALSE(differ("198.51.100.1", "192.0.2.1"));
  EXPECT_FALSE(differ("", "n1"));
}

TEST(Evidence, StepsCountOnlyBesideMastersThatCannotBeCompared) {
  EXPECT_FALSE(differ(meeting_at("n1", "1"), meeting_at("fast-one", "2")));
  EXPECT_FALSE(differ(meeting_at("unknown", "1"), meeting_at("unknown", "2")));
  EXPECT_TRUE(differ(meeting_at("n1", "1"), meeting_at("unknown", "2")));
  for (const char* unknown : {"unknown", "172.17.0.1", "slow"})
    EXPECT_FALSE(masters_of_a_job().differ(meeting_at("n1"), meeting_at(unknown))) << unknown;
}

TEST(Evidence, OnlyDifferentSpellingsAwaitTheNameServer) {
  const Masters masters = masters_of_a_job();
  EXPECT_TRUE(masters.awaits_look_up(meeting_at("n1"), meeting_at("slow")));
  EXPECT_FALSE(masters.awaits_look_up(meeting_at("slow"), meeting_at("slow")));
  EXPECT_FALSE(masters.awaits_look_up(meeting_at("n1"), meeting_at("n2")));
}

TEST(Evidence, ARanksOwnHostTellsWhatAnUnknownNameStandsFor) {
  Masters masters = masters_of_a_job();
  wire::RingSet one = meeting_at("private-a"), other = meeting_at("private-b");
  one.set_command("1");
  one.set_awaits_master_addresses(true);
  masters.hear(one);
  EXPECT_TRUE(masters.awaits_look_up(one, meeting_at("n1")));
  one.set_awaits_master_addresses(false);
  one.add_master_addresses("198.51.100.1");
  other.add_master_addresses("192.0.2.2");
  masters.hear(one);
  masters.hear(other);
  EXPECT_TRUE(masters.differ(one, other));
  wire::RingSet beside = meeting_at("n1");
  beside.set_command("2");
  EXPECT_FALSE(masters.differ(one, beside));
}

TEST(Evidence, RanksThatAlternateBetweenHostsAreNotShared) {
  wire::RingSet even, odd;
  for (uint32_t rank = 0; rank < 6; ++rank)
    add_rank(*(rank % 2 == 0 ? even : odd).mutable_span(), rank);
  EXPECT_FALSE(are_of_different_launches(even, odd, masters_of_a_job()));
  EXPECT_TRUE(are_of_different_launches(even, even, masters_of_a_job()));
}

}  // namespace
}  // namespace laggard::launch
