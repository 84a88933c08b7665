// Stores that hold thousands of ended runs, while dozens of jobs save. The tests count the stores'
// work, as the runs that they put in messages and the jobs that they give their disks.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "launch/protocol/prober.h"
#include "sim/world.h"
#include "store/health_check.h"
#include "store/proposer.h"
#include "store/store.h"

namespace laggard::sim {
namespace {

constexpr size_t kStored = 3000;
constexpr size_t kLive = 40;
constexpr size_t kPage = 100;
constexpr Time kTimeToResume = 10s;

// A job's root, which saves a record each second.
struct Saver : net::Node {
  Saver(Machine& machine, const std::vector<net::Address>& stores, const std::string& run)
      : io(machine), proposer(machine, stores, run), ends(run == "ended") {}

  uint64_t records() const {
    return proposer.last_saved() ? proposer.last_saved()->header.index + 1 : 0;
  }
  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override {
    proposer.on_message(from, service, bytes);
  }
  void on_tick() override {
    proposer.campaign();
    proposer.on_tick();
    const bool is_free =
        proposer.role() == store::Proposer::Role::kLeading && !proposer.appending();
    if (!is_free || io.now() < due_at || (ends && records() > 0)) return;
    due_at = io.now() + 1s;
    proposer.append("", "block", ends);
  }

  net::Io& io;
  store::Proposer proposer;
  const bool ends;
  Time due_at{};
};

// A job's watching host that hears no root, and so asks the stores what is wrong.
struct Watcher : net::Node {
  Watcher(Machine& machine, const launch::wire::Launch& watched)
      : launch(watched), prober(machine, launch) {}

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override {
    prober.on_message(from, service, bytes);
  }
  void on_tick() override { prober.probe(false); }

  const launch::wire::Launch launch;
  launch::Prober prober;
};

class CrowdedStores : public testing::Test {
 protected:
  CrowdedStores() : world_(1, false) {
    spdlog::set_level(spdlog::level::off);
    for (uint32_t index = 0; index < store::kStores; ++index) {
      const store::StoreOptions options{
          .index = index, .stores = addresses_, .runs_in_a_page = kPage};
      Machine& machine = world_.add(addresses_[index], 100ms, [options](Machine& self) {
        return std::make_unique<store::Store>(self, *self.disk, options);
      });
      machine.disk = std::make_unique<MemoryDisk>(world_.random);
      machine.start();
    }
    Machine& first = add_saver("ended");
    wait(3s);
    first.crash(1000h);
    for (size_t index = 0; index < store::kStores; ++index) multiply_ended_run(store(index));
    for (size_t job = 0; job < kLive; ++job) {
      savers_.push_back(&add_saver(fmt::format("live{}", job)));
      add_watcher(fmt::format("live{}", job));
    }
    wait(20s);
    world_.on_send = [this](net::Service, const std::string& bytes) { count(bytes); };
  }

  static void multiply_ended_run(Machine& machine) {
    machine.crash(100ms);
    MemoryDisk::Image image = machine.disk->image();
    for (size_t run = 1; run < kStored; ++run) {
      for (const char* kind : {"log", "state"}) {
        image[fmt::format("runs/ended{}.{}", run, kind)] =
            image.at(fmt::format("runs/ended.{}", kind));
      }
    }
    machine.disk->restore(image);
  }

  Machine& add(Time tick, Machine::Program program) {
    Machine& machine =
        world_.add(fmt::format("client{}", world_.machines().size()), tick, std::move(program));
    machine.restarts_after_exit = false;
    machine.start();
    return machine;
  }

  Machine& add_saver(const std::string& run) {
    return add(50ms, [this, run](Machine& self) {
      return std::make_unique<Saver>(self, addresses_, run);
    });
  }

  void add_watcher(const std::string& run) {
    launch::wire::Launch launch;
    launch.set_run(run);
    launch.set_lasting_stores(true);
    for (const net::Address& address : addresses_) {
      launch.mutable_assignment()->add_stores()->set_address(address);
      launch.mutable_assignment()->add_replacements();
    }
    add(500ms, [launch](Machine& self) { return std::make_unique<Watcher>(self, launch); });
  }

  void count(const std::string& bytes) {
    const store::Message message = store::parse(bytes).value();
    const size_t runs = message.gossip().runs_size() + message.page().runs_size() +
                        message.report().holdings().runs_size();
    runs_sent_ += runs;
    longest_list_ = std::max(longest_list_, runs);
    whole_lists_ += runs >= kStored ? 1 : 0;
    reports_ += message.has_report() ? 1 : 0;
    leaders_asks_ += message.ask().intent() != store::Ask::LOOK ? 1 : 0;
  }

  // One record may have been under way.
  bool all_save_again() {
    const auto records = [](const Machine* saver) {
      return static_cast<Saver*>(saver->node())->records();
    };
    const std::vector<uint64_t> before = mapped(savers_, records);
    return world_.run_until(world_.now() + kTimeToResume, [&] {
      return std::ranges::equal(mapped(savers_, records), before,
                                [](uint64_t now, uint64_t then) { return now >= then + 2; });
    });
  }

  void pause_two(Time time) {
    store(1).pause(time);
    store(2).pause(time);
    wait(time);
  }

