// What the log promises about time and traffic, in virtual time so that the figures are exact.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "format/file.h"
#include "sim/false_alarms.h"
#include "store/proposer.h"
#include "store/store.h"

namespace laggard::sim {
namespace {

constexpr size_t kRecordBytes = 100'000;
constexpr size_t kPieceBytes = 30'000;

// Always wants to lead, and appends a record on every tick while it does.
struct Writer : net::Node {
  Writer(Machine& machine, const std::vector<net::Address>& stores, const std::string& run)
      : proposer(machine, stores, run) {
    proposer.campaign();
  }

  bool leads() const { return proposer.role() == store::Proposer::Role::kLeading; }
  uint64_t records() const {
    return proposer.last_saved() ? proposer.last_saved()->header.index + 1 : 0;
  }
  void on_message(const net::Address& from, net::Service, std::string_view bytes) override {
    proposer.on_message(from, net::Service::kStore, bytes);
  }
  void on_link_lost(const net::Address& peer) override { proposer.on_link_lost(peer); }
  void on_tick() override {
    proposer.campaign();
    proposer.on_tick();
    if (has_records && leads() && !proposer.appending())
      proposer.append("", std::string(record_bytes, 'x'), false);
  }

  store::Proposer proposer;
  bool has_records = true;
  size_t record_bytes = kRecordBytes;
};

class Log : public testing::Test {
 protected:
  explicit Log(uint64_t seed = 1, uint64_t piece_bytes = kPieceBytes) : world_(seed, false) {
    spdlog::set_level(spdlog::level::off);
    for (uint32_t index = 0; index < store::kStores; ++index) {
      const store::StoreOptions options{
          .index = index, .stores = addresses_, .piece_bytes = piece_bytes};
      Machine& machine = world_.add(addresses_[index], 1s, [this, options](Machine& self) {
        store::StoreOptions own = options;
        own.unreadable_state = unreadable_;
        return std::make_unique<store::Store>(self, *self.disk, own);
      });
      machine.disk = std::make_unique<MemoryDisk>(world_.random);
      machine.start();
    }
  }

  Machine& add_writer() {
    Machine& machine = world_.add(
        fmt::format("writer{}", world_.machines().size()), 100ms,
        [this](Machine& self) { return std::make_unique<Writer>(self, addresses_, run_); });
    machine.start();
    return machine;
  }

  static Writer& writer(const Machine& machine) { return *static_cast<Writer*>(machine.node()); }
  Machine& store(size_t index) { return world_.machines()[index]; }
  void wait(Time time) { world_.run_until(world_.now() + time); }

  std::string problem_of(size_t index) {
    std::string problem = "no answer";
    world_.on_send = [&](net::Service, const std::string& message) {
      problem = store::parse(message).value().report().problem();
    };
    store::Message request;
    request.mutable_health_request();
    store(index).node()->on_message(addresses_[index], net::Service::kStore,
                                    request.SerializeAsString());
    world_.on_send = {};
    return problem;
  }

  // Whether the writer, in one term, saves a record on every tick for five seconds.
  bool saves_undisturbed(const Machine& machine) {
    const uint64_t epoch = writer(machine).proposer.epoch(), records = writer(machine).records();
    wait(5s);
    return writer(machine).proposer.epoch() == epoch && writer(machine).records() >= records + 50;
  }

