#include "salvage/salvage.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <map>
#include <utility>

#include "model/sequences.h"
#include "salvage/heard_segment.h"
#include "salvage/in_child.h"
#include "salvage/placing.h"
#include "salvage/sealed_rows.h"
#include "salvage/settings.h"
#include "store/continued_log.h"
#include "store/protocol.h"
#include "store/remains.h"
#include "tree/root/root.h"

namespace laggard::salvage {
namespace {

namespace wire = tree::wire;
using namespace std::chrono_literals;

// The root's patience is far shorter than so many heartbeats, so after these it is stuck.
constexpr int kMostIdleHeartbeats = 600;
// Within so many it has stopped waiting for the hosts that are proven gone.
constexpr int kHeartbeatsForProofs = 2 * tree::kStall / tree::kHeartbeat;

// The root gives up on rows as time passes. So its time stands still while anything else can
// happen, however long that takes.
class StillTime final : public net::Io {
 public:
  net::Time now() override { return now_; }
  uint64_t random() override { return 0; }
  void send(const net::Address&, net::Service, net::Bytes) override {}
  void offload(std::function<void()>, std::function<void()>) override {}

  void pass(net::Time time) { now_ += time; }

 private:
  net::Time now_ = 1h;
};

// With threads of its own, since a forked child has lost those of any pool.
void on_all_cores(auto& items, const auto& work) {
  std::vector<decltype(&*items.begin())> all;
  all.reserve(items.size());
  for (auto& item : items) all.push_back(&item);
  std::atomic<size_t> next = 0;
  const auto take_turns = [&] {
    for (size_t place = next++; place < all.size(); place = next++) work(*all[place]);
  };
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < std::min<size_t>(all.size(), CPU_COUNT(&cores)))
    helpers.push_back(std::async(take_turns));
  take_turns();
  for (std::future<void>& helper : helpers) helper.get();
}

// One aggregator that has every node of the tree, and is its root.
class Tree final : tree::Outbox {
 public:
  Tree(const KeptRows& rows, store::LogWriter& log, tree::CrashGuard* guard = nullptr)
      : log_(log),
        guard_(guard),
        ranks_(rows.ranks()),
        may_go_on_(may_go_on(rows)),
        heard_(rows.heard_segments()),
        job_(rows.job_in(log)) {
    cluster_.aggregators = {kSalvagingAggregator};
    cluster_.run = rows.run();
    cluster_.run_identity = rows.identity();
    if (log.last_saved() && !log.first_saved()) throw Stuck("the run's first record is lost");
    if (cluster_.run_identity.empty() && log.first_saved())
      cluster_.run_identity =
          store::manifest_of(*log.first_saved(), rows.run()).header().identity();
    tree::RunSettings settings = settings_of(rows.settings());
    settings.least_resting_ranks = UINT32_MAX;
    root_ = std::make_shared<tree::Root>(time_, static_cast<Outbox&>(*this), log, timeout_,
                                         cluster_, settings, 0, plan_, /*follows_rival=*/false);
    if (const auto footing = choose_footing(rows)) root_->propose_footing(*footing);
    rings_ = open_rings(rows, root_->footing().value_or(segment::plain_calendars()));
    plan_.clock().hear(kRunClockOriginNs, time_.now());
    for (const segment::SegmentRing& ring : rings_) plan_.clock().hear(ring.last_ns(), time_.now());
    sealed_ns_ = plan_.clock().ns_at(time_.now());
    wire::HeartbeatReply reply;
    reply.set_ranks(ranks_);
    root_->take_reply(reply);
  }

  bool hears_all_ranks() {
    follow_root();
    if (!plan_.has_tree()) return rings_.size() >= ranks_;
    give_rows(/*only_names=*/true);
    beat();
    if (!root_->misses_ranks()) return true;
    return std::ranges::all_of(indexes(ranks_), [&](uint32_t rank) {
      const tree::HeardProcess& process = *nodes_.process_of(rank);
      return !process.owes_rows() || process.is_in_touch(time_.now()) ||
             job_.is_lost(rank, process.host ? *process.host : "");
    });
  }

