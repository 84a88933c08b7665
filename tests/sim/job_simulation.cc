// One seed of a whole job: spare hosts are lost one after another amid other faults, and then the
// application ends, in calm, at its time limit or in an outage.
#include <spdlog/spdlog.h>

#include "launch/protocol/layout.h"
#include "sim/fault_watch.h"
#include "sim/job.h"
#include "sim/remains.h"
#include "sim/simulation.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

// After faults end, every place is filled within this time.
constexpr Time kTimeToRepair = 45s;
constexpr Time kLongestFault = 20s;
constexpr Time kOutageAcrossTheEnd = 70s;
constexpr Time kKillWait = 30s;
// The manual allows 5 s after the others' start, which here is within the first half second.
constexpr Time kLatestRings = 4500ms;

class JobTrial {
 public:
  JobTrial(World& world, const Choices& chosen)
      : world_(world),
        random_(world.random),
        scenario_(Scenario::draw_job(random_, chosen)),
        shape_{.fan_in = std::array{1U, 2U, launch::kHostFanIn}[scenario_.steps % 3],
               .lone_hosts = scenario_.ranks % 2 == 0 ? 1 : launch::kLoneHosts},
        job_(world, scenario_, random_.between(0, 4), shape_),
        watch_(world, job_.history.run()) {
    job_.application.on_leaving = [this](uint32_t host) { leaving_.push_back(host); };
    note(fmt::format("{} hosts, {} to a parent, {} alone; {}", job_.hosts.size(), shape_.fan_in,
                     shape_.lone_hosts, scenario_.describe()));
  }

  Outcome run() {
    if (random_.one_in(2)) job_.hosts[0].rings_appear_at = random_.between(2s, kLatestRings);
    require(world_.run_until(15s, [&] { return job_.is_repaired() || job_.written_at; }),
            "the roles do not start");
    check_first_assignment();
    watch_application();
    while (!ended_at_ && scenario_.storm - world_.now() > kLongestFault + kTimeToRepair / 2)
      round();
    const bool outage = !ended_at_ && job_.coordinator() && random_.one_in(3);
    if (outage) {
      outage_across_the_end();
    } else {
      random_.one_in(3) ? time_limit() : brief_fault_at_the_end();
    }

    require(world_.run_until(scenario_.storm + 5min, [&] { return job_.written_at.has_value(); }),
            "no trace is written");
    Outcome outcome;
    if (job_.abandoned) {
      // The hosts cannot tell a lost host from one that may yet bring its rows.
      require(outage || ended_amid_faults_ || has_lost_ranks(), "the run was abandoned needlessly");
      check_kept_rows();
    }
    // A coordinator that is cut off may abandon a run that the hosts have ended.
    world_.label_log("trace");
    const std::string trace = !job_.abandoned || job_.assignment()->ended()
                                  ? job_.longest_log()
                                  : salvage_remains(job_.application, job_.history,
                                                    job_.living_disks(), scenario_.settings);
    outcome.counts = check_trace(trace, scenario_, job_.application,
                                 watch_.faults(world_.now(), /*held_messages=*/true));
    check_that_hosts_leave();
    outcome.digest = world_.digest();
    return outcome;
  }

 private:
  void note(const std::string& text) {
    world_.label_log("nemesis");
    spdlog::info(text);
  }

  bool has_lost_ranks() const {
    return std::ranges::any_of(job_.application.hosts(), &Host::is_lost);
  }

  void check_first_assignment() {
    launch::Allocation allocation;
    for (JobHost& host : job_.hosts) {
      (host.has_ranks() ? allocation.busy : allocation.spare).push_back(host.name);
    }
    require(std::ranges::equal(job_.first_assignment->stores(), launch::place_stores(allocation),
                               {}, &launch::wire::Place::host),
            "a host whose ranks start late is taken for a spare one");
  }