  const std::vector<net::Address> addresses_ = {"a", "b", "c"};
  std::string run_ = "run";                                    // Of the next writer.
  store::Unreadable unreadable_ = store::Unreadable::kThrows;  // For the next store that starts.
  World world_;
};

TEST_F(Log, AColdStartWaitsForNoTick) {
  const Machine& first = add_writer();
  wait(50ms);
  EXPECT_TRUE(writer(first).leads());
}

TEST_F(Log, CandidatesDoNotDisturbALeader) {
  const Machine& leader = add_writer();
  wait(1s);
  add_writer();
  EXPECT_TRUE(saves_undisturbed(leader));
}

TEST_F(Log, NobodySaysAnythingWhileThereIsNoRecord) {
  const Machine& leader = add_writer();
  wait(1s);
  writer(leader).has_records = false;
  wait(15s);
  int messages = 0;
  world_.on_send = [&](net::Service, const std::string&) { ++messages; };
  wait(45s);
  EXPECT_EQ(messages, 0);
  writer(leader).has_records = true;
  wait(1s);
  EXPECT_TRUE(saves_undisturbed(leader));
}

TEST_F(Log, AnIdleLeaderKeepsItsLeaseOnlyWhileItAnswers) {
  Machine& leader = add_writer();
  wait(1s);
  writer(leader).has_records = false;
  const uint64_t epoch = writer(leader).proposer.epoch();
  for (size_t index = 0; index < store::kStores; ++index) {
    wait(10s);
    store(index).crash(10ms);
    writer(leader).on_link_lost(addresses_[index]);
  }
  wait(10s);
  const Machine& candidate = add_writer();
  wait(10s);
  EXPECT_TRUE(writer(leader).leads());
  EXPECT_EQ(writer(leader).proposer.epoch(), epoch);
  leader.pause(1h);
  wait(store::kLease + 300ms);
  EXPECT_TRUE(writer(candidate).leads());
}

TEST_F(Log, ACandidateThatCannotHearChangesNothing) {
  wait(1s);
  const Machine& deaf = add_writer();
  for (size_t index = 0; index < store::kStores; ++index) world_.cut(store(index), deaf, 1h, false);
  const MemoryDisk::Image before = store(0).disk->image();
  wait(10s);
  EXPECT_TRUE(store(0).disk->image() == before);
}

TEST_F(Log, ACandidateTakesOverSoonAfterTheLeaseEnds) {
  Machine& leader = add_writer();
  wait(1s);
  const Machine& candidate = add_writer();
  const uint64_t records = writer(leader).records();
  leader.crash(1h);
  wait(store::kLease + 300ms);
  EXPECT_TRUE(writer(candidate).leads());
  EXPECT_GE(writer(candidate).records(), records);
}

TEST_F(Log, WritersOfRelease10TakeOverFromEachOther) {
  world_.tamper = [](net::Service, net::Bytes& bytes) {
    store::Message message = store::parse(*bytes).value();
    if (!message.has_ask()) return;
    store::Ask& ask = *message.mutable_ask();
    if (ask.intent() == store::Ask::CANVASS) ask.set_intent(store::Ask::LOOK);
    bytes = net::serialize(message);
  };
  Machine& leader = add_writer();
  wait(1s);
  const Machine& candidate = add_writer();
  EXPECT_TRUE(saves_undisturbed(leader));
  leader.pause(1h);
  wait(store::kLease + 300ms);
  EXPECT_TRUE(writer(candidate).leads());
}

TEST_F(Log, AFollowerDoesNotWakeAnIdleLeader) {
  const Machine& leader = add_writer();
  wait(1s);
  writer(leader).has_records = false;
  wait(15s);
  int doubts = 0;
  world_.on_send = [&](net::Service, const std::string& message) {
    doubts += store::parse(message).value().has_doubt();
  };
  store::Message look;
  look.mutable_ask()->set_run(run_);
  for (int looks = 0; looks < 40; ++looks) {
    world_.deliver({world_.now(), 0, "#follower", net::Service::kStore, net::serialize(look)});
    wait(250ms);
  }
  EXPECT_EQ(doubts, 0);
}

TEST_F(Log, AStoreThatDiesOrIsCutOffDelaysNoSave) {
  const Machine& leader = add_writer();
  writer(leader).record_bytes = 1000;
  for (size_t index = 0; index < store::kStores; ++index) {
    wait(20s);
    store(index).crash(6s);
    EXPECT_TRUE(saves_undisturbed(leader));
    wait(20s);
    world_.cut(leader, store(index), 6s, /*holds=*/true);
    EXPECT_TRUE(saves_undisturbed(leader));
  }
}

TEST_F(Log, APausedStoreDelaysNothingAndIsSentOnePieceAtMost) {
  const Machine& leader = add_writer();
  wait(1s);
  store(1).pause(1h);
  uint64_t piece_bytes = 0;
  world_.on_send = [&](net::Service, const std::string& message) {
    piece_bytes += store::parse(message).value().ask().piece().data().size();
  };
  const uint64_t records = writer(leader).records();
  EXPECT_TRUE(saves_undisturbed(leader));
  const uint64_t needed_bytes =
      2 * (writer(leader).records() - records + 1) * (kRecordBytes + sizeof(format::RecordHeader));
  EXPECT_LE(piece_bytes, needed_bytes + kPieceBytes);
}

TEST_F(Log, TheThirdStoreStandsInForOneThatStopsInTheMiddleOfARecord) {
  const Machine& leader = add_writer();
  wait(1s);
  bool struck = false;
  world_.on_delivery = [&](const Delivery& delivery) {
    const bool is_later_piece = store::parse(*delivery.message).value().ask().piece().offset() > 0;
    if (is_later_piece && !std::exchange(struck, true)) store(delivery.machine).pause(1h);
  };
  wait(1s);
  ASSERT_TRUE(struck);
  EXPECT_TRUE(saves_undisturbed(leader));
}

TEST_F(Log, ScrubbingIsNotHeldToOneReadATick) {
  Machine& leader = add_writer();
  wait(6s);
  leader.crash(1h);
  wait(2s);
  MemoryDisk& disk = *store(0).disk;
  const std::string log(disk.durable("runs/run.log"));
  disk.flip_bit("runs/run.log", log.size() - 2 * kRecordBytes);
  wait(store::StoreOptions{}.scrub_pause + 20s);
  EXPECT_TRUE(disk.durable("runs/run.log") == log);
}

// A write that fails part of the way may leave the right bytes in the cache alone.
TEST_F(Log, ARepairThatFailedIsMadeAgainThoughTheRecordReadsWell) {
  Machine& leader = add_writer();
  wait(1s);
  leader.crash(1000h);
  wait(2s);
  MemoryDisk& disk = *store(0).disk;
  const std::string log(disk.durable("runs/run.log"));
  ASSERT_GT(log.size(), kRecordBytes);
  const Time pass = store::StoreOptions{}.scrub_pause + 10s;
  for (int round = 0; round < 20; ++round) {
    disk.flip_bit("runs/run.log", kRecordBytes / 100);
    disk.health = MemoryDisk::Health::kFailingWrites;
    wait(pass);
    disk.health = MemoryDisk::Health::kGood;
    wait(pass);
    ASSERT_TRUE(disk.durable("runs/run.log") == log) << round;
  }
}

// Store 2 must wait for the old store 0, which alone can tell it what that one holds.
TEST_F(Log, AReplacementConfirmsNobodyBeforeItHasClaimedItsPlace) {
  wait(1s);
  store(0).crash(1h);
  store(1).crash(1h);
  store(2).crash(10ms);
  Machine& spare = world_.add("d", 1s, [](Machine& self) {
    return std::make_unique<store::Store>(
        self, *self.disk, store::StoreOptions{.stores = {"d", "b", "c"}, .replace = true});
  });
  spare.disk = std::make_unique<MemoryDisk>(world_.random);
  spare.start();
  wait(10s);
  EXPECT_EQ(problem_of(2), std::string(store::kAwaitsPeers) + "store 0 at a and store 1 at b");
}

// Only stores 1 and 2 have the run's last records, and then store 2 may not open its state.
class DeniedFiles : public Log {
 protected:
  struct GuardedDisk : MemoryDisk {
    using MemoryDisk::MemoryDisk;
    void sync(const std::string& path) override {
      if (denies && path == "runs/run.state") throw format::Denied("cannot open {}", path);
      MemoryDisk::sync(path);
    }
    bool denies = true;
  };

