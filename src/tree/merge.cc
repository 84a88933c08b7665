#include "tree/merge.h"

#include <algorithm>
#include <utility>

#include "codec/codec.h"
#include "format/manifest.h"
#include "model/error.h"
#include "summary/layers.h"
#include "tree/census/census.h"
#include "tree/fitting/noise.h"
#include "tree/own_time.h"
#include "tree/wire/plan.h"

namespace laggard::tree {
namespace {

constexpr int kMaxListedRanges = 8;

std::string join_summaries(const BlockShape& shape, std::span<const wire::Result> children) {
  Summary joined = unpack_summary(shape, children.front().summary());
  for (const wire::Result& child : children.subspan(1)) {
    const Summary more = unpack_summary(shape, child.summary());
    &child == &children.back() ? merge_summary(shape, joined, more) : add_summary(joined, more);
  }
  return pack_summary(joined);
}

wire::Coded join_codings(const BlockShape& shape, const wire::Task& task,
                         std::span<wire::Result> children) {
  wire::Coded joined;
  for (wire::Result& child : children) {
    wire::Coded& part = *child.mutable_coded();
    if (std::cmp_not_equal(part.coarse_size(), shape.layers().size()))
      throw Error("a coding has other layers than its block");
    joined.set_bytes(joined.bytes() + part.bytes());
    joined.mutable_trials()->MergeFrom(part.trials());
    for (auto& section : *part.mutable_sections()) *joined.add_sections() = std::move(section);
  }
  const Summary summary = unpack_summary(shape, task.encode().summary());
  for (const Layer layer : shape.layers()) {
    std::vector<std::string> coarse;
    for (const wire::Result& child : children)
      coarse.push_back(child.coded().coarse(static_cast<int>(layer)));
    const LayerFacts facts = facts_of(layer, shape, summary);
    add_coding(joined, task, layer,
               codec::encode_inner(facts.shape, facts.tallies, node_of(task.node()), coarse));
  }
  return joined;
}

}  // namespace

void add_ranks(wire::Ranks& list, RankRange ranks) {
  auto& ranges = *list.mutable_ranges();
  if (list.more()) return;
  if (!ranges.empty() && ranges.rbegin()->first() + ranges.rbegin()->count() == ranks.first) {
    ranges.rbegin()->set_count(ranges.rbegin()->count() + ranks.count);
  } else if (ranges.size() < kMaxListedRanges) {
    format::RankRange& range = *ranges.Add();
    range.set_first(ranks.first);
    range.set_count(ranks.count);
  } else {
    list.set_more(true);
  }
}

void add_ranks(wire::Ranks& list, const wire::Ranks& higher) {
  for (const auto& range : higher.ranges()) add_ranks(list, {range.first(), range.count()});
  if (higher.more()) list.set_more(true);
}

void add_silent(wire::Progress& into, uint32_t ranks, uint64_t step) {
  if (ranks == 0) return;
  into.set_silent_from(into.silent() == 0 ? step : std::min(into.silent_from(), step));
  into.set_silent(into.silent() + ranks);
}

void add_report(wire::Progress& into, int64_t sent_ns) {
  if (has_reports_since(into, sent_ns)) into.set_oldest_report_ns(sent_ns);
}

void add_recorded_by_all(wire::Progress& into, uint64_t steps) {
  if (!into.has_recorded_by_all() || steps < into.recorded_by_all())
    into.set_recorded_by_all(steps);
}

void add_opened(wire::Progress& into, int64_t opened_ns) {
  if (!into.has_first_opened_ns() || opened_ns < into.first_opened_ns())
    into.set_first_opened_ns(opened_ns);
}

bool has_reports_since(const wire::Progress& progress, int64_t run_clock_ns) {
  return !progress.has_oldest_report_ns() || progress.oldest_report_ns() >= run_clock_ns;
}

wire::Progress no_progress(RankRange ranks) {
  wire::Progress progress;
  progress.set_running(ranks.count);
  progress.set_silent(ranks.count);
  add_report(progress, 0);
  add_ranks(*progress.mutable_silent_ranks(), ranks);
  add_ranks(*progress.mutable_holding(), ranks);
  return progress;
}

void merge_progress(wire::Progress& into, const wire::Progress& higher) {
  add_holding(into, higher.complete(), higher.holding());
  add_dropping(into, higher.dropped_until(), higher.dropping());
  into.set_freed_until(std::max(into.freed_until(), higher.freed_until()));
  into.set_recorded(std::max(into.recorded(), higher.recorded()));
  if (higher.has_recorded_by_all()) add_recorded_by_all(into, higher.recorded_by_all());
  into.set_row_bytes(std::max(into.row_bytes(), higher.row_bytes()));
  into.set_running(into.running() + higher.running());
  add_silent(into, higher.silent(), higher.silent_from());
  if (higher.has_silent_ranks()) add_ranks(*into.mutable_silent_ranks(), higher.silent_ranks());
  into.set_reachable(std::min(into.reachable(), higher.reachable()));
  if (!into.has_offer() && higher.has_offer()) *into.mutable_offer() = higher.offer();
  into.set_some_nameless(into.some_nameless() || higher.some_nameless());
  if (into.roll() != higher.roll()) into.set_roll(kUnknownRoll);
  into.set_has_fresh_death(into.has_fresh_death() || higher.has_fresh_death());
  into.set_has_only_word_of_end(into.has_only_word_of_end() || higher.has_only_word_of_end());
  into.set_active(into.active() + higher.active());
  into.set_some_ended(into.some_ended() || higher.some_ended());
  into.set_launch(into.launch() + higher.launch());
  into.set_has_first_ring(into.has_first_ring() || higher.has_first_ring());
  into.set_died(into.died() || higher.died());
  into.set_some_status_unknown(into.some_status_unknown() || higher.some_status_unknown());
  into.set_ring_rows(smaller_ring(into.ring_rows(), higher.ring_rows()));
  into.set_ended_ring_rows(smaller_ring(into.ended_ring_rows(), higher.ended_ring_rows()));
  into.set_may_drop(into.may_drop() || higher.may_drop());
  into.set_flush_through(std::max(into.flush_through(), higher.flush_through()));
  into.set_flush_asked_ns(std::max(into.flush_asked_ns(), higher.flush_asked_ns()));
  if (higher.has_oldest_report_ns()) add_report(into, higher.oldest_report_ns());
  if (higher.has_first_opened_ns()) add_opened(into, higher.first_opened_ns());
  into.set_heartbeat(std::min(into.heartbeat(), higher.heartbeat()));
  join_own_time(*into.mutable_agents(), higher.agents());
  join_own_time(*into.mutable_aggregators(), higher.aggregators());
  join_pace(*into.mutable_pace(), higher.pace());
}

void add_coding(wire::Coded& coded, const wire::Task& task, Layer layer, codec::Coded own) {
  coded.add_coarse(std::move(own.coarse));
  add_section(coded, task,
              format::section_of(format::tiling_of(task.header()), node_of(task.node()), layer),
              std::move(own.stored));
}

void add_section(wire::Coded& coded, const wire::Task& task, size_t place, std::string stored) {
  coded.set_bytes(coded.bytes() + stored.size());
  wire::Coded::Section& section = *coded.add_sections();
  section.set_place(place);
  section.set_stored(std::move(stored));
  if (coded.bytes() > task.encode().byte_limit()) coded.clear_sections();
}

wire::Result join_results(const wire::Task& task, std::span<wire::Result> children) {
  wire::Result result;
  for (const wire::Result& child : children) result.set_launch(result.launch() + child.launch());
  if (task.has_census()) {
    *result.mutable_census() = join_censuses(task, children);
    return result;
  }
  const BlockShape shape = format::shape_of(task.header(), task.block(), task.end_step());
  if (task.has_summarize()) result.set_summary(join_summaries(shape, children));
  if (task.has_measure_noise()) {
    *result.mutable_noise() = no_noise(shape);
    for (const wire::Result& child : children) add_noise(*result.mutable_noise(), child.noise());
  }
  if (task.has_encode()) *result.mutable_coded() = join_codings(shape, task, children);
  return result;
}

}  // namespace laggard::tree
