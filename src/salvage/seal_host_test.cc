#include "salvage/seal_host.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <cstring>
#include <fstream>
#include <thread>

#include "laggard/laggard.h"
#include "net/cluster.h"
#include "paths/layout.h"
#include "paths/note.h"
#include "recorder/library/layout.h"
#include "salvage/segments_on_disk.h"
#include "segment/segment_ring.h"
#include "support/rings.h"

namespace laggard::salvage {
namespace {

namespace fs = std::filesystem;

class SealHost : public testing::Test {
 protected:
  SealHost() {
    laggard_options options = {};
    options.folder = rings_.c_str();
    options.size = 1;
    EXPECT_EQ(laggard_recorder_open(&options, &recorder_), LAGGARD_OK);
    laggard_recorder_region(recorder_, "work", LAGGARD_WORK);
  }
  ~SealHost() override { close(); }

  static fs::path new_folder() {
    std::string path = testing::TempDir() + "seal-host-XXXXXX";
    return mkdtemp(path.data());
  }
  void close() {
    if (recorder_ != nullptr) laggard_recorder_close(std::exchange(recorder_, nullptr));
  }
  std::string seal() const { return seal_ring_folder(rings_, {}, top_.path / "scratch"); }
  static segment::SegmentRing ring_of(const std::string& bytes) {
    return {segment::Segment::of_bytes(std::make_shared<const std::string>(bytes)), 0};
  }

  const Scratch top_{new_folder()};
  const fs::path rings_ = top_.path / "rings";
  laggard_recorder* recorder_ = nullptr;
};

TEST_F(SealHost, ALiveRunFindsItsFileOnceThatIsWholeAndOnlyOnce) {
  const int64_t ns = 7;
  laggard_recorder_row(recorder_, &ns, 1);
  close();
  const std::string bytes = seal();
  const fs::path rows = top_.path / "rows";
  const FindOnDisk find = find_in_folders({top_.path / "absent", rows});
  const auto found_in = [&](int looks, RankRange ranks) {
    std::vector<FoundSegment> found;
    for (; looks > 0 && found.empty();
         --looks, std::this_thread::sleep_for(std::chrono::milliseconds(1)))
      found = find({&ranks, 1});
    return found.empty() ? "" : found.front().segment->bytes();
  };
  fs::create_directory(rows);
  std::ofstream(rows / "n0") << bytes.substr(0, bytes.size() / 2);
  EXPECT_EQ(found_in(20, {0, 1}), "");
  std::ofstream(rows / "n0") << bytes;
  EXPECT_EQ(found_in(60'000, {0, 1}), bytes);
  EXPECT_EQ(found_in(20, {0, 1}), "");
}

// The ring has gone round several times, so no part of it is empty by itself.
TEST_F(SealHost, KeepsEveryUnsavedRowAndLittleElse) {
  const auto ring = std::move(watch_ring_folder(rings_)->find_new().at(0));
  constexpr int64_t kSteps = 50'000, kUnsaved = 200;
  for (int64_t step = 0; step < kSteps; ++step) {
    laggard_recorder_row(recorder_, &step, 1);
    if (step % 100 == 0 && step >= kUnsaved) ring->release(step - kUnsaved);
  }
  close();

  const std::string bytes = seal();
  segment::SegmentRing kept = ring_of(bytes);
  ASSERT_EQ(kept.status().steps, kSteps);
  const std::vector<TestRow> rows = read_rows(kept, ring->released(), kSteps);
  ASSERT_EQ(rows.size(), kSteps - ring->released());
  for (const TestRow& row : rows) EXPECT_EQ(row.ns.at(0), row.header.step);
  EXPECT_LT(bytes.size(), fs::file_size(rings_ / "0.ring") / 8);
}

TEST_F(SealHost, GivesNoEndToAProcessThatRunsAndLeavesItsRingAlone) {
  const int64_t value = 0;
  laggard_recorder_row(recorder_, &value, 1);
  const std::string before = paths::read_note(rings_ / "0.ring");
  segment::SegmentRing kept = ring_of(seal());
  EXPECT_EQ(kept.status().state, ProcessState::kRunning);
  EXPECT_FALSE(kept.status().ending);
  EXPECT_EQ(kept.status().steps, 1);
  EXPECT_THAT(read_rows(kept).at(0).ns, testing::ElementsAre(0));  // Its region counts too.
  EXPECT_TRUE(paths::read_note(rings_ / "0.ring") == before);
}

TEST_F(SealHost, GoesPastFilesThatComeAndGo) {
  const std::jthread others([&](const std::stop_token& stop) {
    for (int turn = 0; !stop.stop_requested(); ++turn) {
      net::replace_file(rings_ / "paths-regions", "an agent's note");
      fs::remove(rings_ / "paths-regions");
      const fs::path link = rings_ / std::to_string(turn);
      fs::create_symlink("1-its name", link);
      fs::rename(link, rings_ / kLaunchName);
    }
  });
  for (int times = 0; times < 50; ++times) ASSERT_EQ(ring_of(seal()).status().ranks, 1);
}

TEST_F(SealHost, WritesNothingOfAProgramsStackToDisk) {
  const auto file = std::make_unique<paths::PathFile>();
  file->magic = paths::kPathFileMagic;
  file->stacks_copied = 1;
  std::memcpy(static_cast<void*>(&file->sites[0]), "a caller", 8);
  for (paths::StackCopy& stack : file->stacks) std::memcpy(&stack.stack[9], "password", 8);
  const auto read = [&](const std::string&) {
    return std::string(reinterpret_cast<const char*>(file.get()), sizeof *file);
  };

  const Scratch scratch(top_.path / "scratch");
  const std::string segment = seal_loose_rings({}, {{paths::kPathFileTemplate}, read}, {}, scratch);
  const std::string copy = paths::read_note(scratch.path / "paths" / paths::kPathFileTemplate);
  EXPECT_NE(copy.find("a caller"), std::string::npos);
  EXPECT_EQ((copy + segment).find("password"), std::string::npos);
}

}  // namespace
}  // namespace laggard::salvage
