#include "launch/host/host_platform.h"

#include <fmt/ranges.h>

#include <fstream>

#include "format/record.h"
#include "launch/host/launch_files.h"
#include "launch/kept_rows.h"
#include "launch/outcome.h"
#include "launch/process/console.h"
#include "launch/protocol/timing.h"
#include "launch/site/interface.h"
#include "launch/site/slurm.h"
#include "launch/work_folder.h"
#include "recorder/library/ring_file.h"
#include "recorder/mapped_ring.h"
#include "salvage/kept_rows.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr net::Time kPatienceWithDisk = 2s;

// Roles get the secret as their input, and everything else as flags, so they read no shared disk.
Arguments cluster_flags(const wire::Launch& launch) {
  const net::Cluster cluster = cluster_of(launch);
  return {"--run=" + cluster.run,
          "--run-identity",
          cluster.run_identity,
          "--secret-file=/dev/stdin",
          fmt::format("--stores={}", fmt::join(cluster.stores, ",")),
          fmt::format("--aggregators={}", fmt::join(cluster.aggregators, ","))};
}

std::string ranks_beside_flag(const wire::Launch& launch) {
  const auto words = mapped(cluster_of(launch).ranks_beside, [](RankRange ranks) {
    return fmt::format("{},{}", ranks.first, ranks.count);
  });
  return fmt::format("--ranks-beside={}", fmt::join(words, ","));
}

// From these, agents and aggregators agree on each tile's heir.
Arguments rack_flags(const wire::Launch& launch) {
  const std::vector<uint32_t> racks = cluster_of(launch).racks;
  if (racks.empty()) return {};
  return {fmt::format("--racks={}", fmt::join(racks, ",")),
          fmt::format("--own-rack={}", own_rack())};
}

std::vector<net::Address> addresses_of(const wire::Launch& launch) {
  const wire::Assignment& assignment = launch.assignment();
  std::vector<net::Address> addresses;
  for (const auto* places :
       {&assignment.stores(), &assignment.replacements(), &assignment.aggregators()}) {
    append(addresses, mapped(*places, &wire::Place::address));
  }
  return addresses;
}

}  // namespace

uint32_t own_rack() {
  const std::string name = slurm_rack();
  return name.empty() ? 0 : static_cast<uint32_t>(format::checksum(name));
}

HostPlatform::HostPlatform(net::EventLoop& loop, std::string host, const std::string& secret,
                           RingFolder* rings, PortRange ports)
    : loop_(loop),
      host_(std::move(host)),
      secret_(secret),
      rings_(rings),
      writer_(loop),
      ports_(ports) {
  if (rings_) memory_ = recall(*rings_);
  while (ring_sets_.size() < cleared_sets()) forget_folder(ring_sets_.emplace_back());
}

net::LoopOptions HostPlatform::loop_options(const std::string& secret,
                                            const net::Address& address) {
  return {.secret = secret,
          .listen = address,
          .tick = kHostTick,
          .worker_threads = 8,  // So that a disk that hangs cannot hold them all.
          .keep_alive = 1h};    // Or the coordinator's kernel would hear from every host.
}

wire::Memory HostPlatform::recall(const RingFolder& rings) {
  std::ifstream file(rings.path() / kSupervisorName, std::ios::binary);
  wire::Memory memory;
  return memory.ParseFromIstream(&file) ? memory : wire::Memory();
}

// If the rings have left no room for it, a restarted supervisor joins as a new host.
void HostPlatform::remember(const wire::Memory& memory) {
  host_ = memory.host();
  for (const wire::Launch& launch : memory.launches()) {
    if (released_.contains(launch.number())) continue;
    for (const net::Address& address : addresses_of(launch))
      ports_.note_use(address, launch.number());
  }
  const size_t cleared = cleared_sets();
  memory_ = memory;
  memory_.set_cleared_ring_sets(cleared);
  write_memory();
}

