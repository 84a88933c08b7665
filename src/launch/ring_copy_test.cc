#include "launch/ring_copy.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <cstdlib>
#include <cstring>
#include <fstream>
#include <thread>

#include "laggard/laggard.h"
#include "net/cluster.h"
#include "paths/layout.h"
#include "paths/note.h"
#include "recorder/library/ring_file.h"
#include "recorder/ring.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

// The ring has gone round several times, so no part of it is empty by itself.
TEST(RingCopy, HasEveryUnsavedRowAndLittleElse) {
  std::string top = testing::TempDir() + "ring-copy-XXXXXX";
  ASSERT_NE(mkdtemp(top.data()), nullptr);
  const fs::path rings = fs::path(top) / "rings", copy = fs::path(top) / "copy";
  laggard_options options = {};
  options.folder = rings.c_str();
  options.size = 1;
  laggard_recorder* recorder = nullptr;
  ASSERT_EQ(laggard_recorder_open(&options, &recorder), LAGGARD_OK);
  laggard_recorder_region(recorder, "work", LAGGARD_WORK);
  const auto ring = std::move(watch_ring_folder(rings)->find_new().at(0));
  constexpr int64_t kSteps = 50'000, kUnsaved = 200;
  for (int64_t step = 0; step < kSteps; ++step) {
    laggard_recorder_row(recorder, &step, 1);
    if (step % 100 == 0 && step >= kUnsaved) ring->release(step - kUnsaved);
  }
  laggard_recorder_close(recorder);

  copy_ring_folder(rings, copy);
  const auto copied = std::move(watch_ring_folder(copy)->find_new().at(0));
  std::string wanted, got;
  ASSERT_EQ(ring->status().steps, kSteps);
  ASSERT_EQ(copied->status().steps, kSteps);
  ring->read(ring->released(), kSteps, wanted);
  copied->read(copied->released(), kSteps, got);
  EXPECT_GT(wanted.size(), kUnsaved * sizeof(int64_t));
  EXPECT_EQ(got, wanted);
  struct stat status = {};
  ASSERT_EQ(stat((copy / "0.ring").c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * 512, status.st_size / 8);
  fs::remove_all(top);
}

TEST(RingCopy, GoesPastFilesThatComeAndGo) {
  std::string top = testing::TempDir() + "ring-copy-XXXXXX";
  ASSERT_NE(mkdtemp(top.data()), nullptr);
  const fs::path rings = fs::path(top) / "rings", copy = fs::path(top) / "copy";
  fs::create_directory(rings);
  std::ofstream(rings / "0.ring") << "rows";
  {
    const std::jthread supervisor([&](const std::stop_token& stop) {
      for (int turn = 0; !stop.stop_requested(); ++turn) {
        net::replace_file(rings / kSupervisorName, "its memory");
        const fs::path link = rings / std::to_string(turn);
        fs::create_symlink("its name", link);
        fs::rename(link, rings / kLaunchName);
      }
    });
    for (int copies = 0; copies < 50; ++copies) {
      fs::remove_all(copy);
      ASSERT_NO_THROW(copy_ring_folder(rings, copy));
      ASSERT_EQ(paths::read_note(copy / "0.ring"), "rows");
    }
  }
  fs::remove_all(top);
}

TEST(RingCopy, IsOfAnEndedProcessWhereverThatRan) {
  std::string top = testing::TempDir() + "ring-copy-XXXXXX";
  ASSERT_NE(mkdtemp(top.data()), nullptr);
  const fs::path rings = fs::path(top) / "rings", copy = fs::path(top) / "copy";
  laggard_options options = {};
  options.folder = rings.c_str();
  options.size = 1;
  laggard_recorder* recorder = nullptr;
  ASSERT_EQ(laggard_recorder_open(&options, &recorder), LAGGARD_OK);
  const auto state_in = [](const fs::path& folder) {
    return watch_ring_folder(folder)->find_new().at(0)->status().state;
  };

  copy_ring_folder_as_ended(rings, std::array{IndexEntry{0, 1}}, copy);
  EXPECT_EQ(state_in(rings), ProcessState::kRunning);
  EXPECT_EQ(state_in(copy), ProcessState::kDied);
  laggard_recorder_close(recorder);
  fs::remove_all(top);
}

TEST(RingCopy, HoldsNothingOfAProgramsStack) {
  std::string top = testing::TempDir() + "ring-copy-XXXXXX";
  ASSERT_NE(mkdtemp(top.data()), nullptr);
  const fs::path rings = fs::path(top) / "rings", copy = fs::path(top) / "copy";
  const auto file = std::make_unique<paths::PathFile>();
  file->magic = paths::kPathFileMagic;
  file->stacks_copied = 1;
  std::memcpy(&file->sites[0].pc, "a caller", 8);
  for (paths::StackCopy& stack : file->stacks) std::memcpy(&stack.stack[9], "password", 8);
  fs::create_directory(rings);
  std::ofstream(rings / paths::kPathFileTemplate)
      .write(reinterpret_cast<const char*>(file.get()), sizeof *file);

  copy_ring_folder(rings, copy);
  std::ifstream copied(copy / paths::kPathFileTemplate);
  const std::string bytes(std::istreambuf_iterator<char>(copied), {});
  EXPECT_EQ(bytes.size(), sizeof *file);
  EXPECT_NE(bytes.find("a caller"), std::string::npos);
  EXPECT_EQ(bytes.find("password"), std::string::npos);
  fs::remove_all(top);
}

TEST(RingCopy, MendsTheFilesThatNameAProgramsCode) {
  std::string top = testing::TempDir() + "ring-copy-XXXXXX";
  ASSERT_NE(mkdtemp(top.data()), nullptr);
  const fs::path rings = fs::path(top) / "rings", kept = fs::path(top) / "kept";
  const std::array names = {"paths-cut", "paths-changed", "paths-gone"};
  fs::create_directory(rings);
  for (const char* name : names) std::ofstream(rings / name) << name;
  copy_ring_folder(rings, kept);
  fs::resize_file(kept / "paths-cut", 3);
  std::ofstream(kept / "paths-changed") << "something else, and longer";
  fs::remove(kept / "paths-gone");

  copy_ring_folder_as_ended(kept, {}, fs::path(top) / "copy");
  for (const char* name : names) EXPECT_EQ(paths::read_note(fs::path(top) / "copy" / name), name);
  EXPECT_FALSE(RingHeads(kept).is_damaged());
  fs::resize_file(kept / RingHeads::kFileName, 20);
  EXPECT_TRUE(RingHeads(kept).is_damaged());
  EXPECT_FALSE(RingHeads(rings).is_damaged());
  fs::remove_all(top);
}

}  // namespace
}  // namespace laggard::launch