  void run() {
    for (int idle = 0; settle(), !plan_.ended(); give_rows(), beat()) {
      const std::pair place(plan_.wire().version(), records());
      idle = std::exchange(place_, place) == place ? idle + 1 : 0;
      if (idle == kMostIdleHeartbeats)
        throw Stuck("saving the kept rows came to a halt at step {}", plan_.released());
      if (idle == 0) continue;
      if (idle < kHeartbeatsForProofs && offer_proofs()) {
        time_.pass(tree::kHeartbeat);
        continue;
      }
      if (may_go_on_) {  // The whole steps get a record apart from any gap.
        wire::HeartbeatReply flush;
        flush.set_flush_through(nodes_.recorded_steps());
        flush.set_flush_asked_ns(plan_.clock().ns_at(time_.now()));
        root_->take_reply(flush);
      }
      // Nothing more will come of the ranks that have no segment, or still ran when it was made.
      wire::Ask end;
      end.set_end_run(true);
      root_->take_request(end);
      is_told_to_end_ = true;
      time_.pass(tree::kHeartbeat);
    }
  }

 private:
  struct Job {
    std::function<void()> work, done;
  };
  struct Tile {
    std::vector<segment::SegmentRing*> rings;
    wire::Rows rows;
    wire::Credit credit;
    bool has_rows = false;
  };

  uint64_t records() const { return log_.last_saved() ? log_.last_saved()->header.index + 1 : 0; }

  // Returns whether any host is proven gone, by the user or in the log.
  bool offer_proofs() {
    wire::Ask ask;
    ask.mutable_gone()->Assign(job_.gone_hosts.begin(), job_.gone_hosts.end());
    root_->take_request(ask);
    return !ask.gone().empty() || !tree::proven_ranks(root_->ledger(), ranks_).empty();
  }

  void give_rows(bool only_names = false) {
    if (!plan_.has_tree()) return;
    if (plan_.tiling().ranks != ranks_) {
      throw Stuck("the kept rows are of {} ranks, and the run has {}", ranks_,
                  plan_.tiling().ranks);
    }
    // To a leaf, the others are agents that still speak. No proof would count against those.
    std::map<std::pair<uint32_t, bool>, Tile> tiles;
    for (segment::SegmentRing& ring : rings_) {
      const bool is_lost =
          ring.state() == ProcessState::kRunning && job_.is_lost(ring.rank(), ring.host());
      tiles[{plan_.tiling().tile_of(ring.rank()), is_lost}].rings.push_back(&ring);
    }
    const int64_t now_ns = reported_ns_ = plan_.clock().ns_at(time_.now());
    on_all_cores(tiles, [&](auto& entry) {
      entry.second.rows = name_ranks(entry.second.rings, plan_, now_ns);
      if (entry.first.second) entry.second.rows.set_serial(tree::kSerialOfSegments);
    });
    for (auto& [index, tile] : tiles) tile.credit = nodes_.take_rows(tile.rows);
    for (const auto& segment : heard_) give_heard_rows(segment, plan_, nodes_);
    if (only_names) return;
    on_all_cores(tiles, [&](auto& entry) {
      Tile& tile = entry.second;
      tile.has_rows = add_rows(tile.rings, plan_, tile.credit, tile.rows);
    });
    for (auto& [index, tile] : tiles) {
      if (tile.has_rows) nodes_.take_rows(std::move(tile.rows));
    }
  }

  void beat() {
    nodes_.take_roll(root_->ledger().roll());
    nodes_.on_heartbeat(++heartbeats_);
    deliver_messages();
  }

  void follow_root() { nodes_.follow_plan(plan_.learn(root_->plan())); }

  // Until only new rows or more time can change anything.
  void settle() {
    for (uint64_t before = UINT64_MAX;
         std::exchange(before, records()) != records() || !messages_.empty() || !jobs_.empty();) {
      std::vector<Job> jobs = std::exchange(jobs_, {});
      on_all_cores(jobs, [](const Job& job) { job.work(); });
      if (lacks_memory_) throw std::bad_alloc();
      for (const Job& job : jobs) job.done();
      deliver_messages();
      root_->advance();
      const uint64_t released = plan_.released();
      follow_root();
      // A root that has given up on some ranks begins each block at once, without waiting for rows.
      if (is_told_to_end_ && plan_.released() != released && !plan_.ended()) give_rows();
    }
  }

