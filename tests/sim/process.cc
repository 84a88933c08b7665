#include "sim/process.h"

#include <algorithm>
#include <utility>

#include "recorder/process_ring.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

// The recorder's clock is a plain function, so what it reads is set here before each call.
struct Reading {
  int64_t ns = 0;
  int64_t calendar_ahead_ns = 0;
  std::function<void()> then;  // Runs after the next reading.
} reading;

int64_t read_clock(clockid_t clock) {
  const int64_t ns = reading.ns + (clock == CLOCK_REALTIME ? reading.calendar_ahead_ns : 0);
  if (reading.then) std::exchange(reading.then, nullptr)();
  return ns;
}

}  // namespace

int64_t HostClock::ns_at(Time time) const {
  return offset.count() + time.count() + time.count() * fast_ppm / 1'000'000;
}

Time HostClock::time_at(int64_t ns) const {
  return (Time(ns) - offset) * 1'000'000 / (1'000'000 + fast_ppm);
}

Values Truth::spent_between(int64_t from_ns, int64_t to_ns) const {
  Values ns{};
  auto call = std::prev(std::ranges::upper_bound(calls, from_ns, {}, &Call::ns));
  for (; call != calls.end() && call->ns < to_ns; ++call) {
    const int64_t left_ns = call + 1 == calls.end() ? end_ns : call[1].ns;
    ns[call->region] += std::min(left_ns, to_ns) - std::max(call->ns, from_ns);
  }
  return ns;
}

class Process::Probe : public ProcessProbe {
 public:
  explicit Probe(const Process& process) : process_(process) {}

  int64_t now_ns() override { return process_.now_ns(); }
  bool has_ended(int64_t /*within_ns*/) override {
    if (!process_.has_known_end()) alive_ns_ = now_ns();
    has_timed_ = is_timed_ && process_.has_known_end();
    if (has_timed_) alive_ns_ = process_.end_ns;
    return process_.has_known_end();
  }
  int64_t alive_ns() override { return alive_ns_; }
  void time_its_end() override {
    is_timed_ |= process_.scenario_.deaths_are_timed && !process_.has_known_end();
  }
  bool has_timed_its_end() override { return has_timed_; }
  std::optional<bool> has_failed() override {
    if (process_.way_of_end() == ProcessState::kEnded) return std::nullopt;
    return process_.state == State::kDied;
  }
  int64_t pid() override { return 0; }

 private:
  const Process& process_;
  int64_t alive_ns_ = 0;
  bool is_timed_ = false;
  bool has_timed_ = false;
};

Process::Process(World& world, const Scenario& scenario, const HostClock& clock, uint32_t rank,
                 Part part)
    : rank(rank), part(std::move(part)), clock(clock), world_(world), scenario_(scenario) {
  if (scenario.has_counts) cells_for_each_ns = (rank + 1) % 4;
  is_status_told = scenario.deaths_are_timed || rank % 2 == 0;
}

bool Process::call(const std::function<void()>& record) {
  reading.ns = last_call_ns = now_ns();
  reading.calendar_ahead_ns = clock.calendar_ahead.count();
  const uint64_t head = ring_->head;
  record();
  fullest = std::max(fullest, static_cast<double>(ring_->head - ring_->tail) /
                                  static_cast<double>(ring_->shape.ring_bytes));
  return ring_->head != head;
}

void Process::start(int64_t largest_ns) {
  Options options;
  options.rank = static_cast<int32_t>(rank);
  options.size = static_cast<int32_t>(scenario_.ranks);
  options.max_regions = kRegionNames.size() + (cells_for_each_ns != 0 ? 1 : 0);
  options.ring_bytes = laggard_ring_bytes(part.ring_rows, options.max_regions,
                                          largest_ns * std::max<int64_t>(cells_for_each_ns, 1));
  options.first_step_seconds = part.first_step_seconds;
  options.is_handle = !scenario_.is_timed();
  options.windows = options.is_handle ? Windows::kSteps : part.windows;
  options.patient = scenario_.patient;
  options.rounds_times = false;
  const RingShape shape = shape_for(options, UINT32_MAX);
  const auto memory =
      std::make_shared<std::vector<RingHeader>>(ring_file_bytes(shape) / sizeof(RingHeader) + 1);
  ring_ = {memory, memory->data()};
  state = State::kRunning;
  start_ns = now_ns();
  call([&] {
    recorder_ = Recorder::create(memory->data(), shape, options,
                                 Clock(ClockSource::kMonotonic, read_clock), 0);
  });
  if (options.is_handle) return;
  for (size_t region = 0; region < kRegionNames.size(); ++region) name_region(region);
  call([&] { recorder_->set_outside(0); });
  calls.push_back({start_ns, 0});
}

