#include "sim/application.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "agent/agent.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

using Gait = Phase::Gait;
using State = Truth::State;

constexpr Time kCalendarAtStart = 1'800'000'000s;
// In an unequal phase, odd ranks end one step for so many of the others'.
constexpr uint64_t kUnequalRatio = 3;
// One drawn value in a hundred is so many times the usual.
constexpr int64_t kSpike = 3;

}  // namespace

// The real ring, with a check of each thing that an agent asks of it.
class Application::WatchedRing : public Ring {
 public:
  WatchedRing(Application& application, const Process& process)
      : application_(application), process_(process), ring_(process.open_ring()) {}

  RingStatus status() override {
    Truth& truth = application_.processes_[process_.rank];
    const Time now = application_.world_.now();
    if (truth.has_known_end()) truth.seen_dead_at = std::min(truth.seen_dead_at, now);
    if (!truth.has_known_end()) truth.seen_alive_at = now;
    return ring().status();
  }
  void follow(const Schedule& schedule, int64_t run_clock_ns) override {
    Time& followed_at = application_.processes_[process_.rank].followed_at;
    followed_at = std::min(followed_at, application_.world_.now());
    ring().follow(schedule, run_clock_ns);
  }
  void note_clock_error(uint32_t ms) override { ring().note_clock_error(ms); }
  uint64_t released() override { return ring().released(); }

  void read(uint64_t first, uint64_t end, std::string& rows) override {
    require(first == end || (ring().released() <= first &&
                             (application_.scenario_.is_timed() || end <= process_.steps.size())),
            "an agent read steps {} to {} of rank {}, which its ring does not hold", first, end,
            process_.rank);
    // An agent that restarts under an old plan may ask for steps that an earlier one has freed.
    const uint64_t freed = application_.strides_[process_.rank].released;
    const size_t before = rows.size();
    ring().read(first, end, rows);
    RowHeader row{};
    std::memcpy(&row, &rows[before], std::min(sizeof row, rows.size() - before));
    require(rows.size() == before || row.step >= freed || application_.scenario_.is_timed(),
            "rank {} has a row for step {}, which was freed", process_.rank, row.step);
  }

  void release(uint64_t step) override {
    application_.on_release(step);
    uint64_t& released = application_.strides_[process_.rank].released;
    // An agent that restarts under an old plan lets the process record again, as it must after a
    // restore. Steps that have ended by then stay freed.
    released = std::max(std::min<uint64_t>(released, process_.steps.size()), step);
    ring().release(step);
  }

  uint64_t standby_ticks(const Schedule& ticks) override { return ring().standby_ticks(ticks); }
  void read_standby(const Schedule& ticks, StepRange steps, std::string& rows) override {
    ring().read_standby(ticks, steps, rows);
  }
  Unsaved unsaved() override { return ring().unsaved(); }
  std::string traffic() override { return ring().traffic(); }
  uint64_t partners_stamp() override { return ring().partners_stamp(); }
  std::vector<int64_t> unreleased_time() override { return ring().unreleased_time(); }

 private:
  Ring& ring() const {
    require(!application_.hosts_[process_.host].left_at,
            "the ring of rank {} is used after it went", process_.rank);
    return *ring_;
  }

  Application& application_;
  const Process& process_;
  const std::unique_ptr<Ring> ring_;
};

class Application::Finder : public RingFinder {
 public:
  Finder(Application& application, uint32_t host)
      : application_(application), unfound_(application.hosts_.at(host).ranks) {}

  std::vector<std::unique_ptr<Ring>> find_new() override {
    std::vector<std::unique_ptr<Ring>> rings;
    std::erase_if(unfound_, [&](uint32_t rank) {
      const Process& process = application_.processes_[rank];
      if (!process.has_ring()) return false;
      rings.push_back(std::make_unique<WatchedRing>(application_, process));
      return true;
    });
    return rings;
  }

 private:
  Application& application_;
  std::vector<uint32_t> unfound_;
};

