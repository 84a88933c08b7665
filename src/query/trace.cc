#include "query/trace.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "format/file_log.h"
#include "format/manifest.h"
#include "format/process_facts.h"
#include "model/error.h"
#include "model/limits.h"
#include "model/nesting.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::query {
namespace {

// Beyond any run, and low enough that no sum of steps overflows.
constexpr uint64_t kMostSteps = uint64_t{1} << 62;
constexpr uint64_t kMostSingleSteps = 50'000'000;  // Their windows take 2.4 GB.

// Up to that format, a block folded at so many.
constexpr size_t kRegionsOfFormat3 = 256;

void require(bool holds, const format::RecordHead& head) {
  if (!holds) throw Error("the manifest of record {} is invalid", head.header.index);
}

std::vector<Block::Section> sections_of(const format::RecordHead& head,
                                        const format::Block& manifest, const BlockShape& shape) {
  const auto count = static_cast<int>(format::section_count(shape));
  require(manifest.section_bytes_size() == count && manifest.section_checksums_size() == count,
          head);
  std::vector<Block::Section> sections;
  uint64_t offset = 0;
  for (int i = 0; i < count; ++i) {
    sections.push_back({offset, manifest.section_bytes(i), manifest.section_checksums(i)});
    offset += manifest.section_bytes(i);
  }
  require(offset == head.header.body_bytes, head);
  return sections;
}

// Equal for equal tables of regions.
std::string table_of(const format::Block& manifest) {
  format::Block table;
  *table.mutable_regions() = manifest.regions();
  table.set_packed_regions(manifest.packed_regions());
  return table.SerializeAsString();
}

Gap damaged_gap() { return {.damaged = true, .missing = {}}; }

}  // namespace

StepRange Block::steps() const {
  return {shape.windows.front().first, shape.windows.back().end() - shape.windows.front().first};
}

Window Block::window(size_t plane) const {
  Window window{.steps = shape.windows[plane], .gap = nullptr};
  for (; window.plane < plane; ++window.plane)
    window.step_plane += shape.windows[window.plane].count;
  return window;
}

Window Block::window_of_step(size_t step_plane) const {
  return window(
      std::ranges::upper_bound(shape.windows, times[step_plane].step, {}, &StepRange::end) -
      shape.windows.begin());
}

bool Block::has_steps_of(size_t column) const {
  const std::optional<size_t> region = region_of(column);
  return shape.work_steps && (!region || shape.regions[*region].kind == RegionKind::kWork);
}

Window Block::whole(const Window& window) const {
  Window whole = window;
  whole.steps = shape.windows[window.plane];
  whole.step_plane -= window.steps.first - whole.steps.first;
  return whole;
}

std::optional<size_t> Block::region_of(size_t column) const {
  if (column < columns.size() && columns[column] == column) return column;
  const auto found = std::ranges::find(columns, column);
  if (found == columns.end()) return std::nullopt;
  return found - columns.begin();
}

std::optional<size_t> Block::count_of(size_t count) const {
  const auto found = std::ranges::find(counts, count);
  if (found == counts.end()) return std::nullopt;
  return found - counts.begin();
}

// Format 2 has no mark for it.
bool Block::folds() const {
  const SharedRegions& regions = shape.regions;
  return shape.folded ||
         (format_version < format::kFirstVersionWithRoll && regions.size() == kRegionsOfFormat3 &&
          regions[kRegionsOfFormat3 - 2].name == kOtherWork &&
          regions[kRegionsOfFormat3 - 1].name == kOtherWaits);
}

Trace::Trace(std::shared_ptr<format::LogSource> source) : source_(std::move(source)) {
  if (!refresh()) throw Error("the stores have no such run, or it has not started yet");
}

Trace Trace::open_file(const std::filesystem::path& path) {
  return Trace(format::open_file_log(path));
}

bool Trace::refresh() {
  if (ended()) return false;
  std::vector<format::RecordHead> heads = source_->heads(next_record_);
  for (format::RecordHead& head : heads) {
    take(head);
    heads_.push_back(std::make_shared<const format::RecordHead>(std::move(head)));
  }
  return !heads.empty();
}