void HostPlatform::write_memory() const {
  try {
    net::replace_file(rings_->path() / kSupervisorName, memory_.SerializeAsString());
  } catch (const std::exception& error) {
    launch::say("{}", error.what());
  }
}

void HostPlatform::tend() {
  for (auto& [launch, roles] : roles_) roles.tend();
  std::erase_if(roles_, [&](const auto& entry) {
    return released_.contains(entry.first) && entry.second.all_are_gone();
  });
  writer_.tend();
  ports_.tend(loop_.now());
}

void HostPlatform::drive(net::Node& node, const SignalCatcher& signals,
                         std::function<void()> chores, const std::function<bool()>& finished) {
  node_ = &node;
  chores_ = std::move(chores);
  loop_.wake_on(SignalCatcher::kEcho);
  const auto is_interrupted = [&] { return finished() || signals.has_news(); };
  while (!finished()) {
    chores_();
    loop_.run_until(*this, is_interrupted, net::kNoDeadline);
  }
}

void HostPlatform::on_tick() {
  chores_();
  node_->on_tick();
  tend();
}

net::Time HostPlatform::idle_until() const {
  const auto awaits_restart = [](const auto& entry) { return entry.second.awaits_restart(); };
  return writer_.is_behind() || std::ranges::any_of(roles_, awaits_restart) ? net::kAtOnce
                                                                            : node_->idle_until();
}

void HostPlatform::flush(net::Node& node) {
  const auto idle = [&] { return background_jobs_ == 0 && !writer_.busy(); };
  if (!loop_.run_until(node, idle, kPatienceWithDisk)) return;
  writer_.make_any_folder();
  writer_.write();
  loop_.run_until(node, idle, kPatienceWithDisk);
}

net::Address HostPlatform::reserve_address() {
  try {
    return ports_.reserve(net::split_address(loop_.listening_address()).host);
  } catch (const std::exception& error) {
    complain(error.what());
    return {};
  }
}

std::vector<std::string> HostPlatform::ip_addresses() {
  try {
    return addresses_of_this_host();
  } catch (const Error&) {  // The coordinator knows the one that it listens on.
    return {};
  }
}

// Nothing waits for it at the end, since a name server may hang.
std::optional<std::vector<std::string>> HostPlatform::look_up(const std::string& name) {
  if (const auto [known, is_new] = looked_up_.try_emplace(name); !is_new) return known->second;
  const auto found = std::make_shared<std::vector<std::string>>();
  net::offload_fallible(
      loop_, [=] { *found = addresses_of_name(name); },
      [=, this](const std::string&) { looked_up_[name] = *found; });
  return std::nullopt;
}

// Someone has cleared the shared memory, so recorders number their folders from the first again.
// The ring sets so far keep their places, and the rings that are mapped.
void HostPlatform::renew_ring_folder() {
  while (ring_sets_.size() > cleared_sets() && ring_sets_.back().seen.rings() == 0)
    ring_sets_.pop_back();
  for (RingSet& set : ring_sets_) forget_folder(set);
  memory_.set_cleared_ring_sets(ring_sets_.size());
  try {
    rings_->hold();
    write_memory();
  } catch (const std::exception& error) {
    complain(error.what());
  }
}

void HostPlatform::skip_ring_sets(uint32_t count) {
  for (uint32_t index = 0; index < count; ++index)
    forget_folder(*ring_sets_.emplace(ring_sets_.begin()));
  memory_.set_cleared_ring_sets(cleared_sets() + count);
}

void HostPlatform::forget_folder(RingSet& set) const {
  set.folder = rings_->path() / "cleared";
  set.finder.reset();
  set.is_closed = true;
}

