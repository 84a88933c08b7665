#include "launch/playback/simulation.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <optional>
#include <thread>

#include "laggard/laggard.h"
#include "launch/ending.h"
#include "launch/host/ring_folder.h"
#include "launch/playback/early_check.h"
#include "launch/playback/producers.h"
#include "launch/process/console.h"
#include "launch/process/signals.h"
#include "launch/protocol/layout.h"
#include "model/error.h"
#include "salvage/completion.h"
#include "salvage/wholeness.h"
#include "simulate/hosts.h"
#include "store/client.h"
#include "store/protocol.h"
#include "tree/control.h"
#include "tree/schedule/block_lengths.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr uint64_t kPatientRingRows = 3 * kBlockSteps;
constexpr uint64_t kPacedRingRows = 1024;
constexpr uint64_t kUsualRingMemory = uint64_t{8} << 30;
constexpr uint64_t kRingOverheadBytes = 8192;
// A smaller block takes longer to fetch from the stores than to verify.
constexpr uint64_t kLeastValuesToCheckEarly = 16384;
// Of an agent that stands in for the hosts of a replay. Its slabs are then full.
constexpr uint32_t kRanksOfAStandIn = 512;

constexpr auto kPatienceWithFailure = 15s;
constexpr auto kShortPatience = 3s;
constexpr uint64_t kMostPollsPerSecond = 20'000;
constexpr uint64_t kMostRingLooksPerSecond = 2'000'000;
constexpr auto kPoll = 10ms;
constexpr auto kNoticeableLateness = 100ms;

// The root goes by the pace, which rows that wait for room do not have. So these get the blocks
// that their run would have had, and a file's the smallest.
SimulationOptions with_block_steps(const Source& source, SimulationOptions options) {
  tree::RunSettings& settings = options.recording.settings;
  const Seconds step =
      std::max<Seconds>(net::Time(source.step_ns),
                        Seconds(options.steps_per_second > 0 ? 1 / options.steps_per_second : 0));
  if (settings.block_steps == 0 && source.ranks() >= settings.least_ranks_for_long_blocks &&
      options.ring_rows == 0 && step * kMaxBlockWindows <= tree::kLongBlockTime)
    settings.block_steps = kMaxBlockWindows;
  return options;
}

uint64_t choose_ring_bytes(const Source& source, const SimulationOptions& options) {
  const auto bytes_for = [&](uint64_t rows) {
    return laggard_ring_bytes(rows, source.row_values(), source.largest_value());
  };
  if (options.ring_rows != 0) return bytes_for(options.ring_rows);
  const uint64_t affordable = kUsualRingMemory / options.ranks.count / bytes_for(1);
  uint64_t rows = options.steps_per_second == 0
                      ? kPatientRingRows
                      : std::clamp(affordable, kPatientRingRows, kPacedRingRows);
  // Rows that wait for room get long blocks too once the budget is short.
  const tree::RunSettings& settings = options.recording.settings;
  const uint64_t spare =
      fs::space(kSharedMemory).available / 2 / options.ranks.count / bytes_for(1);
  if (settings.block_steps > kBlockSteps) {
    rows = std::max(rows, std::min<uint64_t>(2 * settings.block_steps, spare));
  } else if (settings.block_steps == 0 && source.ranks() >= settings.least_ranks_for_long_blocks) {
    rows = std::max(rows, std::min({uint64_t{2} * kMaxBlockWindows, spare, affordable}));
  }
  // A window lies in the rings until it is saved, and one takes about this much at the worst.
  const uint64_t window_bytes = 512 + source.row_values() * (64 + source.ranks());
  const uint64_t window_steps =
      source.steps() / (options.recording.settings.budget_bytes / window_bytes + 1);
  rows = std::max(rows,
                  std::min({4 * window_steps, uint64_t{2} * kMaxWideBlockSteps, affordable / 4}));
  // A block has at most half a ring, so leave room even in a short run.
  return bytes_for(std::min(rows, 2 * source.steps() + 16));
}