Trace Trace::by_step(StepRange steps) const {
  steps = steps.within({0, this->steps()});
  if (steps.count > kMostSingleSteps) {
    throw Error("{} steps are too many to take one by one; select at most {}", steps.count,
                kMostSingleSteps);
  }
  Trace split = *this;
  split.windows_.clear();
  for (Window window : windows_) {
    for (const uint64_t end = window.steps.end(); window.steps.first < end;) {
      const uint64_t first = window.steps.first;
      const uint64_t next = first < steps.first   ? steps.first
                            : first < steps.end() ? first + 1
                                                  : end;
      window.steps.count = std::min(next, end) - first;
      split.windows_.push_back(window);
      window.step_plane += window.steps.count;
      window.steps.first += window.steps.count;
    }
  }
  return split;
}

void Trace::take(const format::RecordHead& head) {
  if (!format::is_known_version(head.header.version)) {
    throw Error("the trace has format version {}, and this Laggard reads only up to {}",
                head.header.version, format::kFormatVersion);
  }
  format::Manifest manifest;
  require(manifest.ParseFromString(head.manifest) && !ended(), head);
  const uint64_t next_step = manifest.ledger().next_step();
  require(next_step >= steps() && next_step <= kMostSteps, head);
  if (next_record_ == 0 && head.header.index != 0) {
    throw Error("the trace's first record, which describes the run, is damaged");
  }
  require(manifest.has_header() == (head.header.index == 0), head);
  require(manifest.has_end() == (head.header.last != 0), head);
  require(manifest.has_block() || head.header.body_bytes == 0, head);
  const bool records_lost = head.header.index != next_record_;

  if (manifest.has_header()) {
    if (manifest.header().ranks() == 0) throw Error("no process recorded anything in this run");
    require(format::tiling_of(manifest.header()).valid() && next_step == 0, head);
    header_ = manifest.header();
    may_have_earlier_samples_ = head.header.version < 4;
    processes_ = Processes(ranks());
  } else if (manifest.has_block()) {
    require(!exhausted_, head);
    rests_on_calendars_ |= manifest.ledger().has_footing() && manifest.block().tick_us() != 0;
    clock_error_ms_ = std::max(clock_error_ms_, manifest.ledger().clock_error_ms());
    if (origins_.kinds().empty()) origins_ = manifest.block().origins();
    take_block(head, manifest, records_lost);
  } else {
    require(manifest.has_end() || manifest.has_exhausted(), head);
    require(exhausted_ || records_lost || next_step == steps(), head);
    add_gap(next_step,
            exhausted_ ? Gap{.cause = format::Gap::BUDGET, .missing = {}} : damaged_gap());
    processes_.take(manifest, head.header.version, 0);
    if (manifest.has_end()) {
      end_ = manifest.end();
      ended_after_ns_ = static_cast<int64_t>(
          std::min<uint64_t>(manifest.ledger().elapsed_us(), INT64_MAX / 1000) * 1000);
      processes_.place_the_dead(regions_);
      processes_.mark_sampled_places(regions_);
    }
    exhausted_ |= manifest.has_exhausted();
  }
  format_version_ = head.header.version;
  next_record_ = head.header.index + 1;
  stored_bytes_ += head.header.record_bytes();
}

