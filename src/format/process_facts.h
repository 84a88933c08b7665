// Conversions between the model's facts about processes and their messages. Those that read throw
// Error if a message does not fit a run of `ranks` ranks. Pure functions.
#pragma once

#include <vector>

#include "format/trace.pb.h"
#include "model/endings.h"
#include "model/life.h"
#include "model/process_facts.h"

namespace laggard::format {

// Alternating numbers of ranks to skip and to take.
using RankRuns = google::protobuf::RepeatedField<uint32_t>;

RankRuns to_runs(const std::vector<laggard::RankRange>& ranges);
std::vector<laggard::RankRange> from_runs(const RankRuns& runs, uint32_t ranks);

// Adds ranks that lie above all of those in `runs`.
void append_runs(RankRuns& runs, const RankRuns& higher, uint32_t ranks);

Life::End to_message(const LifeEnd& end);
LifeEnd from_message(const Life::End& message);

inline bool is_of_an_end(Gap::Cause cause) {
  return cause == Gap::PROCESS_DIED || cause == Gap::PROCESS_ENDED;
}

// Of a Departure or a Roll::Ahead.
ProcessState way_of_end(const auto& message) {
  if (message.status_unknown()) return ProcessState::kEnded;
  return message.died() ? ProcessState::kDied : ProcessState::kFinished;
}
void set_way_of_end(ProcessState how, auto& message) {
  message.set_died(how == ProcessState::kDied);
  message.set_status_unknown(how == ProcessState::kEnded);
}

Departure to_message(const laggard::Departure& departure);
laggard::Departure from_message(const Departure& message, uint32_t ranks);

Endings to_message(const laggard::Endings& endings);
laggard::Endings from_message(const Endings& message, uint32_t ranks);

Interference to_message(const laggard::Interference& interval, uint64_t block_first_step);
laggard::Interference from_message(const Interference& message, uint64_t block_first_step,
                                   uint32_t ranks);

Whereabouts to_message(const laggard::Whereabouts& whereabouts);
bool fits(const Whereabouts& message, uint32_t ranks);
laggard::Whereabouts from_message(const Whereabouts& message, uint32_t ranks);

}  // namespace laggard::format
