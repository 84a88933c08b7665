// A backup may have a log as it was before its state. Its last record counts if that was chosen.
#include "store/run_files.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

namespace laggard::store {
namespace {

class EarlyLog : public testing::Test {
 protected:
  ~EarlyLog() override { std::filesystem::remove_all(folder_); }

  static std::string new_folder() {
    std::string path = testing::TempDir() + "run-files-XXXXXX";
    return mkdtemp(path.data());
  }

  // For the next place in the log, where it takes that of any earlier vote.
  void vote(const std::string& body) {
    const std::string record = format::make_record(chosen_, "", body, /*last=*/false);
    voted_ = format::read_header(record);
    *state_.mutable_vote()->mutable_mark() = extend(state_.committed(), record);
    files_.save(state_, state_.committed().bytes(), record);
  }
  void commit() {
    chosen_ = voted_;
    *state_.mutable_committed() = state_.vote().mark();
    state_.clear_vote();
    files_.save(state_, 0, "");
  }
  void save(const std::string& body) {
    vote(body);
    commit();
  }

  void copy_log() { copy_ = disk_->read(kLog, 0, disk_->size(kLog)); }
  // With the state as it is now.
  uint64_t records_in_backup() {
    disk_->truncate(kLog, 0);
    disk_->write(kLog, 0, copy_);
    return RunFiles(*disk_, "tide").load().state.committed().records();
  }

 private:
  static constexpr const char* kLog = "runs/tide.log";

  const std::string folder_ = new_folder();
  const std::unique_ptr<Disk> disk_ = open_data_folder(folder_, Keeping::kScratch);
  RunFiles files_{*disk_, "tide"};
  RunState state_;
  std::optional<format::RecordHeader> chosen_, voted_;
  std::string copy_;
};

TEST_F(EarlyLog, KeepsARecordThatANewRootWroteOverALostVote) {
  save("first");
  vote("the old root's");
  save("the new root's");
  copy_log();
  save("later");
  EXPECT_EQ(records_in_backup(), 2);
}

TEST_F(EarlyLog, KeepsItsLastRecordIfTheRootChangedAtTheNext) {
  save("first");
  save("second");
  copy_log();
  vote("the old root's");
  save("the new root's");
  EXPECT_EQ(records_in_backup(), 2);
}

TEST_F(EarlyLog, DropsAVoteThatWasLostHoweverOftenTheRootHasChangedSince) {
  save("first");
  vote("lost");
  copy_log();
  for (int change = 0; change < 40; ++change) {
    vote("the old root's");
    save("the new root's");
  }
  EXPECT_EQ(records_in_backup(), 1);
}

TEST_F(EarlyLog, DropsAVoteThatWasJustLost) {
  save("first");
  vote("lost");
  copy_log();
  save("the new root's");
  EXPECT_EQ(records_in_backup(), 1);
}

}  // namespace
}  // namespace laggard::store