  DeniedFiles() {
    Machine& first = add_writer();
    wait(2s);
    store(0).crash(4s);
    wait(3s);
    saved_ = writer(first).records();
    first.crash(1h);
    store(1).crash(1s);
    store(2).crash(1s);
    auto guarded = std::make_unique<GuardedDisk>(world_.random);
    guarded->restore(files_ = store(2).disk->image());
    disk_ = guarded.get();
    store(2).disk = std::move(guarded);
  }

  uint64_t saved_ = 0;
  MemoryDisk::Image files_;
  GuardedDisk* disk_ = nullptr;
};

TEST_F(DeniedFiles, AreLeftAloneWhileTheOtherStoresGoOn) {
  const Machine& next = add_writer();
  wait(10s);
  EXPECT_GT(writer(next).records(), saved_);
  EXPECT_TRUE(problem_of(2).starts_with("cannot open runs/run.state"));
  for (const char* file : {"runs/run.state", "runs/run.log"})
    EXPECT_EQ(disk_->image().at(file), files_.at(file));
}

TEST_F(DeniedFiles, AreAwaitedByAStoreThatHasLostItsDisk) {
  store(1).disk->restore({});
  const Machine& next = add_writer();
  writer(next).has_records = false;
  wait(20s);
  EXPECT_FALSE(writer(next).leads());
  disk_->denies = false;
  store(2).crash(1s);
  wait(20s);
  EXPECT_TRUE(writer(next).leads());
  EXPECT_GE(writer(next).records(), saved_);
  EXPECT_EQ(problem_of(1), "");
}

// As when a host that was given up comes back without its disk, and starts its usual command.
TEST_F(Log, AReplacementDoesNotRetireTheOnlyHolderOfSavedRecords) {
  Machine& leader = add_writer();
  wait(1s);
  store(1).disk->health = MemoryDisk::Health::kFull;
  wait(3s);
  const uint64_t saved = writer(leader).records();
  leader.crash(1h);
  store(0).crash(1s);
  store(0).disk->restore({});
  store(0).work_takes = store(1).work_takes = 2s;
  wait(4s);
  store(1).disk->health = MemoryDisk::Health::kGood;
  Machine& returned = world_.add("d", 100ms, [](Machine& self) {
    return std::make_unique<store::Store>(
        self, *self.disk,
        store::StoreOptions{
            .index = 2, .stores = {"a", "b", "d"}, .replace = true, .predecessor = "c"});
  });
  returned.disk = std::make_unique<MemoryDisk>(world_.random);
  returned.start();
  wait(20s);
  store(0).work_takes = store(1).work_takes = 0s;
  wait(20s);
  const Machine& next = add_writer();
  writer(next).has_records = false;
  wait(20s);
  EXPECT_GE(writer(next).records(), saved);
  EXPECT_TRUE(static_cast<store::Store*>(returned.node())->serving());
}

TEST_F(Log, AStoreServesOtherRunsBesideAFileThatNeverOpens) {
  struct FaultyDisk : MemoryDisk {
    using MemoryDisk::MemoryDisk;
    static const std::string& opened(const std::string& path) {
      if (path == "runs/run.log") throw format::DiskFault("cannot open {}", path);
      return path;
    }
    void sync(const std::string& path) override { MemoryDisk::sync(opened(path)); }
    std::string read(const std::string& path, uint64_t offset, uint64_t bytes) override {
      return MemoryDisk::read(opened(path), offset, bytes);
    }
  };
  Machine& first = add_writer();
  wait(2s);
  first.crash(1h);
  auto disk = std::make_unique<FaultyDisk>(world_.random);
  disk->restore(store(2).disk->image());
  store(2).crash(1s);
  store(2).disk = std::move(disk);
  unreadable_ = store::Unreadable::kIsLost;
  wait(10s);
  EXPECT_TRUE(problem_of(2).starts_with("cannot open runs/run.log"));
  store(0).crash(1h);
  run_ = "other";
  const Machine& next = add_writer();
  wait(5s);
  EXPECT_TRUE(saves_undisturbed(next));
}

// So `close` gives up at once, though it had begun to take the run when its root came back.
TEST_F(Log, ACandidateThatWasOutbidKnowsThatItWaitsForARival) {
  Machine& first = add_writer();
  wait(1s);
  EXPECT_FALSE(writer(first).proposer.waits_for_rival());
  first.pause(10s);
  const Machine& second = add_writer();
  wait(12s);
  EXPECT_TRUE(writer(first).proposer.waits_for_rival());
  EXPECT_FALSE(writer(second).proposer.waits_for_rival());
}

// Stores 0 and 1 come back with the disks of their first second, in either order.
class LostDisks : public Log, public testing::WithParamInterface<Time> {
 protected:
  LostDisks() {
    wait(1s);
    for (size_t index = 0; index < 2; ++index) snapshots_[index] = store(index).disk->image();
  }

