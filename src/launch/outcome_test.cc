#include "launch/outcome.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "launch/process/memory_file.h"
#include "launch/process/reserved_port.h"
#include "launch/protocol/assignment.h"
#include "launch/work_folder.h"
#include "query/trace.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

TEST(Outcome, AnEndedRunWhoseStoresDoNotAnswerIsCopiedFromTheirFolders) {
  std::string top = testing::TempDir() + "outcome-XXXXXX";
  ASSERT_NE(mkdtemp(top.data()), nullptr);
  const fs::path folder = top;
  fs::copy(LAGGARD_SOURCE_DIR "/tests/golden/store-v1", WorkFolder{folder}.store_folder(1),
           fs::copy_options::recursive);
  wire::Launch launch;
  launch.set_run("ended");
  launch.set_folder(folder);
  launch.set_spare_folder(folder / "spare");
  launch.set_out(folder / "t.lag");
  wire::Assignment& assignment = *launch.mutable_assignment();
  assignment.set_ended(true);
  std::vector<ReservedPort> silent;
  for (uint32_t store = 0; store < kStores; ++store) {
    assignment.add_stores()->set_address(silent.emplace_back("127.0.0.1", PortRange{}).address());
    assignment.add_replacements();
  }

  const wire::Outcome outcome = write_trace_of(launch, MemoryFile(std::string(64, 'a')).path());
  ASSERT_TRUE(outcome.verified()) << outcome.problem();
  EXPECT_EQ(query::Trace::open_file(launch.out()).steps(), 20U);
  fs::remove_all(folder);
}

TEST(Outcome, ACommandForRowsThatHaveNotAllComeNamesAFile) {
  std::string top = testing::TempDir() + "outcome-XXXXXX";
  ASSERT_NE(mkdtemp(top.data()), nullptr);
  const fs::path folder = top;
  net::create_secret_file(folder / "secret");
  wire::Launch launch;
  launch.set_run("tide");
  launch.set_folder(folder);
  launch.set_spare_folder(folder / "spare");
  launch.set_secret_file(folder / "secret");
  launch.set_lasting_stores(true);
  wire::Assignment& assignment = *launch.mutable_assignment();
  assignment.set_abandoned(true);
  std::vector<ReservedPort> silent;
  for (uint32_t store = 0; store < kStores; ++store)
    assignment.add_stores()->set_address(silent.emplace_back("127.0.0.1", PortRange{}).address());

  const wire::Outcome outcome = write_trace_of(launch, {});
  EXPECT_FALSE(outcome.verified());
  EXPECT_TRUE(outcome.problem().ends_with("--out " + top + ".lag")) << outcome.problem();
  fs::remove_all(folder);
}

}  // namespace
}  // namespace laggard::launch
