// A run that is removed stays removed, whatever befalls one store at a time, and takes nothing else
// along.
#include <gmock/gmock.h>

#include "sim/named_run.h"
#include "store/log_reader.h"
#include "store/proposer.h"
#include "store/remover.h"
#include "store/segment_names.h"
#include "store/store.h"

namespace laggard::sim {
namespace {

using Standing = store::Remover::Standing;
using store::kStores;
using testing::HasSubstr;

constexpr Time kForGood = 1000h;
constexpr uint64_t kSeeds = 150;

// Appends a record on every tick while it leads, and ends the log with the `last` one.
struct Writer : net::Node {
  Writer(Machine& machine, const std::vector<net::Address>& stores, const std::string& run,
         uint64_t last)
      : proposer(machine, stores, run), last(last) {}

  uint64_t records() const {
    return proposer.last_saved() ? proposer.last_saved()->header.index + 1 : 0;
  }
  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override {
    proposer.on_message(from, service, bytes);
  }
  void on_tick() override {
    if (records() >= last) return proposer.resign();
    proposer.campaign();
    proposer.on_tick();
    if (proposer.role() == store::Proposer::Role::kLeading && !proposer.appending() &&
        records() < last)
      proposer.append("", std::string(300, 'x'), records() + 1 == last);
  }

  store::Proposer proposer;
  const uint64_t last;
};

class Stores {
 public:
  explicit Stores(uint64_t seed) : world(seed, NamedRun::logs()) {
    spdlog::set_level(NamedRun::logs() ? spdlog::level::debug : spdlog::level::off);
    for (uint32_t index = 0; index < kStores; ++index) {
      const store::StoreOptions options{.index = index, .stores = addresses_, .scrub_pause = 1s};
      Machine& machine = world.add(addresses_[index], 100ms, [options](Machine& self) {
        return std::make_unique<store::Store>(self, *self.disk, options);
      });
      machine.disk = std::make_unique<MemoryDisk>(world.random);
      machine.start();
    }
  }

  Machine& at(uint32_t index) { return world.machines()[index]; }
  void wait(Time time) { world.run_until(world.now() + time); }
  bool soon(const std::function<bool()>& holds) {
    return world.run_until(world.now() + 2min, holds);
  }

  bool is_serving(uint32_t index) {
    return at(index).node() && static_cast<store::Store*>(at(index).node())->serving();
  }
  bool all_serve() { return is_serving(0) && is_serving(1) && is_serving(2); }

  Writer& write(const std::string& run, uint64_t last = UINT64_MAX) {
    return start<Writer>(
        [&](Machine& self) { return std::make_unique<Writer>(self, addresses_, run, last); });
  }

  store::Remover& remove(const std::string& run, bool force = false) {
    return start<store::Remover>([&](Machine& self) {
      return std::make_unique<store::Remover>(self, store::Directory(addresses_), run, force, 0);
    });
  }

  store::LogReader& read(const std::string& run) {
    auto& reader = start<store::LogReader>([&](Machine& self) {
      return std::make_unique<store::LogReader>(self, store::Directory(addresses_), run);
    });
    reader.find_saved();
    return reader;
  }

  // It waits until all three have it.
  void record_ended_run(const std::string& run) {
    const Writer& writer = write(run, 5);
    ASSERT_TRUE(soon([&] { return writer.records() == 5; }));
    wait(1s);
  }

  void seal(const std::string& run) {
    const std::string bytes = "rows";
    store::put_segment(at(0), addresses_, run, store::SegmentName::of(0, 0, bytes).text(), bytes,
                       net::kAtOnce);
    wait(1s);
  }

  std::vector<std::string> files_of(uint32_t index, const std::string& run) {
    std::vector<std::string> files;
    for (const auto& [path, bytes] : at(index).disk->image()) {
      if (path.find('/' + run) != std::string::npos) files.push_back(path);
    }
    return files;
  }

