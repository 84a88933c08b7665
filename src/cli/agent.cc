#include "agent/agent.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <boost/asio/ip/host_name.hpp>
#include <fstream>

#include "agent/death_witness.h"
#include "cli/cluster_flags.h"
#include "cli/command.h"
#include "cli/freed_memory.h"
#include "launch/process/process.h"
#include "launch/process/signals.h"
#include "model/error.h"
#include "net/event_loop.h"
#include "paths/named_rings.h"
#include "recorder/mapped_ring.h"
#include "salvage/in_child.h"
#include "salvage/seal_host.h"
#include "store/client.h"
#include "store/remains.h"
#include "tree/wire/gone.h"

namespace laggard::cli {
namespace {

struct Flags {
  ClusterFlags cluster;
  std::filesystem::path rings;
  std::filesystem::path rows;
  std::string host;
  std::filesystem::path rank_hosts;
  uint64_t poll_ms = 100;
};

std::atomic<int> writes_under_way = 0;
struct WriteUnderWay {
  WriteUnderWay() { ++writes_under_way; }
  ~WriteUnderWay() { --writes_under_way; }
};

tree::KeepOnDisk keeper_for(const net::Cluster& cluster, const Flags& flags) {
  const std::filesystem::path folder =
      std::filesystem::absolute(flags.rows.empty() ? usual_rows_folder(cluster) : flags.rows);
  return [folder](const std::string& name, const std::string& segment) {
    const WriteUnderWay under_way;
    salvage::do_in_lasting_child([&] {
      salvage::make_lasting_folders(folder);
      salvage::write_segment_file(folder, name, segment);
    });
    spdlog::warn(
        "two stores did not take the last rows, so they are in {}; the aggregators read them "
        "if that is their --rows too, and else give that folder to `laggard close --rows`",
        folder.string());
  };
}

// An agent that missed the run's end finds no aggregator left to tell it, so it asks the stores:
// ever more rarely, since in an outage thousands of agents do so.
class EndAwareAgent final : public tree::Agent {
 public:
  EndAwareAgent(net::EventLoop& io, const net::Cluster& cluster, const Flags& flags)
      : Agent(io, cluster, flags.host.empty() ? boost::asio::ip::host_name() : flags.host,
              paths::with_named_code(watch_ring_folder(flags.rings), flags.rings),
              keeper_for(cluster, flags)),
        io_(io),
        cluster_(cluster) {
    if (cluster.supervisor.empty()) return;
    signals_.emplace().note_suspensions();
    io.wake_on(launch::SignalCatcher::kEcho);
  }

  net::Time idle_until() const override {
    return is_being_suspended() ? net::kAtOnce : Agent::idle_until();
  }

  void on_tick() override {
    if (is_being_suspended()) {
      signals_->take();
      expect_suspension();
    }
    if (*answer_ == Answer::kEndedWithoutRows) hear_of_end_without_rows();
    Agent::on_tick();
    if (unanswered_for() < kFirstQuestion) next_question_ = kFirstQuestion;
    if (unanswered_for() < next_question_) return;
    next_question_ =
        unanswered_for() + std::min<net::Time>(unanswered_for(), std::chrono::minutes(5));
    const auto ask = [cluster = cluster_, answer = answer_] {
      const store::RunListing run = store::look_up_run(cluster, cluster.run);
      if (run.is_removed) *answer = Answer::kEnded;
      if (!run.ended) return;
      const auto has_lack = [&] {
        const auto last = store::open_live_log(cluster, cluster.run)->heads(run.records - 1);
        return store::wants_later_rows(store::manifest_of(last.at(0), cluster.run).end());
      };
      *answer =
          cluster.supervisor.empty() && has_lack() ? Answer::kEndedWithoutRows : Answer::kEnded;
    };
    net::offload_fallible(io_, ask, [](const std::string& failure) {
      if (!failure.empty()) spdlog::warn("cannot ask the stores: {}", failure);
    });
  }

  // They are its supervisor, and that one's children.
  net::Time time_of_other_roles() const override {
    if (cluster_.supervisor.empty()) return {};
    net::Time total{};
    std::ifstream roles(fmt::format("/proc/{0}/task/{0}/children", getppid()));
    for (pid_t process = getppid(); roles; roles >> process) {
      clockid_t clock{};
      timespec used{};
      if (process != getpid() && clock_getcpuclockid(process, &clock) == 0)
        clock_gettime(clock, &used);
      total += std::chrono::seconds(used.tv_sec) + net::Time(used.tv_nsec);
    }
    return total;
  }

