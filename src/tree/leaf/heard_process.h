// What a leaf knows about one process: its life, and how far its rows have come. Plain data.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/block_shape.h"
#include "model/life.h"
#include "net/node.h"
#include "tree/timing.h"
#include "tree/wire/rows.pb.h"

namespace laggard::tree {

// Of rows that an aggregator reads from a segment. No agent gets as far.
inline constexpr uint64_t kSerialOfSegments = UINT64_MAX;

using RegionTable = std::vector<Region>;

// If nobody looked at a process for seconds around its death: the latest that it can have died, on
// the run's clock. Otherwise zero.
int64_t unseen_until_ns(const format::Life::End& end);

struct HeardProcess {
  // What the log's roll says of it.
  enum class Listed : uint8_t {
    kNot,
    kAhead,  // Its end is known, but lies after the settled steps.
    kGone,   // It is absent from every unsettled step.
  };

  // Who it is.
  std::shared_ptr<const std::string> host;  // Null until its agent has been heard.
  int64_t opened_unix_ns = 0;               // Its incarnation. Zero if its ring cannot be read.
  std::optional<int64_t> opened_ns;         // On the run's clock.
  uint32_t clock_error_ms = 0;              // As in recorder/ring.h.
  Lack unreadable = Lack::kNone;

  // How it has ended, by its agent's word or else by the roll's.
  std::shared_ptr<const format::Life::End> end;  // Only its agent tells this.
  wire::Rows::State state = wire::Rows::RUNNING;
  Listed listed = Listed::kNot;
  bool is_lost = false;  // The roll says that its host is gone, and that no more rows will come.
  bool is_recalled = false;  // Only the roll says that it has ended.
  bool cuts_step = false;    // It broke off in step `recorded`, and has no row for it.
  // Nobody saw it die, so it may have lived in the ticks from `recorded` up to this one.
  uint64_t unseen_until = 0;
  bool has_tail = false;
  bool has_long_tail = false;
  bool has_exact_end =
      false;  // Or else it ended under an earlier schedule, at `recorded` or before.

  // Where it is.
  bool stopped = false;
  bool moves_bytes = false;
  uint32_t open_region = UINT32_MAX;
  uint64_t open_for_ms = 0;
  std::shared_ptr<const wire::Observation> observation;  // With all unsettled intervals.

  // Its rows.
  uint64_t next_step = 0;  // Earlier steps have a row here, were dropped, or are settled.
  uint64_t recorded = 0;
  uint64_t sealed_until = 0;                 // Its rows below are in a heard segment too.
  std::shared_ptr<const wire::Offer> offer;  // Until a step is settled.
  uint64_t sealed_steps = 0;                 // A segment that is at hand has its rows up to there.
  int64_t age_ns = 0;                        // At the end of its latest row.
  uint64_t dropped_until = 0;
  uint64_t freed_until = 0;        // For stores that have lost those steps since.
  std::map<uint64_t, Lack> lacks;  // By step, for rows that came without values.
  uint32_t table_digest = 0;       // As it was last sent.
  std::shared_ptr<const RegionTable> table;
  uint32_t ring_rows = 0;  // Of the smallest ring on its host, as last heard.

  // Its agent.
  net::Time heard_at{};
  int64_t reported_ns = 0;     // When it sent its latest message, on the run's clock.
  int64_t agent_spoke_ns = 0;  // The same, but never for a segment.
  uint64_t own_steps = 0;      // The program's steps that it had marked by then, at most.
  int64_t sealed_word_ns = 0;  // A heard segment tells of its agent's word at that time.
  std::shared_ptr<const std::string> former_host;  // As it was heard under an earlier schedule.
  bool was_heard_from_segment = false;             // Which is no sign that it still runs.
  bool agent_leaves = false;

  const wire::Observation& observed() const {
    return observation ? *observation : wire::Observation::default_instance();
  }
  // Null if none is open.
  const Region* open() const {
    return table && open_region < table->size() ? &(*table)[open_region] : nullptr;
  }
  // The last that was heard of its agent, which holds under any schedule.
  format::Silence last_word() const;
  void recall(const format::Silence& word);
  bool is_in_touch(net::Time now) const { return host && now - heard_at <= kSilence; }
  uint64_t end_of_rows() const { return std::min(next_step, recorded); }
  bool hears_agent(net::Time now) const { return is_in_touch(now) && !was_heard_from_segment; }
  // The word that its host is gone counts for nothing while its agent speaks.
  bool is_given_up(net::Time now) const { return is_lost && !hears_agent(now); }
  bool owes_rows() const { return state == wire::Rows::RUNNING || next_step < recorded; }
  ProcessState how() const { return static_cast<ProcessState>(state); }
  bool broke_off() const { return laggard::broke_off(how()); }
  // A ring that cannot be read counts as ended, but nobody knows when its process ends.
  bool has_known_end() const { return state != wire::Rows::RUNNING && unreadable == Lack::kNone; }
  // Whether it has no part in any step from `step` on. The time after its last row has a part in
  // the next step if it died there, or if it is long, since a change to ticks would give it rows.
  bool is_over_by(uint64_t step) const {
    return has_known_end() && recorded + (cuts_step || has_long_tail ? 1 : 0) <= step &&
           unseen_until <= step;
  }
  // Why it has no row for `step`. UNKNOWN if it is absent there, so that its values are zero.
  format::Gap::Cause why_no_row(uint64_t step) const;
};

}  // namespace laggard::tree