Application::Application(World& world, const Scenario& scenario)
    : world_(world),
      scenario_(scenario),
      program_(Program::draw(scenario, world.random)),
      strides_(scenario.ranks) {
  // The clocks have their own source of chance, which takes no draw from the faults.
  Random clocks(Random(world.random).next());
  for (const Stay& stay : program_.stays) {
    const auto index = static_cast<uint32_t>(hosts_.size());
    Host& host = hosts_.emplace_back();
    host.stay = stay;
    host.clock.offset = clocks.between(1h, 1000h);
    host.clock.fast_ppm = static_cast<int64_t>(clocks.below(400));
    host.clock.calendar_ahead =
        kCalendarAtStart - (scenario.calendars_agree ? host.clock.offset : 0s);
    if (stay.end == Stay::End::kLost) world.after(stay.time, [this, index] { on_leaving(index); });
  }
  for (const Part& part : program_.parts) {
    const auto rank = static_cast<uint32_t>(processes_.size());
    Process& process =
        processes_.emplace_back(world, scenario, hosts_[part.host].clock, rank, part);
    hosts_[part.host].ranks.push_back(rank);
    if (!scenario.is_timed())
      world.after(part.starts_at, [this, &process] { hand_in_row(process); });
  }
  if (scenario.is_timed()) go_on();
}

