// The coordinator must tell a script's launches apart and number them as they began, however
// quickly they follow each other, on whichever hosts, and even if it dies among them. Where it
// cannot, it must refuse them.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <set>

#include "launch/protocol/coordinator.h"
#include "launch/protocol/host_node.h"
#include "sim/world.h"

namespace laggard::sim {
namespace {

namespace wire = launch::wire;

constexpr const char* kCoordinator = "head";
constexpr uint32_t kHosts = 4;
constexpr uint32_t kLaunches = 6;

struct Rank {
  uint32_t launch;  // The true one.
  uint32_t number;
  Time began_at;  // By its host's clock, like the next.
  Time ends_at;
};

struct Folder {
  uint32_t size;
  std::vector<Rank> ranks;
  bool is_closed = false;
  std::string parent = {};
  bool is_of_world = false;
  std::optional<Time> worker_started_at = {};  // Under torchrun, which names all attempts alike.
  std::string name = {};
  std::string master = {};
};

// It has rings, and starts no roles.
struct BareHost final : launch::Platform {
  // As a recorder does whose launch has no name.
  void start(uint32_t size, uint32_t launch, uint32_t rank, Time length) {
    auto folder = std::ranges::find_if(folders, [&](const Folder& one) {
      return !one.is_closed && one.size == size &&
             std::ranges::count(one.ranks, rank, &Rank::number) == 0;
    });
    if (folder == folders.end()) folder = folders.insert(folder, {size, {}});
    folder->ranks.push_back({launch, rank, machine->now(), machine->now() + length});
  }

  std::vector<wire::RingSet> look_at_rings() override {
    std::vector<wire::RingSet> all;
    for (const Folder& folder : folders) {
      const Time ends_at = std::ranges::max(folder.ranks, {}, &Rank::ends_at).ends_at;
      wire::RingSet& set = all.emplace_back();
      set.set_running(machine->now() < ends_at);
      set.set_ranks(folder.size);
      set.set_parent(folder.parent);
      set.set_is_of_world(folder.is_of_world);
      set.set_name(folder.name);
      set.set_master(folder.master);
      for (const Rank& rank : folder.ranks) launch::add_rank(*set.mutable_span(), rank.number);
      if (folder.worker_started_at) {
        set.set_name("torch-job");
        set.set_worker_started_ns(folder.worker_started_at->count());
      }
      set.set_rings(folder.ranks.size());
      set.set_began_ns(folder.ranks.front().began_at.count());
      set.set_grew_ns(folder.ranks.back().began_at.count());
      set.set_alive_ns(std::min(ends_at, machine->now()).count());
    }
    return all;
  }

  net::Address reserve_address() override {
    return ports < most_ports ? fmt::format("{}:{}", name, ++ports) : "";
  }
  void close_ring_set(uint32_t ring_set) override { folders.at(ring_set).is_closed = true; }
  void run_roles(const wire::Launch&, const std::vector<launch::Duty>&) override {}
  void remember(const wire::Memory& latest) override { memory = latest; }
  void publish(const wire::Launch&) override {}
  void keep_rows(const wire::Launch& launch, uint32_t, std::function<void()> done) override {
    machine->offload([this, number = launch.number()] { kept.insert(number); }, std::move(done));
  }
  void write_trace(const wire::Launch&, std::function<void(wire::Outcome)> done) override {
    machine->offload([] {}, [done = std::move(done)] { done({}); });
  }
  void write_whole_trace(const wire::Launch&,
                         std::function<void(std::optional<wire::Outcome>)> done) override {
    machine->offload([] {}, [done = std::move(done)] { done(std::nullopt); });
  }
  void rescue(const wire::Launch& launch, uint32_t, std::function<void()> done) override {
    machine->offload([this, launch] { rescued.push_back(launch.identity()); }, std::move(done));
  }
  void tidy(const wire::Launch&, std::optional<uint32_t>) override {}
  void say(const std::string&) override {}
  std::string complaint() override { return {}; }