// An agent takes as long to start and connect as to send 100,000 rows.
bool agents_stand_in(const SimulationOptions& options) {
  return options.recording.can_be_repeated && options.rings.empty() && !options.hosts.names.empty();
}

query::Hosts choose_agents(const SimulationOptions& options) {
  if (!agents_stand_in(options)) return options.hosts;
  const auto ranks = static_cast<uint32_t>(options.hosts.of_rank.size());
  const uint32_t count =
      std::min(simulate::HostLayout::usual_count(ranks), (ranks - 1) / kRanksOfAStandIn + 1);
  return simulate::HostLayout(ranks, count, /*uneven=*/false).named();
}

void check_shared_memory(uint64_t ring_bytes, uint32_t ranks) {
  const uint64_t needed = (ring_bytes + kRingOverheadBytes) * ranks;
  const uint64_t free = fs::space(kSharedMemory).available;
  if (needed <= free) return;
  throw Error(
      "the rings of {} ranks need {} MB, but {} has {} MB free; lower --ring-rows or the ranks",
      ranks, needed / 1'000'000, kSharedMemory, free / 1'000'000);
}

// Its rows can be made again, so it goes however the simulation ends.
struct ScratchRings : RingFolder {
  using RingFolder::RingFolder;
  ~ScratchRings() { finish(); }
};

class Simulation {
 public:
  Simulation(const Source& source, const SimulationOptions& options)
      : source_(source),
        options_(options),
        agents_(choose_agents(options)),
        ring_bytes_(choose_ring_bytes(source, options)) {
    if (options.rings.empty()) {
      check_shared_memory(ring_bytes_, options.ranks.count);
      const fs::path& path = own_rings_.emplace(RingFolder::fresh_path()).path();
      sweeper_.emplace(Process::fork_detached([&] {
        block_all_signals();
        const ScratchRings swept(path);  // Waits until this process is gone, even if it is killed.
      }));
    }
    if (!own_rings_ && !options.wait_for_end) return;
    RecordingOptions recording = options.recording;
    claim_run(recording, /*must_record=*/false);
    recording_.emplace(recording, follows_run() ? Upkeep::kAlways : Upkeep::kUntilDone);
  }

  Simulated run() {
    if (recording_)
      recording_->start_here(aggregator_count(), flags_of(options_.recording.settings));
    if (own_rings_) start_agents();
    start_producers();
    if (!recording_) {
      while (tend() && playing()) std::this_thread::sleep_for(kPoll);
    } else if (follows_run()) {
      follow_run();
    } else {
      wait_for_agents();
    }
    report_lateness();
    return {status_, recording_ ? recording_->cluster() : net::Cluster{}, verified_};
  }

 private:
  bool patient() const { return options_.steps_per_second == 0; }
  // Those that run a block ahead can use the cores that the aggregators' waves leave idle.
  Priority senders_priority() const { return patient() ? Priority::kGivesWay : Priority::kUsual; }
  bool follows_run() const {
    return options_.wait_for_end || (own_rings_ && options_.recording.owns_aggregators());
  }

  uint32_t aggregator_count() const {
    const Tiling tiling = choose_tiling(source_.ranks(), options_.recording.settings.tile_ranks, 0);
    const uint32_t tiles = tiling.tiles();
    // A second one would only stand by, and a rank that waits for room loses nothing in a restart.
    if (tiles == 1 && patient()) return 1;
    const uint32_t for_speed = std::min(tiles, patient() ? usable_cores() / 2 : 3);
    const uint32_t usual = std::max(aggregators_for(tiling.weighted_tiles()), for_speed);
    const uint64_t steps =
        std::min<uint64_t>(options_.recording.settings.block_steps, source_.steps());
    tree::AggregatorLoad load{(tiles + usual - 1) / usual, tiling.tile_ranks,
                              sizeof(uint32_t) * source_.row_values()};
    while (load.tiles > 1 && load.most_steps() < steps) --load.tiles;
    return std::max(usual, (tiles + load.tiles - 1) / load.tiles);
  }

  fs::path ring_folder(uint32_t rank) const {
    const fs::path& top = own_rings_ ? own_rings_->path() : options_.rings;
    return agents_.names.empty() ? top : top / agents_.name_of(rank);
  }

