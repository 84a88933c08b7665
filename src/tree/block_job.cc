#include "tree/block_job.h"

#include <algorithm>

#include "format/first_record.h"
#include "format/manifest.h"
#include "format/process_facts.h"
#include "format/record.h"
#include "model/error.h"
#include "summary/summary.h"
#include "tree/block_manifest.h"

namespace laggard::tree {

using format::Gap;

uint64_t BlockJob::Record::bytes() const {
  return sizeof(format::RecordHeader) + manifest.ByteSizeLong() + body.size();
}

BlockJob::BlockJob(const format::Header& header, const format::Ledger& ledger,
                   const BlockOrder& order)
    : header_(header), ledger_before_(ledger), order_(order) {}

wire::Task BlockJob::start() {
  start_manifest();
  wire::Task census = task();
  census.mutable_census()->set_with_placement(!ledger_before_.placement_saved());
  return census;
}

wire::Task BlockJob::start_shorter(uint64_t steps) {
  order_.steps.count = steps;
  order_.is_last = order_.can_widen = false;
  return start();
}

void BlockJob::start_manifest() {
  *manifest_.mutable_ledger() = ledger_before_;
  manifest_.mutable_ledger()->set_next_step(order_.steps.end());
  manifest_.mutable_ledger()->set_cut(order_.cut);
  format::Block& block = *manifest_.mutable_block();
  block.Clear();
  block.set_first_step(order_.steps.first);
  block.set_tick_us(order_.tick_us);
  for (const Whereabouts& some : order_.whereabouts)
    *block.add_whereabouts() = format::to_message(some);
  format::copy_header_if_due(header_, manifest_);
}

wire::Task BlockJob::task() const {
  wire::Task task;
  *task.mutable_header() = header_;
  *task.mutable_block() = manifest_.block();
  task.mutable_block()->clear_placement();
  task.mutable_block()->clear_profiles();
  task.mutable_block()->clear_departures();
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
  format::Block& block = *manifest_.mutable_block();
  format::Ledger& ledger = *manifest_.mutable_ledger();
  const size_t saved_runs = describe_gaps(census_, Gap::UNKNOWN, block);
  if (saved_runs == 0) return Record{manifest_, {}};
  if (saved_runs > kBlockSteps) return start_shorter(kBlockSteps);
  // Every saved window comes from the very processes that the first one came from.
  if (ledger.placement_saved() && launch != ledger.launch()) return Failure{};
  ledger.set_launch(launch);

  times_ = time_steps(census_, block, ledger);
  room_ = format::room_for(header_, ledger, order_.is_last);
  if (header_.no_clock()) {
    for (format::StepTime& time : times_) time = {time.step, time.label};
  }
  describe_processes(header_, census_, manifest_);
  block.set_codec_version(kCodecVersion);
  ladder_ = format::ladder_for(header_, order_.steps.count);
  return attempt(0);
}

BlockJob::Next BlockJob::attempt(size_t rung) {
  format::Block& block = *manifest_.mutable_block();
  const bool same_windows = block.window_steps() == ladder_[rung].window_steps &&
                            block.step_lists() == ladder_[rung].step_lists;
  rung_ = rung;
  block.set_region_error_ppm(ladder_[rung].region_error_ppm);
  block.set_window_steps(ladder_[rung].window_steps);
  block.set_step_lists(ladder_[rung].step_lists);
  format::write_times(times_, format::shape_of(header_, block, order_.steps.end()), block);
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
  const bool last_resort = rung_ + 1 == ladder_.size() && !can_widen();
  return std::min<uint64_t>(last_resort ? room_.last_resort_bytes : room_.paced_bytes,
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
  if (order_.steps.count > kBlockSteps) {
    // Full detail was not tried. Each step would have cost about as much as this one window.
    record.manifest.mutable_block()->set_full_detail_bytes(
        (stored_summary_.size() + coded.bytes()) * times_.size());
  }
  const uint64_t body_bytes = stored_summary_.size() + coded.bytes();
  const uint64_t bytes = record.bytes() + body_bytes;
  if (bytes > allowed_bytes()) return try_coarser(bytes);

  record.body.reserve(body_bytes);
  for (const std::string_view section : sections) record.body += section;
  if (record.body.size() != body_bytes) return Failure{};
  // What blocks leave unspent adds up, so narrower ones are tried again as soon as they could fit.
  if (order_.steps.count > kBlockSteps) {
    const uint64_t halves = 2 * bytes <= allowed_bytes() ? 2 : 1;
    record.next_steps = std::max<uint64_t>(order_.steps.count / halves, kBlockSteps);
  }
  return record;
}

BlockJob::Next BlockJob::try_coarser(uint64_t bytes) {
  // Within the budget but too large for one record: fewer steps lose nothing.
  if (bytes <= room_.paced_bytes && order_.steps.count > 1) {
    return start_shorter(std::max<uint64_t>(1, order_.steps.count * 0.8 * kMaxBlockBytes / bytes));
  }
  format::Block& block = *manifest_.mutable_block();
  if (rung_ == 0) block.set_full_detail_bytes(bytes);
  if (rung_ + 1 < ladder_.size()) {
    return attempt(format::next_rung(ladder_, rung_, bytes, room_.paced_bytes));
  }
  if (can_widen()) {
    return TooNarrow{std::min<uint64_t>(2 * order_.steps.count, kMaxWideBlockSteps)};
  }
  const uint64_t full_detail_bytes = block.full_detail_bytes();
  start_manifest();
  describe_gaps(census_, Gap::BUDGET, block);
  block.set_full_detail_bytes(full_detail_bytes);
  return Record{manifest_, {}, std::max<uint64_t>(order_.steps.count, kBlockSteps)};
}

}  // namespace laggard::tree