void Process::name_region(size_t region) {
  regions_.push_back(region);
  recorder_->regions().find_or_add(kRegionNames[region],
                                   region == kWaitRegion ? LAGGARD_WAIT : LAGGARD_WORK);
  if (region != kAddedRegion || cells_for_each_ns == 0) return;
  regions_.push_back(kRegionNames.size());
  recorder_->regions().find_or_add_count(kCountName);
}

// Even ranks keep theirs.
void Process::state_neighbour() {
  constexpr uint64_t kStepsBetweenRegrids = 150;
  const uint64_t regrids = rank % 2 * (steps.size() / kStepsBetweenRegrids);
  const auto other = static_cast<int>((rank + 1 + regrids) % scenario_.ranks);
  const int wait = recorder_->regions().find(kRegionNames[kWaitRegion], /*is_count=*/false);
  require(recorder_->set_neighbours(wait, &other, 1) == LAGGARD_OK, "rank {} has no room", rank);
  neighbours.insert(other);
}

void Process::hand_in(const Values& ns) {
  if (scenario_.has_partners && has_region(kWaitRegion)) state_neighbour();
  std::vector<int64_t> row;
  for (const size_t region : regions_)
    row.push_back(region < ns.size() ? ns[region] : ns[kAddedRegion] * cells_for_each_ns);
  const bool had_room = has_room();
  const bool is_in_ring = call([&] {
    recorder_->set_label(label_of(steps.size()));
    require(recorder_->step_with(row) == LAGGARD_OK, "rank {} cannot hand in a row", rank);
  });
  steps.push_back({ns, last_call_ns, world_.now(), !had_room && !is_in_ring});
}

void Process::enter(size_t region) {
  const size_t open = calls.back().region;
  if (open == 0 && region == 0) return;
  call([&] {
    if (open != 0) recorder_->end(static_cast<int>(open));
    if (region != 0) recorder_->begin(static_cast<int>(region), /*lasting=*/true);
  });
  calls.push_back({last_call_ns, region});
}

void Process::add(int64_t ns, const std::function<void()>& meanwhile) {
  additions.push_back({now_ns(), ns});
  if (meanwhile) {
    reading.then = [&] {
      meanwhile();
      reading.ns = now_ns();
      reading.calendar_ahead_ns = clock.calendar_ahead.count();
    };
  }
  const int64_t timed_ns = last_call_ns;
  call([&] { recorder_->add(static_cast<int>(kAddedRegion), ns); });
  if (cells_for_each_ns != 0) call([&] { recorder_->add_count(count(), ns * cells_for_each_ns); });
  // Without ticks this call reads no clock, so it does not show how long the process lived.
  if (part.windows == Windows::kSteps) last_call_ns = timed_ns;
}

void Process::end_step() {
  // The level is set only at regrids, but counts in each step, as does the time that mirrors it.
  constexpr uint64_t kStepsBetweenRegrids = 5;
  if (part.adds && cells_for_each_ns != 0) {
    const auto ns = static_cast<int64_t>(1000 + rank + steps.size() / kStepsBetweenRegrids);
    if (steps.size() % kStepsBetweenRegrids == 0)
      recorder_->set_count(count(), ns * cells_for_each_ns);
    additions.push_back({now_ns(), ns});
    call([&] { recorder_->add(static_cast<int>(kAddedRegion), ns); });
  }
  const bool is_in_ring = call([&] { recorder_->step(/*within=*/false); });
  steps.push_back({{}, last_call_ns, world_.now(), !is_in_ring});
}

void Process::meet(Fate fate) {
  if (fate == Fate::kHangs) {
    state = State::kHung;
    return;
  }
  if (fate == Fate::kFinishes) {
    if (scenario_.is_timed() && part.ends_with_a_call) enter(kWaitRegion);
    call([&] { recorder_->finish(); });
  }
  state = fate == Fate::kFinishes ? State::kFinished : State::kDied;
  end_ns = now_ns();
}

void Process::vanish() {
  if (has_known_end() || state == State::kLost) return;
  end_ns = now_ns();
  if (state == State::kUnstarted) {
    start_ns = last_call_ns = end_ns;
    calls.push_back({start_ns, 0});
  }
  state = State::kLost;
}

std::unique_ptr<Ring> Process::open_ring() const {
  return read_ring(ring_, ring_->shape, std::make_shared<Probe>(*this));
}

}  // namespace laggard::sim