  std::string name;
  std::string called;  // By itself.
  Machine* machine = nullptr;
  uint32_t ports = 0;
  uint32_t most_ports = UINT32_MAX;
  std::vector<Folder> folders;
  std::vector<std::string> rescued;
  std::set<uint32_t> kept;
  wire::Memory memory;
};

class Script {
 public:
  Script(uint64_t seed, uint32_t lone_hosts, bool has_heir = false) : world(seed, false) {
    for (uint32_t index = 0; index < kHosts; ++index) {
      BareHost& host = hosts[index];
      host.name = host.called = fmt::format("host{}", index);
      host.machine = &world.add(host.name, launch::kHostTick, [&host](Machine& machine) {
        return std::make_unique<launch::HostNode>(
            machine, host,
            launch::Identity{host.called, host.name, kCoordinator,
                             std::hash<std::string>{}(host.name)},
            kHosts, host.memory);
      });
      host.machine->restarts_after_exit = false;
      host.machine->crash(world.random.spread(10ms, 1s));
    }
    coordinator = &world.add(kCoordinator, launch::kHostTick, [=, this](Machine& machine) {
      launch::CoordinatorOptions options;
      options.address = kCoordinator;
      options.first.set_run("tide");
      options.tile_ranks = 1;
      options.lone_hosts = lone_hosts;
      if (has_heir) *options.bequest.emplace().mutable_first() = options.first;
      options.remember = [this](const wire::LaunchNote& note) { notes_[note.number()] = note; };
      for (const auto& [number, note] : notes_) options.recalled.push_back(note);
      return std::make_unique<launch::Coordinator>(machine, head_, options);
    });
    head_.machine = coordinator;
    coordinator->start();
  }

  void wait(Time time) { world.run_until(world.now() + time); }

  // As the one heir does when it finds the lifeline cut.
  Machine& start_stand_in() {
    const auto is_heir = [](const BareHost& host) { return host.memory.succession().has_job(); };
    EXPECT_EQ(std::ranges::count_if(hosts, is_heir), 1);
    BareHost& heir = *std::ranges::find_if(hosts, is_heir);
    const wire::Job job = heir.memory.succession().job();
    head_.machine = &world.add(job.address(), launch::kHostTick, [=, this, &heir](Machine& own) {
      launch::CoordinatorOptions options;
      options.address = job.address();
      options.first = job.first();
      options.tile_ranks = 1;
      static_cast<launch::HostNode*>(heir.machine->node())->follow_stand_in();
      return std::make_unique<launch::Coordinator>(own, head_, options);
    });
    head_.machine->start();
    return *head_.machine;
  }

  // Nothing but its size tells it from the others. Each rank starts within `skew`, unless it is
  // `absent`, and all end together `length` after that.
  void launch(uint32_t size, uint32_t first_host, Time skew, Time length,
              std::optional<uint32_t> absent = {}) {
    ++launches_;
    for (uint32_t rank = 0; rank < size; ++rank) {
      const Time delay = world.random.between(0s, skew);
      BareHost& host = hosts[(first_host + rank) % kHosts];
      if (rank == absent) continue;
      world.after(delay, [=, &host, launch = launches_] {
        host.start(size, launch, rank, skew + length - delay);
      });
    }
  }

  // So that only the coordinator could confuse the last launch with the next.
  void close_folders() {
    wait(1ms);
    for (BareHost& host : hosts) {
      for (Folder& folder : host.folders) folder.is_closed = true;
    }
  }

  // For each launch that is to get a trace, the true launch of each of its rings.
  std::map<uint32_t, std::multiset<uint32_t>> traces() const {
    std::map<uint32_t, std::multiset<uint32_t>> found;
    for (const BareHost& host : hosts) {
      for (size_t set = 0; set < host.folders.size(); ++set) {
        const uint32_t owner = host.memory.owners().at(set);
        if (host.memory.launches().at(owner - 1).assignment().has_outcome()) continue;
        for (const Rank& rank : host.folders[set].ranks) found[owner].insert(rank.launch);
      }
    }
    return found;
  }

