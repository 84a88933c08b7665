// What a campaign keeps of one trace's report. The report itself is let go, so that many long jobs
// need no more memory than one. Plain data; reading a job uses all workers.
#pragma once

#include <nlohmann/json.hpp>

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "analysis/causes/account.h"
#include "analysis/causes/finding.h"
#include "analysis/sample/choice.h"
#include "analysis/series/coverage.h"
#include "query/analyst.h"

namespace laggard::analysis {

// What a delay stayed with when the ranks were placed otherwise. A slow host beside equally heavy
// ranks is one finding in each job, and that follows both.
enum class Follows : uint8_t { kUnknown, kHost, kRanks, kBoth };

// The ranks of a finding that are on one host.
struct HostPart {
  std::string host;
  std::vector<uint32_t> ranks = {};  // Rising.
  Follows follows = Follows::kUnknown;
};

// One job's finding, with names in place of all that only its trace can look up.
struct Sighting {
  size_t job = 0;    // Its place in the campaign's jobs,
  size_t place = 0;  // and in that job's findings.
  Finding finding;   // Its `steps` are the campaign's.
  std::string region;
  uint32_t job_ranks = 0;
  // These are sorted, and empty if the trace knows no hosts. A seat is a host, and a place among
  // its ranks, which as a rule means the same core or device in every job.
  std::vector<std::string> hosts = {};
  std::vector<HostPart> parts = {};
  std::vector<std::pair<std::string, uint32_t>> seats = {};
  bool fills_hosts = false;
  bool is_on_few_hosts = false;  // At most half of the job's.
  bool is_crowded = false;       // Its ranks have more threads than cores.
  std::string title = {};
  std::string statement = {};  // Who did what, in the job's own steps and times.
  std::string advice = {};
};

// NOLINTNEXTLINE(bugprone-exception-escape): freeing JSON allocates, which does not fail here.
struct Job {
  // `later_labels` are those that later jobs ran.
  Job(const query::Subject& subject, size_t number, uint64_t first_step,
      std::span<const Range<int64_t>> later_labels, const Effort& effort);

  const query::Subject* subject;
  size_t number;        // From 1, among all the traces that were named.
  uint64_t first_step;  // The campaign's number for its step 0.
  StepRange steps;      // The selected ones, in the campaign's numbers.
  nlohmann::ordered_json report;
  double wall_ns = 0;
  bool is_wall_estimated = false;
  // For how long it went on after its last saved step, and how much of that is not in `wall_ns`.
  double after_steps_ns = 0;
  double left_out_ns = 0;
  Load work;
  Account account;
  std::vector<Sighting> sightings;
  std::vector<std::string> notes;
  std::vector<Unreadable> unreadable;

  // By how much its first step outlasted a usual one, as it does by reading a checkpoint.
  double set_up_ns = 0;
  // Since the end of the job before. Empty if the clocks do not tell.
  std::optional<double> pause_ns;
  // Its steps that a later job did again.
  uint64_t redone_steps = 0;
  double redone_ns = 0;
};

// From the least to the greatest label that the program itself gave to a step. Empty if it gave
// none, or if they ever fall, as those that begin anew in each epoch do.
Range<int64_t> own_labels(const query::Trace& trace);

// From the end of one job, which went on for `after_steps_ns` after its last saved step, to the
// beginning of the next one's steps, by the calendar. Empty if either has no clock or no saved
// step. Negative if they overlap, or are in the wrong order.
std::optional<double> ns_between(const query::Trace& earlier, double after_steps_ns,
                                 const query::Trace& later);

}  // namespace laggard::analysis