  void roll_back(size_t index, Time downtime) {
    store(index).crash(downtime);
    store(index).disk->restore(snapshots_[index]);
  }

  // Whether both tell the next writer that the run may lack records.
  bool tell_of_loss() {
    std::array<std::optional<bool>, 2> tells;
    world_.on_send = [&](net::Service, const std::string& message) {
      const store::Status status = store::parse(message).value().status();
      if (status.ready() && status.index() != 2)
        tells[status.index()] = status.state().may_lack_records();
    };
    add_writer();
    wait(10s);
    world_.on_send = {};
    EXPECT_TRUE(tells[0] && tells[0] == tells[1]);
    return tells[0].value_or(false);
  }

  std::array<MemoryDisk::Image, 2> snapshots_;
};

TEST_P(LostDisks, TwoAreKnownToAThirdThatWasFull) {
  Machine& leader = add_writer();
  wait(1s);
  store(2).disk->health = MemoryDisk::Health::kFull;
  wait(1s);
  leader.crash(1h);
  roll_back(0, 2s);
  roll_back(1, 2s + GetParam());
  store(2).disk->health = MemoryDisk::Health::kGood;
  EXPECT_TRUE(tell_of_loss());
}

TEST_P(LostDisks, TwoAreKnownToAThirdThatWasDown) {
  Machine& leader = add_writer();
  wait(12s);
  store(2).crash(3s);
  wait(1s);
  leader.crash(1h);
  roll_back(0, 2s);
  roll_back(1, 2s + GetParam());
  EXPECT_TRUE(tell_of_loss());
}

TEST_P(LostDisks, OneAfterTheOtherIsNoLoss) {
  Machine& leader = add_writer();
  wait(12s);
  leader.crash(1h);
  roll_back(0, 2s);
  store(1).crash(2s + GetParam());
  wait(10s);
  roll_back(1, 1s);
  EXPECT_FALSE(tell_of_loss());
}

TEST_P(LostDisks, ALeaderGoesOnFromWhatIsLeft) {
  Machine& leader = add_writer();
  wait(1s);
  store(2).crash(3s);
  wait(1s);
  leader.pause(5s);
  roll_back(0, 2s);
  roll_back(1, 2s + GetParam());
  wait(10s);
  EXPECT_TRUE(saves_undisturbed(leader));
}

INSTANTIATE_TEST_SUITE_P(Delays, LostDisks, testing::Values(-1s, 0s, 30ms, 1s));

// Stores 0 and 1 lose their disks, and with them the records that store 2 was too full to take.
class Fork : public LostDisks {
 protected:
  Fork() {
    Machine& first = add_writer();
    wait(1s);
    store(2).disk->health = MemoryDisk::Health::kFull;
    wait(2s);
    first.crash(1h);
    wait(1s);
    lost_disk_ = store(0).disk->image();
    roll_back(0, 1s);
    roll_back(1, 1s);
    store(2).disk->health = MemoryDisk::Health::kGood;
    wait(10s);
  }