  // Ends the job. For each trace that has all ranks and stays, the true launches of its rings.
  std::multiset<std::set<uint32_t>> whole_traces_at_the_end(uint32_t size) {
    auto& node = static_cast<launch::Coordinator&>(*coordinator->node());
    node.on_application_end();
    EXPECT_TRUE(world.run_until(world.now() + launch::kLatestReturn, [&] { return node.over(); }));
    wait(1s);
    std::map<uint32_t, std::multiset<uint32_t>> all;
    for (const BareHost& host : hosts) {
      for (size_t set = 0; set < host.folders.size(); ++set) {
        const uint32_t owner = host.memory.owners().at(set);
        EXPECT_EQ(host.memory.launches().at(owner - 1).assignment().outcome().problem(), "");
        for (const Rank& rank : host.folders[set].ranks) all[owner].insert(rank.launch);
      }
    }
    std::multiset<std::set<uint32_t>> whole;
    for (const auto& [number, launches] : all) {
      if (launches.size() == size) whole.emplace(launches.begin(), launches.end());
    }
    return whole;
  }

  // Each task of one launcher runs some programs in turn, without MPI.
  void run_turns(uint32_t size, uint32_t turns, uint32_t ranks_on_a_host) {
    for (uint32_t rank = 0; rank < size; ++rank) {
      BareHost& host = hosts[rank / ranks_on_a_host];
      Time delay = 3s;
      for (uint32_t turn = 0; turn < turns; ++turn) {
        const Time length = world.random.between(9s, 11s);
        world.after(delay + world.random.between(0s, 200ms), [=, &host] {
          if (turn == host.folders.size())
            host.folders.push_back({.size = size, .ranks = {}, .name = "step"});
          const Time now = host.machine->now();
          host.folders[turn].ranks.push_back({turn + 1, rank, now, now + length - 200ms});
        });
        delay += length;
      }
    }
    wait(12s * turns + 10s);
  }

  size_t hosts_alive() const {
    return std::ranges::count_if(hosts, [](const BareHost& host) { return host.machine->node(); });
  }

  World world;
  std::array<BareHost, kHosts> hosts;
  Machine* coordinator = nullptr;

 private:
  BareHost head_;
  uint32_t launches_ = 0;
  std::map<uint32_t, wire::LaunchNote> notes_;
};

// The parameter is how many hosts speak for themselves. With one, the others are crews of two and
// one.
using Coordinator = testing::TestWithParam<uint32_t>;
using HostNode = Coordinator;
using StandIn = Coordinator;
INSTANTIATE_TEST_SUITE_P(Alone, Coordinator, testing::Values(kHosts, 1));
INSTANTIATE_TEST_SUITE_P(Alone, HostNode, testing::Values(kHosts, 1));
INSTANTIATE_TEST_SUITE_P(Alone, StandIn, testing::Values(kHosts, 1));

TEST_P(Coordinator, NumbersLaunchesAsTheyBegan) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Script script(seed, GetParam());
    Random& random = script.world.random;
    std::map<uint32_t, std::multiset<uint32_t>> expected;
    for (uint32_t number = 1; number <= kLaunches; ++number) {
      script.wait(random.spread(30ms, 3s));
      const uint32_t size = random.between(1, 2);
      script.launch(size, random.below(kHosts), 0s, 20ms);
      script.close_folders();
      for (uint32_t rank = 0; rank < size; ++rank) expected[number].insert(number);
      if (random.one_in(4)) script.coordinator->crash(10ms);
    }
    script.wait(5s);
    EXPECT_EQ(script.traces(), expected) << "seed " << seed;
    for (const BareHost& host : script.hosts) {
      EXPECT_EQ(host.memory.launches_size(), kLaunches) << "seed " << seed;
    }
  }
}

