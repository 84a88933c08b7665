// Which sealed rows are those of one job. A name is no identity: a retry or a second job may have
// left rows under it too. Pure functions.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "model/range.h"
#include "net/cluster.h"
#include "segment/segment.h"
#include "store/disk.h"
#include "store/log_writer.h"
#include "tree/wire/tree.pb.h"

namespace laggard::salvage {

// The one aggregator of a log that salvage began.
inline constexpr const char* kSalvagingAggregator = "here";

struct KeptProcess;

// From the first opening of some rings to the last that is known of them, by their hosts'
// calendars.
struct Lives {
  int64_t first_ns = INT64_MAX;
  int64_t last_ns = INT64_MIN;

  net::Time length() const { return net::Time(last_ns > first_ns ? last_ns - first_ns : 0); }
  // Whether a retry can have begun between these and `later`.
  bool precede(const Lives& later) const;
};
Lives lives_of(const segment::stored::Head& head);

// What is known of the job. Any of it may be empty.
struct JobMarks {
  static JobMarks of(const store::LogWriter& log, const std::string& run);

  // For a segment whose agent never learnt the run's identity, that is only likely.
  bool may_own(const segment::stored::Origin& origin) const;
  // Its ring was opened outside the span that the log has for the launch.
  bool is_stranger(const KeptProcess& copy) const;
  bool surely_owns(const KeptProcess& copy) const;
  // Whether that rank's host is proven gone. `host` is empty if no segment names it.
  bool is_lost(uint32_t rank, const std::string& host) const;

  std::string identity{};
  uint32_t aggregators = 0;  // See net::digest_of().
  uint32_t ranks = 0;
  std::optional<tree::wire::Opening> opening{};
  std::vector<RankRange> gone{};            // The log has their ends, and all their rows.
  std::vector<format::Silence> silences{};  // As in its ledger.
  // The rest is the user's word.
  bool takes_earlier_rows = false;  // As in tree::RunSettings.
  std::vector<tree::wire::Gone> gone_hosts{};
};

struct KeptProcess {
  segment::Segment::Shared segment;
  size_t place = 0;
  // Why it is not to be trusted in full, if so. A sound copy may yet come.
  std::string doubt{};
  bool is_given = true;     // By the user or the job, and not just found on a store.
  bool is_settled = false;  // The log has its end, whatever this copy says.
  bool is_lost = false;     // Its host is proven gone, so no later copy will come.

  bool is_heard() const { return segment->head().has_heard(); }  // See heard_segment.h.
  const segment::stored::Process& stored() const {
    return segment->head().processes(static_cast<int>(place));
  }
};

// If a ring of the same rank was opened at `later_unix_ns`, this process is of an earlier attempt,
// and so are all that were opened up to the time that this returns.
int64_t end_of_attempt(const segment::stored::Process& process, int64_t later_unix_ns);

// For store::StoreOptions.
bool is_strangers_segment(store::Disk& disk, const std::string& path, const store::LogWriter& log);

// The best copy of each rank, all of one job. If the marks fit several, that is the latest.
std::map<uint32_t, KeptProcess> choose_copies(std::span<const KeptProcess> copies, JobMarks job);

}  // namespace laggard::salvage
