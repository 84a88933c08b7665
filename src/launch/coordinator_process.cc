#include "launch/coordinator_process.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "analysis/report/report.h"
#include "format/file.h"
#include "format/record.h"
#include "launch/end_watch.h"
#include "launch/host/host_platform.h"
#include "launch/kept_rows.h"
#include "launch/launch_notes.h"
#include "launch/node_watch.h"
#include "launch/outcome.h"
#include "launch/process/console.h"
#include "launch/process/lifeline.h"
#include "launch/process/signals.h"
#include "launch/protocol/coordinator.h"
#include "launch/site/launchers.h"
#include "launch/site/site.h"
#include "launch/successor.h"
#include "model/text.h"
#include "net/standstill.h"
#include "query/describe.h"
#include "query/trace.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

// The answer for 100,000 ranks can take a busy host a minute. Word of the trace and its problems,
// and the hosts' leaving, wait only so long for it.
constexpr net::Time kAnswerComesFirst = 5s;
// Once the application has ended, the user is waiting.
constexpr net::Time kQuickTick = 10ms;
constexpr net::Time kLauncherExits = 3s;
// For the hosts to hear that the job is over, if there is no launcher left to tell when they have.
constexpr net::Time kHostsLeave = 300ms;
constexpr size_t kMostHostsNamed = 8;

wire::Job note_job(const TracerOptions& options, const Prepared& prepared,
                   const ProcessId& application, LaunchNotes& notes) {
  const RecordingOptions& recording = options.recording;
  wire::Launch first;
  first.set_run(prepared.cluster.run);
  first.set_identity(prepared.cluster.run_identity);
  first.set_out(prepared.out);
  first.set_folder(prepared.folder.path);
  first.set_secret_file(prepared.cluster.secret_file);
  first.set_spare_folder(spare_folder_for(options.host.rings));
  first.set_temporary_folder(recording.work_folder.empty());
  first.set_trace_mode(DEFFILEMODE & ~options.file_mask);
  tree::RunSettings settings = recording.settings;
  // Asking may be slow, so it waits until the application has started.
  const auto left = recording.has_expected_length ? std::nullopt : job_time_left();
  if (left)
    settings.expected_seconds = std::clamp<int64_t>(left->count(), 1, int64_t{365} * 24 * 3600);
  for (const std::string& flag : flags_of(settings)) first.add_settings(flag);
  wire::LaunchNote note;
  wire::Job& job = *note.mutable_job();
  job.set_address(options.host.coordinator);
  *job.mutable_first() = first;
  for (const net::Address& store : prepared.cluster.stores) job.add_stores(store);
  for (const net::Address& aggregator : prepared.cluster.aggregators)
    job.add_aggregators(aggregator);
  job.set_tile_ranks(settings.tile_ranks);
  job.set_aggregator_count(recording.aggregator_count);
  job.set_launched(options.host_launcher.empty() ? 1 : 0);
  job.set_advice_on_unheard_ranks(options.advice_on_unheard_ranks);
  for (const auto& [name, value] : environment())
    job.add_environment(format::checksum(fmt::format("{}={}", name, value)));
  job.set_pid_namespace(application.pid_namespace);
  job.set_start_ticks(application.start_ticks);
  job.set_pid(application.pid);
  if (left) job.set_seconds_left(settings.expected_seconds);
  job.set_lifeline(options.lifeline);
  job.set_on_alert(options.on_alert);
  job.set_file_mask(options.file_mask);
  notes.add(note);
  return job;
}

Arguments own_host_command(HostOptions options) {
  options.coordinators_process = getpid();
  return host_command(options);
}

class CoordinatorProcess {
 public:
  CoordinatorProcess(const TracerOptions& options, const Prepared& prepared, const JobSoFar& job,
                     LaunchNotes& notes)
      : options_(options),
        prepared_(prepared),
        folder_(prepared.folder),
        loop_(HostPlatform::loop_options(prepared.secret, options.host.coordinator)),
        platform_(loop_, "", prepared.secret, nullptr, {}),
        launcher_log_(platform_.writer().log_for(folder_.logs() / "hosts.log")),
        launchers_(
            [&options](const Arguments& hosts) {
              return hosts.empty() || !options.launcher_for ? options.host_launcher
                                                            : options.launcher_for(hosts);
            },
            own_host_command(options.host), launcher_log_),
        on_alert_(options.on_alert, options.file_mask),
        coordinator_(loop_, platform_,
                     coordinator_options(note_job(options, prepared, job.application, notes), notes,
                                         on_alert_)) {
    platform_.writer().keep_within(folder_.path);
    if (job.terminated) coordinator_.on_stop_request();
  }

