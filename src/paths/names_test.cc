#include "paths/names.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

Naming described(Names& names) {
  Naming naming;
  names.describe(naming);
  return naming;
}

TEST(Names, AParentIsARegionThatTheNameWasMostlyIn) {
  Names names;
  names.offer(*names.intern({{"norm"}, {"set_up", "main"}, 1}), 1);
  names.intern({{"norm"}, {"check", "step", "main"}, 50});
  names.intern({{"norm"}, {"finish", "main"}, 2});
  for (const char* outer : {"main", "set_up", "step", "finish"}) {
    names.offer(*names.intern({{outer}}), 1);
  }
  EXPECT_EQ(described(names).regions->front(), (Region{"norm", RegionKind::kWork, "step"}));
}

TEST(Names, SmallNamesFoldIntoTheirCallerOrTheRest) {
  Names names;
  names.offer(*names.intern({{"solve"}}), 1);
  const auto region_of = [&](const Name& name) {
    Name* known = names.intern(name);
    names.offer(*known, 0.001);
    const uint32_t id = names.id_of(*known);
    const Naming naming = described(names);
    return naming.regions->at(naming.region_of_name->at(id)).name;
  };
  EXPECT_EQ(region_of({{"norm"}, {"solve"}}), "solve");
  EXPECT_EQ(region_of({{"log"}}), kOtherWork);
  EXPECT_EQ(region_of({{"MPI_Wait in solve", RegionKind::kWait}, {"solve"}}), kOtherWaits);
}

TEST(Names, SmallWaitsArePooledUnderTheNearestCallerWhereTheyAddUp) {
  Names names;
  names.offer(*names.intern({{"step"}}), 1);
  for (const char* phase : {"ocean", "ice"}) names.offer(*names.intern({{phase}, {"step"}}), 1);
  ByName shares;
  const auto wait_in = [&](const std::string& routine, const char* phase, double share) {
    Name* wait = names.within({"MPI_Wait", RegionKind::kWait}, *names.intern({{routine}, {phase}}));
    shares[wait] = share;
    return names.id_of(*wait);
  };
  const std::array ids = {wait_in("a", "ocean", 0.003), wait_in("b", "ocean", 0.003),
                          wait_in("c", "ice", 0.003), wait_in("d", "step", 0.003)};
  names.offer_small_waits(shares);
  const Naming naming = described(names);
  const Region ocean = {"other waits in ocean", RegionKind::kWait, "ocean"};
  const Region step = {"other waits in step", RegionKind::kWait, "step"};
  for (size_t wait = 0; wait < ids.size(); ++wait)
    EXPECT_EQ(naming.regions->at(naming.region_of_name->at(ids.at(wait))), wait < 2 ? ocean : step);
}

TEST(Names, AWaitLiesInTheFunctionThatMadeItThoughThatWasNeverSampled) {
  Names names;
  names.offer(*names.intern({{"step"}}), 1);
  Name* check = names.intern({{"check"}, {"step"}});
  names.offer(*names.intern({.region = {"MPI_Wait in check", RegionKind::kWait}, .made_by = check}),
              1);
  EXPECT_EQ(*described(names).regions,
            (std::vector<Region>{{"step"},
                                 {"MPI_Wait in check", RegionKind::kWait, "check"},
                                 {"check", RegionKind::kWork, "step"}}));
}

TEST(Names, ACallersPartIsSentApartAndItsCallerOnlyOnceItIsWanted) {
  Names names;
  Name* kernel = names.intern({{"kernel"}});
  Name* part = names.intern(
      {.region = {"kernel in ice"}, .made_by = names.intern({{"ice"}}), .whole = kernel});
  for (Name* name : {kernel, part}) names.offer(*name, 1);
  Region sent{.name = "kernel in ice", .nature = Nature::kOfCaller};
  EXPECT_EQ(*described(names).regions, (std::vector<Region>{{"kernel"}, sent}));
  EXPECT_EQ(names.region_count(), 1);

  names.want(*part, 3e9);
  EXPECT_EQ(names.region_count(), 1);
  names.want(*part, 1e9);
  sent = {.name = sent.name, .parent = "ice", .nature = Nature::kOfWantedCaller};
  const SharedList regions = described(names).regions;
  EXPECT_EQ(*regions, (std::vector<Region>{{"kernel"}, sent, {"ice"}}));
  Names next;
  next.inherit(*regions);
  EXPECT_EQ(*described(next).regions, *regions);
  EXPECT_EQ(next.region_count(), 2);
}

TEST(Names, SeveralFunctionsOfOneNameHaveNoLine) {
  const auto source_beside = [](const Definition& other, int samples) {
    Names names;
    Name& name = *names.intern({{"advance"}});
    for (int i = 0; i < 200; ++i) names.count_line(name, "sea.cc:5", {"sea.cc", "sea.cc:1"});
    for (int i = 0; i < samples; ++i) names.count_line(name, "sea.cc:9", other);
    return name.region.source;
  };
  EXPECT_EQ(source_beside({"sea.cc", "sea.cc:8"}, 10), kSeveralSources);
  EXPECT_EQ(source_beside({"ice.cc", ""}, 10), kSeveralSources);
  EXPECT_EQ(source_beside({"sea.cc", "sea.cc:8"}, 9), "sea.cc:5");
  EXPECT_EQ(source_beside({"sea.cc", ""}, 100), "sea.cc:5");  // Its own lambda.
}

TEST(Names, TheSourceIsTheHottestLine) {
  Names names;
  Name* solve = names.intern({{.name = "solve", .source = "a.c:1"}});
  names.offer(*solve, 1);
  for (const char* line : {"a.c:3", "a.c:5", "", "", "", "a.c:5", "a.c:4"})
    names.count_line(*solve, line, {});
  EXPECT_EQ(described(names).regions->front().source, "a.c:5");
}

TEST(Names, ThereIsRoomForALargeNameThatComesLast) {
  Names names;
  for (int i = 0; i < 5000; ++i) names.offer(*names.intern({{std::to_string(i)}}), 0.05);
  Name* late = names.intern({{"late"}});
  names.offer(*late, 0.5);
  EXPECT_TRUE(late->number);
  EXPECT_LT(described(names).regions->size(), kMaxMeters);
}

}  // namespace
}  // namespace laggard::paths
