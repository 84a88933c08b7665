#include "tree/root/slow_links.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "model/text.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// A block is saved sooner than this even through a failover.
constexpr net::Time kBehind = 5s;
// After a new plan, all agents are heard again sooner than this.
constexpr net::Time kRowsAreLate = 2s;
constexpr net::Time kMemoryOfLateRows = 1min;
// Heartbeats carry a question for so long, which is also the least time between two.
constexpr net::Time kTimeToAnswer = 20s;
constexpr net::Time kLongestPauseBehind = 1min;
constexpr net::Time kLongestPause = 5min;
// Another link must be so many times as fast at two questions in a row, or else at one.
constexpr uint64_t kFaster = 2;
constexpr uint64_t kSurelyFaster = 8;
constexpr int kAmpleAnswersToReturn = 2;
constexpr int kMostDoublings = 5;

// Less would be too few packets to meet the losses of a link, and more too much for the stores.
constexpr uint64_t kLeastRate = 128'000;
constexpr uint64_t kMostRate = 32'000'000;

}  // namespace

SlowLinks::SlowLinks(net::Io& io, const net::Cluster& cluster, uint32_t self,
                     const wire::Plan& inherited)
    : io_(io), cluster_(cluster), links_(cluster.aggregators.size()) {
  for (const uint32_t aggregator : inherited.slow()) {
    if (aggregator < links_.size() && aggregator != self) find_slow(aggregator);
  }
}

// Ranks that have yet to end their steps are no fault of the tracer's, and those that wait for room
// lose nothing.
bool SlowLinks::is_owed(const Standing& at, const Plan& plan) const {
  const wire::Progress& progress = at.progress;
  if (!progress.may_drop()) return false;
  if (lacks_news(at, plan)) return true;
  return progress.has_recorded_by_all()
             ? progress.recorded_by_all() >= at.settled + plan.block_steps()
             : progress.recorded() > at.settled;
}

// Behind a slow link, ranks look silent, or seem to be where they were long ago.
bool SlowLinks::lacks_news(const Standing& at, const Plan& plan) const {
  const net::Time longest = kSilence + (at.is_resting ? kLongBeat : 0s);
  return at.progress.silent() > 0 ||
         !has_reports_since(at.progress, plan.clock().ns_at(io_.now()) - longest / 1ns);
}

void SlowLinks::review(const Standing* at, const Plan& plan) {
  const net::Time now = io_.now();
  if (!at || !is_owed(*at, plan)) {
    owed_since_.reset();
  } else if (!owed_since_) {
    owed_since_ = now;
  }
  const bool lacks_rows =
      owed_since_ && (lacks_news(*at, plan) || at->whole_end() < at->settled + plan.block_steps());
  if (!lacks_rows) had_rows_at_ = now;
  if (now - had_rows_at_ >= kRowsAreLate) rows_late_at_ = now;
  // Of very short steps a block is always owed, but not the same one.
  const bool is_behind =
      owed_since_ && now - *owed_since_ >= kBehind &&
      (lacks_news(*at, plan) || at->sightings.seen_by(now - kBehind) > at->settled);
  if (std::exchange(is_behind_, is_behind) != is_behind) pause_ = kTimeToAnswer;
  if (!at) return;
  note_load(at->progress);
  const bool awaits_return = steps_a_second_ > 0 && std::ranges::any_of(links_, &Link::is_slow);
  if ((is_behind_ || awaits_return) && now - pause_ >= asked_at_) ask(plan);
}

bool SlowLinks::has_had_late_rows() const { return rows_late_at_ > io_.now() - kMemoryOfLateRows; }

