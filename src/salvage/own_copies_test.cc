#include "salvage/own_copies.h"

#include <gmock/gmock.h>

#include "salvage/loose_ring.h"
#include "segment/seal.h"

namespace laggard::salvage {
namespace {

using testing::ElementsAre;

// One of two ranks, on a store. It lives for 50 ns.
struct Sealed {
  uint32_t rank = 0;
  int64_t opened_ns = 0;
  std::string identity{};
  uint32_t aggregators = 1;
};

KeptProcess copy_of(const Sealed& sealed) {
  segment::Origin origin;
  origin.set_identity(sealed.identity);
  origin.set_aggregators(sealed.aggregators);
  LooseRing ring;
  ring.facts.rank = sealed.rank;
  ring.facts.ranks = 2;
  ring.facts.opened_unix_ns = sealed.opened_ns;
  ring.contents.end_unix_ns = sealed.opened_ns + 50;
  segment::Sealer sealer(origin);
  sealer.add(ring);
  return {.segment = segment::Segment::of_bytes(std::make_shared<std::string>(sealer.seal())),
          .is_given = false};
}

// When each chosen ring was opened.
std::vector<int64_t> chosen(const std::vector<Sealed>& all, const JobMarks& job = {}) {
  std::vector<KeptProcess> copies(all.size());
  std::ranges::transform(all, copies.begin(), copy_of);
  std::vector<int64_t> openings;
  for (const auto& [rank, copy] : choose_copies(copies, job))
    openings.push_back(copy.stored().life().incarnation());
  return openings;
}

TEST(OwnCopies, AreOfTheLatestAttemptEvenIfThatLacksARank) {
  EXPECT_THAT(chosen({{0, 100}, {1, 101}, {0, 200}, {1, 201}}), ElementsAre(200, 201));
  EXPECT_THAT(chosen({{0, 100}, {1, 101}, {0, 200}}), ElementsAre(200));
}

TEST(OwnCopies, IncludeRanksThatRanOneAfterAnother) {
  EXPECT_THAT(chosen({{0, 100}, {1, 200}}), ElementsAre(100, 200));
}

TEST(OwnCopies, IncludeThoseThatEndedLongBeforeTheOthersBeganOnlyAtTheUsersWord) {
  constexpr int64_t kMinuteNs = 60'000'000'000;
  EXPECT_THAT(chosen({{0, 100}, {1, kMinuteNs}}), ElementsAre(kMinuteNs));
  EXPECT_THAT(chosen({{0, 100}, {1, kMinuteNs}}, {.takes_earlier_rows = true}),
              ElementsAre(100, kMinuteNs));
}

TEST(OwnCopies, HaveTheSameAggregators) {
  EXPECT_THAT(chosen({{0, 100, "", 1}, {1, 101, "", 3}}), ElementsAre(101));
  EXPECT_THAT(chosen({{0, 100, "", 1}, {1, 101, "", 3}}, {.aggregators = 1}), ElementsAre(100));
}

TEST(OwnCopies, HaveTheLogsIdentity) {
  EXPECT_THAT(chosen({{0, 100, "a"}, {1, 101, "b"}}, {.identity = "a"}), ElementsAre(100));
}

TEST(OwnCopies, WereOpenedWhenTheLogSaysWhateverTheirAggregators) {
  JobMarks job{.identity = "a", .aggregators = 3};
  job.opening.emplace().set_first_ns(100);
  job.opening->set_last_ns(101);
  EXPECT_THAT(chosen({{0, 10}, {0, 100}, {1, 101}, {0, 200, "a"}, {1, 201, "a"}}, job),
              ElementsAre(100, 101));
}

}  // namespace
}  // namespace laggard::salvage
