// The stragglers of one trace or of several, as one list. The subjects must outlive it. Searching
// uses all workers.
#pragma once

#include "analysis/stalls/stragglers.h"
#include "query/analyst.h"

namespace laggard::analysis {

class EpisodeList {
 public:
  // Each job is searched by itself, since what a rank usually takes ends with its job. The
  // list may end after the worst `wanted`.
  EpisodeList(std::span<const query::Subject> jobs, bool thorough, bool periodic, size_t wanted);

  size_t size() const { return worst_first_.size(); }
  size_t count() const { return count_; }  // With those after its end.
  const std::vector<Stragglers>& by_job() const { return found_; }

  // With several jobs, these two give the campaign's steps and each episode's job.
  std::string json_line(size_t place) const;
  Table table(size_t most_rows) const;

 private:
  std::span<const query::Subject> jobs_;
  std::vector<uint64_t> first_steps_;
  std::vector<Stragglers> found_;
  size_t count_ = 0;
  std::vector<std::pair<size_t, const Episode*>> worst_first_;  // Each with its job.
};

}  // namespace laggard::analysis