TEST_P(Coordinator, TracesLaunchesWhoseRanksChangeHosts) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Script script(seed, GetParam());
    Random& random = script.world.random;
    std::map<uint32_t, std::multiset<uint32_t>> expected;
    for (uint32_t number = 1; number <= kLaunches; ++number) {
      // The last may still be running.
      script.launch(3, random.below(kHosts), 1s, random.between(1s, 20s));
      expected[number] = {number, number, number};
      script.wait(launch::kLateRingsAppear + 1s);
    }
    EXPECT_EQ(script.traces(), expected) << "seed " << seed;
  }
}

TEST_P(Coordinator, NeverTracesRanksOfTwoLaunchesAsOne) {
  spdlog::set_level(spdlog::level::off);
  size_t traces = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Script script(seed, GetParam());
    Random& random = script.world.random;
    const uint32_t size = random.between(2, 6);
    std::set<uint32_t> failed;  // Some rank of theirs never started.
    for (uint32_t number = 1; number <= kLaunches; ++number) {
      const Time skew = random.spread(1ms, 2s), length = random.spread(100ms, 10s);
      const bool fails = random.one_in(6);
      if (fails) failed.insert(number);
      script.launch(size, random.below(kHosts), skew, length,
                    fails ? std::optional<uint32_t>(random.below(size)) : std::nullopt);
      script.wait(random.one_in(5) ? random.spread(1ms, 3s) : skew + length);
      if (random.one_in(8)) script.coordinator->crash(10ms);
    }
    script.wait(20s);
    for (const auto& [number, launches] : script.traces()) {
      if (launches.size() < size) continue;  // It saves no step.
      // Parts that add up to exactly one launch look just like one whose ranks took turns.
      const auto has_failed = [&](uint32_t launch) { return failed.contains(launch); };
      if (std::ranges::all_of(launches, has_failed)) continue;
      EXPECT_EQ(launches.count(*launches.begin()), launches.size()) << "seed " << seed;
      ++traces;
    }
  }
  EXPECT_GT(traces, 60U);
}

TEST_P(Coordinator, DoesNotFillALaunchThatIsOverWithTheNext) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Script script(seed, GetParam());
    script.launch(2, 0, 0s, 1s, 1);
    script.wait(script.world.random.between(2s, 20s));
    script.launch(2, 0, 0s, 1s, 0);
    script.wait(10s);
    EXPECT_EQ(script.traces(), (std::map<uint32_t, std::multiset<uint32_t>>{{1, {1}}, {2, {2}}}));
  }
}

TEST_P(Coordinator, TellsNamelessLaunchesApartByTheirParents) {
  spdlog::set_level(spdlog::level::off);
  struct Case {
    const char* second_parent;
    Time between_ranks;
    size_t traces;
  };
  for (const auto [second_parent, between_ranks, traces] :
       {Case{"7", 10ms, 2}, Case{"7", 600ms, 0}, Case{"8", 600ms, 2}, Case{"", 10ms, 0}}) {
    Script script(0, GetParam());
    BareHost& host = script.hosts[0];
    for (const uint32_t launch : {1, 2}) {
      host.start(2, launch, 0, 20s);
      host.folders.back().parent = launch == 1 ? "7" : second_parent;
      script.wait(between_ranks);
      host.start(2, launch, 1, 20s);
      script.wait(800ms);
    }
    script.wait(10s);
    EXPECT_EQ(script.traces().size(), traces) << second_parent << " " << between_ranks.count();
  }
}

TEST_P(Coordinator, KeepsAWrappersToolOutOfTheLaunchThatFollowsIt) {
  spdlog::set_level(spdlog::level::off);
  Script script(0, GetParam());
  script.wait(3s);
  script.hosts[0].start(2, 1, 0, 50ms);
  script.wait(200ms);
  for (const uint32_t rank : {1, 0}) {
    script.hosts[rank].start(2, 2, rank, 20s);
    script.hosts[rank].folders.back().is_of_world = true;
    script.wait(10ms);
  }
  script.wait(10s);
  EXPECT_EQ(script.traces(), (std::map<uint32_t, std::multiset<uint32_t>>{{1, {1}}, {2, {2, 2}}}));
}