std::vector<wire::RingSet> HostPlatform::look_at_rings() {
  if (rings_->is_gone()) renew_ring_folder();
  while (!rings_->is_gone()) {
    const fs::path folder = launch_folder(rings_->path(), ring_sets_.size() - cleared_sets() + 1);
    std::error_code absent;
    if (!fs::is_directory(folder, absent)) break;
    ring_sets_.push_back({folder, watch_ring_folder(folder), {}, {}});
  }
  for (RingSet& set : ring_sets_) {
    try {
      if (set.finder) {
        for (auto& ring : set.finder->find_new()) add_ring(set, std::move(ring));
      }
    } catch (const std::exception& error) {
      complain(error.what());
    }
    std::erase_if(set.witnessed, [](const auto& ring) { return !ring->witness(); });
    for (; !set.running.empty(); set.running.pop_back()) {
      const auto& [ring, opened_at] = set.running.back();
      const RingStatus status = ring->status();
      if (status.lived_ns > 0) {  // Nothing is known of a ring that has been freed.
        const int64_t alive_ns = opened_at.count() + status.lived_ns;
        set.seen.set_alive_ns(std::max(set.seen.alive_ns(), alive_ns));
      }
      if (status.state == ProcessState::kRunning) break;
    }
    set.seen.set_running(!set.running.empty());
    if (set.seen.awaits_master_addresses()) look_up_master(set.seen);
    if (set.is_closed && set.running.empty()) set.finder.reset();  // It holds descriptors.
  }
  return mapped(ring_sets_, &RingSet::seen);
}

void HostPlatform::add_ring(RingSet& set, std::unique_ptr<Ring> ring) {
  const RingStatus status = ring->status();
  if (status.unreadable == Lack::kOtherVersion) complain(kRelinkAdvice);
  const net::Time opened_at = loop_.now() - net::Time(status.age_ns);
  wire::RingSet& seen = set.seen;
  seen.set_grew_ns(opened_at.count());
  if (seen.rings() == 0) {
    seen.set_name(launch_name(set.folder));
    seen.set_port(launch_port(set.folder));
    seen.set_depth(launch_depth(set.folder));
    if (const auto age = age_of_workers(set.folder))
      seen.set_worker_started_ns((loop_.now() - *age).count());
    seen.set_began_ns(seen.grew_ns());
    seen.set_program(std::string(status.executable));
  }
  if (seen.program() != status.executable) seen.clear_program();
  const bool had_twins = seen.has_twins();
  read_signs(set.folder, seen);
  if (seen.has_twins() && !had_twins) {  // An earlier folder has got that sign too.
    for (RingSet& other : ring_sets_) read_signs(other.folder, other.seen);
  }
  seen.set_ranks(status.ranks);
  seen.set_rings(seen.rings() + 1);
  add_rank(*seen.mutable_span(), status.rank);
  set.witnessed.push_back(set.running.emplace_back(Running{std::move(ring), opened_at}).ring);
  read_master(set.folder, net::split_address(loop_.listening_address()).host, seen);
  seen.set_awaits_master_addresses(!seen.master().empty());
}

void HostPlatform::look_up_master(wire::RingSet& set) {
  const std::optional<std::vector<std::string>> addresses = look_up(set.master());
  if (!addresses) return;
  set.set_awaits_master_addresses(false);
  set.clear_master_addresses();
  const std::string own = net::split_address(loop_.listening_address()).host;
  const std::vector<std::string> all_own = ip_addresses();
  for (const std::string& address : *addresses) {
    set.add_master_addresses(means_own_host(address) ? own : address);
    if (std::ranges::count(all_own, address) > 0) set.set_master_host(own);
  }
}

void HostPlatform::close_ring_set(uint32_t ring_set) {
  if (ring_set >= ring_sets_.size() || ring_sets_[ring_set].is_closed) return;
  try {
    close_launch_folder(ring_sets_[ring_set].folder);
    ring_sets_[ring_set].is_closed = true;
  } catch (const std::exception& error) {
    complain(error.what());
  }
}

