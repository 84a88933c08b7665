#include "sim/job.h"

#include <spdlog/spdlog.h>

#include <set>

#include "format/file_log.h"
#include "launch/protocol/host_node.h"
#include "model/error.h"
#include "query/trace.h"
#include "salvage/keeping_aggregator.h"
#include "sim/clients.h"
#include "sim/violation.h"
#include "store/store.h"
#include "tree/aggregator.h"

namespace laggard::sim {
namespace {

using launch::Duty;

constexpr Time kForever = 1000h;
constexpr Time kStoresAnswer = 5s;  // As long as a real reader waits.
constexpr const char* kCoordinator = "head";
constexpr const char* kRun = "tide";

}  // namespace

JobHost::JobHost(Job& job, std::string name, std::optional<uint32_t> ring_host)
    : name(std::move(name)), ring_host(ring_host), job_(job) {}

void JobHost::kill_supervisor() {
  if (!supervisor->node()) return;
  for (auto& [address, role] : roles_) stop(role);
  has_exited_ = false;
  supervisor->crash(job_.world.random.spread(10ms, 500ms));
}

void JobHost::destroy() {
  for (auto& [address, role] : roles_) stop(role);
  supervisor->crash(kForever);
  destroyed = true;
  if (ring_host && !job_.application.hosts()[*ring_host].left_at)
    job_.application.remove_host(*ring_host);
}

void JobHost::stop(Role& role) {
  role.running = false;
  role.machine->crash(kForever);
}

std::vector<Machine*> JobHost::processes() const {
  std::vector<Machine*> machines = {supervisor};
  for (const auto& [address, role] : roles_) {
    if (role.running) machines.push_back(role.machine);
  }
  return machines;
}

net::Address JobHost::reserve_address() { return fmt::format("{}:{}", name, ++ports_); }

std::vector<launch::wire::RingSet> JobHost::look_at_rings() {
  if (!ring_host || job_.world.now() < rings_appear_at) return {};
  const Host& host = job_.application.hosts()[*ring_host];
  if (host.left_at) return {};
  launch::wire::RingSet rings;
  rings.set_began_ns((supervisor->now() - job_.world.now()).count());  // With the world.
  rings.set_grew_ns(rings.began_ns());
  for (const uint32_t rank : host.ranks) {
    const Process& process = job_.application.processes()[rank];
    if (process.state == Truth::State::kUnstarted) continue;
    rings.set_ranks(job_.scenario.ranks);
    rings.set_rings(rings.rings() + 1);
    launch::add_rank(*rings.mutable_span(), rank);
    if (!process.has_known_end()) rings.set_running(true);
  }
  if (rings.rings() == 0) return {};
  return {rings};
}

void JobHost::run_roles(const launch::wire::Launch& launch, const std::vector<Duty>& duties) {
  cluster_ = launch::cluster_of(launch);
  cluster_.supervisor = name;
  cluster_.own_rack = rack;
  for (auto& [address, role] : roles_) {
    if (role.running && std::ranges::count(duties, role.duty.address, &Duty::address) == 0)
      stop(role);
  }
  for (const Duty& duty : duties) {
    const net::Address address = duty.role == Duty::Role::kAgent ? name + ":agent" : duty.address;
    Role& role = roles_[address];
    if (std::exchange(role.running, true)) continue;
    role.duty = duty;
    if (!role.machine) {
      role.machine = &job_.world.add(address, 100ms, [this, &role](Machine& machine) {
        return start_role(machine, role.duty);
      });
      job_.host_of[role.machine] = this;
      role.machine->restarts_after_exit = duty.role == Duty::Role::kStore;
    }
    role.machine->crash(job_.world.random.spread(1ms, 100ms));
  }
}

std::unique_ptr<net::Node> JobHost::start_role(Machine& machine, const Duty& duty) {
  ++job_.starts[machine.address()];
  if (duty.role == Duty::Role::kAgent) {
    return job_.application.make_agent(machine, cluster_, *ring_host);
  }
  if (duty.role == Duty::Role::kAggregator) {
    return std::make_unique<salvage::KeepingAggregator>(
        machine, cluster_, duty.index, job_.scenario.settings, job_.application.disk());
  }
  if (!machine.disk) {
    machine.disk = std::make_unique<MemoryDisk>(job_.world.random);
    job_.disks.push_back(machine.disk.get());
  }
  store::StoreOptions options{
      .index = duty.index, .stores = cluster_.stores, .replace = duty.generation > 0};
  options.stores[duty.index] = duty.address;
  return std::make_unique<store::Store>(machine, *machine.disk, options);
}

void JobHost::publish(const launch::wire::Launch& launch) {
  job_.publish(launch::cluster_of(launch));
}

void JobHost::keep_rows(const launch::wire::Launch&, uint32_t, std::function<void()> done) {
  const auto keep = [this] {
    has_kept_rows = true;
    segment::Origin origin;
    origin.set_run(kRun);
    origin.set_identity(cluster_.run_identity);
    origin.set_host(name);
    std::string segment = job_.application.seal_rings(ring_host.value(), origin);
    if (!segment.empty())
      job_.application.hosts()[*ring_host].segments.push_back(std::move(segment));
  };
  supervisor->offload(keep, std::move(done));
}

// The reader stands in for the copying: it too has only the cluster file to go by. If two stores
// are cut off, the copy comes from their folders once the wait for an answer is over.
void JobHost::write_trace(const launch::wire::Launch& launch,
                          std::function<void(launch::wire::Outcome)> done) {
  const bool ended = launch.assignment().ended();
  const auto holds_end = [](MemoryDisk* disk) {
    return store::RunFiles(*disk, kRun).load().state.committed().ended();
  };
  require(!ended || std::ranges::count_if(job_.disks, holds_end) >= 2,
          "the trace is copied while a reader could still miss its end");
  const auto is_cut_off = [&](const launch::wire::Place& place) {
    return job_.world.now() <
           std::ranges::find(job_.hosts, place.host(), &JobHost::name)->cut_until;
  };
  if (!copying_since_) copying_since_ = job_.world.now();
  const bool from_folders = job_.world.now() - *copying_since_ >= kStoresAnswer &&
                            std::ranges::count_if(launch.assignment().stores(), is_cut_off) >= 2;
  if (ended && !job_.history.ended() && !launch.assignment().abandoned() && !from_folders) {
    return job_.world.after(100ms, [this, launch, done, life = supervisor->life()] {
      supervisor->run(life, [=, this] { write_trace(launch, done); });
    });
  }
  supervisor->offload(
      [this, ended] {
        if (job_.written_at) return;
        job_.written_at = job_.world.now();
        job_.abandoned = !ended;
      },
      [this, done = std::move(done)] { done(job_.outcome); });
}

void JobHost::say(const std::string& text) {
  spdlog::info("says: {}", text);
  said.emplace_back(job_.world.now(), text);
}

// All hosts share the disk of the kept rows.
void JobHost::write_whole_trace(const launch::wire::Launch& launch,
                                std::function<void(std::optional<launch::wire::Outcome>)> done) {
  const auto has_kept = [](const JobHost& host) { return !host.ring_host || host.has_kept_rows; };
  if (job_.application.stopped() && !job_.application.has_open_ends() &&
      std::ranges::all_of(job_.hosts, has_kept)) {
    return write_trace(launch, std::move(done));
  }
  supervisor->offload([] {}, [done = std::move(done)] { done(std::nullopt); });
}

Job::Job(World& world, const Scenario& scenario, uint32_t spare_hosts, const JobShape& shape)
    : world(world),
      scenario(scenario),
      application(world, scenario),
      history(kRun, [this] { return std::vector<const MemoryDisk*>(disks.begin(), disks.end()); }),
      head(*this, kCoordinator, std::nullopt) {
  application.on_release = [this](uint64_t step) { history.released(step); };
  world.is_severed = [this](const Machine& from, const Machine& to) {
    const auto one = host_of.find(&from), other = host_of.find(&to);
    const auto is_cut = [&](auto host) {
      return host != host_of.end() && this->world.now() < host->second->cut_until;
    };
    const bool together =
        one != host_of.end() && other != host_of.end() && one->second == other->second;
    return !together && (is_cut(one) || is_cut(other));
  };

  const uint32_t count = scenario.hosts + spare_hosts;
  const uint32_t launched = world.random.one_in(2) ? count : 0;
  for (uint32_t index = 0; index < count; ++index) {
    JobHost& host =
        hosts.emplace_back(*this, Application::host_name(index),
                           index < scenario.hosts ? std::optional(index) : std::nullopt);
    host.rack = index / shape.hosts_in_rack;
    host.supervisor = &world.add(host.name, launch::kHostTick, [&host, launched](Machine& machine) {
      return std::make_unique<launch::HostNode>(
          machine, host, launch::Identity{host.name, host.name, kCoordinator, 0, host.rack},
          launched, host.memory);
    });
    host.supervisor->restarts_after_exit = false;
    host.supervisor->crash(world.random.spread(10ms, 1s));
    host_of[host.supervisor] = &host;
  }
  head.supervisor = &world.add(kCoordinator, launch::kHostTick, [this, shape](Machine& machine) {
    launch::CoordinatorOptions options;
    options.address = kCoordinator;
    options.first.set_run(kRun);
    options.first.set_temporary_folder(true);
    options.fan_in = shape.fan_in;
    options.lone_hosts = shape.lone_hosts;
    options.least_resting_ranks = this->scenario.settings.least_resting_ranks;
    options.tile_ranks = this->scenario.settings.tile_ranks;
    options.aggregator_count = this->scenario.aggregators;
    options.remember = [this](const launch::wire::LaunchNote& note) {
      notes = {note};
      if (note.has_assigned() && !first_assignment) first_assignment = note.assigned().assignment();
    };
    options.recalled = notes;
    auto coordinator = std::make_unique<launch::Coordinator>(machine, head, options);
    if (application.stopped()) coordinator->on_application_end();
    return coordinator;
  });
  host_of[head.supervisor] = &head;
  head.supervisor->start();
}

launch::Coordinator* Job::coordinator() const {
  return static_cast<launch::Coordinator*>(head.supervisor->node());
}

void Job::publish(const net::Cluster& cluster) {
  if (cluster.stores == published_.stores) return;
  published_ = cluster;
  if (!reader_) {
    reader_ = &world.add("reader", 100ms, [this](Machine& machine) {
      return make_reader(machine, published_, history);
    });
  }
  reader_->crash(1ms);
}

std::optional<launch::wire::Assignment> Job::assignment() const {
  std::optional<launch::wire::Assignment> all;
  for (const JobHost& host : hosts) {
    if (host.destroyed || host.memory.launches().empty()) continue;
    const launch::wire::Assignment& known = host.memory.launches(0).assignment();
    launch::merge(all ? *all : all.emplace(known), known);
  }
  return all;
}

std::vector<const MemoryDisk*> Job::living_disks() const {
  std::vector<const MemoryDisk*> living;
  for (const Machine& machine : world.machines()) {
    if (machine.disk && !host_of.at(&machine)->destroyed) living.push_back(machine.disk.get());
  }
  return living;
}

static bool has_end(std::string_view log) try {
  return query::Trace(format::open_memory_log(std::make_shared<std::string>(log))).ended();
} catch (const Error&) {
  return false;
}

std::string Job::longest_log() const {
  std::string longest;
  for (const MemoryDisk* disk : living_disks()) {
    const std::string_view log = disk->durable(history.path());
    // A store that was replaced may hold more bytes, which were never committed.
    if (log.starts_with(history.log()) && has_end(log)) return std::string(log);
    if (log.size() > longest.size() && log.starts_with(history.log())) longest = log;
  }
  return longest;
}

bool Job::is_repaired() const {
  const std::optional<launch::wire::Assignment> all = assignment();
  if (!all) return false;
  std::set<std::string> with_stores;
  for (const launch::wire::Place& place : all->stores()) with_stores.insert(place.host());
  const auto living = std::ranges::count(hosts, false, &JobHost::destroyed);
  if (std::ssize(with_stores) < std::min<int64_t>(living, store::kStores)) return false;
  for (uint32_t place = 0; place < launch::place_count(*all); ++place) {
    const auto holder = std::ranges::find(
        world.machines(), launch::latest_in(*all, place).address(), &Machine::address);
    if (holder == world.machines().end() || !holder->node()) return false;
    if (place >= store::kStores) continue;
    if (launch::replacement_of(*all, place) ||
        !static_cast<store::Store*>(holder->node())->serving() ||
        holder->disk->durable(history.path()).size() < history.owed().bytes) {
      return false;
    }
  }
  return true;
}

}  // namespace laggard::sim