  std::string refusal_of(const store::Remover& remover) {
    soon([&] { return remover.standing() != Standing::kAsking; });
    return remover.refusal();
  }

  void expect_kept(const std::string& run, uint64_t least_records) {
    const store::LogReader& reader = read(run);
    ASSERT_TRUE(soon([&] { return !reader.busy(); }));
    EXPECT_GE(reader.saved().records(), least_records);
    EXPECT_FALSE(reader.may_lack_records());
  }

  void expect_only_its_state(const std::string& run) {
    for (uint32_t index = 0; index < kStores; ++index) {
      soon([&] { return files_of(index, run).size() == 1; });
      EXPECT_THAT(files_of(index, run), testing::ElementsAre("runs/" + run + ".state")) << index;
    }
    const store::LogReader& reader = read(run);
    ASSERT_TRUE(soon([&] { return !reader.busy(); }));
    EXPECT_TRUE(reader.removal());
  }

  World world;

 private:
  template <typename Client>
  Client& start(const Machine::Program& program) {
    Machine& machine = world.add(fmt::format("client{}", world.machines().size()), 50ms, program);
    machine.start();
    return static_cast<Client&>(*machine.node());
  }

  const std::vector<net::Address> addresses_ = {"a", "b", "c"};
};

// One fault after another, each of which ends by itself. Only one disk at a time is an old one.
class Storm {
 public:
  explicit Storm(Stores& stores) : stores_(stores), random_(stores.world.random) {
    for (uint32_t index = 0; index < kStores; ++index) backups_[index] = disk(index).image();
  }

  void strike() {
    const uint32_t index = random_.below(kStores);
    Machine& machine = stores_.at(index);
    const Time length = random_.spread(10ms, 3s);
    switch (random_.below(5)) {
      case 0:
        machine.crash(length);
        return disk(index).lose_power();
      case 1:
        machine.loses_power_on_halt = true;
        return disk(index).halt_after(random_.below(8));
      case 2:
        return machine.pause(length);
      case 3:
        return stores_.world.cut(machine, stores_.at((index + 1) % kStores), length, false);
      default:
        if (restored_ && !stores_.is_serving(*restored_)) return;
        restored_ = index;
        machine.crash(length);
        disk(index).restore(random_.one_in(3) ? MemoryDisk::Image{} : backups_[index]);
    }
  }

  void end() {
    stores_.world.weather = {};
    for (uint32_t index = 0; index < kStores; ++index) disk(index).cancel_halt();
  }

 private:
  MemoryDisk& disk(uint32_t index) { return *stores_.at(index).disk; }

  Stores& stores_;
  Random& random_;
  std::array<MemoryDisk::Image, kStores> backups_;
  std::optional<uint32_t> restored_;
};

// Readers start all the time. None that two stores answer gets the run once anyone was told that it
// is removed.
void remove_in_a_storm(uint64_t seed) {
  Stores stores(seed);
  Random& random = stores.world.random;
  const bool is_open = random.one_in(2);
  stores.record_ended_run("kept");
  const Writer& neighbour = stores.write("busy");
  is_open ? void(stores.write("gone")) : stores.record_ended_run("gone");
  if (is_open) stores.seal("gone");
  Storm storm(stores);
  stores.world.weather = {.loss_percent = random.below(20),
                          .repeat_percent = random.below(10),
                          .late_percent = random.below(20)};

  const store::Remover* remover = nullptr;
  std::vector<std::pair<const store::LogReader*, bool>> readers;  // With whether it began after.
  bool is_told = false;
  for (int round = 0; round < 40; ++round) {
    if (round == 5) remover = &stores.remove("gone", /*force=*/is_open);
    if (random.one_in(2)) storm.strike();
    readers.emplace_back(&stores.read("gone"), is_told);
    stores.wait(random.spread(1ms, 1s));
    is_told |= remover && remover->standing() >= Standing::kOnTwo;
    for (const auto& [reader, is_late] : readers) is_told |= reader->removal() != nullptr;
  }
  storm.end();
  ASSERT_TRUE(stores.soon([&] { return remover->standing() == Standing::kOnAll; }))
      << remover->refusal();
  ASSERT_TRUE(stores.soon([&] { return stores.all_serve(); }));
  for (const auto& [reader, is_late] : readers) {
    ASSERT_TRUE(stores.soon([reader = reader] { return !reader->busy(); }));
    EXPECT_TRUE(!is_late || reader->removal() || !reader->heard_two());
  }
  stores.expect_only_its_state("gone");
  stores.expect_kept("kept", 5);
  stores.expect_kept("busy", neighbour.records());
}

TEST(Removal, HoldsThroughCrashesCutsAndOldDisks) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    remove_in_a_storm(seed);
  }
}

