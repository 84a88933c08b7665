#include "view/picture.h"

#include <algorithm>

#include "analysis/patterns/statistics.h"
#include "model/sequences.h"
#include "query/history.h"
#include "query/parallel.h"

namespace laggard::view {
namespace {

constexpr size_t kRingedStalls = 64;
constexpr int64_t kRingedShareOfWorst = 2;
// Every value is decoded unasked up to this cost: a second or two, or 1,000 large tiles of 40
// regions.
constexpr double kPatientCost = 5.5e9;

// A glance is worth it if each bin has this many blocks, and sketching them is this many times the
// quick cost.
constexpr size_t kGlanceFactor = 4;

Depth depth_of(Backdrop source) {
  return source == Backdrop::kLevels ? Depth::kLevels : Depth::kValues;
}

Content content_of(const Subject& subject, Depth depth) {
  return {depth, subject.count, subject.measure == Measure::kPerUnit};
}

// What it would take to paint from a source.
struct Effort {
  size_t undecoded = 0;
  double cost = 0;
  uint32_t quick_bins = 0;  // How many, from the first, cost little enough.
};

Effort effort_for(const query::Trace& trace, Library& library, const Subject& subject,
                  const StepBins& across, const LaneBins& down, Depth depth) {
  const Range<size_t> blocks = trace.blocks(across.steps());
  Effort effort{.quick_bins = across.count()};
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    const double before = effort.cost;
    const size_t undecoded =
        library.undecoded(trace, block, down.spans(), subject.series, content_of(subject, depth));
    effort.undecoded += undecoded;
    effort.cost += decoding_cost(trace, block, undecoded, depth);
    if (before > quick_cost() || effort.cost <= quick_cost()) continue;
    // Stop before this block, unless that would get nothing done.
    const StepRange steps = trace.block(block).steps();
    const uint64_t end = before > 0 ? steps.first : steps.end();
    effort.quick_bins = std::max(across.bins_before(end), 1U);
  }
  return effort;
}

// Paints one picture, from several blocks at once.
class Painter {
 public:
  Painter(const query::Trace& trace, Library& library, Subject subject, const StepBins& across,
          const LaneBins& down, Backdrop source)
      : trace_(trace),
        library_(library),
        subject_(subject),
        across_(across),
        down_(down),
        canvas_(across, down, subject.measure, trace.presence()) {
    picture_.step_bins = across.count();
    picture_.source = source;
  }

  Picture paint(std::span<const size_t> blocks) {
    if (subject_.measure == Measure::kStalls) {
      paint_stalls();
    } else {
      library_.for_each_sketch(
          trace_, blocks, subject_.series, subject_.scope, attempts_,
          [this](size_t block, const Sketch& sketch) { paint_values(block, sketch); });
    }
    choose_rings();
    picture_.errors_ns = canvas_.errors_ns();
    picture_.cells = canvas_.take();
    picture_.problem = attempts_.problem();
    return std::move(picture_);
  }

  Picture paint(const query::History& history) {
    query::parallel_for(history.spans.size(), [&](size_t i) { paint_span(history, i); });
    return paint(std::span<const size_t>());
  }

 private:
  // As one window, of which each rank has only its level.
  void paint_span(const query::History& history, size_t index) {
    const query::History::Span& span = history.spans[index];
    if (!span.steps.overlaps(across_.steps())) return;
    const std::vector<float> levels = mapped(
        history.line(index), [&](float ns) { return ns / static_cast<float>(span.saved_steps); });
    const double mean_ns = analysis::sum(levels) / trace_.mean_running(span.steps);
    const auto steps = static_cast<double>(span.steps.count);
    Listings one(1, 0, false);
    one.add({span.steps, {steps * analysis::largest(levels), steps * mean_ns}}, Tally());
    for (const size_t part : indexes(down_.spans().size()))
      canvas_.paint_levels(one, std::span(levels).subspan(down_.spans()[part].first),
                           down_.spots(part));
  }

  void paint_values(size_t block, const Sketch& sketch) {
    if (subject_.count) return paint_planes(block, sketch);
    for (const Stall& stall : sketch.stalls)
      canvas_.paint_indexed(sketch.finest(), stall, is_sampled(trace_, stall.region));
    canvas_.paint_lists(sketch.finest());
    if (query::lists_hold_every_rank(trace_)) return;
    if (picture_.source > Backdrop::kSketch) return paint_planes(block, sketch);
    canvas_.paint_lines(sketch.windows, mapped(sketch.means, &RoughNs::ns), 0,
                        down_.spots(sketch.neighbours, trace_.presence()),
                        /*decoded=*/false);
  }

  void paint_planes(size_t block, const Sketch& sketch) {
    const Listings& windows = sketch.windows;
    const Depth depth = depth_of(picture_.source);
    const auto paint = [&](size_t span, const Plane* plane) {
      const std::span<const Spot> spots = down_.spots(span);
      if (!plane) return canvas_.mark_damaged(windows, spots);
      const size_t skipped = down_.spans()[span].first - plane->ranks.first;
      if (subject_.count) return canvas_.paint_counted(windows, *plane, skipped, spots);
      if (depth == Depth::kLevels) {
        const std::vector<float> levels = mapped(plane->levels, &RoughNs::ns);
        return canvas_.paint_levels(windows, std::span(levels).subspan(skipped), spots);
      }
      canvas_.paint_lines(sketch.finest(), plane->ns, skipped, spots, /*decoded=*/true);
    };
    library_.for_each_plane(trace_, block, down_.spans(), subject_.series,
                            content_of(subject_, depth), attempts_, paint);
  }