  bool serves(size_t index) {
    return store(index).node() && static_cast<store::Store*>(store(index).node())->serving();
  }
  Machine& store(size_t index) { return world_.machines()[index]; }
  void wait(Time time) { world_.run_until(world_.now() + time); }

  const std::vector<net::Address> addresses_ = {"a", "b", "c"};
  World world_;
  std::vector<Machine*> savers_;
  size_t runs_sent_ = 0;
  size_t longest_list_ = 0;
  size_t whole_lists_ = 0;
  size_t reports_ = 0;
  size_t leaders_asks_ = 0;
};

TEST_F(CrowdedStores, APauseOfTwoCostsNoWorkForTheEndedRuns) {
  pause_two(5s);
  EXPECT_TRUE(all_save_again());
  wait(1min);
  EXPECT_GT(reports_, 0U);
  EXPECT_LE(longest_list_, kLive);
}

TEST_F(CrowdedStores, ARestartOfAllCostsAFewListsHoweverLateOneIs) {
  store(0).crash(1s);
  store(1).crash(2s);
  store(2).crash(1min);
  wait(1min);
  EXPECT_TRUE(all_save_again());
  wait(1min);
  EXPECT_LE(whole_lists_, 6U * 5);  // Each of six ways.
  whole_lists_ = 0;
  wait(3min);
  EXPECT_EQ(whole_lists_, 0U);
}

TEST_F(CrowdedStores, StoresThatNeverSayTheyHaveAListGetWholeOnesButSeldom) {
  world_.tamper = [](net::Service, net::Bytes& bytes) {
    store::Message message = store::parse(*bytes).value();
    EXPECT_FALSE(message.has_page());
    if (message.has_gossip()) message.mutable_gossip()->clear_has_list();
    bytes = net::serialize(message);
  };
  for (size_t index = 0; index < store::kStores; ++index) store(index).crash(1s);
  EXPECT_TRUE(all_save_again());
  wait(1min);
  whole_lists_ = 0;
  wait(1min);
  EXPECT_GT(whole_lists_, 0U);
  EXPECT_LE(whole_lists_, 6U * 4);
}

TEST_F(CrowdedStores, AnEmptiedStoreTakesEndedRunsInTurnAndLiveOnesAtOnce) {
  store(0).crash(1s);
  store(0).disk->restore({});
  store(0).work_takes = 50ms;
  store(1).pause(5s);  // It gets dozens of requests for its list meanwhile.
  const uint64_t offloads = store(0).offloads;
  wait(5s);
  // Those of live runs come on top of a few at a time for ended ones.
  EXPECT_LT(store(0).offloads - offloads, kStored / 2);
  wait(1s);
  EXPECT_LE(whole_lists_, 4U * 2);  // To it and from it, for each peer.
  store(2).pause(kTimeToResume);
  EXPECT_TRUE(all_save_again());
  EXPECT_FALSE(serves(0));
  EXPECT_TRUE(world_.run_until(world_.now() + 10min, [&] { return serves(0); }));
}

TEST_F(CrowdedStores, OneThatWasCutOffHearsOfAllRunsThatItMissed) {
  world_.is_severed = [](const Machine& from, const Machine& to) {
    return from.id() == 0 || to.id() == 0;
  };
  std::vector<Machine*> missed;
  for (size_t run = 0; run < 3 * kPage; ++run)
    missed.push_back(&add_saver(fmt::format("m{}", run)));
  wait(2s);
  for (Machine* saver : missed) saver->crash(1000h);
  wait(1s);
  world_.is_severed = nullptr;
  wait(1min);
  for (size_t run = 0; run < missed.size(); ++run) {
    const std::string log = fmt::format("runs/m{}.log", run);
    EXPECT_FALSE(store(0).disk->durable(log).empty()) << log;
  }
  EXPECT_LE(longest_list_, kPage);
}

TEST_F(CrowdedStores, ListsComeInPagesAndShareATenthOfEachStore) {
  constexpr size_t kListers = 100;
  size_t whole = 0;
  for (size_t lister = 0; lister < kListers; ++lister) {
    Machine& machine = add(20ms, [this](Machine& self) {
      return std::make_unique<store::HealthCheck>(self, addresses_, store::Look::kThorough,
                                                  store::Runs::all());
    });
    machine.after_event = [&machine, &whole] {
      const auto& check = *static_cast<store::HealthCheck*>(machine.node());
      for (uint32_t index = 0; index < store::kStores && check.done(); ++index)
        whole += check.answer(index) && check.answer(index)->runs.size() == kStored + kLive;
    };
  }
  wait(1s);
  EXPECT_LE(runs_sent_, store::kStores * 120'000);
  wait(10s);
  EXPECT_EQ(whole, store::kStores * kListers);
  EXPECT_EQ(longest_list_, kPage);
}

TEST_F(CrowdedStores, RootsAskSilentStoresOnceASecond) {
  for (size_t index = 0; index < store::kStores; ++index) store(index).pause(2min);
  wait(1min);
  leaders_asks_ = 0;
  wait(1min);
  EXPECT_LE(leaders_asks_, kLive * store::kStores * 61);
  EXPECT_TRUE(all_save_again());
}

}  // namespace
}  // namespace laggard::sim