// Attempts follow each other at once, on any hosts, and their ranks load for long or fail
// meanwhile.
TEST_P(Coordinator, MakesOneLaunchOfEachAttemptOfAnElasticJob) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Script script(seed, GetParam());
    Random& random = script.world.random;
    script.wait(3s);
    std::map<uint32_t, std::multiset<uint32_t>> expected;
    for (uint32_t attempt = 1; attempt <= kLaunches; ++attempt) {
      const uint32_t size = 3, first_host = random.below(kHosts), failing = random.below(2 * size);
      const Time length = random.spread(400ms, 20s);
      for (uint32_t rank = 0; rank < size; ++rank) {
        if (rank == failing) continue;
        BareHost& host = script.hosts[(first_host + rank) % kHosts];
        const Time loading = random.between(0s, length / 2);
        script.world.after(loading, [=, &host, started_at = host.machine->now()] {
          const Rank own = {attempt, rank, host.machine->now(), started_at + length};
          host.folders.push_back({.size = size, .ranks = {own}, .worker_started_at = started_at});
        });
        expected[attempt].insert(attempt);
      }
      script.wait(length + random.spread(100ms, 3s));
    }
    script.wait(10s);
    EXPECT_EQ(script.traces(), expected) << "seed " << seed;
  }
}

// Two jobs of one name start together, each on two hosts of its own.
TEST_P(Coordinator, PartsNamesakesByTheirMastersOrElseRefusesThem) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Script script(seed, GetParam());
    const bool has_masters = seed % 2 == 0;
    script.wait(3s);
    for (uint32_t index = 0; index < kHosts; ++index) {
      BareHost& host = script.hosts[index];
      script.world.after(script.world.random.between(0s, 2s), [=, &host] {
        const Rank own = {index / 2, index % 2, host.machine->now(), host.machine->now() + 20s};
        host.folders.push_back({.size = 2, .ranks = {own}, .name = "torch-job"});
        if (has_masters) host.folders.back().master = fmt::format("host{}", index / 2 * 2);
      });
    }
    script.wait(12s);
    const auto traces = script.traces();
    EXPECT_EQ(traces.size(), has_masters ? 2U : 0U) << "seed " << seed;
    for (const auto& [number, launches] : traces)
      EXPECT_EQ(launches.count(*launches.begin()), 2U) << "seed " << seed;
  }
}

TEST_P(Coordinator, TracesEachTurnOfOneLaunchersTasks) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 28; ++seed) {
    Script script(seed, GetParam());
    script.run_turns(4, 3, 1 << script.world.random.below(3));
    EXPECT_EQ(script.whole_traces_at_the_end(4), (std::multiset<std::set<uint32_t>>{{1}, {2}, {3}}))
        << "seed " << seed;
  }
}