void Trace::take_block(const format::RecordHead& head, const format::Manifest& record,
                       bool records_lost) {
  const format::Block& manifest = record.block();
  const uint64_t next_step = record.ledger().next_step();
  require(records_lost ? manifest.first_step() >= steps() : manifest.first_step() == steps(), head);
  auto block = std::make_shared<Block>();
  std::string table = table_of(manifest);
  const Block* alike = !blocks_.empty() && table == last_table_ ? blocks_.back().get() : nullptr;
  SharedRegions regions = alike ? alike->shape.regions : format::read_regions(manifest);
  // Values that were measured elsewhere are no release's samples, whatever their regions' names.
  if (!alike && has_clock() && may_have_earlier_samples_)
    regions = with_earlier_samples_marked(std::move(regions));
  block->shape = format::shape_of(header_, manifest, next_step, std::move(regions));
  const std::vector<StepRange>& saved = block->shape.windows;
  require(!saved.empty() || head.header.body_bytes == 0, head);
  if (!saved.empty()) {
    block->record = head.header.index;
    block->format_version = head.header.version;
    block->times = read_times(record, block->shape);
    block->sections = sections_of(head, manifest, block->shape);
    block->columns = alike ? alike->columns : add_columns(block->shape.regions);
    for (const std::string& name : block->shape.counts) block->counts.push_back(add_count(name));
    block->more_counts = manifest.more_counts();
    lacks_counts_ |= block->more_counts;
    last_table_ = std::move(table);
    block->unbalanced_calls = manifest.unbalanced_calls();
    block->stored_bytes = head.header.record_bytes();
    block->full_detail_bytes = manifest.full_detail_bytes();
    const auto to_ns = [](uint64_t us) {
      return static_cast<int64_t>(std::min<uint64_t>(us, kMaxStepNs)) * 1000;
    };
    block->tick_ns = to_ns(manifest.tick_us());
    block->tracer_ns = to_ns(record.ledger().tracer_us());
    block->tracer_burst_ns = to_ns(record.ledger().tracer_burst_us());
    take_calls(manifest, *block);
    block->scheduler_read = manifest.scheduler_read();
    for (const format::Interference& interval : manifest.interference()) {
      block->interference.push_back(format::from_message(interval, manifest.first_step(), ranks()));
      require(interval.steps() > 0 && block->interference.back().steps.end() <= next_step, head);
    }
    block->more_interference = manifest.more_interference();
  }
  double saved_ns = 0;
  for (const StepTime& time : block->times) saved_ns += std::max<double>(time.wall_ns, 1);
  processes_.take(record, head.header.version, saved_ns);

  add_gap(manifest.first_step(), damaged_gap());
  Window window{.steps = {}, .gap = nullptr, .block = static_cast<uint32_t>(blocks_.size())};
  if (!saved.empty()) blocks_.push_back(block);
  if (!saved.empty()) bound_errors(*block);
  const auto save_until = [&](uint64_t end) {
    for (; window.plane < saved.size() && saved[window.plane].first < end; ++window.plane) {
      window.steps = saved[window.plane];
      windows_.push_back(window);
      window.step_plane += window.steps.count;
    }
  };
  for (const format::Gap& gap : manifest.gaps()) {
    save_until(gap.first_step());
    add_gap(gap.first_step() + gap.steps(), read_gap(gap, ranks()));
  }
  save_until(next_step);
}

std::vector<StepTime> Trace::read_times(const format::Manifest& manifest,
                                        const BlockShape& shape) const {
  const format::Block& block = manifest.block();
  std::vector<StepTime> times =
      block.end_unix_ms().empty()
          ? format::read_times(block, shape, manifest.ledger().start_unix_ms())
          : format::read_times_v1(block, shape,
                                  blocks_.empty() ? nullptr : &blocks_.back()->times.back());
  if (has_clock()) return times;
  for (StepTime& time : times) time = {time.step, time.label};
  return times;
}

// Counts are stored since the run's start, so one after a gap includes calls that were not saved.
void Trace::take_calls(const format::Block& manifest, Block& block) {
  const int counted = std::min(manifest.fewest_calls_size(), manifest.shortest_call_ns_size());
  if (static_cast<size_t>(counted) != block.columns.size()) return;
  const uint64_t saved_through = blocks_.empty() ? 0 : blocks_.back()->steps().end();
  const bool after_gap = saved_through + block.times.size() != block.steps().end();
  calls_so_far_.resize(regions_.size());
  for (int i = 0; i < counted; ++i) {
    uint64_t& so_far = calls_so_far_[block.columns[i]];
    const uint64_t before = std::exchange(so_far, std::max(so_far, manifest.fewest_calls(i)));
    const uint64_t shortest_ns = std::min<uint64_t>(manifest.shortest_call_ns(i), kMaxStepNs);
    block.calls.push_back({after_gap ? 0 : so_far - before, static_cast<int64_t>(shortest_ns)});
  }
}

// They are stored with room to grow, and add up over agents. But none can pass the run.
void Trace::bound_errors(const Block& latest) {
  for (size_t place = 0; elapsed_ns() > 0 && place < latest.columns.size(); ++place) {
    int64_t& error_ns = regions_[latest.columns[place]].sampling_error_ns;
    error_ns = std::max(error_ns, latest.shape.regions[place].sampling_error_ns);
    if (error_ns != kUnstatedErrorNs) error_ns = std::min(error_ns, elapsed_ns());
  }
}

