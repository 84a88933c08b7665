// The blocks of a long run whose lists a report reads, and what its stored sums say of the others.
// Stretches from all over the run stand for its usual blocks. A few odd ones, with far longer steps
// than any other, stand for nothing and are explained by themselves. Any thread may use it.
#pragma once

#include <optional>
#include <vector>

#include "analysis/causes/explanation.h"
#include "analysis/sums/run_sums.h"

namespace laggard::analysis {

class Excerpt {
 public:
  // Empty if no excerpt can stand for the run. Both arguments must outlive it.
  static std::optional<Excerpt> choose(const query::Trace& trace, const RunSums& sums,
                                       const Effort& effort);

  // The series of the stretches alone.
  Series read() const { return read(blocks_); }
  // The same moments with the totals of the whole run.
  Series with_all_totals(Series read) const;
  // Turns what was found in some of the moments of `read` into figures of all usual blocks up to
  // the next moment. Work, imbalance and length are then exact, and the rest is in proportion.
  void extend(const Series& read, Explanation& found) const;

  // Empty unless the odd blocks took so much longer than usual ones that they may hold a cause.
  std::optional<Series> read_odd() const;
  // Whether a finding of that series is of what makes its blocks odd, and so has all of its steps
  // there. The stretches show any other better.
  bool is_odd(const Series& odd, const Finding& finding) const;
  // The odd blocks' account from their sums, with the split of the waiting of `found`.
  Account odd_account(const std::optional<Series>& odd, const Account& found) const;
  const Totals& odd_totals() const { return odd_totals_; }

 private:
  Excerpt(const query::Trace& trace, const RunSums& sums)
      : trace_(&trace), sums_(&sums), is_odd_(sums.blocks.size()) {}

  void find_odd_blocks(size_t most_steps);
  // Returns whether they can stand for the usual blocks.
  bool choose_stretches(size_t steps);
  Series read(std::span<const size_t> blocks) const;
  // Of the moments in some steps, and of these together with the unread usual blocks there.
  std::pair<Totals, Totals> totals_in(const Series& read, StepRange steps) const;
  Account account_of(const Series& read, const Totals& totals) const;
  void extend(const Series& read, Finding& finding) const;

  const query::Trace* trace_;
  const RunSums* sums_;
  std::vector<size_t> blocks_;
  std::vector<bool> is_odd_;  // By block.
  Totals odd_totals_;
  double longest_usual_ns_ = INFINITY;  // Of the steps in the other blocks.
};

}  // namespace laggard::analysis