// One host is paused or dead from any moment of a batch job. If it is dead, it starts only once the
// coordinator wants it and it has rings. When the job stops waiting, all rows must be on disk.
void require_all_rows_despite_a_silent_host(uint64_t seed, uint32_t lone_hosts) {
  constexpr uint32_t kSteps = 3;
  constexpr Time kEach = 8s;
  SCOPED_TRACE(seed);
  Script script(seed, lone_hosts);
  Random& random = script.world.random;
  auto& coordinator = static_cast<launch::Coordinator&>(*script.coordinator->node());
  BareHost& victim = script.hosts[random.below(kHosts)];
  const Time ends_at = (kSteps + 1) * kEach;
  const Time fails_at = random.one_in(4) ? 0s : random.between(0s, ends_at);
  const Time back_at = random.between(fails_at, ends_at + 15s);
  const bool dies = fails_at < 1s || random.one_in(2);
  script.world.after(fails_at, [&] {
    dies ? victim.machine->crash(1000h) : victim.machine->pause(back_at - fails_at);
  });
  bool is_dead = dies;
  for (Time at = back_at; at < ends_at + launch::kLatestRows; at += launch::kRevive) {
    script.world.after(at + 1ms, [&] {
      const bool is_wanted = coordinator.absent_hosts() > 0 ||
                             std::ranges::count(coordinator.missed_hosts(), victim.name) > 0;
      if (is_wanted && !victim.folders.empty() && std::exchange(is_dead, false))
        victim.machine->revive();
    });
  }
  for (uint32_t step = 1; step <= kSteps; ++step) {
    script.wait(kEach);
    const uint32_t size = random.between(1, kHosts), first_host = random.below(kHosts);
    for (uint32_t rank = 0; rank < size; ++rank) {
      BareHost& host = script.hosts[(first_host + rank) % kHosts];
      const Rank own = {step, rank, host.machine->now(), host.machine->now() + kEach / 2};
      host.folders.push_back({.size = size, .ranks = {own}, .name = fmt::format("step{}", step)});
    }
  }
  script.wait(kEach);
  coordinator.on_application_end();
  const bool has_heard_all = script.world.run_until(ends_at + launch::kLatestRows, [&] {
    return coordinator.has_heard_all_hosts() && coordinator.hosts_with_unsaved_rows().empty();
  });
  ASSERT_EQ(has_heard_all, !(dies && victim.folders.empty()));
  std::set<std::pair<uint32_t, uint32_t>> owners_of_steps;
  for (const BareHost& host : script.hosts) {
    ASSERT_EQ(host.memory.owners_size(), std::ssize(host.folders));
    for (size_t set = 0; set < host.folders.size(); ++set) {
      EXPECT_TRUE(host.kept.contains(host.memory.owners(set)));
      owners_of_steps.emplace(host.memory.owners(set), host.folders[set].ranks[0].launch);
    }
  }
  EXPECT_EQ(owners_of_steps.size(), kSteps);
  EXPECT_EQ(coordinator.launches().size(), kSteps);
  for (const wire::Launch& launch : coordinator.launches())
    EXPECT_FALSE(launch.assignment().lacks_ranks());
}

// Its seeds follow --gtest_random_seed only under --gtest_shuffle.
TEST_P(Coordinator, AwaitsAHostThatIsLateSilentOrDeadInAnyPhase) {
  constexpr uint64_t kSeeds = 25;
  spdlog::set_level(spdlog::level::off);
  const uint64_t batch =
      testing::GTEST_FLAG(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint64_t seed = batch * kSeeds; seed < (batch + 1) * kSeeds; ++seed)
    require_all_rows_despite_a_silent_host(seed, GetParam());
}

// Only half of the simulation's crashes end connections. The others are of a whole host.
TEST_P(Coordinator, NoticesAKilledHostAtOnce) {
  spdlog::set_level(spdlog::level::off);
  std::set<std::string> noticed;
  for (uint64_t seed = 0; seed < 20 * kHosts; ++seed) {
    SCOPED_TRACE(seed);
    Script script(seed, GetParam());
    auto& coordinator = static_cast<launch::Coordinator&>(*script.coordinator->node());
    const auto is_noticed = [&] { return coordinator.misses_a_killed_host(); };
    BareHost& victim = script.hosts[seed % kHosts];
    script.launch(kHosts, 0, 0s, 1h);
    script.wait(5s);
    victim.machine->crash(2 * launch::kHostTick);  // Its guard starts another.
    EXPECT_FALSE(script.world.run_until(script.world.now() + 15s, is_noticed));
    victim.machine->crash(1000h);
    if (!script.world.run_until(script.world.now() + 1s, is_noticed)) continue;
    EXPECT_EQ(coordinator.missed_hosts(), std::vector{victim.name});
    noticed.insert(victim.name);
  }
  EXPECT_EQ(noticed.size(), kHosts);
}