TEST(Removal, OutlastsEachDiskInTurnAndTwoAtOnce) {
  Stores stores(0);
  stores.record_ended_run("gone");
  stores.seal("gone");
  const auto backup = stores.at(0).disk->image(), second_backup = stores.at(1).disk->image();
  const store::Remover& remover = stores.remove("gone");
  ASSERT_TRUE(stores.soon([&] { return remover.standing() == Standing::kOnAll; }));
  for (uint32_t index = 0; index < kStores; ++index) {
    stores.at(index).crash(1s);
    stores.at(index).disk->restore({});
    ASSERT_TRUE(stores.soon([&] { return stores.all_serve(); }));
  }
  for (const uint32_t index : {0, 1}) {
    stores.at(index).crash(1s);
    stores.at(index).disk->restore(index == 0 ? backup : second_backup);
  }
  ASSERT_TRUE(stores.soon([&] { return stores.all_serve(); }));
  stores.expect_only_its_state("gone");
}

TEST(Removal, ReachesAStoreThatWasCutOffAtTheLastMoment) {
  Stores stores(1);
  stores.record_ended_run("gone");
  stores.world.tamper = [&](net::Service service, net::Bytes& bytes) {
    if (service != net::Service::kStore || !store::parse(*bytes).value().ask().has_removal())
      return;
    stores.world.is_severed = [&](const Machine&, const Machine& to) { return to.id() == 2; };
  };
  const store::Remover& remover = stores.remove("gone");
  stores.wait(20s);
  EXPECT_EQ(remover.standing(), Standing::kOnTwo);
  stores.world.machines().back().remove();
  stores.world.tamper = {};
  stores.world.is_severed = {};
  stores.expect_only_its_state("gone");
}

TEST(Removal, IsNotHiddenByAnOldDiskThatHasTheEnd) {
  Stores stores(2);
  stores.record_ended_run("gone");
  const auto backup = stores.at(0).disk->image();
  const store::Remover& remover = stores.remove("gone");
  ASSERT_TRUE(stores.soon([&] { return remover.standing() == Standing::kOnAll; }));
  stores.at(2).crash(kForGood);
  stores.at(0).crash(1s);
  stores.at(0).disk->restore(backup);
  stores.world.cut(stores.at(1), stores.at(0), kForGood, false);
  stores.wait(5s);
  const store::LogReader& reader = stores.read("gone");
  stores.wait(30s);
  EXPECT_EQ(reader.saved().records(), 0);
  EXPECT_EQ(stores.files_of(0, "gone").size(), 1);  // The reader has passed it on.
}

TEST(Removal, WaitsForAnAnswerOfEachStore) {
  Stores stores(3);
  stores.record_ended_run("tide");
  stores.at(1).crash(30s);
  const store::Remover& remover = stores.remove("tide");
  stores.wait(20s);
  EXPECT_EQ(remover.standing(), Standing::kAsking);
  stores.expect_kept("tide", 5);
}