void Trace::add_gap(uint64_t end_step, Gap gap) {
  uint64_t first_step = steps();
  if (end_step == first_step) return;
  if (!windows_.empty() && !windows_.back().saved() &&
      windows_.back().gap->explanation() == gap.explanation()) {
    add_missing(gap, *windows_.back().gap, ranks());
    first_step = windows_.back().steps.first;
    windows_.pop_back();
  }
  windows_.push_back({{first_step, end_step - first_step}, std::make_shared<Gap>(std::move(gap))});
}

std::vector<uint32_t> Trace::add_columns(const SharedRegions& regions) {
  std::vector<uint32_t> columns;
  for (const Region& region : regions) {
    const size_t usual = columns.size();
    const bool as_usual = usual < regions_.size() && regions_[usual].name == region.name;
    const size_t column = as_usual ? usual : column_of(region.name).value_or(regions_.size());
    if (std::ranges::find(columns, column) != columns.end()) {
      throw Error("the block at step {} names a region twice", steps());
    }
    if (column == regions_.size()) {
      regions_.push_back(region);
      columns_.emplace(region.name, column);
    }
    if (!region.source.empty()) regions_[column].source = region.source;
    regions_[column].nature = std::max(regions_[column].nature, region.nature);
    int64_t& error_ns = regions_[column].sampling_error_ns;
    error_ns = error_ns == kUnstatedErrorNs && region.is_sampled()
                   ? region.sampling_error_ns
                   : std::max(error_ns, region.sampling_error_ns);
    if (region.kind_disputed) {
      regions_[column].kind = region.kind;
      regions_[column].kind_disputed = true;
    }
    columns.push_back(column);
  }
  // Only now are all parents among the columns.
  const auto parent_named = [&](const std::string& name) {
    const std::optional<size_t> column = column_of(name);
    return column ? regions_[*column].parent : std::string();
  };
  for (size_t place = 0; place < columns.size(); ++place) {
    Region& known = regions_[columns[place]];
    const Nesting both = common_nesting(
        {known.parent, known.at_top}, {regions[place].parent, regions[place].at_top}, parent_named);
    known.parent = both.parent;
    known.at_top = both.at_top;
  }
  return columns;
}

uint32_t Trace::add_count(const std::string& name) {
  const size_t count = std::ranges::find(counts_, name) - counts_.begin();
  lacks_counts_ |= count == kMostCounts;
  if (count == counts_.size() && count < kMostCounts) counts_.push_back(name);
  return count;
}

Tiling Trace::tiling() const { return format::tiling_of(header_); }

std::string_view Trace::state() const {
  if (!end_) return "unfinished";
  if (end_->how() == format::End::FINISHED) return "finished";
  if (end_->how() == format::End::STATUS_UNKNOWN) return "ended";
  return end_->how() == format::End::CLOSED ? "closed" : "interrupted";
}

std::vector<std::string> Trace::damage() const {
  std::vector<std::string> flaws = source_->damage();
  for (const StepRange lost : processes_.forgotten()) {
    flaws.push_back(fmt::format(
        "ranks that finished in the lost steps {} are unknown, and would look idle in later ones",
        to_text(lost)));
  }
  return flaws;
}

std::vector<size_t> Trace::columns_of_kind(RegionKind kind) const {
  return filtered(indexes(regions_.size()), [&](size_t of) { return regions_[of].kind == kind; });
}

std::optional<size_t> Trace::column_of(std::string_view name) const {
  const auto found = columns_.find(name);
  if (found == columns_.end()) return std::nullopt;
  return found->second;
}

bool Trace::may_have_folded(size_t column, StepRange steps) const {
  const Range<size_t> some = blocks(steps);
  return regions_.size() >= kRegionsOfFormat3 &&
         std::ranges::any_of(std::span(blocks_).subspan(some.first, some.count),
                             [&](const auto& block) { return block->may_have_folded(column); });
}

bool Trace::has_outdated_totals(size_t block) const {
  const Block& of = *blocks_[block];
  return std::ranges::any_of(indexes(of.columns.size()), [&](size_t region) {
    const Region& settled = regions_[of.columns[region]];
    return settled.kind_disputed && settled.kind != of.shape.regions[region].kind;
  });
}

