#include "tree/merge.h"

#include <algorithm>
#include <unordered_map>

#include "codec/codec.h"
#include "format/manifest.h"
#include "model/error.h"
#include "summary/summary.h"
#include "tree/plan.h"

namespace laggard::tree {
namespace {

constexpr int kMaxListedRanges = 8;

void merge_step(wire::Census::Step& into, const wire::Census::Step& higher) {
  add_lack(into, higher.lack());
  add_ranks(*into.mutable_lacking(), higher.lacking());
  into.set_end_unix_ns(std::max(into.end_unix_ns(), higher.end_unix_ns()));
  if (!into.has_label() && higher.has_label()) into.set_label(higher.label());
  into.set_unbalanced_calls(into.unbalanced_calls() + higher.unbalanced_calls());
}

format::Placement join_placements(std::span<const wire::Result> children) {
  format::Placement joined;
  std::unordered_map<std::string_view, uint32_t> places;
  for (const wire::Result& child : children) {
    const format::Placement& part = child.census().placement();
    for (int i = 0; i < part.hosts_size(); ++i) {
      if (i >= part.counts_size() || part.hosts(i) >= static_cast<uint32_t>(part.names_size())) {
        throw Error("a child's list of hosts is invalid");
      }
      const auto [place, is_new] = places.emplace(part.names(part.hosts(i)), places.size());
      if (is_new) joined.add_names(std::string(place->first));
      joined.add_hosts(place->second);
      joined.add_counts(part.counts(i));
    }
  }
  return joined;
}

wire::Census join_censuses(const wire::Task& task, std::span<const wire::Result> children) {
  const uint64_t steps = task.end_step() - task.block().first_step();
  wire::Census joined;
  for (const wire::Result& child : children) {
    const wire::Census& part = child.census();
    if (static_cast<uint64_t>(part.steps_size()) != steps) throw Error("a census has wrong steps");
    for (int i = 0; i < part.steps_size(); ++i) {
      merge_step(i < joined.steps_size() ? *joined.mutable_steps(i) : *joined.add_steps(),
                 part.steps(i));
    }
    for (const format::Region& region : part.regions()) {
      add_region(joined, region.name(), region.wait());
    }
  }
  *joined.mutable_placement() = join_placements(children);
  return joined;
}

std::string join_summaries(const BlockShape& shape, std::span<const wire::Result> children) {
  Summary joined = unpack_summary(shape, children.front().summary());
  for (const wire::Result& child : children.subspan(1)) {
    merge_summary(joined, unpack_summary(shape, child.summary()));
  }
  return pack_summary(joined);
}

wire::Coded join_codings(const BlockShape& shape, const wire::Task& task,
                         std::span<wire::Result> children) {
  wire::Coded joined;
  std::vector<std::string> coarse;
  for (wire::Result& child : children) {
    wire::Coded& part = *child.mutable_coded();
    joined.set_bytes(joined.bytes() + part.bytes());
    coarse.push_back(std::move(*part.mutable_coarse()));
    for (auto& section : *part.mutable_sections()) *joined.add_sections() = std::move(section);
  }
  const Summary summary = unpack_summary(shape, task.encode().summary());
  add_coding(joined, task,
             codec::encode_inner(shape, summary.windows, node_of(task.node()), coarse));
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

wire::Progress no_progress(RankRange ranks) {
  wire::Progress progress;
  progress.set_running(ranks.count);
  progress.set_silent(ranks.count);
  add_ranks(*progress.mutable_holding(), ranks);
  return progress;
}

void merge_progress(wire::Progress& into, const wire::Progress& higher) {
  if (higher.complete() < into.complete()) {
    into.set_complete(higher.complete());
    into.clear_holding();
  }
  if (higher.complete() == into.complete()) add_ranks(*into.mutable_holding(), higher.holding());
  into.set_recorded(std::max(into.recorded(), higher.recorded()));
  into.set_running(into.running() + higher.running());
  into.set_silent(into.silent() + higher.silent());
  into.set_active(into.active() + higher.active());
  into.set_some_ended(into.some_ended() || higher.some_ended());
  into.set_launch(into.launch() + higher.launch());
  into.set_died(into.died() || higher.died());
  into.set_ring_rows(smaller_ring(into.ring_rows(), higher.ring_rows()));
  into.set_may_drop(into.may_drop() || higher.may_drop());
  into.set_flush_through(std::max(into.flush_through(), higher.flush_through()));
}

void add_lack(wire::Census::Step& step, format::Gap::Cause cause) {
  if (cause == format::Gap::UNKNOWN) return;
  if (step.lack() == format::Gap::UNKNOWN || cause < step.lack()) step.set_lack(cause);
}

void add_region(wire::Census& census, std::string_view name, bool wait) {
  const auto& listed = census.regions();
  if (listed.size() > int{kMaxRegions} ||
      std::ranges::any_of(listed, [&](const auto& region) { return region.name() == name; })) {
    return;
  }
  format::Region& region = *census.add_regions();
  region.set_name(std::string(name));
  region.set_wait(wait);
}

void add_coding(wire::Coded& coded, const wire::Task& task, codec::Coded own) {
  coded.set_coarse(std::move(own.coarse));
  coded.set_bytes(coded.bytes() + own.stored.size());
  wire::Coded::Section& section = *coded.add_sections();
  section.set_place(format::section_of(format::tiling_of(task.header()), node_of(task.node())));
  section.set_stored(std::move(own.stored));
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
  if (task.has_encode()) *result.mutable_coded() = join_codings(shape, task, children);
  return result;
}

}  // namespace laggard::tree
