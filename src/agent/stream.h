// What an agent remembers of the rings of one tile, and of its exchange with their leaf. None of it
// matters after a restart. Plain data.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "agent/cadence.h"
#include "agent/process_watch.h"
#include "recorder/ring.h"

namespace laggard::tree {

// One rank's ring.
struct Source {
  std::shared_ptr<Ring> ring;  // With its spare stream's source, if there is one.
  uint32_t rank = 0;
  uint64_t next_step = 0;          // The first one that the leaf lacks.
  uint64_t next_standby_tick = 0;  // See standby.h.
  // What the leaf was last told.
  uint64_t told_steps = 0;
  uint32_t told_table = 0;
  ProcessState told_state = ProcessState::kRunning;
  ProcessWatch watch{};
  bool is_sealed = false;
  bool is_done = false;  // As in is_done_with().
};

struct Stream {
  std::vector<Source> sources;  // By rank.
  // A spare stream sends the same rows again, to the aggregator that would inherit the tile. Its
  // `leaf` is that one, whose silence it reports to nobody. It reads no counts of the scheduler's.
  bool is_spare = false;
  std::optional<uint32_t> leaf;
  uint64_t serial = 0;   // Of the last message, until that is answered.
  bool in_step = false;  // The leaf has answered the last message, so rows are worth sending.
  bool leaf_has_answered = false;
  bool needs_plan = false;  // The leaf has died, or lost the root.
  bool leaf_lacks_roll = false;
  bool told_pressed = false;
  bool may_drop = false;  // Or else its processes wait for room, as those of a replay do.
  bool resends = false;   // The tile has moved, and the next block waits for its rows.
  // By this leaf or an earlier one.
  net::Time answered_at = net::Time::min();
  net::Time told_all_at{};
  Cadence cadence;
  std::optional<net::Time> waiting_since;
  net::Time sending_at = net::kAtOnce;  // Its message was last seen on its way.
  uint32_t hellos_answered = 0;         // By others, while it was waiting.
  wire::Pace::Unsettled unsettled;      // See unsettled_time.h.
  uint64_t row_bytes = 1024;  // In the last message that had any. At first, an ample guess.
};

using Streams = std::map<uint32_t, Stream>;  // By tile.

}  // namespace laggard::tree
