#include "support/trace_builder.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <utility>

#include "codec/counts.h"
#include "format/file_log.h"
#include "format/first_record.h"
#include "format/manifest.h"
#include "format/process_facts.h"
#include "format/traffic_tables.h"
#include "summary/layers.h"
#include "support/summaries.h"
#include "support/whole_block.h"

namespace laggard::query {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;

// One tile's part of the planes listed.
Grid tile_of(const Grid& steps, const std::vector<size_t>& planes, RankRange ranks) {
  Grid tile(planes.size(), steps.regions(), ranks);
  for (size_t row = 0; row < planes.size(); ++row) {
    for (size_t region = 0; region < steps.regions(); ++region) {
      std::ranges::copy(steps.line(planes[row], region).subspan(ranks.first, ranks.count),
                        tile.line(row, region).begin());
    }
  }
  return tile;
}

std::vector<std::string> encode_sections(const BlockShape& shape, const Grid& steps,
                                         const Grid& step_counts,
                                         const std::vector<size_t>& planes) {
  const Tiling& tiling = shape.tiling;
  std::vector<Grid> windows(tiling.tiles()), singles;
  for (uint32_t tile = 0; tile < tiling.tiles(); ++tile) {
    singles.push_back(tile_of(steps, planes, tiling.ranks_of({0, tile})));
    testing::sum_into_windows(singles.back(), shape, windows[tile]);
  }
  const auto counts_of = [&](const BlockShape& cut, RankRange ranks) {
    Grid sums;
    testing::sum_into_windows(tile_of(step_counts, planes, ranks), cut, sums);
    return sums;
  };
  const auto summarize = [&](const BlockShape& cut, const std::vector<Grid>& tiles) {
    Summary summary = codec::summarize_block(cut, tiles);
    if (!cut.counts.empty())
      summary.counts.windows = tally_counts(counts_of(cut, {0, tiling.ranks}));
    return summary;
  };
  Summary summary = summarize(shape, windows);
  if (shape.widened() && !shape.wide()) {
    BlockShape full_detail = shape;
    full_detail.windows = shape.single_steps();
    add_steps(shape, summarize(full_detail, singles), summary);
  }

  std::vector<std::string> sections = {encode_summary(shape, summary)};
  for (const Layer layer : shape.layers()) {
    const LayerFacts facts = facts_of(layer, shape, summary);
    const codec::Sections coded = codec::encode_block(facts.shape, facts.tallies,
                                                      layer == Layer::kWindows ? windows : singles);
    sections.insert(sections.end(), coded.tiles.begin(), coded.tiles.end());
    sections.insert(sections.end(), coded.inner.begin(), coded.inner.end());
  }
  if (shape.counts.empty()) return sections;
  const codec::BlockDecoder times(shape, summary.windows,
                                  std::span(sections)
                                      .first(format::section_of(tiling, tiling.top()) + 1)
                                      .subspan(1 + tiling.tiles()));
  for (uint32_t tile = 0; tile < tiling.tiles(); ++tile) {
    sections.push_back(codec::encode_counts(
        shape, summary, counts_of(shape, tiling.ranks_of({0, tile})), windows[tile],
        std::bind_front(&codec::BlockDecoder::decode_lines, &times, tile, sections[1 + tile])));
  }
  return sections;
}

void describe_gap(format::Gap& gap, StepRange steps, format::Gap::Cause cause) {
  gap.set_first_step(steps.first);
  gap.set_steps(steps.count);
  gap.set_cause(cause);
}

void describe_block(format::Block& block, StepRange span, const BlockOptions& options) {
  block.set_first_step(span.first);
  block.set_codec_version(kCodecVersion);
  block.set_window_steps(options.window_steps);
  block.set_region_error_ppm(options.region_error_ppm);
  block.set_step_lists(options.step_lists);
  block.set_work_steps(options.work_steps && span.count > 1);
  block.mutable_counts()->Assign(options.count_names.begin(), options.count_names.end());
  block.set_tick_us(options.tick_ns / 1000);
  for (const StepRange& gap : options.gaps) {
    if (gap.overlaps(span)) describe_gap(*block.add_gaps(), gap.within(span), format::Gap::MISSING);
  }
  block.set_scheduler_read(options.scheduler_read || !options.interference.empty());
  for (const Interference& interval : options.interference) {
    if (!span.contains(interval.steps.first)) continue;
    *block.add_interference() = format::to_message(interval, span.first);
  }
}

}  // namespace