  void serve(const JobSoFar& job) {
    std::optional<net::Time> ended_at;
    bool is_hopeless = false;
    const auto chores = [&] {
      for (const int number : signals_.take()) {
        if (number == SIGTERM) coordinator_.on_stop_request();
      }
      end_watch_.tend(coordinator_);
      node_watch_.tend(coordinator_, loop_.now());
      on_alert_.tend();
      if (!ended_at && job.application_has_ended()) {
        coordinator_.on_application_end();
        ended_at = loop_.now();
      }
      revive_hosts(ended_at.has_value());
      is_hopeless = is_hopeless || !hosts_may_come(ended_at.has_value());
    };
    const auto is_over = [&] { return coordinator_.over() || is_hopeless; };
    platform_.drive(coordinator_, signals_, chores, [&] { return ended_at || is_over(); });
    while (!loop_.run_until(coordinator_, is_over, kQuickTick)) {
      chores();
      platform_.tend();
    }
    on_alert_.finish();
    if (is_hopeless) return platform_.flush(coordinator_);
    if (!ended_at) say("the job has had SIGTERM, so tracing has ended, though the command goes on");
    // The user hears first, because a host that hangs is slow to leave and `run` may not wait.
    loop_.run_until(
        coordinator_, [] { return false; }, kQuickTick);
    report(coordinator_.launches());
    if (ended_at) wait_for_hosts(*ended_at);
    const std::vector<wire::Launch> launches = coordinator_.launches();
    const auto is_verified = [](const wire::Launch& launch) {
      return launch.assignment().outcome().verified();
    };
    // Otherwise some host may have yet to keep its rows, and must not die with its launcher.
    if (!std::ranges::all_of(launches, is_verified)) {
      platform_.flush(coordinator_);
    } else {
      dismiss_hosts();
      platform_.flush(coordinator_);
      if (coordinator_.host_count() > 0) shrink_folder(launches);
    }
    if (!await_answer(ended_at.value_or(loop_.now()) + kLatestRows))
      say("the job does not wait any longer for the answer; `laggard report` gives it");
    answerer_.reset();
  }

 private:
  void revive_hosts(bool application_has_ended) {
    std::optional<Arguments> missed = coordinator_.missed_hosts();
    launchers_.notice(*missed, coordinator_.misses_a_killed_host(), loop_.now());
    const bool waits_for_nodes = options_.host_launcher.later_words != nullptr &&
                                 loop_.now() - started_at_ >= kCountedHostsJoin;
    const bool any_has_joined = coordinator_.host_count() > 0;
    if ((coordinator_.absent_hosts() > 0 && coordinator_.hosts_have_joined()) ||
        (!any_has_joined && (all_have_failed_ || waits_for_nodes))) {
      missed->clear();
    } else if (missed->empty()) {
      missed.reset();
    }
    launchers_.tend(missed, application_has_ended, coordinator_.calls_for_hosts(), loop_.now());
    if (missed || !coordinator_.hosts_have_joined()) keep_secret_for_hosts();
  }

  // Only while some may want it, lest it get in the way of a command that is removing the folder.
  void keep_secret_for_hosts() {
    if (loop_.now() < next_look_at_secret_) return;
    next_look_at_secret_ = net::kNoDeadline;
    net::offload_fallible(
        loop_, [this] { restore_secret(prepared_); },
        [this](const std::string&) { next_look_at_secret_ = loop_.now() + kProbe; });
  }

  // A batch job may end as soon as `run` returns, and the hosts' memory goes with it. Elsewhere
  // they keep their rows by themselves, and are only given a moment to tell of a launch.
  void wait_for_hosts(net::Time ended_at) {
    const bool job_will_end = in_batch_job();
    const auto all_are_kept = [&] {
      return coordinator_.over() && coordinator_.has_heard_all_hosts() &&
             (!job_will_end || coordinator_.hosts_with_unsaved_rows().empty());
    };
    const auto has_time = [&] {
      return loop_.now() - ended_at <
             (job_will_end || !coordinator_.over() ? kLatestRows : kCountedHostsJoin);
    };
    const size_t reported = coordinator_.launches().size();
    const bool has_waited =
        !loop_.run_until(coordinator_, all_are_kept, kProbe) && has_time() && !late_hosts().empty();
    if (has_waited) say("waiting for the rows of {}", late_hosts());
    while (has_time() && !loop_.run_until(coordinator_, all_are_kept, kHostTick)) {
      revive_hosts(/*application_has_ended=*/true);
      platform_.tend();
    }
    if (!late_hosts().empty() && job_will_end) {
      say("the rows of {} may not be on disk, and would be lost with the job", late_hosts());
    } else if (!late_hosts().empty() && !coordinator_.has_heard_all_hosts()) {
      say("nothing was heard of {} after the command, so a launch that ran only there may have no "
          "trace",
          late_hosts());
    } else if (has_waited) {
      say("every host has answered, so the trace can be completed now");
    }
    const std::vector<wire::Launch> launches = coordinator_.launches();
    for (const wire::Launch& launch : std::span(launches).subspan(reported)) report_outcome(launch);
    if (has_waited || launches.size() > reported)  // For the last hosts to hear that it is over.
      loop_.run_until(
          coordinator_, [] { return false; }, kHostsLeave);
  }

