#include "paths/translator.h"

#include <gmock/gmock.h>

#include <cstring>
#include <numeric>

#include "paths/layout.h"

namespace laggard::paths {
namespace {

using testing::ElementsAre;

Region meter(int number, RegionKind kind = RegionKind::kWork) {
  return {kMeterMark + std::string(kPathFileTemplate) + std::to_string(number), kind};
}

Naming naming_of(std::vector<Region> regions, const std::vector<Split>& meters) {
  Naming naming;
  std::vector<uint16_t> numbers(regions.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  naming.region_of_name = std::make_shared<std::vector<uint16_t>>(std::move(numbers));
  naming.regions = std::make_shared<std::vector<Region>>(std::move(regions));
  for (const Split& split : meters) naming.meters.push_back({std::make_shared<Split>(split)});
  return naming;
}

void set_earlier(Naming& naming, int64_t begin_ns, int64_t end_ns, bool is_one_visit) {
  const auto split = std::make_shared<Split>(1, Share{1, 1});
  naming.earlier = std::make_shared<std::vector<Naming::Earlier>>(
      1, Naming::Earlier{
             0, begin_ns, end_ns,
             is_one_visit ? Naming::Earlier::Kind::kVisit : Naming::Earlier::Kind::kSpell, split});
}

void learn(Translator& translator, const std::vector<Region>& ring_regions, const Naming& naming) {
  translator.learn(std::make_shared<Naming>(naming));
  translator.learn(ring_regions);
}

std::vector<int64_t> translated(const Translator& translator, const std::vector<int64_t>& ns,
                                int64_t end_unix_ns = 0) {
  RowHeader row{};
  row.end_unix_ns = end_unix_ns;
  row.wall_ns = std::accumulate(ns.begin(), ns.end(), int64_t{0});
  row.regions = static_cast<uint16_t>(ns.size());
  row.value_bytes = sizeof(int64_t);
  std::string bytes(reinterpret_cast<const char*>(&row), sizeof row);
  bytes.append(reinterpret_cast<const char*>(ns.data()), ns.size() * sizeof(int64_t));

  std::string named;
  translator.translate(bytes, 0, named);
  std::memcpy(&row, named.data(), sizeof row);
  EXPECT_EQ(named.size(), row.row_bytes());
  std::vector<int64_t> values(row.regions);
  for (size_t i = 0; i < values.size(); ++i) {
    std::memcpy(&values[i], &named[sizeof row + i * row.value_bytes], row.value_bytes);
  }
  return values;
}

TEST(Translator, PassesOnThatACountIsPastItsLimit) {
  Translator translator({});
  learn(translator, {{"cells", RegionKind::kCount}}, naming_of({}, {}));
  EXPECT_THAT(translated(translator, {kMaxStepNs + 1}), testing::Contains(kMaxStepNs + 1));
}

TEST(Translator, SplitsAndMergesMetersWithoutLosingANanosecond) {
  Translator translator({});
  learn(translator, {meter(0), Region{"own"}, meter(1)},
        naming_of({{"a"}, {"b"}}, {{{1, 0.75}, {0, 0.25}}, {{0, 1}}}));
  EXPECT_THAT(translator.regions(), ElementsAre(Region{"a"}, Region{"b"}, Region{"own"}));
  EXPECT_THAT(translated(translator, {1001, 7, 5'000'000'000}), ElementsAre(5'000'000'250, 751, 7));
  EXPECT_EQ(translator.open_region(0), 1);
}

TEST(Translator, TimeInAStandInGoesToItsOwnMeter) {
  Translator translator({});
  Naming naming = naming_of({{"solve"}, {"regrid"}}, {{{0, 1}}, {{1, 1}}});
  naming.stand_ins = std::make_shared<std::vector<StandIn>>(1, StandIn{0, 1, 130, 310});
  learn(translator, {meter(0), meter(1)}, naming);
  EXPECT_THAT(translated(translator, {100}, 100), ElementsAre(100, 0));
  EXPECT_THAT(translated(translator, {100}, 200), ElementsAre(30, 70));
  EXPECT_THAT(translated(translator, {100}, 300), ElementsAre(0, 100));
  EXPECT_THAT(translated(translator, {95, 5}, 400), ElementsAre(85, 15));
}

TEST(Translator, TellsOfAMeterThatIsNewerThanItsNaming) {
  Translator translator({});
  learn(translator, {meter(0), Region{"own"}, meter(kSignpost)}, naming_of({{"a"}}, {{{0, 1}}}));
  EXPECT_TRUE(translator.knows_all_meters());
  translator.learn(std::vector{meter(0), Region{"own"}, meter(kSignpost), meter(1)});
  EXPECT_FALSE(translator.knows_all_meters());
}

TEST(Translator, WorkIsPlacedWhereItSurelyIsOrWhereALongVisitWasSeen) {
  Translator translator({});
  Naming naming =
      naming_of({{"step"}, {.name = "advect", .parent = "step"}, {.name = "ice", .parent = "step"}},
                {{{1, 0.6}, {2, 0.4}}, {{1, 0.95}, {2, 0.05}}});
  learn(translator, {meter(0), meter(1)}, naming);
  EXPECT_EQ(translator.open_region(0), 0);
  EXPECT_EQ(translator.open_region(1), 1);
  naming.earlier = std::make_shared<std::vector<Naming::Earlier>>(
      1, Naming::Earlier{kUnknownMeter, 0, 9, Naming::Earlier::Kind::kVisit,
                         std::make_shared<Split>(1, Share{2, 1})});
  learn(translator, {meter(0), meter(1)}, naming);
  EXPECT_EQ(translator.open_region(1), 2);
}

TEST(Translator, WorkIsNotPlacedByWhatSamplesLeaveOpen) {
  Translator translator({});
  Naming naming =
      naming_of({{"main"}, {.name = "pair", .parent = "main"}, {"other work"}, {"apart"}},
                {{{0, 0.55}, {1, 0.45}}, {{0, 0.97}, {1, 0.03}}, {{1, 0.7}, {3, 0.3}}});
  naming.meters[0].unexplained = {0, 0.5};
  naming.meters[1].unexplained = {0, 0.97};
  learn(translator, {meter(0), meter(1), meter(2)}, naming);
  EXPECT_EQ(translator.open_region(0), 1);
  EXPECT_EQ(translator.open_region(1), 0);
  EXPECT_EQ(translator.open_region(2), 1);
}

TEST(Translator, AFunctionGivesWayToAWaitOfItsName) {
  const Region wait{"halo", RegionKind::kWait};
  const Naming naming = naming_of({{"halo"},
                                   {"MPI_Isend in halo", RegionKind::kWait, "halo"},
                                   {.name = "halo in main", .nature = Nature::kOfCaller}},
                                  {{{0, 1}}});
  for (const bool comes_late : {false, true}) {
    Translator translator({});
    if (comes_late) learn(translator, {meter(0)}, naming);
    translator.reserve({&wait, 1});
    learn(translator, {meter(0), wait}, naming);
    const std::vector<int64_t> values = translated(translator, {7, 100});
    std::map<std::string, int64_t> work;
    for (size_t place = 0; place < values.size(); ++place) {
      const Region& region = translator.regions()[place];
      if (region.kind == RegionKind::kWork) work[region.name] = values[place];
      EXPECT_NE(region.parent, "halo");
      EXPECT_EQ(region.is_sampled(), region.name == "halo" && region != wait);
    }
    EXPECT_EQ(work.at("halo (function)"), 7);
    EXPECT_TRUE(work.contains("halo (function) in main"));
    EXPECT_EQ(work.contains("halo"), comes_late);
  }
}

TEST(Translator, UnnamedMetersKeepTheirKind) {
  Translator translator({});
  learn(translator, {meter(0), meter(1, RegionKind::kWait), meter(2)}, {});
  EXPECT_EQ(translator.regions()[1].kind, RegionKind::kWait);
  EXPECT_THAT(translated(translator, {1, 20, 300}), ElementsAre(301, 20));
}

TEST(Translator, RegionsThatAnEarlierAgentSentKeepTheirPlaces) {
  Translator translator({{"b"}, {"gone"}});
  learn(translator, {meter(0), meter(1)}, naming_of({{"a"}, {"b"}}, {{{0, 1}}, {{1, 1}}}));
  EXPECT_THAT(translated(translator, {1, 2}), ElementsAre(2, 0, 1));
}

TEST(Translator, ALongVisitHoldsOnlyInItsTime) {
  Naming naming = naming_of({{"step"}, {"checkpoint"}}, {{{0, 1}}});
  set_earlier(naming, 1050, 1500, /*is_one_visit=*/true);
  Translator translator({});
  learn(translator, {meter(0)}, naming);
  EXPECT_THAT(translated(translator, {100}, 1000), ElementsAre(100, 0));
  EXPECT_THAT(translated(translator, {100}, 1100), ElementsAre(50, 50));
  EXPECT_THAT(translated(translator, {100}, 1200), ElementsAre(0, 100));
}

TEST(Translator, AVisitThatGoesOnIsFoundInWhicheverMeterHoldsIt) {
  Naming naming = naming_of({{"main"}, {"checkpoint"}, {"wait", RegionKind::kWait}},
                            {{{0, 1}}, {{0, 1}}, {{2, 1}}});
  naming.earlier = std::make_shared<std::vector<Naming::Earlier>>(
      1, Naming::Earlier{kUnknownMeter, 1050, 1500, Naming::Earlier::Kind::kVisit,
                         std::make_shared<Split>(1, Share{1, 1})});
  Translator translator({});
  learn(translator, {meter(0), meter(1), meter(2, RegionKind::kWait)}, naming);
  EXPECT_THAT(translated(translator, {100, 0, 0}, 1200), ElementsAre(0, 100, 0));
  EXPECT_THAT(translated(translator, {0, 100, 0}, 1200), ElementsAre(0, 100, 0));
  EXPECT_THAT(translated(translator, {5, 30, 65}, 1080), ElementsAre(5, 30, 65));
}

TEST(Translator, WaitingBehindOtherThreadsComesOutOfTheStretchThatHasIt) {
  Naming naming = naming_of({{"solve"},
                             {.name = "output", .nature = Nature::kOffProcessor},
                             {kOnOtherThreads, RegionKind::kWait},
                             {"elsewhere"}},
                            {{{0, 0.375}, {1, 0.125}, {2, 0.5}}, {{3, 1}}});
  naming.earlier = std::make_shared<std::vector<Naming::Earlier>>(
      1, Naming::Earlier{kAllMeters, 0, 1'000'000, Naming::Earlier::Kind::kBehind,
                         std::make_shared<Split>(1, Share{2, 0.5})});
  Translator translator({});
  learn(translator, {meter(0), meter(1)}, naming);
  const auto near = [](int64_t ns) {
    return testing::AllOf(testing::Ge(ns - 5), testing::Le(ns + 5));
  };
  const std::vector<int64_t> ns = translated(translator, {90'000, 10'000}, 500'000);
  EXPECT_THAT(ns, ElementsAre(near(30'000), near(10'000), near(50'000), near(10'000)));
  EXPECT_EQ(std::accumulate(ns.begin(), ns.end(), int64_t{0}), 100'000);
  EXPECT_THAT(translated(translator, {20'000, 80'000}, 500'000),
              ElementsAre(0, 0, near(50'000), near(50'000)));
  EXPECT_THAT(translated(translator, {80'000, 20'000}, 2'000'000),
              ElementsAre(60'000, 20'000, 0, 20'000));
}

TEST(Translator, AnotherThreadsWaitGoesToTheRowsAndTheRegionThatHadIt) {
  Naming naming = naming_of({{"wait", RegionKind::kWait}}, {});
  naming.earlier = std::make_shared<std::vector<Naming::Earlier>>(
      1, Naming::Earlier{1, 0, 3000, Naming::Earlier::Kind::kBehind,
                         std::make_shared<Split>(1, Share{0, 0}), 1000,
                         std::make_shared<std::vector<uint8_t>>(std::vector<uint8_t>{0, 255, 0})});
  Translator translator({});
  learn(translator, {{"solve"}, {"exchange"}}, naming);
  EXPECT_THAT(translated(translator, {500, 500}, 1000), ElementsAre(0, 500, 500));
  EXPECT_THAT(translated(translator, {400, 600}, 1500), ElementsAre(500, 400, 100));
}

TEST(Translator, UndecidedTimeComesOutOfItsRegionAloneWhateverItsKind) {
  Naming naming = naming_of({undecided("rest"), {"MPI_Test", RegionKind::kWait}}, {{{1, 1}}});
  for (const uint16_t region : {0, 2}) {
    naming.earlier = std::make_shared<std::vector<Naming::Earlier>>(
        1, Naming::Earlier{region, 900, 9000, Naming::Earlier::Kind::kInRegion,
                           std::make_shared<Split>(1, Share{0, 1})});
    Translator translator({});
    learn(translator, {meter(0, RegionKind::kWait), {"solve"}, {"halo"}}, naming);
    const int64_t of_meter = region == 0 ? 1 : 0;
    EXPECT_THAT(translated(translator, {300, 400, 300}, 1000),
                ElementsAre(100, 300 - 100 * of_meter, 400, 200 + 100 * of_meter));
    EXPECT_THAT(translated(translator, {300, 400, 300}, 2000),
                ElementsAre(300, 300 - 300 * of_meter, 400, 300 * of_meter));
  }
}

TEST(Translator, AVisitInPartsHoldsOnlyInThose) {
  Naming naming = naming_of({{"task"}, {"MPI_Test", RegionKind::kWait}}, {{{0, 1}}});
  using Earlier = Naming::Earlier;
  Earlier pauses{0, 10, 130, Earlier::Kind::kVisit, std::make_shared<Split>(1, Share{1, 1})};
  pauses.parts =
      std::make_shared<std::vector<Earlier::Part>>(std::vector<Earlier::Part>{{10, 20}, {95, 130}});
  naming.earlier = std::make_shared<std::vector<Earlier>>(1, pauses);
  Translator translator({});
  learn(translator, {meter(0)}, naming);
  EXPECT_THAT(translated(translator, {100}, 100), ElementsAre(85, 15));
  EXPECT_THAT(translated(translator, {100}, 200), ElementsAre(70, 30));
}

TEST(Translator, ARowIsSplitAsItsOwnTimeWas) {
  Naming naming = naming_of({{"b"}, {"a"}}, {{{0, 1}}});
  set_earlier(naming, 0, 1000, /*is_one_visit=*/false);
  Translator translator({});
  learn(translator, {meter(0)}, naming);
  EXPECT_THAT(translated(translator, {100}, 100), ElementsAre(0, 100));
  EXPECT_THAT(translated(translator, {100}, 1040), ElementsAre(0, 100));
  EXPECT_THAT(translated(translator, {100}, 1060), ElementsAre(100, 0));
}

TEST(Translator, PastTheLimitRegionsFold) {
  std::vector<Region> sent;
  for (uint32_t i = 0; i < kMaxProcessRegions - 2; ++i) sent.push_back({std::to_string(i)});
  Translator translator(sent);
  learn(translator, {meter(0), meter(1, RegionKind::kWait)},
        naming_of({{"a"}, {"b", RegionKind::kWait}}, {{{0, 1}}, {{1, 1}}}));
  const std::vector<int64_t> ns = translated(translator, {1, 2});
  EXPECT_EQ(ns.size(), kMaxProcessRegions);
  EXPECT_EQ(std::accumulate(ns.begin(), ns.end(), int64_t{0}), 3);
}

}  // namespace
}  // namespace laggard::paths