  bool is_pictured(const analysis::Spell& stall) const {
    return subject_.series.value_or(stall.column) == stall.column && down_.bin_of(stall.rank);
  }

  void paint_stalls() {
    for (analysis::Spell stall : subject_.stalls) {
      if (subject_.series != kTotalWork) stall.elsewhere_ns = 0;
      if (is_pictured(stall)) canvas_.paint_excess(stall);
    }
  }

  void choose_rings() {
    std::vector<analysis::Spell>& rings = picture_.stalls;
    for (const analysis::Spell& stall : subject_.stalls) {
      if (rings.size() == kRingedStalls ||
          (!rings.empty() && stall.excess_ns() < rings[0].excess_ns() / kRingedShareOfWorst))
        break;
      if (is_pictured(stall) && across_.steps().contains(stall.steps.first)) rings.push_back(stall);
    }
  }

  const query::Trace& trace_;
  Library& library_;
  Subject subject_;
  const StepBins& across_;
  const LaneBins& down_;
  Canvas canvas_;
  Attempts attempts_;
  Picture picture_;
};

// Counts have neither means of neighbours nor levels. So a large view starts blank, and is filled
// from the left as its tiles are decoded.
Picture paint_counted(const query::Trace& trace, Library& library, const Subject& subject,
                      StepBins across, const LaneBins& down, std::optional<Backdrop> source) {
  const Effort tiles = effort_for(trace, library, subject, across, down, Depth::kValues);
  if (source == Backdrop::kTiles || tiles.cost <= quick_cost()) {
    across.keep_first(tiles.quick_bins);
    return Painter(trace, library, subject, across, down, Backdrop::kTiles)
        .paint(blocks_in(trace, across.steps()));
  }
  Picture blank = Painter(trace, library, subject, across, down, Backdrop::kSketch)
                      .paint(std::span<const size_t>());
  blank.undecoded = tiles.undecoded;
  blank.next = Backdrop::kTiles;
  return blank;
}

}  // namespace

Picture paint_picture(const query::Trace& trace, Library& library, Subject subject, StepBins across,
                      const LaneBins& down, std::optional<Backdrop> source) {
  // Only the mean needs a group's own figures, which are slow to get.
  if (subject.measure != Measure::kOverMean) subject.scope = kAllRanks;
  if (subject.count) return paint_counted(trace, library, subject, std::move(across), down, source);
  const auto paint = [&](Backdrop from) {
    return Painter(trace, library, subject, across, down, from)
        .paint(blocks_in(trace, across.steps()));
  };
  const auto effort = [&](Depth depth) {
    return effort_for(trace, library, subject, across, down, depth);
  };
  if (subject.measure == Measure::kStalls || query::lists_hold_every_rank(trace)) {
    return paint(Backdrop::kTiles);
  }
  if (source && source != Backdrop::kSketch) {
    across.keep_first(effort(depth_of(*source)).quick_bins);
    return paint(*source);
  }

  const Effort tiles = effort(Depth::kValues);
  if (!source && tiles.cost <= quick_cost()) return paint(Backdrop::kTiles);
  const bool patient = tiles.cost <= kPatientCost;
  // Levels that are about to give way to tiles are not worth decoding.
  const bool levels = !source && effort(Depth::kLevels).cost <= (patient ? 0 : quick_cost());
  Picture picture = paint(levels ? Backdrop::kLevels : Backdrop::kSketch);
  picture.undecoded = tiles.undecoded;
  if (patient || !levels) picture.next = patient ? Backdrop::kTiles : Backdrop::kLevels;
  return picture;
}

std::optional<Picture> paint_glance(const query::Trace& trace, Library& library, Subject subject,
                                    const StepBins& across, const LaneBins& down) {
  const std::vector<size_t> blocks = blocks_in(trace, across.steps());
  if (subject.scope || subject.count || subject.measure == Measure::kStalls ||
      library.sketching_cost(trace, blocks, subject.series) < kGlanceFactor * quick_cost()) {
    return std::nullopt;
  }
  // Its spans would be painted over the gaps.
  if (subject.series == kTotalWork && kGlanceFactor * blocks.size() > trace.block_count() &&
      std::ranges::all_of(trace.windows(across.steps()), &query::Window::saved)) {
    if (const std::optional<query::History> history = query::stored_history(trace))
      return Painter(trace, library, subject, across, down, Backdrop::kGlance).paint(*history);
  }
  if (blocks.size() < kGlanceFactor * across.count()) return std::nullopt;
  std::vector<size_t> sample;
  across.split({0, trace.steps()}, [&](size_t, StepRange steps) {
    const Range<size_t> own = trace.blocks(steps);
    if (own.count > 0) sample.push_back(own.first + own.count / 2);
  });
  return Painter(trace, library, subject, across, down, Backdrop::kGlance).paint(sample);
}

}  // namespace laggard::view