// Steps seem to slow down while the news of them falls behind, so their pace then only rises.
void SlowLinks::note_load(const wire::Progress& progress) {
  if (progress.row_bytes() > 0) row_bytes_ = progress.row_bytes();
  const net::Time took = io_.now() - counted_at_;
  if (counted_steps_ > 0 && progress.recorded() >= counted_steps_) {
    if (took < kBehind || progress.recorded() == counted_steps_) return;
    const double pace = static_cast<double>(progress.recorded() - counted_steps_) / (took / 1.0s);
    steps_a_second_ = owed_since_ ? std::max(steps_a_second_, pace) : pace;
  }
  counted_steps_ = progress.recorded();
  counted_at_ = io_.now();
}

// The rate is that of the busiest leaves if all aggregators work, and half as much again to catch
// up with.
void SlowLinks::ask(const Plan& plan) {
  const Tiling tiling = plan.tiling();
  const uint64_t tiles = (tiling.tiles() + links_.size() - 1) / links_.size();
  const uint64_t ranks = std::min<uint64_t>(tiles * tiling.tile_ranks, tiling.ranks);
  const double rate = 1.5 * steps_a_second_ * static_cast<double>(ranks * row_bytes_);
  needed_rate_ = static_cast<uint64_t>(std::clamp<double>(rate, kLeastRate, kMostRate));
  question_.set_id(io_.random() | 1);
  question_.set_ample_rate(2 * needed_rate_);
  asked_at_ = io_.now();
  spdlog::info("the aggregators measure their links, which need {} a second",
               size_text(needed_rate_));
  pause_ = std::clamp(2 * pause_, kTimeToAnswer, is_behind_ ? kLongestPauseBehind : kLongestPause);
  for (Link& link : links_) {
    link.rate.reset();
    link.late_since.reset();
    link.was_outdone = std::exchange(link.is_outdone, false);
  }
}

std::optional<wire::LinkQuestion> SlowLinks::question() const {
  return io_.now() - kTimeToAnswer < asked_at_ ? std::optional(question_) : std::nullopt;
}

// A link can be so full that replies keep coming, but each is older than the last. It counts as
// carrying nothing. The replies that a cut has held come all at once, and do not count.
std::optional<uint64_t> SlowLinks::rate_in(const wire::HeartbeatReply& reply) {
  const wire::LinkRate& answer = reply.link_rate();
  const bool knows_question = reply.has_link_rate() && answer.question() == question_.id();
  if (knows_question && answer.has_rate()) return answer.rate();
  // A fresh reply speaks of the question for just as long as the heartbeats do.
  const bool is_old =
      question() ? !knows_question && io_.now() - asked_at_ >= kBehind : knows_question;
  if (!is_old) return std::nullopt;
  std::optional<net::Time>& late_since = links_[reply.aggregator()].late_since;
  if (!late_since) late_since = io_.now();
  return io_.now() - *late_since >= kBehind ? std::optional<uint64_t>(0) : std::nullopt;
}

void SlowLinks::take(const wire::HeartbeatReply& reply) {
  if (reply.aggregator() >= links_.size()) return;
  Link& link = links_[reply.aggregator()];
  if (reply.was_slow_as_root() && !link.is_slow) find_slow(reply.aggregator());
  const std::optional<uint64_t> rate = rate_in(reply);
  if (rate <= link.rate) return;
  link.rate = rate;
  link.is_short = *link.rate < needed_rate_;
  spdlog::debug("the link of aggregator {} takes {} a second", reply.aggregator(),
                size_text(*link.rate));
  link.ample_answers = *link.rate >= question_.ample_rate() ? link.ample_answers + 1 : 0;
  if (link.is_slow && link.ample_answers > 0) pause_ = kTimeToAnswer;
  if (link.is_slow && link.ample_answers >= kAmpleAnswersToReturn && may_return(link))
    bring_back(reply.aggregator());
  for (uint32_t aggregator = 0; is_behind_ && aggregator < links_.size(); ++aggregator)
    judge(aggregator);
}

bool SlowLinks::are_neighbours(uint32_t one, uint32_t other) const {
  return share_a_host(cluster_.aggregators[one], cluster_.aggregators[other]);
}

