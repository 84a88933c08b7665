#include "tree/control.h"

#include "net/event_loop.h"
#include "tree/timing.h"
#include "tree/wire/plan.h"

namespace laggard::tree {
namespace {

constexpr net::Time kTick = 10ms;
constexpr net::Time kSearchPause = 125ms;

}  // namespace

// Asks the root for its status again and again, and other aggregators in turn when it is silent.
class RootWatcher : public net::Node {
 public:
  explicit RootWatcher(const net::Cluster& cluster)
      : loop_({.secret = net::read_secret_file(cluster.secret_file), .listen = {}, .tick = kTick}),
        cluster_(cluster),
        plan_(cluster.aggregators.size()),
        answered_at_(loop_.now()) {}

  void on_message(const net::Address&, net::Service service, std::string_view bytes) override {
    auto message = open_message(service, bytes, cluster_.run);
    if (!message) return;
    if (plan_.learn(message->plan()).addresses) plan_.relocate(cluster_);
    if (message->has_status() && plan_.wire().epoch() == message->plan().epoch()) {
      answered_at_ = loop_.now();
      latest_ = std::move(message);
    }
  }

  void on_tick() override {
    const net::Time now = loop_.now();
    if (!ending_ && plan_.has_tree() &&
        now - asked_at_ < (has_news() && asked_at_ < answered_at_ ? kHeartbeat : kSearchPause))
      return;
    asked_at_ = now;
    ask(plan_.wire().root());
    if (now - answered_at_ > (latest_ ? kOverdue : kLate) && now - searched_at_ > kSearchPause) {
      searched_at_ = now;
      ask(++contact_ % cluster_.aggregators.size());
    }
  }

  bool wait_until(const std::function<bool()>& finished, net::Time timeout) {
    return loop_.run_until(*this, finished, timeout);
  }
  void forget(bool rouses) {
    rouses_ = rouses;
    latest_.reset();
    answered_at_ = loop_.now();
  }
  bool has_news() const { return latest_ && !(rouses_ && latest_->status().is_stale()); }
  void end_run() { ending_ = true; }
  bool ended() const { return plan_.ended(); }
  const std::optional<wire::Message>& latest() const { return latest_; }

 private:
  void ask(uint32_t aggregator) {
    wire::Message message;
    message.mutable_ask()->set_end_run(ending_);
    message.mutable_ask()->set_follows(true);
    message.mutable_ask()->set_rouses(rouses_);
    post(loop_, cluster_.aggregators[aggregator], cluster_.run, plan_, std::move(message));
  }

  net::EventLoop loop_;
  net::Cluster cluster_;
  Plan plan_;
  std::optional<wire::Message> latest_;
  net::Time answered_at_, asked_at_{}, searched_at_{};
  uint32_t contact_ = 0;
  bool ending_ = false;
  bool rouses_ = false;
};

bool watch_run(const net::Cluster& cluster,
               const std::function<NextMove(const RunProgress&)>& decide) {
  RootWatcher watcher(cluster);
  RunProgress progress;
  const auto finished = [&] {
    if (const auto& latest = watcher.latest()) {
      const wire::Status& status = latest->status();
      progress = {status.progress().recorded(), status.settled_steps(), status.bytes()};
    }
    progress.ended = watcher.ended();
    const NextMove decision = decide(progress);
    if (decision == NextMove::kEndRun) watcher.end_run();
    return progress.ended || decision == NextMove::kLeave;
  };
  watcher.wait_until(finished, net::Time::max());
  return progress.ended;
}

RootContact::RootContact(const net::Cluster& cluster)
    : watcher_(std::make_shared<RootWatcher>(cluster)) {}

std::optional<wire::Message> RootContact::ask(News news) {
  watcher_->forget(news == News::kFresh);
  watcher_->wait_until([&] { return watcher_->has_news(); }, 2 * kFailure);
  return watcher_->latest();
}

}  // namespace laggard::tree
