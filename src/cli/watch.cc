// laggard watch: follows a live run in a terminal.
#include <sys/ioctl.h>
#include <unistd.h>

#include <deque>
#include <sstream>
#include <thread>

#include "analysis/report/report.h"
#include "analysis/wording/document.h"
#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "cli/output.h"
#include "model/error.h"
#include "model/text.h"
#include "query/alerts.h"
#include "query/whereabouts.h"
#include "store/client.h"
#include "tree/census/whereabouts.h"
#include "tree/control.h"
#include "tree/schedule/pace.h"

namespace laggard::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// The root of a large run hears of new steps only every ten seconds, so a shorter pace would jump.
constexpr auto kPaceSpan = 60s;
// The report of a large run takes long, and gets no more than this share of the time.
constexpr int kTimeForEachReport = 10;
constexpr int kAlertsShown = 4;

struct Flags {
  ClusterFlags cluster;
  uint32_t seconds = 2;
};

class Watcher {
 public:
  explicit Watcher(net::Cluster cluster) : cluster_(std::move(cluster)), root_(cluster_) {}

  // Empty once the run has ended.
  std::string look() {
    const std::optional<tree::wire::Message> root = root_.ask();
    const bool stores_answer = follow_trace();
    if ((root && root->plan().ended()) || (trace_ && trace_->ended())) return "";
    if (!root && !stores_answer && !has_answered_)
      throw Error("nothing answers for the run {}", printable(cluster_.run));
    has_answered_ = true;
    std::string text =
        root ? live_text(root->status(), tree::schedule_of(root->plan().schedule()).by_clock())
             : "The run's root does not answer.\n";
    if (!answer_.empty()) text += fmt::format("\nIn the saved steps\n{}", answer_);
    return text;
  }

 private:
  bool follow_trace() try {
    if (!trace_) trace_.emplace(store::open_live_log(cluster_, cluster_.run));
    trace_->refresh();
    const Clock::time_point start = Clock::now();
    if (trace_->steps() == answered_steps_ || trace_->ended() || start < answer_due_at_)
      return true;
    answered_steps_ = trace_->steps();
    answer_ = analysis::short_answer(*trace_);
    answer_due_at_ = start + kTimeForEachReport * (Clock::now() - start);
    return true;
  } catch (const Error&) {  // The stores may be back at the next look.
    return false;
  }

  std::string pace_text(uint64_t steps, bool by_clock) {
    if (by_clock) sightings_.clear();
    if (by_clock) return "";
    if (sightings_.empty() || sightings_.back().second < steps)
      sightings_.emplace_back(Clock::now(), steps);
    while (sightings_.size() > 2 && sightings_[1].first < Clock::now() - kPaceSpan)
      sightings_.pop_front();
    // The first may have been old news.
    if (sightings_.size() < 3) return "";
    const auto& [from, first] = sightings_[1];
    const auto& [to, last] = sightings_.back();
    return fmt::format(", {} a step",
                       duration_text((to - from) / 1.0ns / static_cast<double>(last - first)));
  }

  std::string live_text(const tree::wire::Status& status, bool by_clock) {
    const tree::wire::Progress& progress = status.progress();
    const uint64_t steps = std::max(progress.recorded(), status.settled_steps());
    analysis::Section now = {
        "",
        {fmt::format("{} of {} running, {} not heard from. {}{}; {} saved, in {} of {}.",
                     count_text(progress.running()), count_text(status.header().ranks(), "process"),
                     count_text(progress.silent()), count_text(steps, by_clock ? "tick" : "step"),
                     pace_text(steps, by_clock), count_text(status.settled_steps()),
                     size_text(status.bytes()), size_text(status.header().budget_bytes()))}};
    if (const auto all = tree::whereabouts_of(progress); query::says_anything(all))
      now.lines.push_back("Now " + query::whereabouts_text(all, status.header().ranks()) + '.');

    analysis::Section alerts = {.title = "Alerts", .bullets = true};
    for (int later = status.alerts_size(); const format::Alert& alert : status.alerts()) {
      if ((--later < kAlertsShown || format::is_open(alert)) && format::fits(alert, kMaxRanks))
        alerts.lines.insert(alerts.lines.begin(), query::alert_story(alert));
    }
    if (alerts.lines.empty()) alerts = {"Alerts", {"None so far."}};
    return to_terminal(analysis::Document{printable(cluster_.run), {now, alerts}}, nullptr);
  }

  const net::Cluster cluster_;
  tree::RootContact root_;
  std::optional<query::Trace> trace_;
  bool has_answered_ = false;
  std::deque<std::pair<Clock::time_point, uint64_t>> sightings_;  // Of each new count of steps.
  std::string answer_;
  uint64_t answered_steps_ = 0;
  Clock::time_point answer_due_at_;
};

// What does not fit is left out, or the top would scroll away.
void redraw(const std::string& text) {
  winsize size{};
  const bool has_size = ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_row > 0;
  fmt::print("\033[H\033[J");
  std::istringstream lines(text);
  std::string line;
  for (int row = 1; (!has_size || row < size.ws_row) && std::getline(lines, line); ++row)
    fmt::print("{}\n", line);
}

int watch(const Flags& flags) {
  Watcher watcher(flags.cluster.cluster_with_run());
  for (std::string shown, text; !(text = watcher.look()).empty(); shown = text) {
    if (text != shown) isatty(STDOUT_FILENO) ? redraw(text) : fmt::print("{}\n", text);
    flush_stdout();
    std::this_thread::sleep_for(std::chrono::seconds(flags.seconds));
    if (flags.cluster.file_is_gone()) break;
  }
  fmt::print("The run has ended.\n");
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.cluster.add_live_run_to(app);
  add_number(app, "--seconds", 1, 86'400, flags.seconds, "Between two looks [2]");
  app.footer("Examples:\n  laggard watch .\n  laggard watch 4211873");
}

const Command kWatch(Topic::kRead, "watch", "Follow a live run and its alerts in the terminal",
                     define, watch);

}  // namespace
}  // namespace laggard::cli