  // Often enough for the pace, but so that thousands of agents do not spend the cores on waking up.
  std::chrono::milliseconds poll_interval() const {
    const bool hurried = patient() || options_.steps_per_second > 10;
    const uint64_t hosts = std::max<size_t>(agents_.names.size(), 1);
    const uint64_t hosts_here = hosts * options_.ranks.count / source_.ranks();
    const auto for_rings = std::min<std::chrono::milliseconds>(
        options_.ranks.count * 1000ms / kMostRingLooksPerSecond, 100ms);
    return std::clamp<std::chrono::milliseconds>(hosts_here * 1000ms / kMostPollsPerSecond,
                                                 hurried ? std::max(5ms, for_rings) : 100ms, 1s);
  }

  void start_agents() {
    const Arguments flags = {"--poll-ms", std::to_string(poll_interval().count())};
    if (agents_.names.empty()) {
      return recording_->start_agent(options_.host, ring_folder(0), flags, senders_priority());
    }
    std::map<uint32_t, std::vector<uint32_t>> ranks_of;
    for (uint32_t rank = options_.ranks.first; rank < options_.ranks.end(); ++rank) {
      ranks_of[agents_.of_rank[rank]].push_back(rank);
    }
    for (const auto& [agent, ranks] : ranks_of) {
      recording_->start_agent(agents_.names[agent], ring_folder(ranks.front()),
                              join(flags, host_flags(ranks)), senders_priority());
    }
  }

  Arguments host_flags(std::span<const uint32_t> ranks) const {
    if (!agents_stand_in(options_)) return {};
    const fs::path path = ring_folder(ranks.front()) += ".hosts";
    std::ofstream file(path);
    for (const uint32_t rank : ranks) file << rank << ' ' << options_.hosts.name_of(rank) << '\n';
    if (!file.flush()) throw Error("cannot write {}", path.string());
    return {"--rank-hosts", path};
  }

  void start_producers() {
    std::optional<simulate::StartTime> start;
    if (options_.start_unix_seconds > 0) {
      start.emplace(std::chrono::duration_cast<simulate::StartTime::duration>(
          Seconds(options_.start_unix_seconds)));
    }
    const auto folder = [this](uint32_t rank) { return ring_folder(rank); };
    producers_.emplace(source_, options_.ranks,
                       simulate::Production{options_.steps_per_second, ring_bytes_, folder}, start,
                       senders_priority());
  }

  bool playing() { return producers_->poll() == Producers::State::kPlaying; }

  void stop(int status) {
    if (status_ != 0) return;
    status_ = status;
    producers_->interrupt();
    stall_.restart();
  }

  // Returns whether there is any point in waiting longer.
  bool tend() {
    if (recording_) recording_->tend();
    for (const int number : signals_.take()) {
      // A signal that is sent to the whole group and then passed on as well arrives twice.
      if (status_ != 0 && stall_.stalled_for() > 500ms) return false;
      if (status_ == 0) say("stopping; saving the steps so far");
      stop(Ending{.signal = number}.shell_status());
    }
    if (producers_->poll() == Producers::State::kFailed) stop(1);
    if (stall_.stalled_for() < kPatienceWithFailure) return true;
    return status_ == 0 && !(recording_ && (recording_->roles().failing() || own_disks_fail()));
  }

  // Two of the three are needed, and nobody else will make room on them.
  bool own_disks_fail() {
    if (!options_.recording.owns_stores() || StallClock::Clock::now() < next_disk_check_)
      return false;
    next_disk_check_ = StallClock::Clock::now() + kShortPatience;
    std::vector<std::string> problems;
    for (const store::StoreHealth& health : store::check_health(recording_->cluster()).stores) {
      const bool answers = health.state != store::StoreHealth::State::kUnreachable;
      if (answers && !health.problem.empty() && !health.problem.starts_with(store::kAwaitsPeers)) {
        problems.push_back(health.problem);
      }
    }
    if (problems.size() >= 2) say("the stores cannot save: {}", problems.front());
    return problems.size() >= 2;
  }