Role HostPlatform::role_for(const wire::Launch& launch, const Duty& duty) {
  const WorkFolder folder{launch.folder()};
  Arguments flags = cluster_flags(launch);
  Role role;
  if (duty.role == Duty::Role::kStore) {
    if (duty.generation > 0) flags = join(flags, {"--replace-at", duty.address});
    role = folder.store(flags, duty.index, duty.generation);
  } else if (duty.role == Duty::Role::kAggregator) {
    append(flags, launch.settings());
    flags.push_back(ranks_beside_flag(launch));
    append(flags, rack_flags(launch));
    flags = join(flags, {"--rows", rows_folders_of(launch).front()});
    if (!launch.lasting_stores()) flags = join(flags, {"--heard-rows", folder.heard_rows()});
    role = folder.aggregator(flags, duty.index);
  } else {
    flags.push_back("--supervisor=" + loop_.listening_address());
    append(flags, rack_flags(launch));
    role = folder.agent(flags, host_, ring_sets_.at(duty.index).folder);
    role.log = folder.logs() / fmt::format("agent-{}.log", host_);  // NFS cannot share appends.
  }
  logs_[launch.number()].insert(role.log);
  role.log = writer_.log_for(role.log);
  role.input = secret_.path();
  role.key = duty.address;
  return role;
}

void HostPlatform::run_roles(const wire::Launch& launch, const std::vector<Duty>& duties) {
  Roles& roles = roles_.try_emplace(launch.number(), Upkeep::kInBatchJob).first->second;
  roles.keep_only(mapped(duties, [&](const Duty& duty) { return role_for(launch, duty); }));
}

void HostPlatform::release(const wire::Launch& launch, std::optional<uint32_t> ring_set) {
  if (released_.insert(launch.number()).second) {
    for (const net::Address& address : addresses_of(launch))
      ports_.note_use(address, launch.number());
    ports_.release(launch.number(), loop_.now());
  }
  for (const fs::path& log : logs_[launch.number()]) writer_.close_log(log);
  logs_.erase(launch.number());
  if (ring_set) ring_sets_.at(*ring_set).finder.reset();
}

void HostPlatform::in_background(std::function<void()> work,
                                 std::function<void(const std::string&)> done) {
  ++background_jobs_;
  net::offload_fallible(loop_, std::move(work),
                        [this, done = std::move(done)](const std::string& failure) {
                          --background_jobs_;
                          done(failure);
                        });
}

void HostPlatform::keep_rows(const wire::Launch& launch, uint32_t ring_set,
                             std::function<void()> done) {
  const wire::RingSet seen = look_at_rings().at(ring_set);
  const uint32_t ended_rings = seen.running() ? 0 : seen.rings();
  const bool is_kept =
      std::exchange(ring_sets_.at(ring_set).kept_ended_rings, ended_rings) == ended_rings &&
      ended_rings > 0;
  const fs::path folder = ring_sets_.at(ring_set).folder;
  const auto detour = std::make_shared<Detour>();
  in_background(
      [=, host = host_, first = rings_->path()] {
        if (is_kept) return;
        gather_path_files(first, folder);
        *detour = keep_rows_on_disk(launch, host, folder);
      },
      [=, this, done = std::move(done)](const std::string& failure) {
        ring_sets_.at(ring_set).has_kept_rows = true;
        if (!detour->text.empty()) complain(detour->text);
        if (detour->is_in_memory) rings_->leave_behind();
        if (!failure.empty()) {
          rings_->leave_behind();
          complain(
              fmt::format("the last rows stay in {0}: {1}. Once a disk has room, add `--rows {0}` "
                          "to `laggard close` on this host",
                          folder.string(), failure));
        }
        done();
      });
}

void HostPlatform::write_trace(const wire::Launch& launch,
                               std::function<void(wire::Outcome)> done) {
  const auto outcome = std::make_shared<wire::Outcome>();
  in_background(
      [outcome, launch, secret = secret_.path()] { *outcome = write_trace_of(launch, secret); },
      [outcome, done = std::move(done)](const std::string& failure) {
        if (!failure.empty()) outcome->set_problem(failure);
        done(*outcome);
      });
}

