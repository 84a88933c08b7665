// Three stores on real sockets and disks, each on a thread of its own.
#include "store/client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "format/trace.pb.h"
#include "model/error.h"
#include "store/remains.h"
#include "support/local_stores.h"

namespace laggard::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string contents(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

std::string body_of(uint64_t index, size_t bytes) {
  std::string body(bytes, '\0');
  for (size_t i = 0; i < bytes; ++i) body[i] = static_cast<char>(i * 31 + i / 4099 + index);
  return body;
}

class Stores : public testing::Test {
 protected:
  // Appends records of 64 steps each, and returns the log so far.
  const std::string& append(int records, size_t body_bytes = 1000) {
    if (!writer_) writer_.emplace(stores_.cluster(), "tide");
    for (int i = 0; i < records; ++i, ++records_) {
      format::Manifest manifest;
      manifest.mutable_ledger()->set_next_step(64 * records_);
      manifest.mutable_ledger()->set_bytes_before(log_.size());
      const std::string body = body_of(records_, body_bytes);
      log_ += format::make_record(previous_, manifest.SerializeAsString(), body, false);
      previous_ = writer_->append(manifest.SerializeAsString(), body);
    }
    return log_;
  }

  template <typename Holds>
  void await(Holds holds) {
    for (int tries = 0; !holds(check_health(stores_.cluster(), Look::kQuick, Runs::all()));
         ++tries) {
      ASSERT_LT(tries, 3000);
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }

  void await_three_copies() {
    await([](const Health& survey) {
      return std::ranges::all_of(survey.stores, [](const StoreHealth& health) {
        return health.state == StoreHealth::State::kServing && health.records_behind == 0;
      });
    });
  }

  void stop_all() {
    for (uint32_t index = 0; index < kStores; ++index) stores_.stop(index);
  }

  void flip(uint32_t store, uint64_t offset) {
    std::fstream file(log_of(store), std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(offset).put(static_cast<char>(~log_[offset]));
  }

  std::string saved_trace() {
    const fs::path path = stores_.folder() / fmt::format("{}.lag", ++traces_);
    save_trace_file(stores_.cluster(), "tide", path);
    return contents(path);
  }

  // The manifest of the one record that follows the appended ones in `trace`.
  format::Manifest end_of(const std::string& trace) {
    EXPECT_TRUE(trace.starts_with(log_));
    EXPECT_TRUE(extend({}, trace).ended());
    EXPECT_EQ(extend({}, trace).bytes(), trace.size());
    std::string_view rest = std::string_view(trace).substr(log_.size());
    format::Manifest manifest;
    EXPECT_TRUE(manifest.ParseFromString(take_head(rest).value().manifest));
    return manifest;
  }

  fs::path log_of(uint32_t store) { return stores_.data(store) / "runs/tide.log"; }

  LocalStores stores_{{.stores = {}, .scrub_pause = std::chrono::milliseconds(100)}};
  std::optional<BlockingWriter> writer_;
  std::string log_;
  std::optional<format::RecordHeader> previous_;
  uint64_t records_ = 0;
  int traces_ = 0;
};

TEST_F(Stores, ReadersGetHeadsAndPartsOfBodiesFromManyThreads) {
  const auto log = open_live_log(stores_.cluster(), "tide");
  EXPECT_TRUE(log->heads(0).empty());
  constexpr size_t kBytes = 5 << 20;
  append(3, kBytes);
  EXPECT_EQ(log->heads(1).size(), 2U);
  EXPECT_EQ(log->heads(0).size(), 3U);
  EXPECT_TRUE(log->heads(7).empty());

  std::vector<std::jthread> threads;
  for (uint64_t index = 0; index < 3; ++index) {
    threads.emplace_back([&log, index] {
      const std::string part = body_of(index, kBytes).substr(17);
      EXPECT_TRUE(log->read_body(index, 17, part.size(), format::checksum(part)) == part);
    });
  }
  EXPECT_THROW(log->read_body(0, kBytes, 1, 0), Error);
}

TEST_F(Stores, TraceFileFollowsTheUmaskAndNeverReplacesAnother) {
  append(50);
  const fs::path path = stores_.folder() / "tide.lag";
  const mode_t mask = umask(S_IWGRP | S_IRWXO);
  save_trace_file(stores_.cluster(), "tide", path);
  umask(mask);
  EXPECT_EQ(fs::status(path).permissions(), static_cast<fs::perms>(0640));
  append(1);
  EXPECT_THROW(save_trace_file(stores_.cluster(), "tide", path), Error);
  EXPECT_EQ(extend({}, contents(path)).records(), 50U);
  for (const fs::path& file : {log_of(0), stores_.data(0), stores_.data(0) / "roster"}) {
    EXPECT_EQ(fs::status(file).permissions() & ~fs::perms::owner_all, fs::perms::none) << file;
  }
}

TEST_F(Stores, EveryStoreInTurnCanLoseItsDisk) {
  append(5, 3 << 20);
  for (uint32_t index = 0; index < kStores; ++index) {
    await_three_copies();
    stores_.stop(index);
    fs::remove_all(stores_.data(index));
    append(5);
    stores_.start(index);
  }
  await_three_copies();
  EXPECT_TRUE(saved_trace() == log_);
  for (uint32_t index = 0; index < kStores; ++index) EXPECT_TRUE(contents(log_of(index)) == log_);
}

TEST_F(Stores, ReadersRefuseWithOneStore) {
  append(2);
  stores_.stop(0);
  stores_.stop(1);
  EXPECT_THAT([&] { saved_trace(); }, ThrowsMessage<Error>(HasSubstr("without two stores")));
}

TEST_F(Stores, AFileGoesOnFromWhatOneRecoveringStoreHolds) {
  append(3);
  await_three_copies();
  stop_all();
  stores_.start(1);
  const fs::path copy = stores_.folder() / "copy";
  Remains remains({}, InUse::kRead);
  remains.look_in_folders("tide", "");
  EXPECT_EQ(remains.look_on_stores(stores_.cluster()), "");
  EXPECT_FALSE(remains.is_vouched_for());
  const Closed closed = write_trace_file(remains, copy, [](LogWriter& log, bool is_vouched_for) {
    EXPECT_FALSE(is_vouched_for);
    EXPECT_TRUE(log.first_saved() && log.last_saved());
    return false;
  });
  EXPECT_TRUE(contents(copy).starts_with(log_));
  EXPECT_TRUE(closed.end.may_lack_windows());
}

TEST_F(Stores, AReplacementIsFoundWithTheOldClusterFileAndTheOldStoreRetires) {
  append(5);
  await_three_copies();
  stores_.stop(2);
  const fs::path old_data = stores_.folder() / "old";
  fs::rename(stores_.data(2), old_data);
  stores_.replace(2);
  append(5);
  await_three_copies();

  EXPECT_THAT(stores_.run_until_retired(2, old_data), HasSubstr("has been replaced"));
  stores_.stop(0);
  append(5);
  EXPECT_EQ(saved_trace(), log_);
}

TEST_F(Stores, DamageIsReadAroundAndRepaired) {
  append(10);
  await_three_copies();
  flip(0, 10);
  flip(1, 500);
  flip(1, 5000);
  flip(2, 5000);
  EXPECT_EQ(saved_trace(), log_);
  await([&](const Health&) {
    return contents(log_of(0)) == log_ && contents(log_of(1)) == log_ &&
           contents(log_of(2)) == log_;
  });
}

TEST_F(Stores, DamageToEveryCopyIsNamed) {
  append(3);
  await_three_copies();
  stop_all();
  for (uint32_t index = 0; index < kStores; ++index) flip(index, 1500);
  for (uint32_t index = 0; index < kStores; ++index) stores_.start(index);
  EXPECT_THAT([&] { saved_trace(); },
              ThrowsMessage<Error>(HasSubstr("record 1 of run tide is damaged")));
  await([](const Health& survey) { return survey.stores[0].damaged_records == 1; });
}

TEST_F(Stores, CloseEndsARunOnceItsRootIsGone) {
  append(4);
  writer_.reset();
  EXPECT_FALSE(close_run(stores_.cluster(), "tide").had_ended);
  EXPECT_TRUE(close_run(stores_.cluster(), "tide").had_ended);
  const format::Manifest end = end_of(saved_trace());
  EXPECT_EQ(end.end().how(), format::End::CLOSED);
  EXPECT_EQ(end.ledger().next_step(), 192U);
  EXPECT_EQ(end.ledger().bytes_before(), log_.size());
  EXPECT_THROW(close_run(stores_.cluster(), "other"), Error);
}

TEST_F(Stores, CloseRefusesWhileARootLives) {
  append(1);
  const std::jthread root([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) append(1, 0);
  });
  EXPECT_THAT([&] { close_run(stores_.cluster(), "tide"); },
              ThrowsMessage<Error>(HasSubstr("still being recorded")));
}

Closed close_from_folders(const std::vector<fs::path>& folders, const std::string& run,
                          const fs::path& out) {
  Remains remains(folders, InUse::kRefuse);
  remains.look_in_folders(remains.choose_run(run), "");
  return write_trace_file(remains, out);
}

TEST_F(Stores, CloseWorksFromFoldersAndWarnsOfOneAlone) {
  append(4);
  await_three_copies();
  const fs::path out = stores_.folder() / "closed.lag";
  EXPECT_THAT([&] { close_from_folders({stores_.data(0)}, "", out); },
              ThrowsMessage<Error>(HasSubstr("in use")));
  stores_.stop(0);
  append(3);
  stop_all();
  flip(1, 1500);

  EXPECT_THAT(close_from_folders({stores_.data(1)}, "", out).damage,
              HasSubstr("record 1 of run tide is damaged"));
  EXPECT_TRUE(contents(out).starts_with(contents(log_of(1))));
  fs::remove(out);
  EXPECT_FALSE(
      close_from_folders({stores_.data(0), stores_.data(1)}, "", out).end.may_lack_windows());
  EXPECT_EQ(end_of(contents(out)).ledger().next_step(), 384U);
  fs::remove(out);
  EXPECT_TRUE(
      close_from_folders({stores_.data(2), stores_.data(2)}, "tide", out).end.may_lack_windows());
  EXPECT_TRUE(end_of(contents(out)).end().may_lack_windows());
}

TEST_F(Stores, AFolderServesOneStoreOnly) {
  append(1);
  await_three_copies();
  EXPECT_THAT([&] { open_data_folder(stores_.data(0)); },
              ThrowsMessage<Error>(HasSubstr("in use")));
  stop_all();
  EXPECT_THAT([&] { stores_.run_until_retired(1, stores_.data(0)); },
              ThrowsMessage<Error>(HasSubstr("belongs to store 0")));
}

TEST_F(Stores, RunNamesStayInsideTheFolder) {
  for (const std::string& name : {std::string("../x"), std::string("/x"), std::string(".."),
                                  std::string(), std::string("a\0b", 3), std::string(129, 'a')}) {
    EXPECT_THROW(open_live_log(stores_.cluster(), name), Error);
  }
}

}  // namespace
}  // namespace laggard::store