  std::string late_hosts() const {
    std::vector<std::string> names = coordinator_.hosts_with_unsaved_rows();
    const size_t others = names.size() - std::min(names.size(), kMostHostsNamed);
    names.resize(names.size() - others);
    if (others > 0) names.push_back(fmt::format("and {} more", others));
    if (const size_t absent = coordinator_.absent_hosts(); absent > 0)
      names.push_back(fmt::format("{} host{} that never reported", absent, absent > 1 ? "s" : ""));
    return printable(fmt::format("{}", fmt::join(names, ", ")));
  }

  std::string hosts_complaint() const {
    const std::string complaint = complaint_in(launcher_log_);
    return complaint.empty() ? "" : fmt::format(" ({})", complaint);
  }

  bool hosts_may_come(bool application_has_ended) {
    const bool is_late = loop_.now() - started_at_ >= kCountedHostsJoin;
    if (coordinator_.host_count() > 0) {
      if (is_late && !std::exchange(told_of_delay_, true) && !coordinator_.has_rings()) {
        say("no process has recorded yet. If some should have by now: {}",
            options_.advice_on_unheard_ranks);
      }
      return true;
    }
    const std::string log = (folder_.logs() / "hosts.log").string();
    const std::optional<Ending> ending = launchers_.first_ending();
    const bool has_failed = ending && !ending->clean();
    if ((has_failed || is_late) && !std::exchange(tried_parts_, true))
      launchers_.add_parts(options_.launchers_of_parts);
    if (has_failed && launchers_.all_have_ended()) {
      if (!std::exchange(all_have_failed_, true) && !application_has_ended) {
        say("the agents' launcher {}: {}; trying again while the command runs",
            ending->description(), complaint_in(launcher_log_));
      }
      told_of_delay_ = true;
      if (!application_has_ended) return true;
      if (!std::exchange(had_last_try_, true)) {  // The rows are still in their rings.
        launchers_.add({options_.host_launcher});
        return true;
      }
      say("tracing has stopped, because the agents' launcher {}: {}; see {}", ending->description(),
          complaint_in(launcher_log_), log);
      return false;
    }
    if (is_late && !std::exchange(told_of_delay_, true)) {
      say("no host has reported yet{}. They must reach this one at {}, which --interface can "
          "change; see {}",
          hosts_complaint(), loop_.listening_address(), log);
    }
    return true;
  }

  // A launcher that is told to stop kills its processes outright.
  void dismiss_hosts() {
    const auto wait = [&](net::Time least, net::Time most) {
      const net::Time start = loop_.now();
      const auto is_over = [&] {
        return loop_.now() - start >= least && launchers_.all_have_ended();
      };
      while (loop_.now() - start < most && !loop_.run_until(coordinator_, is_over, kQuickTick))
        continue;
    };
    wait(launchers_.first_ending() ? kHostsLeave : net::Time::zero(), kLauncherExits);
    launchers_.terminate();
    wait(net::Time::zero(), kLauncherExits);
  }

  // As the user named it, if it is where they asked.
  fs::path shown(const fs::path& trace) const {
    const fs::path& out = options_.recording.out;
    const bool is_beside = prepared_.out.parent_path() == trace.parent_path();
    return is_beside ? out.parent_path() / trace.filename() : trace;
  }

  void report(const std::vector<wire::Launch>& launches) {
    if (coordinator_.host_count() == 0) {
      return say("the agents did not start{}, so there is no trace; see {}", hosts_complaint(),
                 folder_.logs().string());
    }
    if (launches.empty() && coordinator_.has_heard_all_hosts()) {
      say("no process recorded anything, so there is no trace; if the program ran, it must call "
          "laggard_init, or use MPI as a shared library under a launcher (give --mpi for a single "
          "process)");
    }
    // What follows matters more, so not even a crash of the analysis may end this process.
    try {
      const net::Standstill standstill;
      answerer_.emplace(Process::fork_helper([&] { answer(launches); }));
    } catch (const std::exception& error) {
      say("{}", error.what());
    }
    await_answer(loop_.now() + kAnswerComesFirst);
    for (const wire::Launch& launch : launches) report_outcome(launch);
  }

