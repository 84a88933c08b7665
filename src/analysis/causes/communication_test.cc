// Waits in which all ranks stay long.
#include <gmock/gmock.h>

#include "support/program.h"

namespace laggard::analysis {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;
using namespace laggard::testing;  // NOLINT(google-build-using-namespace)
using Kind = Finding::Kind;

const Region kReduce = {"MPI_Allreduce in collect", RegionKind::kWait};
const Region kWait = {"MPI_Waitall in halo", RegionKind::kWait};

// Every rank makes so many calls a step in each wait, and sends so much in each from `sender`.
Answer answer_of(const Program& program, uint64_t calls, const std::string& sender,
                 uint64_t bytes) {
  format::OwnTraffic own;
  format::OwnTraffic::Site& site = *own.add_sites();
  site.set_name(sender);
  site.set_calls(calls * kSteps);
  site.set_bytes(calls * kSteps * bytes);
  site.mutable_partners()->set_unknown(true);
  query::TraceBuilder builder = program.builder({});
  builder.set_traffic(std::vector(8, own));
  const query::Calls each = {.fewest = calls * kBlockSteps, .shortest_ns = 1000};
  return Answer(program.trace(builder, {.calls = std::vector(2, each)}));
}

TEST(Communication, ALongCollectiveIsAFindingWithItsCallsAndSizes) {
  const Program program =
      Program(8).add({"solve"}, some({3, 1}, 66, 60)).barrier(kReduce).add(kReduce, all(30));
  const Answer answer = answer_of(program, 1, kReduce.name, 19'200'000);
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kCommunication, Kind::kOverloaded));
  EXPECT_EQ(answer.region(), kReduce.name);
  EXPECT_NEAR(answer.saved_ms_a_step(), 30, 1);
  EXPECT_THAT(answer.text(), HasSubstr("128 calls there, with 19.2 MB each"));
}

TEST(Communication, AWaitIsExplainedByTheSendsBesideIt) {
  const Program program = Program(8).add({"solve"}, all(60)).add(kWait, all(30));
  const Answer answer = answer_of(program, 4, "MPI_Isend in halo", 8'000'000);
  ASSERT_THAT(answer.kinds(), ElementsAre(Kind::kCommunication));
  EXPECT_THAT(answer.text(), HasSubstr("512 calls of MPI_Isend in halo, with 8 MB each"));
}

// Every rank waits for half of each step, and yet nothing is transferred.
TEST(Communication, RanksThatWaitForEachOtherInTurnAreNone) {
  const Program program = Program(8)
                              .add({"solve"}, some({0, 4}, 40, 1))
                              .barrier(kReduce)
                              .add({"solve"}, some({4, 4}, 40, 1))
                              .barrier(kReduce);
  EXPECT_THAT(answer_of(program, 2, kReduce.name, 8).kinds(), Not(Contains(Kind::kCommunication)));
}

}  // namespace
}  // namespace laggard::analysis
