#include "tree/block_job.h"

#include <algorithm>

#include "format/first_record.h"
#include "format/manifest.h"
#include "format/record.h"
#include "model/error.h"
#include "summary/summary.h"
#include "tree/merge.h"

namespace laggard::tree {
namespace {

using format::Gap;

// Steps of one cause become one gap, which names every rank that any of them lacked.
void add_gap(format::Block& block, uint64_t step, Gap::Cause cause, const wire::Ranks& lacking) {
  auto& gaps = *block.mutable_gaps();
  if (gaps.empty() || gaps.rbegin()->cause() != cause ||
      gaps.rbegin()->first_step() + gaps.rbegin()->steps() != step) {
    gaps.Add()->set_first_step(step);
  }
  Gap& gap = *gaps.rbegin();
  gap.set_cause(cause);
  gap.set_steps(gap.steps() + 1);

  std::vector<RankRange> ranges;
  for (const auto* list : {&gap.missing(), &lacking.ranges()}) {
    for (const format::RankRange& range : *list) ranges.push_back({range.first(), range.count()});
  }
  wire::Ranks all;
  for (const RankRange range : merged(std::move(ranges))) add_ranks(all, range);
  *gap.mutable_missing() = all.ranges();
  gap.set_more_missing(gap.more_missing() || lacking.more() || all.more());
}

int64_t difference(int64_t value, int64_t before) {
  return static_cast<int64_t>(static_cast<uint64_t>(value) - static_cast<uint64_t>(before));
}

}  // namespace

uint64_t BlockJob::Record::bytes() const {
  return sizeof(format::RecordHeader) + manifest.ByteSizeLong() + body.size();
}

BlockJob::BlockJob(const format::Header& header, const format::Ledger& ledger,
                   const BlockOrder& order)
    : header_(header), ledger_before_(ledger), order_(order) {}

wire::Task BlockJob::start() {
  manifest_.mutable_block()->Clear();
  manifest_.mutable_block()->set_first_step(order_.steps.first);
  wire::Task census = task();
  census.mutable_census()->set_with_placement(!ledger_before_.placement_saved());
  return census;
}

wire::Task BlockJob::task() const {
  wire::Task task;
  *task.mutable_header() = header_;
  *task.mutable_block() = manifest_.block();
  task.mutable_block()->clear_placement();
  task.set_end_step(order_.steps.end());
  return task;
}

BlockJob::Next BlockJob::take(wire::Result result) {
  if (result.has_census()) return take_census(std::move(*result.mutable_census()), result.launch());
  if (ladder_.empty() || result.launch() != manifest_.ledger().launch()) return Failure{};
  if (result.has_summary()) return take_summary(result.summary());
  if (result.has_coded()) return take_coding(result.coded());
  return Failure{};
}

BlockJob::Next BlockJob::take_census(wire::Census census, uint64_t launch) {
  const auto is_late = [](const auto& step) { return step.lack() == Gap::MISSING; };
  if (!order_.give_up_on_late_rows && std::ranges::any_of(census.steps(), is_late))
    return Failure{};
  census_ = std::move(census);
  describe_steps(census_.regions_size() > int{kMaxRegions} ? Gap::TOO_MANY_REGIONS : Gap::UNKNOWN);

  format::Block& block = *manifest_.mutable_block();
  format::Ledger& ledger = *manifest_.mutable_ledger();
  if (block.end_unix_ms().empty()) return Record{manifest_, {}};
  // Every saved window comes from the very processes that the first one came from.
  if (ledger.placement_saved() && launch != ledger.launch()) return Failure{};
  ledger.set_launch(launch);
  if (ledger.start_unix_ms() == 0) ledger.set_start_unix_ms(block.end_unix_ms(0));
  int64_t end_unix_ms = 0;
  for (const int64_t step_ms : block.end_unix_ms()) end_unix_ms += step_ms;
  allowance_ =
      format::allowance_for(header_, ledger, end_unix_ms - ledger.start_unix_ms(), order_.is_last);

  block.set_codec_version(kCodecVersion);
  *block.mutable_regions() = census_.regions();
  if (!ledger.placement_saved())
    block.set_placement(format::compress_placement(census_.placement()));
  ledger.set_placement_saved(true);
  ladder_ = format::ladder_for(header_, order_.steps.count);
  return attempt(0);
}

// Starts the manifest afresh. Whole steps are saved if `cause_of_whole_steps` is UNKNOWN.
void BlockJob::describe_steps(Gap::Cause cause_of_whole_steps) {
  *manifest_.mutable_ledger() = ledger_before_;
  manifest_.mutable_ledger()->set_next_step(order_.steps.end());
  format::Block& block = *manifest_.mutable_block();
  block.Clear();
  block.set_first_step(order_.steps.first);
  format::copy_header_if_due(header_, manifest_);

  uint64_t step = order_.steps.first;
  int64_t last_ms = 0, last_label = 0;
  for (const wire::Census::Step& found : census_.steps()) {
    const Gap::Cause cause = found.lack() != Gap::UNKNOWN ? found.lack() : cause_of_whole_steps;
    if (cause != Gap::UNKNOWN) {
      add_gap(block, step, cause, found.lacking());
    } else {
      const int64_t end_ms = found.end_unix_ns() / 1'000'000;
      block.add_end_unix_ms(end_ms - std::exchange(last_ms, end_ms));
      block.add_labels(difference(found.label(), std::exchange(last_label, found.label())));
      block.set_unbalanced_calls(block.unbalanced_calls() + found.unbalanced_calls());
    }
    ++step;
  }
}

BlockJob::Next BlockJob::attempt(size_t rung) {
  format::Block& block = *manifest_.mutable_block();
  const bool same_windows = block.window_steps() == ladder_[rung].window_steps &&
                            block.step_lists() == ladder_[rung].step_lists;
  rung_ = rung;
  block.set_region_error_ppm(ladder_[rung].region_error_ppm);
  block.set_window_steps(ladder_[rung].window_steps);
  block.set_step_lists(ladder_[rung].step_lists);
  if (same_windows) return encoding();
  wire::Task request = task();
  request.mutable_summarize();
  return request;
}

BlockJob::Next BlockJob::take_summary(const std::string& packed) {
  const BlockShape shape = format::shape_of(header_, manifest_.block(), order_.steps.end());
  stored_summary_ = encode_summary(shape, unpack_summary(shape, packed));
  packed_summary_ = packed;
  // Only the first attempt goes on regardless, to measure what full detail would take.
  if (rung_ > 0 && stored_summary_.size() > allowed_bytes())
    return try_coarser(stored_summary_.size());
  return encoding();
}

wire::Task BlockJob::encoding() const {
  wire::Task encode = task();
  encode.mutable_encode()->set_summary(packed_summary_);
  encode.mutable_encode()->set_byte_limit(allowed_bytes());
  return encode;
}

uint64_t BlockJob::allowed_bytes() const {
  const bool last_resort = rung_ + 1 == ladder_.size();
  return std::min<uint64_t>(last_resort ? allowance_.last_resort_bytes : allowance_.paced_bytes,
                            kMaxBlockBytes);
}

BlockJob::Next BlockJob::take_coding(const wire::Coded& coded) {
  const Tiling tiling = format::tiling_of(header_);
  std::vector<std::string_view> sections(format::section_of(tiling, tiling.top()) + 1);
  sections[0] = stored_summary_;
  for (const wire::Coded::Section& section : coded.sections()) {
    if (section.place() == 0 || section.place() >= sections.size()) return Failure{};
    sections[section.place()] = section.stored();
  }

  Record record{manifest_, {}};
  for (const std::string_view section : sections) {
    record.manifest.mutable_block()->add_section_bytes(section.size());
    record.manifest.mutable_block()->add_section_checksums(format::checksum(section));
  }
  const uint64_t body_bytes = stored_summary_.size() + coded.bytes();
  const uint64_t bytes = record.bytes() + body_bytes;
  if (bytes > allowed_bytes()) return try_coarser(bytes);

  record.body.reserve(body_bytes);
  for (const std::string_view section : sections) record.body += section;
  if (record.body.size() != body_bytes) return Failure{};
  return record;
}

BlockJob::Next BlockJob::try_coarser(uint64_t bytes) {
  // Within the budget but too large for one record: fewer steps lose nothing.
  if (bytes <= allowance_.paced_bytes && order_.steps.count > 1) {
    order_.steps.count = std::max<uint64_t>(1, order_.steps.count * 0.8 * kMaxBlockBytes / bytes);
    order_.is_last = false;
    return start();
  }
  format::Block& block = *manifest_.mutable_block();
  if (rung_ == 0) block.set_full_detail_bytes(bytes);
  if (rung_ + 1 < ladder_.size()) {
    return attempt(format::next_rung(ladder_, rung_, bytes, allowance_.paced_bytes));
  }
  const uint64_t full_detail_bytes = block.full_detail_bytes();
  describe_steps(Gap::BUDGET);
  block.set_full_detail_bytes(full_detail_bytes);
  return Record{manifest_, {}};
}

}  // namespace laggard::tree