  void watch_application() {
    if (!job_.application.stopped()) return world_.after(100ms, [this] { watch_application(); });
    note("the application ends");
    ended_at_ = world_.now();
    ended_amid_faults_ = storming_;
    Machine& head = *job_.head.supervisor;
    head.run(head.life(), [this] { job_.coordinator()->on_application_end(); });
  }

  JobHost& living_host() {
    for (;;) {
      JobHost& host = job_.hosts[random_.below(job_.hosts.size())];
      if (!host.destroyed) return host;
    }
  }

  // A host with ranks goes at the start of a round, so that only one store at a time loses its
  // disk. One that is given back is told first, and is killed if it does not leave by itself.
  void let_go(JobHost& host) {
    if (std::ranges::count(job_.assignment()->stores(), host.name, &launch::wire::Place::host) > 1)
      return;
    if (job_.application.hosts()[*host.ring_host].stay.end == Stay::End::kGivenBack) {
      note(fmt::format("{} is given back", host.name));
      for (Machine* process : host.processes()) process->request_stop();
      world_.run_until(world_.now() + kKillWait, [&] { return host.has_left(); });
      require_custody(job_.application, *host.ring_host, job_.history, job_.living_disks());
    }
    note(fmt::format("{} is gone", host.name));
    host.destroy();
  }

  void round() {
    storming_ = true;
    if (job_.coordinator() && random_.one_in(4)) {
      note("every host gets SIGTERM, but the job goes on");
      for (JobHost& host : job_.hosts) host.supervisor->request_stop();
      world_.run_until(world_.now() + 2 * launch::kSignalReachesAll);
    }
    JobHost& victim = living_host();
    if (!leaving_.empty()) {
      let_go(job_.hosts[leaving_.back()]);
      leaving_.pop_back();
    } else if (!victim.has_ranks() && random_.percent(80)) {
      note(fmt::format("{} is lost", victim.name));
      victim.destroy();
    }
    // Only the coordinator can tell that an application is over whose process hangs or is lost.
    if (random_.one_in(8) && scenario_.ending != Scenario::Ending::kOneHangs &&
        !scenario_.loses_host) {
      note("the coordinator is killed");
      job_.head.destroy();
    }
    if (random_.one_in(3))
      world_.weather = {.loss_percent = 5, .repeat_percent = 5, .late_percent = 5};
    Time healed_at = world_.now();
    for (uint64_t faults = random_.below(6); faults > 0; --faults) {
      const Time length = random_.one_in(2) ? random_.between(9s, kLongestFault)
                                            : random_.spread(50ms, kLongestFault);
      if (world_.now() + length + kTimeToRepair / 2 > scenario_.storm) break;
      strike(length);
      healed_at = std::max(healed_at, world_.now() + length);
      world_.run_until(world_.now() + random_.spread(50ms, 12s));
    }
    world_.run_until(healed_at + 1s);
    world_.weather = {};
    const bool repaired = world_.run_until(world_.now() + kTimeToRepair,
                                           [&] { return job_.is_repaired() || ended_at_; });
    require(repaired, "some place stays empty");
    storming_ = false;
  }

  void strike(Time length) {
    JobHost& host = living_host();
    const std::vector<Machine*> processes = host.processes();
    Machine& process = *processes[random_.below(processes.size())];
    const auto tell = [&](const std::string& who, const char* what) {
      note(fmt::format("{} {} ({} ms)", who, what, length / 1ms));
    };
    switch (random_.below(9)) {
      case 0:
        tell(host.name, "loses its supervisor");
        return host.kill_supervisor();
      case 1:
        tell(process.address(), "is killed");
        if (&process == host.supervisor) return host.kill_supervisor();
        return process.node() ? process.crash(random_.spread(10ms, 2s)) : void();
      case 2:
        tell(process.address(), "is paused");
        return process.pause(length);
      case 3:
        tell(host.name, "is paused");
        for (Machine* each : processes) each->pause(length);
        return;
      case 4:
        tell(job_.head.name, "is cut off");
        job_.head.cut_until = std::max(job_.head.cut_until, world_.now() + length);
        return;
      case 5:
        if (host.has_ranks()) return;
        tell(host.name, "gets SIGTERM");
        return host.supervisor->request_stop();
      case 6:
        if (!job_.coordinator()) return;
        tell(job_.head.name, "is killed, and started again");
        return job_.head.kill_supervisor();
      default:
        tell(host.name, "is cut off");
        host.cut_until = std::max(host.cut_until, world_.now() + length);
    }
  }

