#include "query/values.h"

#include <gmock/gmock.h>

#include <cmath>

#include "support/grids.h"
#include "support/trace_builder.h"

namespace laggard::query {
namespace {

using testing::uneven_grid;
using testing::work_regions;

constexpr uint32_t kRanks = 150;

// Three levels, a gap inside a block, widened windows, and region tables that differ.
class Values : public ::testing::Test {
 protected:
  Trace build() const {
    TraceBuilder builder({.ranks = kRanks, .tile_ranks = 32, .fan_in = 2});
    builder.add_steps(work_regions({"a", "b"}), early_, {.gaps = {{10, 3}}});
    builder.add_steps(work_regions({"c", "a"}), late_, {.window_steps = 2, .gaps = {}});
    return builder.end().open();
  }

  double truth(StepRange steps, uint32_t rank, size_t column) const {
    int64_t sum = 0;
    for (uint64_t step = steps.first; step < steps.end(); ++step) {
      if (step < 70 && column != 2) sum += early_.line(step, column)[rank];
      if (step >= 70 && column != 1) sum += late_.line(step - 70, column == 0 ? 1 : 0)[rank];
    }
    return static_cast<double>(sum);
  }

  // Returns how many values were said to be exact.
  size_t check(const Portion& portion, const Selection& selection) const {
    size_t at = 0;
    for (const Window& window : portion.windows) {
      for (const uint32_t rank : portion.ranks) {
        for (const size_t column : selection.columns) {
          const double error = std::abs(portion.ns[at] - truth(window.steps, rank, column));
          EXPECT_TRUE(window.saved() ? error <= portion.error_ns[at] : std::isnan(portion.ns[at]))
              << "step " << window.steps.first << ", rank " << rank << ", column " << column;
          ++at;
        }
      }
    }
    EXPECT_EQ(at, portion.ns.size());
    return std::ranges::count(portion.error_ns, 0.0);
  }

  const Grid early_ = uneven_grid(70, 2, kRanks);
  const Grid late_ = uneven_grid(9, 2, kRanks, 2);
  const Trace trace_ = build();
};

TEST_F(Values, AreWithinTheirStatedErrorAndTheListedOnesAreExact) {
  const Selection all = Selection::all(trace_);
  size_t exact = 0;
  for_each_portion(trace_, all, true,
                   [&](const Portion& portion) { exact += check(portion, all); });
  EXPECT_EQ(exact, (67 + 5) * (2 * kSlowest + kRanks));
}

TEST_F(Values, DoNotDependOnTheSizeOfThePortions) {
  const Selection some = select(trace_, {"8-72", "3,30-70,149", {"c,a"}});
  const auto read = [&](size_t most_bytes) {
    std::vector<double> values;
    for_each_portion(
        trace_, some, true,
        [&](const Portion& portion) {
          EXPECT_LE(2 * portion.ns.size_bytes(), most_bytes);
          check(portion, some);
          values.insert(values.end(), portion.ns.begin(), portion.ns.end());
        },
        most_bytes);
    return values;
  };
  const std::vector<double> whole = read(1 << 30);
  EXPECT_EQ(whole.size(), 62 * 43 * 2);
  for (const size_t most_bytes : {700, 5000, 80'000}) {
    EXPECT_THAT(read(most_bytes), ::testing::Pointwise(::testing::NanSensitiveDoubleEq(), whole));
  }
}

TEST_F(Values, OfAnyPartAreThoseOfTheWhole) {
  const auto read = [&](const Selection& selection) {
    std::vector<double> ns(trace_.windows(selection.steps).size() * selection.rank_count() *
                           selection.columns.size());
    read_values(trace_, selection, ns);
    return ns;
  };
  const std::vector<double> whole = read(Selection::all(trace_));
  for (const Window& window : trace_.windows()) {
    const size_t place = &window - trace_.windows().data();
    const auto rank = static_cast<uint32_t>(place * 7 % kRanks);
    const double* row = &whole[(place * kRanks + rank) * 3];
    EXPECT_THAT(read({window.steps, {{rank, 1}}, {2, 0, 2}}),
                ::testing::Pointwise(::testing::NanSensitiveDoubleEq(), {row[2], row[0], row[2]}));
  }
}

}  // namespace
}  // namespace laggard::query