  Machine& add_other_writer() {
    Machine& next = add_writer();
    writer(next).record_bytes = 1000;
    return next;
  }

  void bring_back_lost_disk() {
    store(0).crash(10ms);
    store(0).disk->restore(lost_disk_);
  }

  std::string log_of(size_t index) { return std::string(store(index).disk->durable(kLog)); }
  bool serves(size_t index) { return static_cast<store::Store*>(store(index).node())->serving(); }

  bool has_set_aside(size_t index) {
    return std::ranges::any_of(store(index).disk->image(),
                               [](const auto& file) { return file.first.ends_with(".aside"); });
  }

  static constexpr const char* kLog = "runs/run.log";
  MemoryDisk::Image lost_disk_;
};

TEST_F(Fork, LostRecordsComeBackIfNothingHasTakenTheirPlaces) {
  ASSERT_LT(log_of(2).size(), lost_disk_.at(kLog).size());
  bring_back_lost_disk();
  wait(20s);
  for (size_t index = 0; index < store::kStores; ++index)
    EXPECT_TRUE(serves(index) && log_of(index) == lost_disk_.at(kLog)) << index;
}

TEST_F(Fork, ALeaderGoesOnAfterRecordsThatHaveComeBack) {
  const Machine& next = add_other_writer();
  writer(next).has_records = false;
  for (size_t index = 1; index < store::kStores; ++index) ASSERT_TRUE(serves(index));
  wait(1s);
  bring_back_lost_disk();
  wait(20s);
  writer(next).has_records = true;
  wait(5s);
  EXPECT_TRUE(saves_undisturbed(next));
  EXPECT_EQ(log_of(0).size(), log_of(2).size());
}

// The parameter is how long the run goes on before, so that either log may be the longer.
TEST_P(Fork, ALostDiskThatComesBackChangesNothingThatWasSavedSince) {
  Machine& next = add_other_writer();
  wait(GetParam());
  bring_back_lost_disk();
  wait(10s);
  ASSERT_TRUE(saves_undisturbed(next));
  writer(next).has_records = false;
  wait(20s);
  EXPECT_TRUE(serves(0) && log_of(0) == log_of(1) && log_of(0) == log_of(2));
  EXPECT_FALSE(has_set_aside(1) || has_set_aside(2));
}

// It has taken the records after the fork from the leader, and no word of it from its peers.
TEST_P(Fork, ASoundStoreKeepsItsLog) {
  store(2).crash(1h);
  wait(1s);
  store::RunFiles files(*store(2).disk, run_);
  store::RunState state = files.load().state;
  state.clear_may_lack_records();
  files.save(state, 0, "");
  keep_losses_quiet(world_, 1h);
  store(2).revive();
  wait(1s);
  add_other_writer();
  wait(GetParam() + 500ms);
  store(2).crash(300ms);
  world_.tamper = {};
  wait(10s);
  EXPECT_TRUE(serves(2));
  EXPECT_FALSE(has_set_aside(2));
}

INSTANTIATE_TEST_SUITE_P(Delays, Fork,
                         testing::Values(0ms, 50ms, 90ms, 100ms, 110ms, 200ms, 1s, 10s));

// Each seed has its own disks, links and number of candidates, and has lost one store.
class UnevenLog : public Log, public testing::WithParamInterface<uint64_t> {
 protected:
  UnevenLog() : Log(GetParam(), store::StoreOptions{}.piece_bytes) {}
};

TEST_P(UnevenLog, AnElectionEndsAndItsWinnerHolds) {
  wait(1s);
  Random& random = world_.random;
  store(0).crash(1h);
  store(1).work_takes = random.pick<Time>({0ms, 150ms, 300ms, 600ms, 2s, 8s});
  store(2).link_delay = random.pick<Time>({0ms, 0ms, 50ms, 200ms});
  world_.weather.slowest_opening = random.pick<Time>({0s, 0s, 3s, 10s});
  std::vector<Machine*> writers;
  for (int count = random.pick({2, 3, 6, 40}); count > 0; --count) {
    writers.push_back(&add_writer());
    writers.back()->link_delay = random.pick<Time>({0ms, 0ms, 20ms, 150ms});
    writer(*writers.back()).record_bytes = 100;
  }
  const auto leads = [](const Machine* machine) { return writer(*machine).leads(); };
  const Time allowed = 5s + world_.weather.slowest_opening + 4 * store(1).work_takes;
  ASSERT_TRUE(
      world_.run_until(world_.now() + allowed, [&] { return std::ranges::any_of(writers, leads); }))
      << writers.size() << " candidates, syncs of " << store(1).work_takes / 1ms
      << " ms, links that open in " << world_.weather.slowest_opening / 1s << " s";
  const Writer& winner = writer(**std::ranges::find_if(writers, leads));
  const uint64_t epoch = winner.proposer.epoch();
  wait(60s);
  EXPECT_TRUE(winner.leads() && winner.proposer.epoch() == epoch);
  EXPECT_GE(winner.records(), 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnevenLog, testing::Range<uint64_t>(0, 40));

class ThinLinkLog : public Log {
 protected:
  ThinLinkLog() : Log(1, store::StoreOptions{}.piece_bytes) {}
};

TEST_F(ThinLinkLog, ARecordThatTakesLongerThanTheLeaseIsSavedInOneTerm) {
  Machine& leader = add_writer();
  leader.link_bytes_a_second = 400'000;
  writer(leader).record_bytes = 2'000'000;
  wait(200ms);
  const uint64_t epoch = writer(leader).proposer.epoch();
  wait(20s);
  EXPECT_EQ(writer(leader).proposer.epoch(), epoch);
  EXPECT_GE(writer(leader).records(), 2);
}

TEST_F(Log, ALoserThatReachedTheThirdStoreFirstDoesNotEndTheWinnersTerm) {
  wait(1s);
  const Machine& leader = add_writer();
  world_.cut(leader, store(2), 3s, /*holds=*/true);
  wait(1s);
  const uint64_t epoch = writer(leader).proposer.epoch();
  store::Message late;
  late.mutable_ask()->set_run("run");
  late.mutable_ask()->set_intent(store::Ask::PREPARE);
  late.mutable_ask()->set_epoch(epoch + 1);
  world_.deliver({world_.now(), 2, "#loser", net::Service::kStore, net::serialize(late)});
  wait(5s);
  EXPECT_EQ(writer(leader).proposer.epoch(), epoch);
  EXPECT_TRUE(saves_undisturbed(leader));
  store(0).crash(1h);
  wait(store::kLease + 1s);
  EXPECT_TRUE(saves_undisturbed(leader));
}

// Store 0 has a vote that was never chosen, and store 1 a later one that was. Either may answer
// first.
TEST_F(Log, ANewLeaderFinishesTheHigherOfTwoVotes) {
  wait(1s);
  const auto vote = [&](size_t index, uint64_t epoch, const std::string& manifest) {
    const std::string record = format::make_record_head({}, manifest, "", false);
    store::Message message;
    store::Ask& ask = *message.mutable_ask();
    ask.set_run(run_);
    ask.set_intent(store::Ask::LEAD);
    ask.set_epoch(epoch);
    *ask.mutable_piece()->mutable_mark() = store::extend({}, record);
    ask.mutable_piece()->set_data(record);
    world_.deliver({world_.now(), index, "#gone", net::Service::kStore, net::serialize(message)});
  };
  store(2).pause(1h);
  for (const size_t lower : {0, 1}) {
    run_ = fmt::format("run{}", lower);
    vote(lower, 1, "never chosen");
    vote(1 - lower, 2, "chosen");
    wait(1s);
    const Machine& next = add_writer();
    writer(next).has_records = false;
    wait(5s);
    ASSERT_TRUE(writer(next).leads());
    EXPECT_EQ(writer(next).proposer.first_saved().value().manifest, "chosen");
  }
}

}  // namespace
}  // namespace laggard::sim
