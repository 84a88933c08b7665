#include "sim/timed_application.h"

#include <fmt/format.h>

#include <algorithm>

#include "recorder/process_ring.h"

namespace laggard::sim {
namespace {

constexpr Time kAllStarted = 300ms;
constexpr uint32_t kRingRows = 400;
// In an unequal phase, odd ranks end one step for so many of the others'.
constexpr uint64_t kUnequalRatio = 3;

// What the recorder that is being called reads. Each host's wall clock is as wrong as its other.
int64_t callers_ns = 0;
int64_t calendars_error_ns = 0;  // That part of it is taken out again, if calendars are set.

int64_t read_clock(clockid_t clock) {
  constexpr Time kWallClockAhead = 1'800'000'000s;
  return callers_ns + (clock == CLOCK_REALTIME ? kWallClockAhead.count() - calendars_error_ns : 0);
}

}  // namespace

class TimedApplication::Probe : public ProcessProbe {
 public:
  Probe(const TimedApplication& application, const TimedProcess& process)
      : application_(application), process_(process) {}

  int64_t now_ns() override { return application_.host_ns(process_.host); }
  bool has_ended(int64_t /*within_ns*/) override {
    if (process_.state == ProcessState::kRunning) alive_ns_ = now_ns();
    has_timed_ = is_timed_ && process_.state != ProcessState::kRunning;
    if (has_timed_) alive_ns_ = process_.end_ns;
    return process_.state != ProcessState::kRunning;
  }
  int64_t alive_ns() override { return alive_ns_; }
  void time_its_end() override {
    is_timed_ |= application_.ends_can_be_timed && process_.state == ProcessState::kRunning;
  }
  bool has_timed_its_end() override { return has_timed_; }
  int64_t pid() override { return 0; }

 private:
  const TimedApplication& application_;
  const TimedProcess& process_;
  int64_t alive_ns_ = 0;
  bool is_timed_ = false;
  bool has_timed_ = false;
};

class TimedApplication::Finder : public RingFinder {
 public:
  Finder(const TimedApplication& application, uint32_t host)
      : application_(application), host_(host), found_(application.processes_.size()) {}

  std::vector<std::unique_ptr<Ring>> find_new() override {
    std::vector<std::unique_ptr<Ring>> rings;
    for (size_t rank = 0; rank < found_.size(); ++rank) {
      const TimedProcess& process = application_.processes_[rank];
      if (found_[rank] || process.host != host_ || !process.ring) continue;
      found_[rank] = true;
      rings.push_back(read_ring(process.ring, process.ring->shape,
                                std::make_shared<Probe>(application_, process)));
    }
    return rings;
  }

