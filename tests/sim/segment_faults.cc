#include "sim/segment_faults.h"

#include <spdlog/spdlog.h>

#include "store/segment_shelf.h"

namespace laggard::sim {
namespace {

// Only a third copy is damaged, since a store's disk may be lost next.
void damage_a_copy(Deployment& deployment) {
  if (deployment.wounded) return;
  Random& random = deployment.world.random;
  MemoryDisk& disk = *deployment.stores[random.below(store::kStores)]->disk;
  for (const auto& [path, bytes] : disk.image()) {
    const auto is_sound_on = [&path = path, &bytes = bytes](const Machine* store) {
      return store->disk->durable(path) == bytes;
    };
    if (!path.starts_with(store::kSegmentsFolder) || bytes.empty() ||
        !std::ranges::all_of(deployment.stores, is_sound_on))
      continue;
    spdlog::info("a bit flips in one copy of {}", path);
    disk.flip_bit(path, random.below(bytes.size()));
  }
}

void hinder_again(Deployment& deployment) {
  World& world = deployment.world;
  Random& random = world.random;
  const bool is_over = world.now() >= deployment.scenario.storm;
  const uint64_t how = is_over ? 0 : random.below(4);
  world.label_log("nemesis");
  spdlog::info("reads of segments are {}", std::array{"sound", "failing", "slow", "damaged"}[how]);
  for (Machine& machine : world.machines()) {
    if (!machine.disk) continue;
    machine.disk->fails_on_segments = how == 1 && !random.one_in(4);
    machine.work_takes = how == 2 ? random.spread(50ms, 3s) : 0s;
  }
  if (how == 3) damage_a_copy(deployment);
  if (is_over) return;
  world.after(std::min(random.between(500ms, 8s), deployment.scenario.storm - world.now()),
              [&deployment] { hinder_again(deployment); });
}

std::vector<std::string> seal_a_namesake(uint64_t seed, const Scenario& scenario) {
  World world(seed, /*verbose=*/false);
  Scenario own = scenario;
  own.gives_back_host = own.loses_host = own.patient = false;
  Application application(world, own);
  for (Host& host : application.hosts()) host.clock.calendar_ahead -= 24h;
  world.run_until(own.length() + 1min, [&] { return application.stopped(); });
  segment::Origin origin;
  origin.set_run("tide");
  origin.set_identity("another");
  origin.set_host(kNamesakesHost);
  std::vector<std::string> segments;
  for (uint32_t host = 0; host < own.hosts; ++host)
    segments.push_back(application.seal_rings(host, origin));
  std::erase(segments, "");
  return segments;
}

}  // namespace

void start_segment_faults(Deployment& deployment) {
  World& world = deployment.world;
  if (world.random.one_in(2)) {
    MemoryDisk::Image image;
    for (const std::string& bytes : seal_a_namesake(world.random.next(), deployment.scenario))
      image[store::segment_path(deployment.cluster.run, salvage::FoundSegment::of(bytes).name)] =
          bytes;
    for (Machine* store : deployment.stores) store->disk->restore(image);
  }
  if (world.random.one_in(3)) {
    const Time outage = world.random.between(1s, deployment.scenario.storm);
    for (Machine* aggregator : deployment.aggregators) aggregator->crash(outage);
  }
  hinder_again(deployment);
}

}  // namespace laggard::sim
