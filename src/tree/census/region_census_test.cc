#include "tree/census/region_census.h"

#include <gtest/gtest.h>

#include "format/manifest.h"

namespace laggard::tree {
namespace {

wire::Census census_of(const std::vector<Region>& regions) {
  wire::Census census;
  for (const Region& region : regions)
    *census.add_regions()->mutable_region() = format::to_message(region);
  return census;
}

TEST(RegionCensus, AFunctionKeepsItsPlaceIfOnlyOneHostHasARegionForItsCaller) {
  wire::Census light = census_of({{"tasks"}, {.name = "chemistry", .parent = "tasks"}});
  join_regions(light, census_of({{"tasks"},
                                 {.name = "chemistry", .parent = "sources"},
                                 {.name = "sources", .parent = "tasks"}}));
  EXPECT_EQ(light.regions(1).region().parent(), "tasks");
  EXPECT_FALSE(light.regions(1).region().at_top());
}

}  // namespace
}  // namespace laggard::tree
