#include "tree/control.h"

#include "model/sequences.h"
#include "net/event_loop.h"
#include "tree/timing.h"
#include "tree/wire/gone.h"
#include "tree/wire/plan.h"

namespace laggard::tree {
namespace {

constexpr net::Time kTick = 10ms;
constexpr net::Time kSearchPause = 125ms;
// A host that has only just gone may have taken the root along.
constexpr net::Time kPatienceWithProof = 20s;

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
    if (!ask_.end_run() && plan_.has_tree() &&
        now - asked_at_ < (has_news() && asked_at_ < answered_at_ ? kHeartbeat : kSearchPause))
      return;
    asked_at_ = now;
    ask(plan_.wire().root());
    if (now - answered_at_ > (latest_ ? kOverdue : kLate) && now - searched_at_ > kSearchPause) {
      searched_at_ = now;
      ask(++contact_ % cluster_.aggregators.size());
    }
  }

  bool follow(const std::function<NextMove(const RunProgress&)>& decide) {
    const auto finished = [&] {
      const wire::Status& status = latest_ ? latest_->status() : wire::Status::default_instance();
      const NextMove decision = decide(
          {status.progress().recorded(), status.settled_steps(), status.bytes(), plan_.ended()});
      if (decision == NextMove::kEndRun) ask_.set_end_run(true);
      return plan_.ended() || decision == NextMove::kLeave;
    };
    loop_.run_until(*this, finished, net::Time::max());
    return plan_.ended();
  }

  std::optional<wire::Message> await_news(bool rouses) {
    ask_.set_rouses(rouses);
    latest_.reset();
    answered_at_ = loop_.now();
    const auto has_come = std::bind_front(&RootWatcher::has_news, this);
    loop_.run_until(*this, has_come, 2 * kFailure);
    // In a rest this question may be the first to miss a root, and must then outlast the failover.
    if (rouses && plan_.wire().rest().from_ns() != 0)
      loop_.run_until(*this, has_come, 2 * kFailure);
    return latest_;
  }

  Declared declare(wire::Gone gone) {
    *ask_.add_gone() = std::move(gone);
    ask_.set_rouses(true);
    declared_at_ = loop_.now();
    const auto is_taken = [this] { return latest_ && !latest_->status().gone_ranks().empty(); };
    loop_.run_until(*this, is_taken, kPatienceWithProof);
    if (!latest_) return {};
    return {true, mapped(latest_->status().gone_ranks(), [](const format::RankRange& range) {
              return RankRange{range.first(), range.count()};
            })};
  }

 private:
  bool has_news() const { return latest_ && !(ask_.rouses() && latest_->status().is_stale()); }
  void ask(uint32_t aggregator) {
    wire::Message message;
    *message.mutable_ask() = ask_;
    message.mutable_ask()->set_follows(true);
    for (wire::Gone& gone : *message.mutable_ask()->mutable_gone()) {
      if (gone.has_ago_ns()) gone.set_ago_ns(gone.ago_ns() + (loop_.now() - declared_at_).count());
    }
    post(loop_, cluster_.aggregators[aggregator], cluster_.run, plan_, std::move(message));
  }

  net::EventLoop loop_;
  net::Cluster cluster_;
  Plan plan_;
  std::optional<wire::Message> latest_;
  net::Time answered_at_, asked_at_{}, searched_at_{}, declared_at_{};
  uint32_t contact_ = 0;
  wire::Ask ask_;
};

bool watch_run(const net::Cluster& cluster,
               const std::function<NextMove(const RunProgress&)>& decide) {
  return RootWatcher(cluster).follow(decide);
}

Declared declare_gone(const net::Cluster& cluster, const std::string& host,
                      const std::vector<RankRange>& ranks, std::optional<net::Time> ago) {
  return RootWatcher(cluster).declare(word_of_gone(host, ranks, ago));
}

RootContact::RootContact(const net::Cluster& cluster)
    : watcher_(std::make_shared<RootWatcher>(cluster)) {}

std::optional<wire::Message> RootContact::ask(News news) {
  return watcher_->await_news(news == News::kFresh);
}

}  // namespace laggard::tree
