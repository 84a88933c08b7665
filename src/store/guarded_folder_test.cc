#include "store/guarded_folder.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "format/file.h"

namespace laggard::store {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class GuardedFolderTest : public testing::Test {
 protected:
  std::unique_ptr<Disk> with_a_log(std::chrono::seconds patience) const {
    std::unique_ptr<Disk> disk = guard_folder(open_data_folder(data_), data_, patience);
    disk->write("runs/r.log", 0, "saved");
    return disk;
  }
  void TearDown() override { fs::remove_all(work_); }

  std::string pattern_ = testing::TempDir() + "guarded-XXXXXX";
  const fs::path work_ = mkdtemp(pattern_.data());
  const fs::path data_ = work_ / "store0";
};

TEST_F(GuardedFolderTest, PutsARemovedLogBackBeforeItWrites) {
  for (const fs::path& removed : {work_, data_, data_ / "runs/r.log"}) {
    std::unique_ptr<Disk> disk = with_a_log(0s);
    fs::remove_all(removed);
    disk->write("runs/r.log", 5, " and more");
    disk.reset();
    EXPECT_EQ(open_data_folder_to_read(data_)->read("runs/r.log", 0, 99), "saved and more");
    fs::remove_all(work_);
  }
}

TEST_F(GuardedFolderTest, HoldsALogThatItHasOnlyReadSinceItsRestart) {
  with_a_log(0s);
  const std::unique_ptr<Disk> disk = guard_folder(open_data_folder(data_), data_, 0s);
  disk->read("runs/r.log", 0, 1);
  fs::remove_all(work_);
  disk->write("runs/r.log", 5, "!");
  EXPECT_EQ(disk->read("runs/r.log", 0, 99), "saved!");
}

TEST_F(GuardedFolderTest, OnlyReadsWhileTheRemovalMayGoOn) {
  const std::unique_ptr<Disk> disk = with_a_log(3600s);
  fs::remove_all(work_);
  EXPECT_THROW(disk->write("runs/r.log", 5, "!"), format::DiskFault);
  EXPECT_EQ(disk->read("runs/r.log", 0, disk->size("runs/r.log")), "saved");
  EXPECT_FALSE(fs::exists(work_));
}

TEST_F(GuardedFolderTest, LeavesASingleRemovedStoreAlone) {
  const std::unique_ptr<Disk> disk = with_a_log(0s);
  fs::create_directory(work_ / "logs");
  fs::remove_all(data_);
  EXPECT_THROW(disk->write("runs/r.log", 5, "!"), Error);
  EXPECT_FALSE(fs::exists(data_));
}

}  // namespace
}  // namespace laggard::store
