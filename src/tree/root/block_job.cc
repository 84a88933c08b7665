#include "tree/root/block_job.h"

#include <algorithm>
#include <tuple>

#include "format/description.h"
#include "format/first_record.h"
#include "format/manifest.h"
#include "format/process_facts.h"
#include "format/record.h"
#include "model/error.h"
#include "summary/stalls.h"
#include "summary/summary.h"
#include "tree/census/callers.h"
#include "tree/census/census.h"
#include "tree/census/count_census.h"
#include "tree/census/opening.h"
#include "tree/fitting/noise.h"
#include "tree/root/block_ends.h"
#include "tree/root/block_manifest.h"
#include "tree/root/block_traffic.h"
#include "tree/schedule/regrids.h"

namespace laggard::tree {

using format::Gap;

namespace {

// A wide block's stalls may take a quarter as much as the rest of it, or this much.
constexpr uint64_t kLeastRoomForStalls = 64;
// A size and a checksum.
constexpr double kManifestBytesPerSection = 11;
// A block that was too large is cut to this much of the limit, since its steps are not all alike.
constexpr double kShareOfLargestBlock = 0.8;
// Each part of the last moments borrows anew, and the last one matters most.
constexpr double kLoanForEarlierParts = 0.25;
// Of all that is left. The first leaves room for one more window with the ranks' ends, and the
// second for a window on each side of a death.
constexpr double kMostForAWindow = 0.45;
constexpr double kMostForAPart = 1.0 / 3;

// Whether a rank's sum over the block may be more than a window can hold.
bool may_pass_widest_value(const wire::Census& census, uint64_t steps) {
  double largest_ns = 0, all_ns = 0;
  for (const wire::Census::Region& region : census.regions()) {
    largest_ns = std::max(largest_ns, region.most_ns());
    all_ns += region.most_ns();
  }
  const bool folds = census.regions().size() > static_cast<int>(kMaxRegions);
  double widest = folds ? all_ns : largest_ns;
  for (const wire::Census::Count& count : census.counts()) widest = std::max(widest, count.most());
  return (steps > kBlockSteps && widest >= static_cast<double>(kMaxStepNs) * kBlockSteps) ||
         all_ns >= static_cast<double>(kMaxTallyNs);
}

bool is_gap(const wire::Census::Step& step) { return step.lack() != Gap::UNKNOWN; }

// How many steps come before the second run of whole ones. All, if there is none.
uint64_t steps_before_second_run(const wire::Census& census) {
  const auto& steps = census.steps();
  const auto gap = std::find_if(std::ranges::find_if_not(steps, is_gap), steps.end(), is_gap);
  return std::find_if_not(gap, steps.end(), is_gap) - steps.begin();
}

}  // namespace

uint64_t BlockJob::Record::bytes() const {
  return sizeof(format::RecordHeader) + manifest.ByteSizeLong() + body.size();
}

BlockJob::BlockJob(const format::Header& header, const format::Ledger& ledger,
                   const BlockOrder& order)
    : header_(header), ledger_before_(ledger), order_(order), whole_order_(order) {
  if (!is_time_to_try_afresh(order.steps)) return;
  (ledger.noise_scale() > 0 ? order_.trials.over_budget : order_.trials.at_full_detail).clear();
}

wire::Task BlockJob::start() {
  return order_.last_moments_end != 0 && is_wide() ? start_part(kBlockSteps) : census_taking();
}

// The last steps before a crash or a hang make a block of their own, unless the parts before them
// must be so wide that they take those too.
wire::Task BlockJob::start_part(uint64_t steps) {
  const BlockOrder whole = whole_order_;
  const uint64_t before_last = whole.last_moments_end - whole.steps.first - kBlockSteps;
  if (order_.steps.count != before_last || !is_part()) steps = std::min(steps, before_last);
  BlockOrder part = whole;
  part.was_parted = true;
  if (steps < whole.steps.count) {
    part.steps.count = steps;
    part.is_last = part.can_wait = false;
    part.can_widen = true;
  }
  *this = BlockJob(header_, ledger_before_, part);
  whole_order_ = whole;
  return census_taking();
}

wire::Task BlockJob::census_taking() {
  start_manifest();
  wire::Task census = task();
  census.mutable_census()->set_with_placement(!ledger_before_.placement_saved() ||
                                              ledger_before_.placement_lacks_copy() ||
                                              manifest_.has_header_copy());
  census.mutable_census()->set_is_last(order_.steps.count == 0 && order_.is_last);
  census.mutable_census()->set_proven_ranks(
      count_of(proven_ranks(ledger_before_, header_.ranks())));
  return census;
}

wire::Task BlockJob::start_shorter(uint64_t steps) {
  order_.steps.count = steps;
  order_.is_last = order_.can_widen = order_.can_wait = false;
  *this = BlockJob(header_, ledger_before_, order_);
  return census_taking();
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
  format::describe_if_due(order_.description, header_, manifest_);
}

wire::Task BlockJob::task() const {
  wire::Task task;
  *task.mutable_header() = header_;
  *task.mutable_block() = manifest_.block();
  // No node needs these. Some differ after a tile has moved, and leaves would not know the task
  // again.
  format::Block& block = *task.mutable_block();
  block.clear_placement();
  block.clear_profiles();
  block.clear_departures();
  block.clear_endings();
  block.clear_whereabouts();
  block.clear_interference();
  block.clear_more_interference();
  block.clear_scheduler_read();
  block.clear_fewest_calls();
  block.clear_shortest_call_ns();
  block.clear_labels();
  block.clear_wall_us();
  block.clear_begin_us();
  if (ledger_before_.has_roll()) *task.mutable_roll() = ledger_before_.roll();
  task.set_end_step(order_.steps.end());
  return task;
}

BlockJob::Next BlockJob::take(wire::Result result) {
  Next next = follow(std::move(result));
  if (Record* record = std::get_if<Record>(&next)) {
    note_traffic(header_, census_, ledger_before_, record->body.size(), order_.is_last,
                 record->manifest);
  }
  return next;
}

BlockJob::Next BlockJob::follow(wire::Result result) {
  if (result.has_census()) return take_census(std::move(*result.mutable_census()), result.launch());
  if (times_.empty() || result.launch() != launch_) return Failure{};
  if (result.has_summary()) return take_summary(unpack_summary(shape(), result.summary()));
  if (!summary_) return Failure{};
  if (result.has_noise() && !fit_) return take_noise(result.noise());
  if (result.has_coded()) return take_coding(result.coded());
  return Failure{};
}

BlockJob::Next BlockJob::take_census(wire::Census census, uint64_t launch) {
  const auto is_late = [](const auto& step) {
    return step.lack() == Gap::MISSING && step.is_awaited();
  };
  if (!order_.give_up_on_late_rows && std::ranges::any_of(census.steps(), is_late))
    return Failure{};
  if (order_.only_whole) {
    const uint64_t whole = std::ranges::find_if(census.steps(), is_gap) - census.steps().begin();
    if (whole == 0) return NotWhole{};
    if (whole < order_.steps.count) return start_shorter(whole);
  }
  if (const uint64_t steps = follow_silent_hosts(census); steps < order_.steps.count)
    return start_shorter(steps);
  drop_counts_past_limit(census);
  if (!order_.has_counts) {
    census.clear_counts();
    census.set_more_counts(true);
  }
  census_ = std::move(census);
  launch_ = launch;
  if (order_.steps.count == 0 && order_.is_last) return LastCensus{std::move(census_)};
  format::Block& block = *manifest_.mutable_block();
  format::Ledger& ledger = *manifest_.mutable_ledger();
  if (order_.last_moments_end != 0) find_room();
  const size_t saved_runs = note_gaps_and_ends(Gap::UNKNOWN);
  if (order_.steps.count == 0 && block.departures().empty() && census_.ends().ahead().empty() &&
      !silence_news_.is_worth_a_record)
    return Failure{};
  if (saved_runs == 0) return Record{manifest_, {}, next_steps(kBlockSteps), order_.trials};
  if (saved_runs > kBlockSteps) return start_shorter(kBlockSteps);
  choose_callers(census_, ledger);
  if (may_pass_widest_value(census_, order_.steps.count))
    return start_shorter(order_.steps.count / 2);
  // Every saved window comes from the very processes that the first one came from.
  if (ledger.placement_saved() && !ledger_before_.launch_is_open() &&
      launch != ledger_before_.launch())
    return Failure{};
  ledger.set_launch(launch - census_.ends().launch());
  ledger.set_launch_is_open(silence_news_.opens_launch);

  times_ = time_steps(census_, block, ledger);
  note_opening(census_, ledger);
  find_room();
  if (header_.no_clock()) {
    for (format::StepTime& time : times_) time = {time.step, time.label};
  }
  describe_processes(header_, census_, room_.paced_bytes, manifest_);
  block.set_codec_version(kCodecVersion);
  // A wide block is ordered only when nothing finer fits.
  return attempt(is_wide() ? least_detail(order_.steps.count) : full_detail(header_));
}

// Returns how many of the steps the block may have.
uint64_t BlockJob::follow_silent_hosts(wire::Census& census) {
  if (order_.steps.count == 0 && order_.is_last) {
    depart_at_the_end(ledger_before_, order_.silence.recorded, header_.ranks(), census);
    return 0;
  }
  // The leaves may cut steps by a schedule that this record does not save.
  if (order_.silence.is_all_the_order) census.clear_ends();
  silence_news_ =
      follow_silences(order_.silence, order_.steps.first, header_.ranks(), ledger_before_, census);
  return silence_news_.steps;
}

size_t BlockJob::note_gaps_and_ends(Gap::Cause cause_of_whole_steps) {
  silence_news_.write_to(*manifest_.mutable_ledger());
  count_program_steps();
  const uint64_t room = format::room_for(header_, manifest_.ledger(), order_.is_last).paced_bytes;
  note_ends(header_, census_, std::max(room, room_.paced_bytes), manifest_);
  return describe_gaps(census_, cause_of_whole_steps, *manifest_.mutable_block());
}

void BlockJob::find_room() {
  room_ = format::room_for(header_, manifest_.ledger(), order_.is_last);
  if (order_.is_part_of_last) room_.last_resort_bytes = room_.cap_bytes;
  if (order_.last_moments_end == 0) return;
  const uint64_t all_steps =
      std::max(order_.steps.count, order_.last_moments_end - order_.steps.first);
  const double share = static_cast<double>(order_.steps.count) / static_cast<double>(all_steps);
  if (order_.has_crashed) {
    room_.paced_bytes =
        std::max(room_.paced_bytes, static_cast<uint64_t>(share * format::room_after_crash(room_)));
  } else {
    const double of_loan = order_.share_of_loan * (share < 1 ? share * kLoanForEarlierParts : 1);
    room_.paced_bytes = std::max(
        room_.paced_bytes, format::room_with_loan(header_, manifest_.ledger(), room_, of_loan));
  }
  room_.early_bytes = std::max(room_.early_bytes, room_.paced_bytes);
}

void BlockJob::count_program_steps() {
  if (order_.tick_us == 0 && order_.own_sum_steps == 1 && !ledger_before_.has_program_steps())
    return;
  manifest_.mutable_ledger()->set_program_steps(
      std::max(ledger_before_.program_steps(),
               order_.own_sum_steps * std::max(order_.program_steps, census_.most_marked_steps())));
}

BlockShape BlockJob::shape() const {
  return format::shape_of(header_, manifest_.block(), order_.steps.end());
}

BlockJob::Next BlockJob::attempt(const Rung& rung) {
  rung.write_to(*manifest_.mutable_block());
  const BlockShape now = shape();
  format::write_times(times_, now, *manifest_.mutable_block());
  const auto kept = [](const BlockShape& of) {
    return std::tie(of.windows, of.step_lists, of.work_steps);
  };
  if (summary_ && kept(summary_->shape) == kept(now)) return encoding();
  if (full_detail_ && !now.widened()) return take_summary(*full_detail_);
  wire::Task request = task();
  request.mutable_summarize();
  return request;
}

BlockJob::Next BlockJob::take_summary(Summary summary) {
  const BlockShape now = shape();
  // The leaves have searched a wide block for stalls, whether or not it was tried at full detail.
  if (now.widened() && !now.wide() && full_detail_) add_steps(now, *full_detail_, summary);
  wide_.reset();
  if (now.widened() && is_wide()) {
    wide_ = summary;
    summary.most_stalls =
        0;  // The worst is part of the block, and the rest take what room is left.
    keep_worst_stalls(now, summary);
  }
  std::string stored = encode_summary(now, summary);
  if (!now.widened()) full_detail_ = summary;
  summary.stalls.clear();  // Nodes need only the tallies.
  summary_ = {now, pack_summary(summary), std::move(stored)};
  if (!fit_) {
    const bool misses = first_miss_ || (order_.last_moments_end == 0 &&
                                        expects_to_miss(ledger_before_, order_.steps));
    return misses && !is_wide() ? noise_measuring() : encoding();
  }
  // Only full detail goes on regardless, to measure what it would take.
  if (fit_->at_full_detail() || summary_->stored.size() <= allowed_bytes()) return encoding();
  const auto value_bytes = static_cast<uint64_t>(fit_->rung().value_bytes);
  return take_miss({value_bytes, summary_->stored.size() + value_bytes});
}

wire::Task BlockJob::noise_measuring() const {
  wire::Task request = task();
  request.mutable_measure_noise()->set_summary(summary_->packed);
  return request;
}

BlockJob::Next BlockJob::take_noise(const wire::Noise& noise) {
  Measured block;
  block.shape = shape();
  block.tallies = unpack_summary(block.shape, summary_->packed).windows;
  block.noise = no_noise(block.shape);
  add_noise(block.noise, noise);
  block.summary_bytes = summary_->stored.size();
  block.manifest_bytes =
      Record{manifest_, {}}.bytes() + kManifestBytesPerSection * block.shape.tiling.tiles();
  // Each attempt takes time from ranks that run, so their blocks count on all of the trace to come.
  const uint64_t room = room_.paced_bytes;
  const uint64_t trace =
      header_.no_clock() ? ledger_before_.bytes_before() + room : header_.budget_bytes();
  fit_.emplace(block, first_miss_, ledger_before_, room, order_.is_last ? room : trace);
  return search_on();
}

BlockJob::Next BlockJob::search_on() {
  if (fit_->advance()) return attempt(fit_->rung());
  return best_ ? *std::move(best_) : give_up();
}

std::vector<wire::Trial>& BlockJob::trials() {
  return fit_ && !fit_->at_full_detail() ? order_.trials.over_budget : order_.trials.at_full_detail;
}

wire::Task BlockJob::encoding() {
  wire::Task encode = task();
  encode.mutable_encode()->set_summary(summary_->packed);
  encode.mutable_encode()->mutable_trials()->Assign(trials().begin(), trials().end());
  encode.mutable_encode()->set_byte_limit(allowed_bytes());
  return encode;
}

uint64_t BlockJob::allowed_bytes() const {
  // The steps after a block of one window will need as much again, so it rather takes them in.
  if (is_coarsest() && (is_part() || can_widen())) {
    const auto share =
        static_cast<uint64_t>(room_.cap_bytes * (is_part() ? kMostForAPart : kMostForAWindow));
    return std::min<uint64_t>({room_.paced_bytes, share, kMaxBlockBytes});
  }
  uint64_t with_loan = order_.can_wait ? room_.early_bytes : room_.last_resort_bytes;
  if (order_.is_sealed_otherwise)
    with_loan = std::min(with_loan, static_cast<uint64_t>(room_.cap_bytes * kMostForAWindow));
  return std::min<uint64_t>(is_coarsest() && !can_widen() ? with_loan : room_.paced_bytes,
                            kMaxBlockBytes);
}

BlockJob::Next BlockJob::take_coding(const wire::Coded& coded) {
  std::vector<std::string_view> sections(format::section_count(summary_->shape));
  sections[0] = summary_->stored;
  for (const wire::Coded::Section& section : coded.sections()) {
    if (section.place() == 0 || section.place() >= sections.size()) return Failure{};
    sections[section.place()] = section.stored();
  }

  trials().assign(coded.trials().begin(), coded.trials().end());
  Record record{.manifest = manifest_, .body = {}, .trials = order_.trials};
  for (const std::string_view section : sections) {
    record.manifest.mutable_block()->add_section_bytes(section.size());
    record.manifest.mutable_block()->add_section_checksums(format::checksum(section));
  }
  note_cost(coded.bytes(), record.manifest);
  const uint64_t body_bytes = summary_->stored.size() + coded.bytes();
  if (order_.last_moments_end != 0 && !order_.has_crashed) {
    const uint64_t paced = format::room_for(header_, manifest_.ledger(), false).paced_bytes;
    format::note_loan(header_, std::max(record.bytes() + body_bytes, paced) - paced,
                      *record.manifest.mutable_ledger());
  }
  if (is_coarsest()) {
    record.manifest.mutable_ledger()->set_coarsest_bytes(
        std::max(ledger_before_.coarsest_bytes(), record.bytes() + body_bytes));
  }
  const uint64_t bytes = record.bytes() + body_bytes;
  if (bytes > allowed_bytes()) return take_miss({coded.bytes(), bytes});

  record.body.reserve(bytes);  // The log puts the rest in front.
  for (const std::string_view section : sections) record.body += section;
  if (record.body.size() != body_bytes) return Failure{};
  // What blocks leave unspent adds up, so narrower ones are tried again as soon as they could fit.
  if (is_wide()) {
    const uint64_t halves = 2 * bytes <= allowed_bytes() ? 2 : 1;
    record.next_steps = std::max<uint64_t>(order_.steps.count / halves, kBlockSteps);
  }
  if (wide_) add_wide_stalls(record);
  record.next_steps = next_steps(record.next_steps);
  if (full_detail_) record.regrids = find_regrids(summary_->shape, full_detail_->windows);
  if (!fit_) return record;
  best_ = std::move(record);
  fit_->note({coded.bytes(), bytes}, true);
  return search_on();
}

// But for the worst, they take only room that is left, so they never cost a block its place.
void BlockJob::add_wide_stalls(Record& record) const {
  const uint64_t bytes = record.bytes();
  const uint64_t most_bytes = std::min(
      {allowed_bytes(), room_.paced_bytes, bytes + std::max(bytes / 4, kLeastRoomForStalls)});
  const std::string tiles = record.body.substr(summary_->stored.size());
  for (Summary summary = *wide_; summary.most_stalls > 0;
       keep_worst_stalls(summary_->shape, summary)) {
    const std::string stored = encode_summary(summary_->shape, summary);
    Record fuller = {record.manifest, stored + tiles, record.next_steps, record.trials};
    fuller.manifest.mutable_block()->set_section_bytes(0, stored.size());
    fuller.manifest.mutable_block()->set_section_checksums(0, format::checksum(stored));
    if (fuller.bytes() <= most_bytes) {
      record = std::move(fuller);
      return;
    }
    summary.most_stalls = std::min<size_t>(summary.stalls.size(), summary.most_stalls) * 3 / 4;
  }
}

// For users, what full detail would have taken. For the next block, where to start its search.
void BlockJob::note_cost(uint64_t value_bytes, format::Manifest& manifest) const {
  format::Block& block = *manifest.mutable_block();
  format::Ledger& ledger = *manifest.mutable_ledger();
  if (fit_ && !fit_->at_full_detail()) {
    block.set_full_detail_bytes(fit_->full_detail_bytes());
    return fit_->write_scales(value_bytes, ledger);
  }
  ledger.clear_noise_scale();
  ledger.clear_full_detail_scale();
  // Each step would have cost about as much as the one window.
  if (is_wide())
    block.set_full_detail_bytes((summary_->stored.size() + value_bytes) * times_.size());
}

BlockJob::Next BlockJob::take_miss(RecordSize size) {
  // Within the budget but too large for one record: fewer steps lose nothing.
  if (size.bytes > kMaxBlockBytes && size.bytes <= room_.paced_bytes && order_.steps.count > 1) {
    return start_shorter(std::max<uint64_t>(
        1, order_.steps.count * kShareOfLargestBlock * kMaxBlockBytes / size.bytes));
  }
  if (fit_) {
    fit_->note(size, false);
    return search_on();
  }
  if (order_.last_moments_end != 0 && !order_.was_parted && order_.steps.count > kBlockSteps)
    return start_part(kBlockSteps);
  first_miss_ = size;
  if (is_wide()) return give_up();
  return noise_measuring();
}

BlockJob::TooNarrow BlockJob::too_narrow() const {
  return {std::min<uint64_t>(2 * order_.steps.count, kMaxWideBlockSteps)};
}

BlockJob::Next BlockJob::give_up() {
  if (is_part()) return start_part(2 * std::max<uint64_t>(order_.steps.count, kBlockSteps));
  if (can_widen()) return too_narrow();
  if (order_.can_wait || order_.is_for_a_stop) return TooEarly{};
  // Before any time is given up, the counts go, and then each window is tried by itself.
  if (!census_.counts().empty()) {
    order_.has_counts = false;
    *this = BlockJob(header_, ledger_before_, order_);
    return census_taking();
  }
  if (const uint64_t steps = steps_before_second_run(census_); steps < order_.steps.count) {
    order_.is_part_of_last = order_.is_last;
    return start_shorter(steps);
  }
  start_manifest();
  note_gaps_and_ends(Gap::BUDGET);
  manifest_.mutable_block()->set_full_detail_bytes(fit_ ? fit_->full_detail_bytes()
                                                        : first_miss_.value_or(RecordSize{}).bytes);
  return Record{manifest_, {}, std::max<uint64_t>(order_.steps.count, kBlockSteps)};
}

}  // namespace laggard::tree