  void deliver_messages() {
    for (; !messages_.empty(); messages_.pop_front()) {
      wire::Message& message = messages_.front();
      if (!plan_.has_same_owners(message.plan())) continue;
      const auto is_top = [&](const auto& sent) {
        return tree::node_of(sent.node()) == plan_.tiling().top();
      };
      if (message.has_task()) {
        nodes_.take_task(std::move(*message.mutable_task()));
      } else if (message.has_progress()) {
        if (is_top(message.progress())) root_->take_progress(message.progress());
        nodes_.take_progress(message.progress());
      } else if (message.has_result() && is_top(message.result())) {
        take_patience_out_of(*message.mutable_result());
        root_->take_result(std::move(*message.mutable_result()));
      } else if (message.has_result()) {
        nodes_.take_result(std::move(*message.mutable_result()));
      }
    }
  }

  // A rank that ran counts for the run's length until its last report. The time that has passed
  // here since it was sealed was none of the run's.
  void take_patience_out_of(wire::Result& result) const {
    if (result.has_census() && result.census().ends().last_departure_ns() == reported_ns_)
      result.mutable_census()->mutable_ends()->set_last_departure_ns(sealed_ns_);
  }

  void to_aggregator(uint32_t /*index*/, wire::Message message) override {
    *message.mutable_plan() = plan_.wire();
    messages_.push_back(std::move(message));
  }

  // The root tries a task that fails again. A lack of memory says nothing against the rows.
  void offload(std::function<void()> work, std::function<void()> done) override {
    work = [this, work = std::move(work)] {
      try {
        work();
      } catch (const std::bad_alloc&) {
        lacks_memory_ = true;
      } catch (const std::exception& error) {
        spdlog::warn("a block must start again: {}", error.what());
      }
    };
    if (guard_)
      work = std::bind_front(&tree::CrashGuard::perform, guard_, std::move(work), plan_.released());
    jobs_.push_back({std::move(work), std::move(done)});
  }

  store::LogWriter& log_;
  tree::CrashGuard* const guard_;
  std::atomic<bool> lacks_memory_ = false;
  const uint32_t ranks_;
  const bool may_go_on_;
  const std::vector<segment::Segment::Shared> heard_;
  const JobMarks job_;
  std::deque<segment::SegmentRing> rings_;
  net::Cluster cluster_;  // The root keeps a reference to it.
  StillTime time_;
  tree::Plan plan_{1};
  tree::FailureTimeout timeout_;
  tree::OwnedNodes nodes_{time_, *this, plan_, 0};
  std::shared_ptr<tree::Root> root_;
  std::deque<wire::Message> messages_;
  std::vector<Job> jobs_;
  int64_t sealed_ns_ = 0;     // The latest moment in any ring, on the run's clock.
  int64_t reported_ns_ = -1;  // When the leaves were last given rows.
  uint64_t heartbeats_ = 0;
  bool is_told_to_end_ = false;
  std::pair<uint64_t, uint64_t> place_{UINT64_MAX, 0};  // The plan's version, and the records.
};

}  // namespace

bool covers_all_lives(const KeptRows& rows, store::LogWriter& log) try {
  return rows.are_of_all_ranks() || (rows.rings() > 0 && Tree(rows, log).hears_all_ranks());
} catch (const Stuck&) {
  return false;
}

// Supervisors write no digest. They seal running ranks only once the job is over.
bool may_go_on(const KeptRows& rows) {
  return std::ranges::any_of(rows.processes(), [](const auto& entry) {
    return entry.second.stored().life().state() == static_cast<uint32_t>(ProcessState::kRunning) &&
           entry.second.segment->origin().aggregators() != 0 && !entry.second.is_settled &&
           !entry.second.is_lost;
  });
}

void salvage(const KeptRows& rows, store::LogWriter& log) {
  continue_in_child(
      log, [&](store::LogWriter& own, tree::CrashGuard* guard) { Tree(rows, own, guard).run(); });
}

std::string complete_log(std::string log, std::span<const std::string> segments) {
  KeptRows rows;
  for (const std::string& bytes : segments)
    rows.add(segment::Segment::of_bytes(std::make_shared<const std::string>(bytes)), "a segment");
  store::ContinuedLog continued([&](std::string_view record) { log += record; });
  for (std::string_view rest = log; !rest.empty();) {
    std::string_view bytes = rest;
    continued.note(store::take_head(bytes).value());
    rest.remove_prefix(continued.last_saved()->header.record_bytes());
  }
  Tree(rows, continued).run();
  return log;
}

}  // namespace laggard::salvage
