#include "simulate/verify.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "model/error.h"
#include "query/block_reader.h"
#include "simulate/pattern.h"
#include "support/trace_builder.h"

namespace laggard::simulate {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint32_t kRanks = 100;
constexpr uint64_t kSteps = 70;

// A pattern's values, which a test can change after it has made a trace of them.
class Timings final : public Source {
 public:
  Timings()
      : Source(kSteps, kRanks, {}),
        pattern_(make_pattern("tidewater", HostLayout(kRanks, 4, false), kSteps, 5)) {
    regions_ = pattern_->regions();
    for (uint64_t step = 0; step < kSteps; ++step) {
      pattern_->read(step, {0, kRanks}, planes_.emplace_back(kRanks * regions().size()));
    }
  }

  int64_t label(uint64_t step) const override { return query::TraceBuilder::kFirstLabel + step; }
  void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const override {
    std::copy_n(&planes_[step][ranks.first * regions().size()], rows.size(), rows.begin());
  }

  int64_t& at(uint64_t step, uint32_t rank, size_t region) {
    return planes_[step][rank * regions().size() + region];
  }

  query::Trace trace(const query::BlockOptions& options = {}) {
    Grid grid(kSteps, regions().size(), {0, kRanks});
    for (uint64_t step = 0; step < kSteps; ++step) {
      for (size_t region = 0; region < regions().size(); ++region) {
        for (uint32_t rank = 0; rank < kRanks; ++rank) {
          grid.line(step, region)[rank] = at(step, rank, region);
        }
      }
    }
    return query::TraceBuilder({kRanks, 32, 2}).add_steps(regions(), grid, options).end().open();
  }

 private:
  std::unique_ptr<Pattern> pattern_;
  std::vector<std::vector<int64_t>> planes_;
};

class Verify : public testing::Test {
 protected:
  static constexpr uint64_t kStep = 66;
  static constexpr size_t kRegion = 33;  // A wait, so that total work stays the same.

  Verified run(const query::Trace& trace) const {
    return verify(timings_, trace, [](const Verified&) {});
  }
  void expect_complaint(const query::Trace& trace, const char* words) const {
    EXPECT_THAT([&] { run(trace); }, ThrowsMessage<Error>(HasSubstr(words)));
  }
  // The value of the rank in that place, counting from the slowest.
  int64_t& in_place(size_t place) {
    std::vector<uint32_t> order(kRanks);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, std::greater{},
                      [&](uint32_t rank) { return timings_.at(kStep, rank, kRegion); });
    return timings_.at(kStep, order[place], kRegion);
  }

  Timings timings_;
};

TEST_F(Verify, CountsWhatItChecked) {
  const Verified verified = run(timings_.trace({.gaps = {{10, 5}}}));
  EXPECT_EQ(verified.saved_steps, kSteps - 5);
  EXPECT_EQ(verified.values, (kSteps - 5) * kRanks * 40);
  EXPECT_EQ(verified.lists, (kSteps - 5) * 41);
  EXPECT_GT(verified.worst_error, 0);
  EXPECT_LE(verified.worst_error, 0.02);
}

TEST_F(Verify, FindsAListedValueOffByOne) {
  const query::Trace trace = timings_.trace();
  ++in_place(3);
  expect_complaint(trace, "is listed with");
}

TEST_F(Verify, FindsARankMissingFromTheList) {
  const query::Trace trace = timings_.trace();
  in_place(10) = in_place(9) + 1;
  expect_complaint(trace, "is not among the slowest");
}

TEST_F(Verify, FindsASumOffByOne) {
  const query::Trace trace = timings_.trace();
  --in_place(50);
  expect_complaint(trace, "a sum within steps 64-69");
}

TEST_F(Verify, FindsValuesOutOfBoundsWhoseSumIsRight) {
  const query::Trace trace = timings_.trace();
  std::swap(in_place(10), in_place(kRanks - 1));
  expect_complaint(trace, "passes the bound");
}

TEST_F(Verify, ChecksTheStepsInsideWidenedWindows) {
  const query::Trace trace = timings_.trace({.window_steps = 4, .gaps = {}});
  EXPECT_EQ(run(trace).widened_steps, kSteps);
  int64_t& slowest = in_place(0);
  ++slowest;
  expect_complaint(trace, "1 step(s) from 66");
}

TEST_F(Verify, GoesOnFromAnEarlierCheckOnlyOfTheSameBytes) {
  const query::Trace trace = timings_.trace();
  std::vector<Verified> parts;
  const auto note = [&](const Verified& so_far) { parts.push_back(so_far); };
  const Verified whole = verify(timings_, trace, note);
  ASSERT_EQ(parts.size(), 2);
  const Verified first_block = parts[0];
  const Verified resumed = verify(timings_, trace, note, first_block);
  EXPECT_EQ(parts.size(), 3);
  EXPECT_EQ(resumed.values, whole.values);
  EXPECT_EQ(resumed.lists, whole.lists);

  ++timings_.at(3, 0, kRegion);
  const query::Trace other = timings_.trace();
  --timings_.at(3, 0, kRegion);
  EXPECT_THROW(verify(timings_, other, note, first_block), Error);
}

}  // namespace
}  // namespace laggard::simulate