// The aggregators of one host share its link.
std::optional<uint32_t> SlowLinks::better_than(uint32_t aggregator, uint64_t factor) const {
  uint64_t hosts_rate = 0;
  for (uint32_t other = 0; other < links_.size(); ++other) {
    if (are_neighbours(aggregator, other)) hosts_rate += links_[other].rate.value_or(0);
  }
  std::optional<uint32_t> better;
  for (uint32_t other = 0; other < links_.size(); ++other) {
    const Link& link = links_[other];
    const uint64_t rate = link.rate.value_or(0);
    if (rate / factor <= hosts_rate || rate < needed_rate_ / 2) continue;
    if (!link.is_slow) return other;
    if (may_return(link)) better = other;
  }
  return better;
}

// Links that lose equally many packets can differ by a factor of three in one measurement.
void SlowLinks::judge(uint32_t aggregator) {
  Link& link = links_[aggregator];
  if (link.is_slow || !link.rate || !link.is_short) return;
  link.is_outdone = better_than(aggregator, kFaster).has_value();
  const std::optional<uint32_t> better =
      better_than(aggregator, link.was_outdone ? kFaster : kSurelyFaster);
  if (link.is_outdone) pause_ = kTimeToAnswer;
  if (!better) return;
  spdlog::warn(
      "aggregator {} cannot keep pace: its link takes {} a second, and that of {} takes {}",
      aggregator, size_text(*link.rate), *better, size_text(*links_[*better].rate));
  if (links_[*better].is_slow) bring_back(*better);
  for (uint32_t other = 0; other < links_.size(); ++other) {
    if (are_neighbours(aggregator, other) && !links_[other].is_slow) find_slow(other);
  }
}

// One that keeps coming and going stays away ever longer.
void SlowLinks::find_slow(uint32_t aggregator) {
  Link& link = links_[aggregator];
  link.is_slow = true;
  link.ample_answers = 0;
  link.returns_after = io_.now() + kExclusion * ((1 << link.times_slow) - 1);
  link.times_slow = std::min(link.times_slow + 1, kMostDoublings);
}

void SlowLinks::bring_back(uint32_t aggregator) {
  spdlog::info("the link of aggregator {} is fast enough again", aggregator);
  links_[aggregator].is_slow = false;
}

std::vector<uint32_t> SlowLinks::slow() const {
  std::vector<uint32_t> slow;
  for (uint32_t aggregator = 0; aggregator < links_.size(); ++aggregator) {
    if (is_slow(aggregator)) slow.push_back(aggregator);
  }
  return slow;
}

// Ranks report only on the beat, so some are always a little behind the others. One holds a step up
// if it has not ended it long after another has, or is silent though the way to it is sound.
void SlowLinks::describe(const Standing& at, const Plan& plan, wire::Status& status) const {
  const auto is_short = [&](uint32_t index) { return is_behind_ && links_[index].is_short; };
  for (uint32_t aggregator = 0; aggregator < links_.size(); ++aggregator) {
    if (is_slow(aggregator)) status.add_slow(aggregator);
    if (is_short(aggregator)) status.add_short_of_rate(aggregator);
  }
  if (!plan.has_tree()) return;
  const wire::Progress& progress = at.progress;
  const auto has_sound_leaf = [&](const format::RankRange& ranks) {
    return !is_short(plan.owner({0, plan.tiling().tile_of(ranks.first())}));
  };
  // In a rest, all news is old.
  const bool is_late = !at.is_resting && progress.has_recorded_by_all() &&
                       progress.recorded_by_all() <= progress.complete() &&
                       at.sightings.seen_by(io_.now() - kSilence) > progress.complete();
  const bool way_is_sound = !is_short(plan.wire().root()) &&
                            std::ranges::any_of(progress.holding().ranges(), has_sound_leaf);
  const bool holds_up = progress.silent() > 0 || (is_late && !lacks_news(at, plan));
  status.set_ranks_are_in_time(!holds_up || !way_is_sound);
}

}  // namespace laggard::tree
