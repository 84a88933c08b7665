#include "format/origins.h"

#include <gtest/gtest.h>

namespace laggard::format {
namespace {

Origins origins_of(uint32_t first, uint32_t end, uint32_t (*command_of)(uint32_t rank)) {
  Origins origins;
  for (uint32_t rank = first; rank < end; ++rank)
    add_origin(origins, {Joining::kByName, command_of(rank)}, rank);
  return origins;
}

TEST(Origins, AreTheSameHoweverTheRanksAreTiled) {
  for (const auto command_of :
       {+[](uint32_t rank) { return rank == 70 ? 1U : 0U; },
        +[](uint32_t rank) { return rank % 2; }, +[](uint32_t rank) { return rank; }}) {
    Origins joined = origins_of(0, 64, command_of);
    join_origins(joined, origins_of(64, 100'000, command_of));
    EXPECT_EQ(joined.SerializeAsString(), origins_of(0, 100'000, command_of).SerializeAsString());
    EXPECT_LT(joined.ByteSizeLong(), 200);
  }
}

TEST(Origins, NameARankWithAnotherCommand) {
  const Origins origins = origins_of(0, 100, [](uint32_t rank) { return rank == 70 ? 1U : 0U; });
  ASSERT_EQ(origins.kinds_size(), 2);
  EXPECT_EQ(origins.kinds(0).ranks(), 99);
  EXPECT_EQ(origins.kinds(1).ranks(), 1);
  EXPECT_EQ(origins.kinds(1).lowest(0).first(), 70);
}

}  // namespace
}  // namespace laggard::format
