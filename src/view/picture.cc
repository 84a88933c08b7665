#include "view/picture.h"
#include "model/sequences.h"

#include <algorithm>
#include <mutex>
#include <tuple>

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

// What it would take to paint from a source.
struct Effort {
  size_t undecoded = 0;
  double cost = 0;
  uint32_t quick_bins = 0;  // How many, from the first, cost little enough.
};

Effort effort_for(const query::Trace& trace, Library& library, Series series,
                  const StepBins& across, const LaneBins& down, Depth depth) {
  const Range<size_t> blocks = trace.blocks(across.steps());
  Effort effort{.quick_bins = across.count()};
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    const double before = effort.cost;
    const size_t undecoded = library.undecoded(trace, block, down.spans(), series, depth);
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

void keep_worst_stalls(std::vector<Stall>& stalls) {
  std::ranges::sort(stalls, {}, [](const Stall& s) { return std::tuple(-s.excess_ns(), s); });
  if (stalls.size() > kRingedStalls) stalls.resize(kRingedStalls);
  while (!stalls.empty() &&
         stalls.back().excess_ns() < stalls.front().excess_ns() / kRingedShareOfWorst) {
    stalls.pop_back();
  }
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
        canvas_(across, down, subject.measure) {
    picture_.step_bins = across.count();
    picture_.source = source;
  }

  Picture paint(std::span<const size_t> blocks) {
    library_.for_each_sketch(trace_, blocks, subject_.series, subject_.scope, attempts_,
                             [this](size_t block, const Sketch& sketch) {
                               paint_stalls(block, sketch);
                               if (subject_.measure != Measure::kStalls)
                                 paint_values(block, sketch);
                             });
    keep_worst_stalls(picture_.stalls);
    picture_.errors_ns = canvas_.errors_ns();
    picture_.cells = canvas_.take();
    picture_.problem = attempts_.problem();
    return std::move(picture_);
  }

 private:
  void paint_values(size_t block, const Sketch& sketch) {
    canvas_.paint_lists(sketch.finest());
    if (query::lists_hold_every_rank(trace_)) return;
    if (picture_.source > Backdrop::kSketch) return paint_planes(block, sketch);
    canvas_.paint_lines(sketch.windows, mapped(sketch.means, &RoughNs::ns), 0,
                        down_.spots(sketch.neighbours),
                        /*decoded=*/false);
  }

  void paint_planes(size_t block, const Sketch& sketch) {
    const Listings& windows = sketch.windows;
    const Depth depth = depth_of(picture_.source);
    const auto paint = [&](size_t span, const Plane* plane) {
      const std::span<const Spot> spots = down_.spots(span);
      if (!plane) return canvas_.mark_damaged(windows, spots);
      const size_t skipped = down_.spans()[span].first - plane->ranks.first;
      if (depth == Depth::kLevels) {
        const std::vector<float> levels = mapped(plane->levels, &RoughNs::ns);
        return canvas_.paint_levels(windows, std::span(levels).subspan(skipped), spots);
      }
      canvas_.paint_lines(sketch.finest(), plane->ns, skipped, spots, /*decoded=*/true);
    };
    library_.for_each_plane(trace_, block, down_.spans(), subject_.series, depth, attempts_, paint);
  }

  void paint_stalls(size_t block, const Sketch& sketch) {
    std::vector<Stall> in_view;
    for (const Stall& stall : sketch.stalls) {
      if (!across_.steps().contains(stall.step) || !down_.bin_of(stall.rank)) continue;
      in_view.push_back(stall);
      if (subject_.measure == Measure::kStalls || subject_.series != kTotalWork) {
        canvas_.paint_stall(sketch.finest(), stall, is_sampled(trace_, stall.region));
      }
    }
    // Regions fill ticks unevenly, so there only the search can tell a stall from the rhythm.
    if (trace_.block(block).cut() == query::Cut::kClock) return;
    keep_worst_stalls(in_view);
    const std::scoped_lock lock(mutex_);
    picture_.stalls.insert(picture_.stalls.end(), in_view.begin(), in_view.end());
  }

  const query::Trace& trace_;
  Library& library_;
  Subject subject_;
  const StepBins& across_;
  const LaneBins& down_;
  Canvas canvas_;
  Attempts attempts_;
  std::mutex mutex_;
  Picture picture_;
};

}  // namespace

Picture paint_picture(const query::Trace& trace, Library& library, Subject subject, StepBins across,
                      const LaneBins& down, std::optional<Backdrop> source) {
  // Only the mean needs a group's own figures, which are slow to get.
  if (subject.measure != Measure::kOverMean) subject.scope = kAllRanks;
  const auto paint = [&](Backdrop from) {
    return Painter(trace, library, subject, across, down, from)
        .paint(blocks_in(trace, across.steps()));
  };
  const auto effort = [&](Depth depth) {
    return effort_for(trace, library, subject.series, across, down, depth);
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
  if (subject.scope || blocks.size() < kGlanceFactor * across.count() ||
      library.sketching_cost(trace, blocks, subject.series) < kGlanceFactor * quick_cost()) {
    return std::nullopt;
  }
  std::vector<size_t> sample;
  across.split({0, trace.steps()}, [&](size_t, StepRange steps) {
    const Range<size_t> own = trace.blocks(steps);
    if (own.count > 0) sample.push_back(own.first + own.count / 2);
  });
  return Painter(trace, library, subject, across, down, Backdrop::kGlance).paint(sample);
}

}  // namespace laggard::view