 private:
  const TimedApplication& application_;
  uint32_t host_;
  std::vector<bool> found_;
};

TimedApplication::TimedApplication(World& world, const Scenario& scenario)
    : world_(world),
      scenario_(scenario),
      processes_(scenario.ranks),
      fate_(world.random.one_in(4) ? ProcessState::kDied : ProcessState::kFinished) {
  using enum Pace;
  Random& random = world.random;
  for (uint32_t host = 0; host < scenario.hosts; ++host) {
    clocks_.push_back({random.between(1h, 1000h), static_cast<int64_t>(random.below(400))});
  }
  Time until = kAllStarted;
  for (uint64_t phases = random.between(1, 4); phases > 0; --phases) {
    const Pace pace = random.pick({kEqual, kEqual, kEqual, kUnequal, kNoSteps, kTooFast, kHang});
    until += pace == kTooFast ? random.between(1s, 2s) : random.between(3s, 16s);
    phases_.push_back({pace, until});
  }
  for (TimedProcess& process : processes_) {
    process.host = random.below(scenario.hosts);
    process.starts_at = random.between(0ms, kAllStarted);
    process.ends_at = random.one_in(10) ? random.between(kAllStarted, until) : until;
  }
  last_step_at_ = kAllStarted;
  go_on();
}

void TimedApplication::roughen() {
  Random& random = world_.random;
  calendars_agree_ = true;
  const Time usual_end = phases_.back().until, more = random.between(0s, 30s);
  if (random.one_in(2)) phases_.front().pace = Pace::kEqual;
  for (Phase& phase : phases_) phase.until += phase.pace == Pace::kTooFast ? 0s : more;
  std::ranges::sort(phases_, {}, &Phase::until);
  // About as long as a tail must be to become ticks.
  if (random.one_in(3))
    phases_.push_back({Pace::kNoSteps, phases_.back().until + random.between(4500ms, 7s)});
  const Time end = phases_.back().until;
  const bool has_servers = random.one_in(4), has_late = random.one_in(3);
  for (TimedProcess& process : processes_) {
    if (process.ends_at == usual_end) process.ends_at = end;
    if (&process == &processes_.front() || process.ends_at < end) continue;
    process.marks_steps = !has_servers || random.one_in(2);
    if (has_late && random.one_in(3)) process.starts_at = random.between(0s, end * 2 / 3);
  }
  if (random.one_in(6)) processes_.back().windows = Windows::kSteps;
}

bool TimedApplication::may_overlap_unseen() const {
  return !calendars_agree_ &&
         std::ranges::any_of(phases_, [](Phase phase) { return phase.pace == Pace::kUnequal; });
}

bool TimedApplication::has_late_ranks() const {
  return std::ranges::any_of(processes_,
                             [](const TimedProcess& each) { return each.starts_at > kAllStarted; });
}

int64_t TimedApplication::host_ns(uint32_t host) const {
  const int64_t ns = world_.now().count();
  return clocks_[host].offset.count() + ns + ns * clocks_[host].fast_ppm / 1'000'000;
}

Time TimedApplication::time_at(uint32_t host, int64_t ns) const {
  return (Time(ns) - clocks_[host].offset) * 1'000'000 / (1'000'000 + clocks_[host].fast_ppm);
}

void TimedApplication::go_on() {
  const Time now = world_.now();
  const auto phase = std::ranges::find_if(phases_, [&](Phase each) { return now < each.until; });
  const Pace pace = phase == phases_.end() ? Pace::kNoSteps : phase->pace;
  const bool has_steps = pace != Pace::kNoSteps && pace != Pace::kHang && now > kAllStarted;
  const bool ends_step =
      has_steps && (pace == Pace::kTooFast || now - last_step_at_ >= scenario_.step_time);
  if (ends_step) {
    last_step_at_ = now;
    ++steps_;
  }
  for (uint32_t rank = 0; rank < processes_.size(); ++rank) act(rank, pace, ends_step);
  if (stopped()) return;
  world_.after(pace == Pace::kTooFast ? 1ms : world_.random.spread(2ms, 60ms), [this] { go_on(); });
}

void TimedApplication::start(uint32_t rank) {
  TimedProcess& process = processes_[rank];
  Options options;
  options.rank = static_cast<int32_t>(rank);
  options.size = static_cast<int32_t>(processes_.size());
  options.max_regions = kTimedRegions.size();
  options.ring_bytes = laggard_ring_bytes(kRingRows, kTimedRegions.size(), 0);
  options.first_step_seconds = 3;
  options.windows = process.windows;
  const RingShape shape = shape_for(options, UINT32_MAX);
  const auto memory =
      std::make_shared<std::vector<RingHeader>>(ring_file_bytes(shape) / sizeof(RingHeader) + 1);
  process.ring = {memory, memory->data()};
  process.recorder = Recorder::create(memory->data(), shape, options,
                                      Clock(ClockSource::kMonotonic, read_clock), 0);
  for (const char* name : kTimedRegions) {
    process.recorder->regions().find_or_add(name, name == kTimedRegions.back());
  }
  process.recorder->set_outside(0);
  process.calls.push_back({callers_ns, 0});
}

void TimedApplication::enter(TimedProcess& process, size_t region) {
  const size_t open = process.calls.back().region;
  if (open != 0) process.recorder->end(static_cast<int>(open));
  if (region != 0) process.recorder->begin(static_cast<int>(region), /*lasting=*/true);
  process.calls.push_back({callers_ns, region});
}

void TimedApplication::act(uint32_t rank, Pace pace, bool ends_step) {
  TimedProcess& process = processes_[rank];
  if (process.state != ProcessState::kRunning || world_.now() < process.starts_at) return;
  callers_ns = host_ns(process.host);
  calendars_error_ns = calendars_agree_ ? clocks_[process.host].offset.count() : 0;
  if (!process.ring) return start(rank);
  if (world_.now() >= process.ends_at) {
    if (fate_ == ProcessState::kFinished) {
      enter(process, 1);  // So that the time since the last step counts.
      process.recorder->finish();
    }
    process.state = fate_;
    process.end_ns = callers_ns;
    return;
  }
  if (pace == Pace::kHang) return;
  if (!world_.random.one_in(3)) enter(process, world_.random.below(kTimedRegions.size()));
  if (ends_step && process.marks_steps &&
      (pace != Pace::kUnequal || rank % 2 == 0 || steps_ % kUnequalRatio == 0)) {
    process.recorder->step(/*within=*/false);
    process.step_ends_ns.push_back(callers_ns);
  }
}

std::unique_ptr<RingFinder> TimedApplication::rings_of(uint32_t host) {
  return std::make_unique<Finder>(*this, host);
}

bool TimedApplication::stopped() const {
  return std::ranges::none_of(
      processes_, [](const TimedProcess& each) { return each.state == ProcessState::kRunning; });
}

bool TimedApplication::only_has(Pace pace) const {
  return std::ranges::all_of(phases_, [&](Phase phase) { return phase.pace == pace; });
}

std::string TimedApplication::describe() const {
  constexpr std::array kPaces = {"equal steps", "unequal steps", "no steps", "fast steps",
                                 "a hang"};
  std::string text;
  for (const Phase& phase : phases_) {
    text += fmt::format("{} until {} ms, ", kPaces.at(static_cast<size_t>(phase.pace)),
                        phase.until / 1ms);
  }
  return text + (fate_ == ProcessState::kDied ? "and they die" : "and they finish");
}

}  // namespace laggard::sim