// Launches that lack a rank would take all ports. Each must still get its last rank, however late.
TEST_P(Coordinator, KeepsPortsForWholeLaunchesAndGivesUpNoLateRank) {
  constexpr uint32_t kLacking = 20;
  spdlog::set_level(spdlog::level::off);
  Script script(0, GetParam());
  for (BareHost& host : script.hosts) host.most_ports = 0;
  BareHost& host = script.hosts[0];
  host.most_ports = 62;
  const auto start = [&](uint32_t launch, uint32_t size) {
    const Rank first = {launch, 0, host.machine->now(), host.machine->now() + 1s};
    host.folders.push_back({.size = size, .ranks = {first}, .name = fmt::format("step{}", launch)});
    script.wait(10s);
  };
  for (uint32_t launch = 1; launch <= kLacking; ++launch) start(launch, 2);
  start(kLacking + 1, 1);
  EXPECT_EQ(host.memory.owners().at(kLacking), kLacking + 1);
  EXPECT_EQ(std::ranges::count(host.folders, false, &Folder::is_closed), kLacking);
}

TEST_P(Coordinator, ShelvesALaunchThatIsInTheWayAndKeepsItsLateRank) {
  spdlog::set_level(spdlog::level::off);
  Script script(0, GetParam());
  for (BareHost& host : script.hosts) host.most_ports = 0;
  BareHost& host = script.hosts[0];
  host.most_ports = 5;
  const auto rank = [&](uint32_t launch, uint32_t number) {
    return Rank{launch, number, host.machine->now(), host.machine->now() + 1s};
  };
  host.folders.push_back({.size = 2, .ranks = {rank(1, 0)}, .name = "late"});
  script.wait(10s);
  host.folders.push_back({.size = 1, .ranks = {rank(2, 0)}, .name = "whole"});
  script.wait(60s);
  const auto first = [&] { return host.memory.launches(0).assignment(); };
  EXPECT_TRUE(first().is_shelved());
  EXPECT_FALSE(first().has_outcome());
  ASSERT_FALSE(host.folders[0].is_closed);
  host.folders[0].ranks.push_back(rank(1, 1));
  script.wait(10s);
  EXPECT_TRUE(host.kept.contains(1));
  EXPECT_TRUE(first().has_outcome());
  EXPECT_FALSE(first().lacks_ranks());
}

TEST_P(Coordinator, TellsHostsOfOneNameApart) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Script script(seed, GetParam());
    for (BareHost& host : script.hosts) host.called = "node";
    script.launch(kHosts, 0, 0s, 30s);
    script.wait(5s);
    script.coordinator->crash(10ms);
    script.hosts[seed % kHosts].machine->crash(10ms);
    script.wait(10s);
    std::set<std::string> names;
    for (const BareHost& host : script.hosts) names.insert(host.memory.host());
    EXPECT_EQ(names.size(), kHosts);
    EXPECT_EQ(script.traces(), (std::map<uint32_t, std::multiset<uint32_t>>{{1, {1, 1, 1, 1}}}));
  }
}

TEST_P(Coordinator, HearsOnceOfEachHostsSigterm) {
  spdlog::set_level(spdlog::level::off);
  Script script(0, GetParam());
  auto* const coordinator = static_cast<launch::Coordinator*>(script.coordinator->node());
  for (BareHost& host : script.hosts) {
    script.wait(2 * launch::kSignalReachesAll);
    EXPECT_FALSE(coordinator->take_warning());
    host.machine->request_stop();
    script.wait(1s);
    EXPECT_TRUE(coordinator->take_warning());
    coordinator->on_word_of_job(false);
  }
}

TEST_P(HostNode, RescuesEachLaunchThatComesAfterTheCoordinator) {
  spdlog::set_level(spdlog::level::off);
  Script script(0, GetParam());
  script.wait(5s);
  script.coordinator->crash(1000h);
  script.launch(1, 0, 0s, 1s);
  script.wait(10s);
  script.launch(1, 0, 0s, 2 * launch::kLeaveAlone);
  script.wait(3 * launch::kLeaveAlone);
  const std::vector<std::string>& rescued = script.hosts[0].rescued;
  ASSERT_EQ(rescued.size(), 2U);
  EXPECT_NE(rescued[0], rescued[1]);
  EXPECT_EQ(script.hosts_alive(), 0U);
}

