#include "sim/application.h"

#include <algorithm>
#include <cstring>

#include "model/row.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

std::string make_row(RowHeader header, const std::vector<size_t>& regions, const Values& ns) {
  header.regions = regions.size();
  header.value_bytes = std::ranges::max(ns) > UINT32_MAX ? 8 : 4;
  std::string row(header.row_bytes(), '\0');
  std::memcpy(row.data(), &header, sizeof header);
  for (size_t i = 0; i < regions.size(); ++i) {
    std::memcpy(&row[sizeof header + i * header.value_bytes], &ns[regions[i]], header.value_bytes);
  }
  return row;
}

void enter_region(Process& process, size_t region) {
  process.regions.push_back(region);
  process.table += static_cast<char>(region == kWaitRegion ? RegionKind::kWait : RegionKind::kWork);
  process.table += static_cast<char>(kRegionNames[region].size());
  process.table += kRegionNames[region];
}

}  // namespace

class Application::MemoryRing : public Ring {
 public:
  MemoryRing(Application& application, uint32_t rank)
      : application_(application), rank_(rank), process_(application.processes_[rank]) {}

  RingStatus status() override {
    const Scenario& scenario = application_.scenario_;
    std::optional<LifeEnd> ending;
    if (process_.state != ProcessState::kRunning) ending = {.own_steps = process_.steps.size()};
    return {.rank = rank_,
            .ranks = scenario.ranks,
            .state = process_.state,
            .steps = process_.steps.size(),
            .capacity_rows = scenario.ring_rows,
            .patient = scenario.patient,
            .regions = process_.table,
            .ending = ending};
  }

  void follow(const Schedule& /*schedule*/, int64_t /*run_clock_ns*/) override {}

  uint64_t released() override { return process_.released; }

  void read(uint64_t first, uint64_t end, std::string& rows) override {
    require(process_.released <= first && end <= process_.steps.size(),
            "an agent read steps {} to {} of rank {}, which its ring does not hold", first, end,
            rank_);
    for (uint64_t step = first; step < end; ++step) rows += process_.steps[step].row;
  }

  void release(uint64_t step) override {
    application_.on_release(step);
    process_.released = std::max(process_.released, step);
  }

 private:
  Application& application_;
  uint32_t rank_;
  Process& process_;
};

class Application::Finder : public RingFinder {
 public:
  Finder(Application& application, uint32_t host)
      : application_(application), host_(host), found_(application.processes_.size()) {}

  std::vector<std::unique_ptr<Ring>> find_new() override {
    std::vector<std::unique_ptr<Ring>> rings;
    for (const uint32_t rank : application_.ranks_on(host_)) {
      const Process& process = application_.processes_[rank];
      if (found_[rank] || !process.started) continue;
      found_[rank] = true;
      rings.push_back(std::make_unique<MemoryRing>(application_, rank));
    }
    return rings;
  }

 private:
  Application& application_;
  uint32_t host_;
  std::vector<bool> found_;
};

Application::Application(World& world, const Scenario& scenario)
    : world_(world),
      scenario_(scenario),
      processes_(scenario.ranks),
      ranks_(scenario.hosts),
      scale_ns_(world.random.pick<int64_t>({1, 1'000, 1'000, 3'000'000})),
      levels_(world.random.pick({1, 3, 1'000, 100'000})) {
  Random& random = world.random;
  for (Process& process : processes_) {
    const auto rank = static_cast<uint32_t>(&process - processes_.data());
    process.host = scenario.ranks_in_order ? rank * scenario.hosts / scenario.ranks
                                           : random.below(scenario.hosts);
    ranks_[process.host].push_back(rank);
    process.planned_steps = scenario.steps;
    for (uint64_t& step : process.first_entered) {
      step = random.one_in(5) ? random.below(2 * scenario.steps) : 0;
    }
    world.after(random.between(0ms, 300ms), [this, &process] {
      process.started = true;
      world_.after(scenario_.step_time, [this, &process] { take_step(process); });
    });
  }
  plan_ending();
}

void Application::plan_ending() {
  Random& random = world_.random;
  if (scenario_.ending == Scenario::Ending::kAllFinish) return;
  for (int victims = scenario_.ending == Scenario::Ending::kSomeFinishEarly ? 3 : 1; victims > 0;
       --victims) {
    Process& victim = processes_[random.below(processes_.size())];
    victim.planned_steps = random.between(scenario_.steps / 2, scenario_.steps);
    if (random.one_in(10)) victim.planned_steps = 0;
    if (scenario_.ending == Scenario::Ending::kOneDies) victim.fate = ProcessState::kDied;
    if (scenario_.ending == Scenario::Ending::kOneHangs) victim.fate = ProcessState::kRunning;
  }
}

int64_t Application::draw_value(size_t region) {
  Random& random = world_.random;
  if (scenario_.noisy_waits)
    return 1'000'000 + random.below(region == kWaitRegion ? 9'000'000 : 300'000);
  const int64_t ns = scale_ns_ * (levels_ + static_cast<int64_t>(random.below(levels_)));
  return random.one_in(100) ? 3 * ns : ns;
}

bool Application::has_room(const Process& process) const {
  const auto unreleased = process.steps.begin() + std::min(process.released, process.steps.size());
  return std::count_if(unreleased, process.steps.end(), [](const Process::Step& step) {
           return !step.dropped;
         }) < scenario_.ring_rows;
}

void Application::take_step(Process& process) {
  const uint64_t number = process.steps.size();
  if (number == process.planned_steps) {
    process.state = process.fate;
    return;
  }
  Random& random = world_.random;
  world_.after(scenario_.step_time, [this, &process] { take_step(process); });
  const bool dropped = !has_room(process);
  if (dropped && scenario_.patient) return;

  const size_t turn = random.below(kRegionNames.size());
  for (size_t i = 0; i < kRegionNames.size(); ++i) {
    const size_t region = (turn + i) % kRegionNames.size();
    if (process.first_entered[region] == number) enter_region(process, region);
  }
  Process::Step& step = process.steps.emplace_back();
  for (const size_t region : process.regions) step.ns[region] = draw_value(region);
  step.ended_at = world_.now();
  step.dropped = dropped;
  deepest_backlog_ = std::max(deepest_backlog_, number + 1 - std::min(number, process.released));
  if (random.one_in(2'000)) wall_clock_ += random.between(0h, 2h) - 1h;
  if (dropped) return;
  RowHeader header{};
  header.step = number;
  header.label = label_of(number);
  header.end_unix_ns = (wall_clock_ + world_.now()).count();
  step.row = make_row(header, process.regions, step.ns);
}

std::unique_ptr<RingFinder> Application::rings_of(uint32_t host) {
  return std::make_unique<Finder>(*this, host);
}

bool Application::stopped() const {
  return std::ranges::all_of(processes_, [](const Process& process) {
    return process.started && process.steps.size() == process.planned_steps &&
           process.state == process.fate;
  });
}

uint64_t Application::longest_steps() const {
  uint64_t steps = 0;
  for (const Process& process : processes_) steps = std::max(steps, process.steps.size());
  return steps;
}

}  // namespace laggard::sim