int64_t Application::draw_value(size_t region) {
  Random& random = world_.random;
  if (scenario_.noisy_waits)
    return 1'000'000 + random.below(region == kWaitRegion ? 9'000'000 : 300'000);
  const int64_t ns =
      program_.scale_ns * (program_.levels + static_cast<int64_t>(random.below(program_.levels)));
  return random.one_in(100) ? kSpike * ns : ns;
}

int64_t Application::largest_value() const {
  return scenario_.noisy_waits ? 0 : kSpike * program_.scale_ns * 2 * program_.levels;
}

void Application::hand_in_row(Process& process) {
  const uint64_t step = process.steps.size();
  if (process.state == State::kLost || process.has_known_end()) return;
  if (process.runs() && (step == process.part.steps || world_.now() >= process.part.ends_at))
    return end(process);
  world_.after(process.part.step_time, [this, &process] { hand_in_row(process); });
  if (!process.runs()) return process.start(largest_value());
  if (scenario_.patient && !process.has_room()) return;

  Random& random = world_.random;
  const size_t turn = random.below(kRegionNames.size());
  Values ns = process.part.values ? process.part.values(step) : Values{};
  for (size_t i = 0; i < kRegionNames.size(); ++i) {
    const size_t region = (turn + i) % kRegionNames.size();
    const bool is_entered =
        process.part.values ? ns[region] != 0 : process.part.first_entered[region] <= step;
    if (is_entered && !process.has_region(region)) process.name_region(region);
    if (is_entered && !process.part.values) ns[region] = draw_value(region);
  }
  if (random.one_in(2'000))
    hosts_[process.host].clock.calendar_ahead += random.between(0h, 2h) - 1h;
  process.hand_in(ns);
}

// All timed processes act at the same moments, as ranks do that wait for each other.
void Application::go_on() {
  const auto& phases = scenario_.phases;
  const auto phase = std::ranges::upper_bound(phases, world_.now(), {}, &Phase::until);
  const Gait gait = phase == phases.end() ? Gait::kNoSteps : phase->gait;
  for (Process& process : processes_) act(process, gait);
  if (stopped()) return;
  world_.after(gait == Gait::kTooFast ? 1ms : world_.random.spread(2ms, 60ms), [this] { go_on(); });
}

void Application::act(Process& process, Gait gait) {
  const Time now = world_.now();
  const Part& part = process.part;
  Stride& stride = strides_[process.rank];
  const bool has_steps = gait != Gait::kNoSteps && gait != Gait::kHang && now > kAllStarted;
  const bool is_due =
      has_steps && (gait == Gait::kTooFast || now - stride.last_at >= part.step_time);
  if (is_due) {
    stride.last_at = now;
    ++stride.count;
  }
  if (process.state == State::kUnstarted && now >= part.starts_at) return process.start();
  if (!process.runs()) return;
  if (now >= part.ends_at || process.steps.size() == part.steps) return end(process);
  if (gait == Gait::kHang) return;

  Random& random = world_.random;
  if (!random.one_in(3)) process.enter(random.below(kAddedRegion));
  if (part.adds && random.one_in(3)) process.add(random.between(1us, 2ms).count());
  const bool passes_over =
      gait == Gait::kUnequal && process.rank % 2 == 1 && stride.count % kUnequalRatio != 0;
  if (is_due && part.marks_steps && !passes_over) process.end_step();
}

void Application::end(Process& process) {
  constexpr std::array kFates = {"finishes", "dies", "hangs"};
  process.meet(process.part.fate);
  world_.label_log("application");
  spdlog::info("rank {} on {} {} after {} steps", process.rank, host_name(process.host),
               kFates.at(static_cast<size_t>(process.part.fate)), process.steps.size());
  Host& host = hosts_[process.host];
  const auto has_ended = [&](uint32_t rank) { return processes_[rank].has_known_end(); };
  if (host.stay.end != Stay::End::kGivenBack || !std::ranges::all_of(host.ranks, has_ended)) return;
  world_.after(host.stay.time, [this, index = process.host] {
    hosts_[index].asked_at = world_.now();
    on_leaving(index);
  });
}

void Application::remove_host(uint32_t host) {
  world_.label_log("application");
  spdlog::info("{} has gone, with its rings", host_name(host));
  hosts_[host].left_at = world_.now();
  for (const uint32_t rank : hosts_[host].ranks) processes_[rank].vanish();
}

void Application::kill() {
  world_.label_log("application");
  spdlog::info("is killed");
  for (Process& process : processes_) {
    if (process.runs() || process.state == State::kHung) process.meet(Fate::kDies);
    process.vanish();
  }
}

std::unique_ptr<net::Node> Application::make_agent(net::Io& io, const net::Cluster& cluster,
                                                   uint32_t host) {
  const auto keep_on_disk = [this, host](const std::string& /*name*/, const std::string& segment) {
    hosts_[host].segments.push_back(segment);
  };
  return std::make_unique<tree::Agent>(io, cluster, host_name(host),
                                       std::make_unique<Finder>(*this, host), keep_on_disk);
}

std::unique_ptr<net::Node> Application::make_agent_after_reboot(net::Io& io,
                                                                const net::Cluster& cluster,
                                                                uint32_t host,
                                                                std::function<Time()> uptime) {
  struct NoRings : RingFinder {
    std::vector<std::unique_ptr<Ring>> find_new() override { return {}; }
  };
  auto agent =
      std::make_unique<tree::Agent>(io, cluster, host_name(host), std::make_unique<NoRings>());
  agent->know_uptime(std::move(uptime));
  return agent;
}

salvage::FindOnDisk Application::disk() const {
  // As in a real folder, each is found once.
  return [this, given = std::set<std::string>()](std::span<const RankRange> ranks) mutable {
    std::vector<salvage::FoundSegment> found;
    for (const Host& host : hosts_) {
      for (const std::string& bytes : host.segments) {
        const auto segment = segment::Segment::of_bytes(std::make_shared<std::string>(bytes));
        if (salvage::has_any_rank(*segment, ranks) && given.insert(bytes).second)
          found.push_back(salvage::FoundSegment::of(bytes));
      }
    }
    return found;
  };
}

std::string Application::seal_rings(uint32_t host, const segment::Origin& origin) const {
  segment::Sealer sealer(origin);
  bool has_rings = false;
  for (const uint32_t rank : hosts_[host].ranks) {
    if (hosts_[host].left_at || !processes_[rank].has_ring()) continue;
    sealer.add(*processes_[rank].open_ring());
    has_rings = true;
  }
  return has_rings ? sealer.seal() : "";
}

bool Application::stopped() const {
  return std::ranges::none_of(processes_, [](const Process& process) {
    return process.state == State::kUnstarted || process.runs();
  });
}

bool Application::has_open_ends() const {
  return std::ranges::any_of(processes_, [&](const Process& process) {
    return process.state == State::kHung || process.state == State::kLost ||
           hosts_[process.host].is_lost();
  });
}

bool Application::has_ends_without_proof() const {
  return std::ranges::any_of(processes_, [&](const Process& process) {
    const Host& host = hosts_[process.host];
    return !host.is_proven_gone() &&
           (process.state == State::kHung || process.state == State::kLost || host.is_lost());
  });
}

uint64_t Application::longest_steps() const {
  uint64_t steps = 0;
  for (const Process& process : processes_) steps = std::max(steps, process.steps.size());
  return steps;
}

}  // namespace laggard::sim