// Launches overlap, so that some hosts are calm when the coordinator dies.
TEST_P(StandIn, GivesEachLaterLaunchItsRolesAndItsNumber) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Script script(seed, GetParam(), /*has_heir=*/true);
    Random& random = script.world.random;
    script.wait(5s);
    const uint32_t first_without = random.between(1, 3);
    Machine* current = script.coordinator;
    for (uint32_t number = 1; number <= kLaunches; ++number) {
      if (number == first_without) {
        script.coordinator->crash(1000h);
        script.wait(random.spread(10ms, 30s));
        current = &script.start_stand_in();
      } else if (random.one_in(3)) {
        current->crash(10ms);
      }
      script.launch(3, random.below(kHosts), 0s, random.spread(20ms, 60s));
      script.close_folders();
      script.wait(10s);
    }
    script.wait(1min);
    for (const BareHost& host : script.hosts) {
      EXPECT_TRUE(host.rescued.empty()) << "seed " << seed;
      ASSERT_EQ(host.memory.owners_size(), std::ssize(host.folders)) << "seed " << seed;
      for (size_t set = 0; set < host.folders.size(); ++set)
        EXPECT_EQ(host.memory.owners(set), host.folders[set].ranks[0].launch) << "seed " << seed;
    }
  }
}

// It cannot tell when the application ends, so the hosts must go as they do without it.
TEST_P(StandIn, KeepsNoLaunchOpenAndNoHostWaiting) {
  spdlog::set_level(spdlog::level::off);
  Script script(0, GetParam(), /*has_heir=*/true);
  script.wait(5s);
  script.coordinator->crash(1000h);
  script.start_stand_in();
  script.launch(3, 0, 0s, 1s, /*absent=*/2);
  script.wait(launch::kEndsWithoutCoordinator + 20s);
  EXPECT_TRUE(script.hosts[0].memory.launches().at(0).assignment().ending());
  script.wait(launch::kLeaveAlone);
  EXPECT_EQ(script.hosts_alive(), 0U);
}

TEST_P(Coordinator, HasTheRowsKeptOfALaunchThatNeverGotItsRoles) {
  spdlog::set_level(spdlog::level::off);
  Script script(0, GetParam());
  for (BareHost& host : script.hosts) host.most_ports = 1;
  script.launch(2, 0, 0s, 1s);
  script.wait(5s);
  static_cast<launch::Coordinator*>(script.coordinator->node())->on_application_end();
  script.wait(launch::kLatestReturn);
  for (const uint32_t host : {0, 1}) EXPECT_EQ(script.hosts[host].kept, std::set<uint32_t>{1});
  EXPECT_EQ(script.hosts_alive(), 0U);
}

// The ranks are on hosts 0 and 1, and the stores' places on hosts 1 to 3.
TEST_P(HostNode, StaysWithoutTheCoordinatorForAsLongAsARankRuns) {
  spdlog::set_level(spdlog::level::off);
  for (const std::vector<uint32_t>& lost : {std::vector{0U, 1U}, {2U, 3U}}) {
    Script script(0, GetParam());
    script.hosts[0].start(2, 1, 0, 1s);
    script.hosts[1].start(2, 1, 1, launch::kLeaveAlone + 2min);
    script.wait(10s);
    script.coordinator->crash(1000h);
    script.wait(launch::kLeaveAlone + 100s);
    EXPECT_EQ(script.hosts_alive(), kHosts);

    for (const uint32_t host : lost) script.hosts[host].machine->crash(1000h);
    script.wait(launch::kLeaveAlone + 1min);
    EXPECT_EQ(script.hosts_alive(), 0U);
  }
}

}  // namespace
}  // namespace laggard::sim
