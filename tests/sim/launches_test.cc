// The coordinator must tell a script's launches apart and number them as they began, however
// quickly they follow each other, on whichever hosts, and even if it dies among them.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "launch/protocol/coordinator.h"
#include "launch/protocol/host_node.h"
#include "sim/world.h"

namespace laggard::sim {
namespace {

namespace wire = launch::wire;

constexpr const char* kCoordinator = "head";
constexpr uint32_t kHosts = 4;
constexpr uint32_t kLaunches = 6;

// It has rings, and starts no roles.
struct BareHost final : launch::Platform {
  net::Address reserve_address() override { return fmt::format("{}:{}", name, ++ports); }
  std::vector<Rings> look_at_rings() override { return rings; }
  void run_roles(const wire::Launch&, const std::vector<launch::Duty>&) override {}
  void remember(const wire::Memory& latest) override { memory = latest; }
  void publish(const wire::Launch&) override {}
  void keep_rows(const wire::Launch&, uint32_t, std::function<void()>) override {}
  void write_trace(const wire::Launch&, std::function<void(wire::Outcome)>) override {}
  void tidy(const wire::Launch&, std::optional<uint32_t>) override {}
  void say(const std::string&) override {}
  std::string complaint() override { return {}; }

  std::string name;
  Machine* machine = nullptr;
  uint32_t ports = 0;
  std::vector<Rings> rings;
  std::vector<uint32_t> launches;  // The true one of each ring set.
  wire::Memory memory;
};

class Script {
 public:
  explicit Script(uint64_t seed) : world(seed, false) {
    for (uint32_t index = 0; index < kHosts; ++index) {
      BareHost& host = hosts[index];
      host.name = fmt::format("host{}", index);
      host.machine = &world.add(host.name, launch::kHostTick, [&host](Machine& machine) {
        return std::make_unique<launch::HostNode>(
            machine, host, launch::Identity{host.name, host.name, kCoordinator}, kHosts,
            host.memory);
      });
      host.machine->crash(world.random.spread(10ms, 1s));
    }
    coordinator = &world.add(kCoordinator, launch::kHostTick, [this](Machine& machine) {
      launch::CoordinatorOptions options;
      options.address = kCoordinator;
      options.first.set_run("tide");
      options.tile_ranks = 1;
      options.remember = [this](const wire::LaunchNote& note) { notes_[note.number()] = note; };
      for (const auto& [number, note] : notes_) options.recalled.push_back(note);
      return std::make_unique<launch::Coordinator>(machine, head_, options);
    });
    coordinator->start();
  }

  // Nothing but its size tells it from the others.
  void launch(uint32_t number) {
    const uint32_t ranks = world.random.between(1, 2), first = world.random.below(kHosts);
    for (uint32_t rank = 0; rank < ranks; ++rank) {
      BareHost& host = hosts[(first + rank) % kHosts];
      wire::RingSet& set = host.rings.emplace_back().set;
      set.set_ranks(ranks);
      set.set_rings(1);
      set.set_began_ns(host.machine->now().count());
      host.launches.push_back(number);
    }
  }

  World world;
  std::array<BareHost, kHosts> hosts;
  Machine* coordinator = nullptr;

 private:
  BareHost head_;
  std::map<uint32_t, wire::LaunchNote> notes_;
};

TEST(Coordinator, NumbersLaunchesAsTheyBegan) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Script script(seed);
    World& world = script.world;
    for (uint32_t number = 1; number <= kLaunches; ++number) {
      world.run_until(world.now() + world.random.spread(30ms, 3s));
      script.launch(number);
      if (world.random.one_in(4)) script.coordinator->crash(10ms);
    }
    world.run_until(world.now() + 5s);
    for (const BareHost& host : script.hosts) {
      EXPECT_TRUE(std::ranges::equal(host.memory.owners(), host.launches)) << "seed " << seed;
      EXPECT_EQ(host.memory.launches_size(), kLaunches) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace laggard::sim