TraceBuilder::TraceBuilder(Tiling tiling, uint32_t ranks_per_host, RunOptions options)
    : ranks_per_host_(ranks_per_host), run_(options) {
  const ErrorBounds bounds;
  header_.set_run("built");
  header_.set_ranks(tiling.ranks);
  header_.set_tile_ranks(tiling.tile_ranks);
  header_.set_fan_in(tiling.fan_in);
  header_.set_budget_bytes(1'000'000'000);
  header_.set_expected_steps(43'200);
  header_.set_window_error_ppm(bounds.window_ppm);
  header_.set_region_error_ppm(bounds.region_ppm.value_or(0));
  header_.set_no_clock(!options.has_clock);
  header_.set_no_hosts(!options.has_hosts);
  format::Manifest manifest;
  *manifest.mutable_header() = header_;
  append(manifest);
}

TraceBuilder& TraceBuilder::set_groups(const std::vector<Group>& groups, uint32_t threads,
                                       uint32_t cores) {
  format::Profiles profiles;
  std::map<uint32_t, std::pair<uint32_t, uint32_t>> runs;
  for (const Group& group : groups) {
    for (const RankRange ranks : group.ranks) {
      runs[ranks.first] = {profiles.profiles_size(), ranks.count};
    }
    format::Profiles::Profile& profile = *profiles.add_profiles();
    profile.set_group(group.name);
    profile.set_threads(threads);
    if (cores > 0) profile.set_cores(cores);
  }
  for (const auto& [first, run] : runs) {
    profiles.add_places(run.first);
    profiles.add_counts(run.second);
  }
  next_block_.set_profiles(format::compress_profiles(profiles));
  ledger_.set_profiles(ledger_.profiles() + 1);
  return *this;
}

TraceBuilder& TraceBuilder::depart(const Departure& departure, const Endings& endings) {
  if (!endings.empty()) next_block_.mutable_endings()->MergeFrom(format::to_message(endings));
  *next_block_.add_departures() = format::to_message(departure);
  return *this;
}

TraceBuilder& TraceBuilder::note_hang(const std::vector<Tail>& tails) {
  *next_block_.mutable_note() = format::to_message(Endings{.tails = tails});
  return *this;
}

TraceBuilder& TraceBuilder::add_alert(const format::Alert& alert) {
  *next_block_.add_alerts() = alert;
  return *this;
}

TraceBuilder& TraceBuilder::add_steps(const std::vector<Region>& regions, const Grid& steps,
                                      const BlockOptions& options) {
  const size_t block_steps = std::max(options.window_steps, kBlockSteps);
  for (size_t first = 0; first < steps.windows(); first += block_steps) {
    const size_t count = std::min<size_t>(block_steps, steps.windows() - first);
    add_block(regions, steps, {first, count}, options);
  }
  return *this;
}

void TraceBuilder::add_block(const std::vector<Region>& regions, const Grid& steps,
                             Range<size_t> planes, const BlockOptions& options) {
  const StepRange span = {ledger_.next_step(), planes.count};
  ledger_.set_next_step(span.end());
  ledger_.set_tracer_burst_us(options.tracer_burst_us);
  format::Manifest manifest;
  format::Block& block = *manifest.mutable_block();
  block = std::exchange(next_block_, {});
  describe_block(block, span, options);
  format::write_regions(regions, block);
  for (size_t region = 0; region < options.calls.size(); ++region) {
    block.add_fewest_calls(calls_[regions[region].name] += options.calls[region].fewest);
    block.add_shortest_call_ns(options.calls[region].shortest_ns);
  }

  const BlockShape shape = format::shape_of(header_, block, span.end());
  std::vector<size_t> saved_planes;
  std::vector<StepTime> times;
  for (uint64_t step = span.first; step < span.end(); ++step) {
    const size_t plane = planes.first + (step - span.first);
    const int64_t usual_ns = options.tick_ns != 0 ? options.tick_ns : kSecondNs;
    const int64_t wall_ns = options.wall_ns.empty() ? usual_ns : options.wall_ns[plane];
    elapsed_ns_ += wall_ns;
    if (std::ranges::any_of(options.gaps, [&](StepRange gap) { return gap.contains(step); })) {
      continue;
    }
    saved_planes.push_back(plane);
    times.push_back({step, kFirstLabel + run_.later_labels + static_cast<int64_t>(step), 0,
                     elapsed_ns_, wall_ns});
  }
  if (shape.windows.empty()) return append(manifest);
  format::write_times(times, shape, block);
  if (!ledger_.placement_saved()) {
    if (!header_.no_hosts()) block.set_placement(format::compress_placement(placement()));
    ledger_.set_placement_saved(true);
    ledger_.set_start_unix_ms(kStartUnixMs + run_.later_ms - 1000);
  }
  std::string body;
  for (const std::string& section : encode_sections(shape, steps, options.counts, saved_planes)) {
    block.add_section_bytes(section.size());
    block.add_section_checksums(format::checksum(section));
    body += section;
  }
  append(manifest, body);
}

format::Placement TraceBuilder::placement() const {
  format::Placement placement;
  for (uint32_t rank = 0; rank < header_.ranks(); rank += ranks_per_host_) {
    placement.add_hosts(placement.names_size());
    placement.add_names("host" + std::to_string(rank / ranks_per_host_));
    placement.add_counts(std::min(ranks_per_host_, header_.ranks() - rank));
  }
  return placement;
}

TraceBuilder& TraceBuilder::add_gap(uint64_t steps, format::Gap::Cause cause, RankRange missing) {
  format::Manifest manifest;
  manifest.mutable_block()->set_first_step(ledger_.next_step());
  format::Gap& gap = *manifest.mutable_block()->add_gaps();
  describe_gap(gap, {ledger_.next_step(), steps}, cause);
  if (missing.count > 0) {
    format::RankRange& ranks = *gap.add_missing();
    ranks.set_first(missing.first);
    ranks.set_count(missing.count);
  }
  ledger_.set_next_step(ledger_.next_step() + steps);
  elapsed_ns_ += kSecondNs * static_cast<int64_t>(std::min<uint64_t>(steps, 1U << 30));
  append(manifest);
  return *this;
}

TraceBuilder& TraceBuilder::set_traffic(const std::vector<format::OwnTraffic>& ranks) {
  format::CallTableMaker maker;
  for (uint32_t rank = 0; rank < ranks.size(); ++rank) maker.add(rank, ranks[rank]);
  format::TrafficOffers offers;
  maker.offer(/*is_final=*/true, offers);
  format::Traffic traffic;
  *traffic.add_calls() = offers.calls(0).grades(0);
  next_traffic_ = traffic.SerializeAsString();
  return *this;
}

TraceBuilder& TraceBuilder::exhaust(uint64_t steps) {
  format::Manifest manifest;
  manifest.mutable_exhausted();
  append(manifest);
  ledger_.set_next_step(ledger_.next_step() + steps);
  return *this;
}

TraceBuilder& TraceBuilder::end(format::End::How how, const std::vector<Whereabouts>& whereabouts) {
  format::Manifest manifest;
  manifest.mutable_end()->set_how(how);
  for (const Whereabouts& some : whereabouts) {
    *manifest.mutable_end()->add_whereabouts() = format::to_message(some);
  }
  append(manifest);
  return *this;
}

void TraceBuilder::append(format::Manifest& manifest, std::string_view body) {
  ledger_.set_bytes_before(bytes_->size());
  *manifest.mutable_ledger() = ledger_;
  manifest.set_traffic(std::exchange(next_traffic_, {}));
  format::copy_header_if_due(header_, manifest);
  const std::string record =
      format::make_record(previous_, manifest.SerializeAsString(), body, manifest.has_end());
  previous_ = format::read_header(record);
  bytes_->append(record);
}

void TraceBuilder::write(const std::filesystem::path& path) const {
  std::ofstream file;
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.open(path, std::ios::binary);
  file << *bytes_;
  file.close();
}

Trace TraceBuilder::open() const { return Trace(format::open_memory_log(bytes_)); }

}  // namespace laggard::query