  bool done() const override { return *answer_ == Answer::kEnded || Agent::done(); }
  bool has_failed() const { return *answer_ != Answer::kEnded && leaves_rows_at_risk(); }
  bool is_local(const net::Address& aggregator) const override { return io_.is_local(aggregator); }

 private:
  enum class Answer { kOpen, kEnded, kEndedWithoutRows };
  static constexpr net::Time kFirstQuestion = std::chrono::seconds(8);

  // Its supervisor has blocked all other signals.
  bool is_being_suspended() const { return signals_ && signals_->has_news(); }

  net::EventLoop& io_;
  const net::Cluster& cluster_;
  std::optional<launch::SignalCatcher> signals_;
  net::Time next_question_ = kFirstQuestion;
  const std::shared_ptr<std::atomic<Answer>> answer_ = std::make_shared<std::atomic<Answer>>();
};

// A supervisor is a witness itself.
std::optional<launch::Process> start_witness(const net::Cluster& cluster, const Flags& flags) try {
  if (!cluster.supervisor.empty()) return std::nullopt;
  return launch::Process::fork_detached(
      [&, agent = getpid()] { tree::witness_deaths(flags.rings, agent); });
} catch (const Error& error) {
  spdlog::warn("a death will cost ticks if this agent is away then: {}", error.what());
  return std::nullopt;
}

int run_agent(const Flags& flags) {
  keep_freed_memory(16 << 20);    // A few messages.
  net::allow_many_descriptors();  // Each thread of each rank has a sampler.
  const net::Cluster cluster = flags.cluster.cluster_with_run();
  std::optional<launch::Process> witness = start_witness(cluster, flags);
  net::EventLoop loop({.secret = net::read_secret_file(cluster.secret_file),
                       .listen = {},
                       .tick = std::chrono::milliseconds(flags.poll_ms)});
  EndAwareAgent agent(loop, cluster, flags);
  agent.keep_roll_in(flags.rings);
  agent.know_uptime(tree::own_uptime);
  std::ifstream rank_hosts(flags.rank_hosts);
  for (std::string rank, host;
       std::getline(rank_hosts, rank, ' ') && std::getline(rank_hosts, host);) {
    agent.set_host_of(std::stoul(rank), host);
  }
  loop.serve(agent);
  if (agent.has_run_ended() && !agent.has_failed()) {
    forsake_rings(flags.rings);
    if (cluster.supervisor.empty()) free_outside_rings(flags.rings);  // Nobody else would.
  }
  if (witness && !agent.has_run_ended()) witness->let_go();
  if (agent.has_failed()) {
    fmt::print(
        stderr,
        "laggard: some rows are neither on two stores nor on disk, but only in {}; start an agent "
        "again before this host goes\n",
        flags.rings.string());
  }
  const int status = agent.has_failed() ? 1 : 0;
  if (writes_under_way > 0) _exit(status);  // The loop would wait for them.
  return status;
}

void define(CLI::App& app, Flags& flags) {
  add_value(app, "--rings", "DIR", flags.rings, "The folder that recorders find in LAGGARD_RINGS")
      ->required();
  add_value(app, "--rows", "DIR", flags.rows,
            "For rows that the stores do not take before it stops [RUN.rows, by the cluster file]");
  add_value(app, "--host", "NAME", flags.host, "This host's name in the trace");
  app.add_option("--rank-hosts", flags.rank_hosts, "From replay: lines of a rank and its host")
      ->check(CLI::ExistingFile)
      ->group("");
  add_number(app, "--poll-ms,--sip-ms", 1, 1000, flags.poll_ms,
             "Between looks at the rings, when the beat is not enough [100]");
  flags.cluster.add_to(app);
  app.footer("Example:\n  laggard agent --cluster cluster.json --rings /dev/shm/laggard-run7");
}

const Command kAgent(Topic::kOperate, "agent", "Send one host's rows to the aggregators", define,
                     run_agent);

}  // namespace
}  // namespace laggard::cli