  // A paced run should have the machine as a real one would.
  bool is_checked_early() const {
    return options_.will_be_verified && patient() &&
           source_.ranks() * source_.regions().size() >= kLeastValuesToCheckEarly;
  }

  void follow_run() {
    std::optional<EarlyCheck> early_check;
    if (is_checked_early()) early_check.emplace(source_, recording_->cluster());
    std::optional<Progress> shown(std::in_place, "played", source_.steps());
    const auto decide = [&](const tree::RunProgress& news) {
      stall_.note(news);
      shown->update(std::max(news.recorded_steps, news.settled_steps));
      if (!tend()) return tree::NextMove::kLeave;
      return status_ == 0 ? tree::NextMove::kGoOn : tree::NextMove::kEndRun;
    };
    const bool ended = wait_for_end(recording_->cluster(), decide, [&] { return !playing(); });
    shown.reset();
    if (early_check) verified_ = early_check->stop();
    if (!ended) stop(1);
    if (status_ == 0) wait_for_last_step();
    save(ended);
  }

  void save(bool ended) {
    if (!ended) say("the run did not end by itself; closing it after its last saved window");
    try {
      recording_->save(ended);
    } catch (const std::exception& error) {
      const bool has_file = write_what_can_be_read();
      throw Error("could not {} the trace: {}\n{}", has_file ? "complete" : "write", error.what(),
                  recording_->keep_for_recovery());
    }
    const RecordingOptions& options = options_.recording;
    if (!options.out.empty()) say("wrote {}", describe_trace(options.out));
    if (!options.owns_stores()) say("the stores hold it as the run {}", recording_->cluster().run);
  }

  // Long-lived stores that take no end may still serve the windows before it.
  bool write_what_can_be_read() const {
    const RecordingOptions& options = options_.recording;
    if (options.owns_stores() || options.out.empty()) return false;
    salvage::Completion completion;
    completion.cluster = recording_->cluster();
    completion.run = completion.cluster->run;
    completion.identity = completion.cluster->run_identity;
    completion.out = options.out;
    try {
      for (const std::string& doubt :
           salvage::doubts_about(salvage::complete_run(completion, {}).end))
        say_line(doubt);
    } catch (const Error&) {
      return false;
    }
    say("wrote {}", describe_trace(options.out));
    return true;
  }

  // Agents exit once the whole run has ended, and until then they may have to send rows again.
  void wait_for_agents() {
    while (!recording_->roles().all_finished()) {
      if (!tend() || (status_ != 0 && stall_.stalled_for() > kShortPatience)) return stop(1);
      std::this_thread::sleep_for(kPoll);
    }
    wait_for_last_step();
  }

  // The run has ended, so producers have only to exit, unless someone ended it early.
  void wait_for_last_step() {
    const auto deadline = StallClock::Clock::now() + kPatienceWithFailure;
    while (playing() && StallClock::Clock::now() < deadline) std::this_thread::sleep_for(1ms);
    if (producers_->poll() == Producers::State::kFinished) return;
    if (status_ == 0) say("the run ended before its last step");
    stop(1);
  }

  void report_lateness() const {
    const auto late = producers_->worst_lateness();
    if (late < kNoticeableLateness || Seconds(late).count() * options_.steps_per_second < 1) return;
    say("the simulated processes fell behind their pace by up to {:.1f} s", Seconds(late).count());
  }

  const Source& source_;
  const SimulationOptions& options_;
  query::Hosts agents_;  // Named like hosts, which they are unless they stand in for them.
  uint64_t ring_bytes_;
  SignalCatcher signals_;
  std::optional<ScratchRings> own_rings_;
  std::optional<Process> sweeper_;
  std::optional<Recording> recording_;
  std::optional<Producers> producers_;
  StallClock stall_;
  StallClock::Clock::time_point next_disk_check_;
  simulate::Verified verified_;
  int status_ = 0;
};

}  // namespace

Simulated run_simulation(const Source& source, const SimulationOptions& options) {
  return Simulation(source, with_block_steps(source, options)).run();
}

}  // namespace laggard::launch