TEST(Removal, IsRefusedBesideAnEarlierRelease) {
  Stores stores(4);
  stores.record_ended_run("tide");
  stores.world.tamper = [](net::Service service, net::Bytes& bytes) {
    if (service != net::Service::kStore) return;
    store::Message message = store::parse(*bytes).value();
    if (message.status().index() == 2) message.mutable_status()->clear_removals_left();
    bytes = net::serialize(message);
  };
  EXPECT_THAT(stores.refusal_of(stores.remove("tide", /*force=*/true)),
              HasSubstr("store 2 at c is of a release before 1.5"));
  stores.expect_kept("tide", 5);
}

TEST(Removal, IsRefusedForAnOpenRunUnlessForcedAndForAnUnknownOne) {
  Stores stores(5);
  const Writer& writer = stores.write("tide");
  stores.wait(2s);
  EXPECT_THAT(stores.refusal_of(stores.remove("tide")), HasSubstr("still being recorded"));
  EXPECT_THAT(stores.refusal_of(stores.remove("tied", /*force=*/true)), HasSubstr("no such run"));
  EXPECT_THAT(stores.files_of(0, "tied"), testing::IsEmpty());
  stores.expect_kept("tide", writer.records());

  EXPECT_EQ(stores.refusal_of(stores.remove("tide", /*force=*/true)), "");
  EXPECT_TRUE(stores.soon([&] { return writer.proposer.run_is_removed(); }));
  stores.seal("tide");
  stores.expect_only_its_state("tide");
}

TEST(Removal, TakesRowsThatWereSealedBeforeAnyRecord) {
  Stores stores(6);
  stores.wait(1s);
  stores.seal("tide");
  EXPECT_THAT(stores.refusal_of(stores.remove("tide")), HasSubstr("has not ended"));
  EXPECT_EQ(stores.refusal_of(stores.remove("tide", /*force=*/true)), "");
  stores.wait(1s);
  stores.expect_only_its_state("tide");
}

TEST(Removal, WorksOnFullDisks) {
  Stores stores(7);
  stores.record_ended_run("tide");
  for (uint32_t index = 0; index < kStores; ++index)
    stores.at(index).disk->health = MemoryDisk::Health::kFull;
  stores.remove("tide");
  stores.expect_only_its_state("tide");
}

TEST(Removal, OnlySetsAsideAnotherLogOfItsName) {
  Stores stores(8);
  stores.record_ended_run("tide");
  Stores earlier(9);
  const Writer& writer = earlier.write("tide", 1);
  ASSERT_TRUE(earlier.soon([&] { return writer.records() == 1; }));
  earlier.wait(1s);
  const store::Remover& remover = stores.remove("tide");
  ASSERT_TRUE(stores.soon([&] { return remover.standing() == Standing::kOnAll; }));
  stores.at(0).crash(1s);
  stores.at(0).disk->restore(earlier.at(0).disk->image());
  ASSERT_TRUE(stores.soon([&] { return stores.all_serve(); }));
  EXPECT_THAT(stores.files_of(0, "tide"),
              testing::UnorderedElementsAre("runs/tide.state", testing::EndsWith("-1.aside")));
}

TEST(Removal, SendsTheRolesOfALiveRunHome) {
  Scenario scenario = plain_scenario(4, 2);
  scenario.steps = 3000;
  NamedRun run(10, scenario);
  run.world.run_until(30s);
  for (Machine& machine : run.world.machines()) {  // They would take the removal for a loss.
    if (machine.address().starts_with("tide-reader")) machine.remove();
  }
  run.world
      .add("remover", 50ms,
           [&](Machine& self) {
             return std::make_unique<store::Remover>(
                 self, store::Directory(run.deployment.cluster.stores), run.deployment.cluster.run,
                 /*force=*/true, 0);
           })
      .start();
  std::set<const Machine*> left;
  for (const auto* roles : {&run.deployment.aggregators, &run.deployment.agents}) {
    for (Machine* role : *roles) role->after_exit = [&left, role] { left.insert(role); };
  }
  EXPECT_TRUE(run.world.run_until(90s, [&] { return left.size() == 4; }));
}

}  // namespace
}  // namespace laggard::sim
