// Stores that stop answering in the middle of an analysis.
#include <gtest/gtest.h>

#include <atomic>

#include "analysis/diff/comparison.h"
#include "analysis/stalls/stragglers.h"
#include "support/program.h"

namespace laggard::analysis {
namespace {

using namespace laggard::testing;  // NOLINT(google-build-using-namespace)

struct FailingLog final : format::LogSource {
  std::vector<format::RecordHead> heads(uint64_t first) override { return sound->heads(first); }
  std::string read_body(uint64_t index, uint64_t offset, uint64_t bytes,
                        uint64_t expected) override {
    if (--reads_left < 0) throw format::Unanswered("no store answers");
    return sound->read_body(index, offset, bytes, expected);
  }

  std::shared_ptr<format::LogSource> sound;
  std::atomic<int> reads_left = 0;
};

// `analyse` must pass the outage on, whichever read is the first to meet it.
void expect_no_answer(const std::function<void(const query::Trace&)>& analyse) {
  const auto load = [](size_t step, uint32_t rank) {
    return rank == 3 && step == 200 ? 300 : 90 + 20 * draw(rank, step);
  };
  const auto log = std::make_shared<FailingLog>();
  log->sound = Program(16, 300).add({"solve"}, load).barrier().trace().source();
  for (int reads = 0;; ++reads) {
    log->reads_left = reads;
    try {
      analyse(query::Trace(log));
    } catch (const format::Unanswered&) {
      continue;
    }
    EXPECT_GT(reads, 0);
    EXPECT_GE(log->reads_left, 0) << "it answered after " << reads << " reads";
    return;
  }
}

TEST(Outage, IsNoDamageToTheReport) {
  expect_no_answer([](const query::Trace& trace) { const Answer answer(trace); });
}

TEST(Outage, IsNoDamageToStragglers) {
  expect_no_answer(
      [](const query::Trace& trace) { find_stragglers(trace, query::Selection::all(trace)); });
}

TEST(Outage, IsNoDamageToDiff) {
  expect_no_answer([](const query::Trace& trace) {
    const ComparedRun run{trace, query::Selection::all(trace), "run"};
    const Comparison comparison(run, run);
  });
}

}  // namespace
}  // namespace laggard::analysis