std::optional<size_t> Trace::parent_of(size_t column) const {
  const auto named_parent = [&](size_t child) {
    const std::string& name = regions_[child].parent;
    return name.empty() ? std::nullopt : column_of(name);
  };
  // Ranks may have nested regions in opposite orders. A cycle is cut at its first column.
  std::optional<size_t> above = named_parent(column);
  for (size_t hops = 0; above && *above > column && hops < regions_.size(); ++hops) {
    above = named_parent(*above);
  }
  return above == column ? std::nullopt : named_parent(column);
}

std::span<const Window> Trace::windows(StepRange steps) const {
  if (steps.count == 0) return {};
  // As a rule each step has its own.
  if (steps.count == 1 && steps.first < windows_.size() && windows_[steps.first].steps == steps)
    return {&windows_[steps.first], 1};
  const auto first = std::ranges::partition_point(
      windows_, [&](const Window& window) { return window.steps.end() <= steps.first; });
  const auto end = std::partition_point(first, windows_.end(), [&](const Window& window) {
    return window.steps.first < steps.end();
  });
  return {first, end};
}

StepRange Trace::whole_windows(StepRange steps) const {
  const std::span<const Window> found = windows(steps);
  if (found.empty()) return {};
  const auto kept = [&](const Window& of) {
    return of.saved() ? of.steps : of.steps.within(steps);
  };
  return {kept(found.front()).first, kept(found.back()).end() - kept(found.front()).first};
}

uint32_t Trace::running_ranks(uint64_t step, std::optional<size_t> group) const {
  return static_cast<uint32_t>(mean_running({step, 1}, group));
}

uint32_t Trace::running_among(const std::vector<RankRange>& ranks, uint64_t step) const {
  return static_cast<uint32_t>(mean_running_among(ranks, {step, 1}));
}

double Trace::mean_running(StepRange steps, std::optional<size_t> group) const {
  if (departures().empty() && !group) return ranks();
  const std::vector<RankRange> all = {{0, ranks()}};
  return std::max(mean_running_among(group ? groups()[*group].ranks : all, steps), 1.0);
}

double Trace::mean_running_among(const std::vector<RankRange>& ranks, StepRange steps) const {
  return presence().mean_among(ranks, steps);
}

uint64_t Trace::end_of(const std::vector<RankRange>& ranks) const {
  return std::min(presence().end_of(ranks), steps());
}

std::span<const StepTime> Trace::times(const Window& window) const {
  return std::span(block(window.block).times).subspan(window.step_plane, window.steps.count);
}

std::optional<Range<int64_t>> Trace::when(StepRange steps) const {
  if (!has_clock() || steps.count == 0) return std::nullopt;
  const auto first = span_of(steps.first), last = span_of(steps.end() - 1);
  if (!first || !last) return std::nullopt;
  return Range<int64_t>{first->first, std::max<int64_t>(last->end() - first->first, 0)};
}

std::optional<Range<int64_t>> Trace::span_of(uint64_t step) const {
  const auto block = std::ranges::partition_point(
      blocks_, [&](const auto& earlier) { return earlier->steps().end() <= step; });
  if (block == blocks_.end()) return std::nullopt;
  const std::vector<StepTime>& times = (*block)->times;
  const auto next = std::ranges::lower_bound(times, step, {}, &StepTime::step);
  if (next->step == step) return Range<int64_t>{next->begin_ns(), next->wall_ns};

  const StepTime* before = next != times.begin()      ? &next[-1]
                           : block != blocks_.begin() ? &block[-1]->times.back()
                                                      : nullptr;
  const uint64_t first_lost = before ? before->step + 1 : 0;
  const int64_t from_ns = before ? before->end_ns : 0;
  const __int128 lost_ns = std::max<int64_t>(next->begin_ns() - from_ns, 0);
  const auto begin_of = [&](uint64_t lost) {
    return from_ns +
           static_cast<int64_t>(lost_ns * (lost - first_lost) / (next->step - first_lost));
  };
  return Range<int64_t>{begin_of(step), begin_of(step + 1) - begin_of(step)};
}

Range<size_t> Trace::blocks(StepRange steps) const {
  const std::span<const Window> found = windows(steps);
  const auto first = std::ranges::find_if(found, &Window::saved);
  if (first == found.end()) return {};
  const auto last = std::find_if(found.rbegin(), found.rend(), std::mem_fn(&Window::saved));
  return {first->block, size_t{last->block} - first->block + 1};
}

}  // namespace laggard::query