  void brief_fault_at_the_end() {
    world_.run_until(scenario_.storm - random_.between(0s, 3s),
                     [&] { return ended_at_.has_value(); });
    if (!ended_at_) strike(random_.spread(50ms, 6s));
  }

  // As under Slurm: the script dies with the coordinator, and every host gets SIGTERM.
  void time_limit() {
    world_.run_until(scenario_.storm, [&] { return ended_at_.has_value(); });
    note("the job reaches its time limit");
    job_.head.destroy();
    for (JobHost& host : job_.hosts) host.supervisor->request_stop();
    require(world_.run_until(world_.now() + kKillWait, [&] { return job_.written_at.has_value(); }),
            "no trace is written before the job is killed");
  }

  void outage_across_the_end() {
    world_.run_until(scenario_.storm - 8s, [&] { return ended_at_.has_value(); });
    if (ended_at_) return;
    const Time length = random_.between(15s, kOutageAcrossTheEnd);
    for (JobHost& host : job_.hosts) {
      if (!random_.one_in(2)) continue;
      note(fmt::format("{} is cut off for {} ms", host.name, length / 1ms));
      host.cut_until = world_.now() + length;
    }
    world_.run_until(world_.now() + 1min, [&] { return ended_at_.has_value(); });
    if (random_.one_in(2)) {
      world_.run_until(*ended_at_ + random_.between(15s, launch::kAbandon));
      JobHost& host = living_host();
      note(fmt::format("{} is cut off too", host.name));
      host.cut_until = world_.now() + length;
    }
    world_.run_until(*ended_at_ + launch::kLatestReturn,
                     [&] { return job_.written_at.has_value(); });
    require(job_.written_at.has_value(), "no trace is written within a minute of the application");
    // A process that hangs may yet record, so its host keeps nothing until it is told to.
    const auto is_safe = [&](JobHost& host) {
      return !host.has_ranks() || host.has_kept_rows || host.look_at_rings().front().running();
    };
    require(job_.assignment()->ended() || std::ranges::all_of(job_.hosts, is_safe),
            "the trace is written before some host has kept its rows");
  }

  // History has checked that each row was saved before it was freed, so the rest are in the rings.
  void check_kept_rows() {
    const auto all_kept = [&] {
      return std::ranges::all_of(
          job_.hosts, [](JobHost& host) { return !host.has_ranks() || host.has_kept_rows; });
    };
    require(world_.run_until(world_.now() + 2 * kOutageAcrossTheEnd, all_kept) ||
                job_.assignment()->ended(),
            "a host never keeps its rows");
  }

  void check_that_hosts_leave() {
    const auto all_left = [&] {
      return std::ranges::all_of(job_.hosts, [](const JobHost& host) {
        return host.destroyed || (host.has_left() && host.processes().size() == 1);
      });
    };
    require(world_.run_until(world_.now() + 2 * launch::kLeaveAlone, all_left),
            "a host never leaves");
  }

  World& world_;
  Random& random_;
  const Scenario scenario_;
  const JobShape shape_;
  Job job_;
  FaultWatch watch_;
  std::vector<uint32_t> leaving_;  // Hosts with ranks whose stay is over.
  std::optional<Time> ended_at_;
  bool storming_ = false;
  bool ended_amid_faults_ = false;
};

}  // namespace

Outcome simulate_job(uint64_t seed, const Choices& chosen) {
  spdlog::set_level(chosen.verbose ? spdlog::level::debug : spdlog::level::off);
  World world(seed, chosen.verbose);
  return JobTrial(world, chosen).run();
}

}  // namespace laggard::sim
