#include "sim/deployment.h"

#include <spdlog/spdlog.h>

#include "agent/agent.h"
#include "format/file_log.h"
#include "model/sequences.h"
#include "salvage/keeping_aggregator.h"
#include "salvage/own_copies.h"
#include "sim/clients.h"
#include "sim/remains.h"
#include "sim/violation.h"
#include "store/remains.h"
#include "tree/aggregator.h"
#include "tree/wire/gone.h"

namespace laggard::sim {
namespace {

bool is_spent(const std::string& log) {
  const auto heads = format::open_memory_log(std::make_shared<std::string>(log))->heads(0);
  return !heads.empty() && store::manifest_of(heads.back(), "").has_exhausted();
}

}  // namespace

Deployment::Deployment(World& world, const Scenario& scenario)
    : world(world),
      scenario(scenario),
      application(world, scenario),
      run_history("tide", [this] { return sound_disks(); }),
      rival_history("rival", [this] { return sound_disks(); }) {
  cluster.run = run_history.run();
  cluster.stores = {"store0", "store1", "store2"};
  world.on_send = [this](net::Service service, const std::string& message) {
    if (service == net::Service::kStore) overhear(store::parse(message).value().ask());
  };
  application.on_release = [this](uint64_t step) { run_history.released(step); };
  application.on_leaving = [this](uint32_t host) { let_go(host); };
  for (uint32_t index = 0; index < store::kStores; ++index) {
    add_store(index, cluster.stores[index], false);
  }
  for (uint32_t index = 0; index < scenario.aggregators; ++index) {
    const uint32_t each = scenario.aggregators_on_a_host;
    const std::string host = each == 0 ? "" : Application::host_name(index / each) + ':';
    cluster.aggregators.push_back(fmt::format("{}aggregator{}", host, index));
    aggregators.push_back(
        &world.add(cluster.aggregators.back(), scenario.tick, [this, index](Machine& machine) {
          return std::make_unique<salvage::KeepingAggregator>(
              machine, cluster, index, this->scenario.settings, application.disk());
        }));
  }
  for (uint32_t host = 0; host < scenario.hosts; ++host) {
    agents.push_back(&world.add(
        fmt::format("agent{}", host), 100ms,
        [this, host](Machine& machine) { return application.make_agent(machine, cluster, host); }));
  }
  for (const int number : {0, 1}) {
    for (History* history : {&run_history, &rival_history}) {
      world.add(
          fmt::format("{}-reader{}", history->run(), number), 100ms,
          [this, history](Machine& machine) { return make_reader(machine, cluster, *history); });
    }
  }
  for (int number = 0; number < (scenario.kind == Scenario::Kind::kDuel ? 3 : 2); ++number) {
    world.add(fmt::format("rival{}", number), 50ms, [this](Machine& machine) {
      return make_rival_writer(machine, cluster, rival_history, rivals_active);
    });
  }
  for (Machine& machine : world.machines()) machine.crash(world.random.spread(1ms, 200ms));
}

void Deployment::let_go(uint32_t host) {
  if (application.hosts()[host].stay.end == Stay::End::kLost) return lose(host);
  agents[host]->has_send_queues = scenario.has_full_hosts;
  scenario.has_full_hosts ? await_sealing(host, 0, 0s, 0) : ask_to_stop(host, 0);
}

// Whatever the others suffer, an agent that is left in peace must seal unasked and on time.
void Deployment::await_sealing(uint32_t host, uint64_t life, Time awake_for,
                               uint64_t segment_messages) {
  constexpr Time kLook = 100ms, kTimeToSeal = tree::kSealPatience + 2 * tree::kBeat;
  const Machine& agent = *agents[host];
  if (agent.life() != life) segment_messages = agent.segment_messages;
  if (agent.segment_messages > segment_messages || run_history.ended()) return ask_to_stop(host, 0);
  if (agent.life() != life || !agent.is_awake()) awake_for = 0s;
  if (awake_for >= kTimeToSeal) {
    require_custody(application, host, run_history, sound_disks());
    return ask_to_stop(host, 0);
  }
  world.after(kLook, [=, this, life = agent.life()] {
    await_sealing(host, life, awake_for + kLook, segment_messages);
  });
}

void Deployment::lose(uint32_t host) {
  const Stay& stay = application.hosts()[host].stay;
  remove_host(host);
  if (stay.boots_after)
    world.after(*stay.boots_after, [this, host] { start_agent_without_rings(host, world.now()); });
  if (stay.is_declared_after)
    world.after(*stay.is_declared_after, [this, host] { declare_gone(host, 0s); });
}

void Deployment::start_agent_without_rings(uint32_t host, Time booted_at) {
  const auto uptime = [this, booted_at] { return world.now() - booted_at; };
  world
      .add(fmt::format("agent{}-{}", host, world.machines().size()), 100ms,
           [=, this](Machine& machine) {
             return Application::make_agent_after_reboot(machine, cluster, host, uptime);
           })
      .start();
}

void Deployment::declare_gone(uint32_t host, std::optional<Time> ago) {
  const auto ranks = mapped(application.hosts()[host].ranks, [](uint32_t rank) {
    return RankRange{rank, 1};
  });
  tree::wire::Ask ask;
  ask.set_rouses(true);
  *ask.add_gone() = tree::word_of_gone(Application::host_name(host), ranks, ago);
  start_asking(ask);
}

void Deployment::remove_host(uint32_t host) {
  agents[host]->remove();
  for (Machine* aggregator : aggregators) {
    if (aggregator->address().starts_with(Application::host_name(host) + ':')) aggregator->remove();
  }
  application.remove_host(host);
}

// A host is given back once its agent has stopped as it was asked to. One that is killed meanwhile
// is started and asked again. So is one that fails, which it may only while its disk holds it up.
void Deployment::ask_to_stop(uint32_t host, uint64_t asked_life) {
  if (application.hosts()[host].left_at) return;
  Machine& agent = *agents[host];
  if (agent.node() && agent.life() != asked_life) {
    asked_life = agent.life();
    const auto has_failed = std::make_shared<bool>();
    agent.after_event = [&agent, has_failed] {
      *has_failed = static_cast<const tree::Agent*>(agent.node())->leaves_rows_at_risk();
    };
    agent.after_exit = [this, host, &agent, has_failed] {
      if (*has_failed && agent.unfinished_work > 0) return;
      require_custody(application, host, run_history, sound_disks());
      remove_host(host);
    };
    world.label_log(agent.address());
    spdlog::info("is asked to stop, since its host is given back");
    agent.request_stop();
  }
  world.after(100ms, [=, this] { ask_to_stop(host, asked_life); });
}

std::string Deployment::salvage() const {
  return salvage_remains(application, run_history, sound_disks(), scenario.settings);
}

std::string Deployment::finish_run(Time healed_at) {
  require(world.run_until(healed_at + kTimeToFinish + 2 * scenario.length(),
                          [&] { return application.stopped() || run_history.ended(); }),
          "the application still waits for room after healing");
  const auto is_leaving = [](const Host& host) {
    return host.stay.end == Stay::End::kGivenBack && !host.left_at;
  };
  world.run_until(world.now() + kTimeToFinish, [&] {
    return run_history.ended() || std::ranges::none_of(application.hosts(), is_leaving);
  });
  for (const Host& host : application.hosts()) {
    if (host.is_proven_gone())
      world.run_until(*host.stay.proven_at() + kRecoveryTime, [&] { return run_history.ended(); });
  }
  // A budget that is spent has no room for a proof.
  if (application.has_ends_without_proof() ||
      (application.has_open_ends() && scenario.short_of_budget && is_spent(run_history.log()))) {
    world.run_until(healed_at + 5s);
    tree::wire::Ask ask;
    ask.set_end_run(true);
    start_asking(ask);
  }
  require(world.run_until(world.now() + kTimeToFinish, [&] { return run_history.ended(); }),
          "the run does not end after healing");
  return run_history.log();
}

void Deployment::overhear(const store::Ask& ask) {
  History& history = ask.run() == run_history.run() ? run_history : rival_history;
  history.chosen(ask.chosen().records(), ask.chosen().chain());
}

Machine& Deployment::add_store(uint32_t index, const net::Address& address, bool replace) {
  store::StoreOptions options{.index = index,
                              .stores = cluster.stores,
                              .replace = replace,
                              .piece_bytes = scenario.piece_bytes,
                              .scrub_pause = 3s};
  options.is_strangers = salvage::is_strangers_segment;
  options.stores[index] = address;
  Machine& machine = world.add(address, 2 * scenario.tick, [options](Machine& self) {
    return std::make_unique<store::Store>(self, *self.disk, options);
  });
  machine.disk = std::make_unique<MemoryDisk>(world.random);
  machine.after_event = [this, index, &machine] {
    if (stores[index] != &machine) return;
    require(!store(index)->retirement(), "store {} retired without being replaced", index);
  };
  stores[index] = &machine;
  return machine;
}

void Deployment::replace_store(uint32_t index) {
  add_store(index, fmt::format("store{}-{}", index, world.machines().size()), true).start();
}

void Deployment::start_asking(const tree::wire::Ask& ask) {
  world
      .add(fmt::format("asker{}", world.machines().size()), 200ms,
           [this, ask](Machine& machine) { return make_asker(machine, cluster, ask); })
      .start();
}

store::Store* Deployment::store(uint32_t index) const {
  return static_cast<store::Store*>(stores[index]->node());
}

Machine* Deployment::root() const {
  for (Machine* machine : aggregators) {
    const auto* aggregator = static_cast<const tree::Aggregator*>(machine->node());
    if (aggregator && aggregator->is_root()) return machine;
  }
  return nullptr;
}

bool Deployment::is_sound(uint32_t index) {
  if (!store(index) || !store(index)->serving()) return false;
  MemoryDisk synced(world.random);
  MemoryDisk::Image image = stores[index]->disk->image();
  for (auto& [path, contents] : image) contents = stores[index]->disk->durable(path);
  synced.restore(image);
  return std::ranges::all_of(store::list_runs(synced), [&](const std::string& run) {
    store::RunFiles files(synced, run);
    const store::LoadedRun loaded = files.load();
    const uint64_t committed_bytes = loaded.state.committed().bytes();
    const std::string_view log = synced.durable("runs/" + run + ".log");
    // A vote that has rotted would be damage once it is committed.
    const std::string& known = (run == run_history.run() ? run_history : rival_history).log();
    return files.state_is_whole() && !loaded.salvaged &&
           store::extend({}, log).bytes() >= committed_bytes &&
           (log.starts_with(known) || known.starts_with(log));
  });
}

std::vector<const MemoryDisk*> Deployment::sound_disks() const {
  std::vector<const MemoryDisk*> disks;
  for (uint32_t index = 0; index < store::kStores; ++index) {
    disks.push_back(wounded == index ? nullptr : stores[index]->disk.get());
  }
  return disks;
}

}  // namespace laggard::sim