void HostPlatform::write_whole_trace(const wire::Launch& launch,
                                     std::function<void(std::optional<wire::Outcome>)> done) {
  const auto outcome = std::make_shared<std::optional<wire::Outcome>>();
  in_background(
      [outcome, launch, secret = secret_.path()] {
        try {
          *outcome = write_whole_trace_of(launch, secret);
        } catch (const Error& error) {
          launch::say(
              "this host hears nobody who could end the run, and cannot write its trace: {}. {}",
              error.what(), how_to_complete(launch, launch.out()));
        }
      },
      [outcome, done = std::move(done)](const std::string&) { done(*outcome); });
}

void HostPlatform::write_interim_trace(const wire::Launch& launch,
                                       const std::function<void()>& done) {
  in_background([launch, secret = secret_.path()] { write_interim_trace_of(launch, secret); },
                [launch, done](const std::string& failure) {
                  if (!failure.empty())
                    launch::say("{}. {}", failure, how_to_complete(launch, launch.out()));
                  done();
                });
}

void HostPlatform::rescue(const wire::Launch& launch, uint32_t ring_set,
                          std::function<void()> done) {
  keep_rows(launch, ring_set, [=, this, seen = ring_sets_.at(ring_set).seen] {
    const auto outcome = std::make_shared<wire::Outcome>();
    in_background(
        [=, secret = secret_.path()] {
          const bool is_whole =
              !seen.running() &&
              salvage::KeptRows(own_rows_folders_of(launch)).rings() >= seen.ranks();
          if (is_whole) *outcome = write_trace_of(launch, secret);
          launch::say("a launch came after the coordinator's end. {}",
                      is_whole ? outcome->problem() : how_to_complete(launch, launch.out()));
        },
        [=, this](const std::string&) {
          if (outcome->verified()) ring_sets_.at(ring_set).seen.set_rescued_trace(outcome->trace());
          done();
        });
  });
}

// The trace lacks something, so the rings may go only if their copy is sound. Otherwise they are
// copied again, and stay, since that disk has failed once.
void HostPlatform::check_kept_rows(const wire::Launch& launch, uint32_t ring_set) {
  rings_->leave_behind();
  const auto is_sound = std::make_shared<bool>(false);
  in_background(
      [=, host = host_, folder = ring_sets_.at(ring_set).folder] {
        *is_sound = !has_flawed_rows_on_disk(launch, host);
        if (!*is_sound) keep_rows_on_disk(launch, host, folder);
      },
      [this, is_sound](const std::string&) {
        if (*is_sound) rings_->let_go();
      });
}

void HostPlatform::tidy(const wire::Launch& launch, std::optional<uint32_t> ring_set) {
  const wire::Outcome& outcome = launch.assignment().outcome();
  if (ring_set) forsake_rings(ring_sets_.at(*ring_set).folder);
  if (!outcome.verified()) {
    if (ring_set && ring_sets_.at(*ring_set).has_kept_rows) check_kept_rows(launch, *ring_set);
    return;
  }
  bool has_kept_rows = false;
  if (ring_set) {
    RingSet& set = ring_sets_.at(*ring_set);
    has_kept_rows = set.has_kept_rows;
    set.finder.reset();
    if (set.running.empty()) free_launch_files(rings_->path(), set.folder);
  }
  // Hosts that share no disk must each see to their own.
  const bool has_store =
      std::ranges::count(launch.assignment().stores(), host_, &wire::Place::host) > 0;
  const std::string kept_store = has_store ? outcome.kept_store() : "";
  if (!has_kept_rows && kept_store.empty()) return;
  in_background(
      [=, host = host_] {
        if (has_kept_rows) discard_kept_rows(launch, host);
        if (!kept_store.empty()) WorkFolder{launch.folder()}.keep_only_store(kept_store);
      },
      [](const std::string&) {});
}

void HostPlatform::say(const std::string& text) { say_line(text); }

std::string HostPlatform::complaint() {
  for (const auto& [launch, roles] : roles_) {
    if (std::string failure = roles.failure(); !failure.empty()) return failure;
  }
  return complaint_;
}

}  // namespace laggard::launch
