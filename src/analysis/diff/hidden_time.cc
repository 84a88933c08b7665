#include "analysis/diff/hidden_time.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "model/error.h"
#include "query/block_reader.h"
#include "query/parallel.h"
#include "query/step_shares.h"

namespace laggard::analysis {
namespace {

using Row = RunProfile::Row;

// About a second of one core's decoding. Longer runs are sampled.
constexpr double kMostDecodedValues = 3e8;

// Consecutive rows of the narrow run, taken together as the wide run would have them.
struct Bundle {
  StepRange steps;
  double recorded_ns = 0;
};

// Where the runs have equally many steps, the bundles are the wide run's own windows.
std::vector<Bundle> bundle_like(const RunProfile& wide, const RunProfile& narrow, double& wide_ns) {
  std::vector<Bundle> bundles;
  auto next = narrow.rows.begin();
  const double stretch = static_cast<double>(narrow.steps()) / static_cast<double>(wide.steps());
  for (const Row& row : wide.rows) {
    if (row.steps.count == 1) continue;
    const uint64_t first =
        narrow.rows[0].steps.first +
        static_cast<uint64_t>((row.steps.first - wide.rows[0].steps.first) * stretch);
    next = std::ranges::lower_bound(next, narrow.rows.end(), first, {},
                                    [](const Row& of) { return of.steps.first; });
    if (next != narrow.rows.end() && next->steps.count >= row.steps.count) continue;
    wide_ns += row.recorded_ns;
    if (next == narrow.rows.end()) continue;
    Bundle bundle = {{next->steps.first, 0}};
    for (; next != narrow.rows.end() && next->steps.first < bundle.steps.first + row.steps.count;
         ++next) {
      bundle.steps.count = next->steps.end() - bundle.steps.first;
      bundle.recorded_ns += next->recorded_ns;
    }
    bundles.push_back(bundle);
  }
  return bundles;
}

// What the bundles would record as single rows, over what their rows do record.
struct Shrinking {
  double before_ns = 0;
  double after_ns = 0;
};

// Calls `visit(block, row)` for the bundle's rows, which are steps in a block that keeps step lists
// and windows in any other.
void for_each_row(const query::Trace& trace, const Bundle& bundle, auto visit) {
  for (const query::Window& window : trace.windows(bundle.steps)) {
    if (!window.saved()) continue;
    if (!trace.block(window.block).shape.step_lists) {
      visit(window.block, window.plane);
      continue;
    }
    for (uint64_t i = 0; i < window.steps.count; ++i) {
      if (bundle.steps.contains(window.steps.first + i)) visit(window.block, window.step_plane + i);
    }
  }
}

Shrinking shrink(const query::Trace& trace, std::span<const Bundle> bundles) {
  std::map<uint32_t, query::BlockReader> readers;
  std::vector<double> after_ns(bundles.size());
  for (size_t i = 0; i < bundles.size(); ++i) {
    for_each_row(trace, bundles[i], [&](uint32_t block, size_t row) {
      const Summary& summary = readers.try_emplace(block, trace, block).first->second.summary();
      const Tallies& tallies = summary.steps.planes() > 0 ? summary.steps : summary.windows;
      for (size_t region = 0; region < tallies.regions(); ++region)
        after_ns[i] += Load::of(tallies.at(row, region), trace.ranks()).mean_ns;
    });
  }

  std::mutex mutex;
  query::parallel_for(trace.tiling().tiles(), [&](size_t tile) {
    Grid work;
    std::optional<uint32_t> decoded;
    for (size_t i = 0; i < bundles.size(); ++i) {
      std::vector<double> work_ns;
      for_each_row(trace, bundles[i], [&](uint32_t block, size_t row) {
        if (std::exchange(decoded, block) != block) {
          work = query::add_up_finest(readers.at(block), tile,
                                      {trace.columns_of_kind(RegionKind::kWork)});
        }
        work_ns.resize(work.ranks().count);
        std::ranges::transform(work_ns, work.line(row, 0), work_ns.begin(), std::plus{});
      });
      const std::lock_guard lock(mutex);
      after_ns[i] = std::max(after_ns[i], std::ranges::max(work_ns));
    }
  });

  Shrinking sum;
  for (size_t i = 0; i < bundles.size(); ++i) {
    sum.before_ns += bundles[i].recorded_ns;
    sum.after_ns += std::min(after_ns[i], bundles[i].recorded_ns);
  }
  return sum;
}

}  // namespace

double hidden_ns(const RunProfile& wide, const RunProfile& narrow, const query::Trace& trace) {
  double wide_ns = 0;
  const std::vector<Bundle> bundles = bundle_like(wide, narrow, wide_ns);
  // Those that start in one block are decoded together.
  std::vector<std::span<const Bundle>> batches;
  double values = 0;
  const auto block_of = [&](const Bundle& of) { return trace.windows(of.steps)[0].block; };
  for (auto first = bundles.begin(); first != bundles.end();) {
    const auto end = std::find_if(
        first, bundles.end(), [&](const Bundle& of) { return block_of(of) != block_of(*first); });
    batches.emplace_back(first, end);
    values += 1.0 * trace.blocks(first->steps).count * kBlockSteps * trace.regions().size() *
              trace.ranks();
    first = end;
  }
  const auto stride = static_cast<size_t>(values / kMostDecodedValues) + 1;
  std::vector<Shrinking> samples((batches.size() + stride - 1) / stride);
  query::parallel_for(samples.size(), [&](size_t i) {
    try {
      samples[i] = shrink(trace, batches[(2 * i + 1) * batches.size() / (2 * samples.size())]);
    } catch (const Error&) {
      samples[i] = {};  // A damaged block makes the sample smaller.
    }
  });
  Shrinking sum;
  for (const Shrinking& sample : samples) {
    sum.before_ns += sample.before_ns;
    sum.after_ns += sample.after_ns;
  }
  return sum.after_ns > 0 ? wide_ns * (sum.before_ns / sum.after_ns - 1) : 0;
}

}  // namespace laggard::analysis