  void report_outcome(const wire::Launch& launch) const {
    if (!launch.assignment().has_outcome()) {
      return say("launch {} came too late for its trace. {}", launch.number(),
                 how_to_complete(launch, launch.out()));
    }
    const wire::Outcome& outcome = launch.assignment().outcome();
    if (!outcome.trace().empty()) {
      const fs::path trace = shown(outcome.trace());
      // A store's host may have written it, on a disk of its own.
      say("wrote {}", format::has_appeared(trace) ? describe_trace(trace) : outcome.trace());
    }
    if (outcome.verified() && launch.lasting_stores()) {
      say("the stores hold it as the run {}", launch.run());
    }
    if (!outcome.problem().empty()) say_line(outcome.problem());
  }

  // Returns whether it is over.
  bool await_answer(net::Time deadline) {
    if (!answerer_) return true;
    const auto is_over = [&] { return answerer_->poll().has_value(); };
    while (!loop_.run_until(coordinator_, is_over, kQuickTick)) {
      if (loop_.now() >= deadline) return false;
    }
    if (const Ending ending = answerer_->wait(); ending.signal != 0)
      say("the report {}; the trace is not affected", ending.description());
    answerer_.reset();
    return true;
  }

  // For the launch with the most to say, which is seldom a set-up tool or an attempt that failed.
  void answer(const std::vector<wire::Launch>& launches) const {
    std::optional<query::Trace> largest;
    std::string path;
    const auto size = [](const query::Trace& trace) {
      return trace.ranks() * (trace.steps() - query::count_steps(trace).gap);
    };
    for (const wire::Launch& launch : launches) {
      const wire::Outcome& outcome = launch.assignment().outcome();
      if (outcome.trace().empty() || !format::has_appeared(outcome.trace())) continue;
      query::Trace trace = query::Trace::open_file(outcome.trace());
      if (!largest || size(trace) >= size(*largest)) {
        largest.emplace(std::move(trace));
        path = outcome.trace();
      }
    }
    if (!largest) return;
    const std::string& advice = options_.recording.advice_on_one_step;
    if (largest->steps() <= 1 && !advice.empty()) say_line(advice);
    std::fputs(analysis::short_answer(*largest, printable(shell_line({path}))).c_str(), stderr);
  }

  // A saved window must be in two places. On one host, a second copy on the same disk adds nothing.
  void shrink_folder(const std::vector<wire::Launch>& launches) const {
    if (!options_.recording.work_folder.empty()) return;
    std::error_code ignored;
    if (launches.empty() || coordinator_.host_count() == 1 || !options_.recording.owns_stores()) {
      fs::remove_all(folder_.path, ignored);
      return;
    }
    for (const wire::Launch& launch : launches) {
      const std::string& kept = launch.assignment().outcome().kept_store();
      if (!kept.empty()) WorkFolder{launch.folder()}.keep_only_store(kept);
    }
    say("a second copy and the logs stay in {}", folder_.path.string());
  }

  const TracerOptions& options_;
  const Prepared& prepared_;
  const WorkFolder folder_;
  SignalCatcher signals_;
  net::EventLoop loop_;
  HostPlatform platform_;
  const fs::path launcher_log_;
  Launchers launchers_;
  AlertCommand on_alert_;
  Coordinator coordinator_;
  EndWatch end_watch_;
  NodeWatch node_watch_;
  std::optional<Process> answerer_;
  const net::Time started_at_ = loop_.now();
  net::Time next_look_at_secret_ = started_at_ + kProbe;
  bool told_of_delay_ = false;
  bool tried_parts_ = false;
  bool all_have_failed_ = false;  // All launchers had, at some time before any host joined.
  bool had_last_try_ = false;
};

}  // namespace

// The first needs no /proc.
bool JobSoFar::application_has_ended() const {
  return (kill(static_cast<pid_t>(application.pid), 0) != 0 && errno == ESRCH) ||
         has_ended(application);
}

// It ends without destructors, which would wait for any thread that is stuck in a disk.
void coordinate(const TracerOptions& options, const Prepared& prepared, const JobSoFar& job) {
  spdlog::set_level(spdlog::level::off);
  ignore_other_signals();
  const Lifeline lifeline(options.lifeline);
  LaunchNotes notes(kNotesOfChild);
  std::optional<CoordinatorProcess> process;
  try {
    if (notes.take_over()) process.emplace(options, prepared, job, notes).serve(job);
  } catch (const std::exception& error) {
    say("{}", error.what());
    // What worked before may work again: the last one's port may not be free just yet.
    if (job.had_coordinator && !process) _exit(1);
  }
  notes.finish();
  std::fputc(kLastByte, stderr);
  _exit(0);
}

}  // namespace laggard::launch
