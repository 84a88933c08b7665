// Every delay of the tree's protocol, side by side because they depend on each other. A wrong one
// costs time or, at worst, a marked gap: never a wrong value.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "net/node.h"

namespace laggard::tree {

using namespace std::chrono_literals;

// How closely an aggregator keeps its deadlines. It wakes only for those, since each wake-up may
// take a core from the application.
inline constexpr net::Time kAggregatorTick = 50ms;
// The root to aggregators, unless all is calm. Each starts a wave of progress from the leaves up.
inline constexpr net::Time kHeartbeat = 500ms;
// An agent in search of a plan, until some aggregator answers.
inline constexpr net::Time kHelloPause = 250ms;
inline constexpr net::Time kFirstHelloPause = 2ms;
// While all is well, the roles wake only on the *beat*, which is the same moment on every host:
// agents send their rows, and the root then sends one heartbeat. Ranks that wait for each other pay
// once for delays that coincide.
inline constexpr net::Time kBeat = 1280ms;
// While a run *rests*, they speak only on this beat. A host that is lost takes the rows since then
// with it, which is why it is no longer. See journal/the-rest.md.
inline constexpr net::Time kLongBeat = 8 * kBeat;
// From the end of a rest until the root knows who has not spoken: a heartbeat's time for the
// agents, and another for the next wave.
inline constexpr net::Time kWaking = 2 * kHeartbeat + 100ms;
// Hosts' readings of the run's clock differ by no more than this, and so do the ends of their
// ticks.
inline constexpr net::Time kClocksAgree = 20ms;
inline constexpr net::Time kRowsArrive = 30ms;
inline constexpr net::Time kTaskRetry = 1s;
inline constexpr net::Time kBlockRetry = 250ms;

// Nothing is so late on a machine with cores to spare.
inline constexpr net::Time kLate = 250ms;
inline constexpr net::Time kOverdue = kHeartbeat + kLate;
// An agent asks another aggregator for the plan, if its leaf has not answered for so long, or a
// block has not been saved.
inline constexpr net::Time kLeafPatience = 600ms;
inline constexpr net::Time kSavePatience = 1s;
// The root moves a silent aggregator's nodes, and aggregators replace a silent root. Under load it
// is longer: see failure_timeout.h.
inline constexpr net::Time kFailure = 1500ms;
// The same for one that has never been heard. First connections can take seconds in a large job.
inline constexpr net::Time kFirstContact = 4s;
// Between one group of aggregators' campaign and the next one's.
inline constexpr net::Time kCampaignStagger = 100ms;
// For a campaign to finish, and for an isolated root to hear its tree again.
inline constexpr net::Time kGrace = 500ms;
// Long enough that the root would have acted on a plain failure: the cut must be partial.
inline constexpr net::Time kSuspicion = 2500ms;
// After nodes have moved, rows crowd the links, so nobody is suspected. That is at most this long,
// and in a small run only as long as all its rows of a block take at 100 Mbit/s.
inline constexpr net::Time kSettling = 5s;
inline net::Time resending_time(uint32_t ranks) {
  return std::min<net::Time>(ranks * 800us, kSettling);
}
// How long a connection may take to open in a large job, or to come back after a cut has healed.
inline constexpr net::Time kReconnection = 8s;
// So much of a silence does not count, if the other end has yet to answer for the first time.
inline constexpr net::Time kOpening = kReconnection - kSuspicion;
// The same after a move. In a small run, that only has to cover a lost first packet.
inline net::Time opening_after_move(uint32_t ranks) {
  return std::clamp<net::Time>(resending_time(ranks), 1s, kOpening);
}
// A root that does not know the run's clock waits so long for a host that does. Whoever completes a
// trace from kept rows waits longer.
inline constexpr net::Time kClockPatience = 15s;
// How long a suspected aggregator goes without nodes.
inline constexpr net::Time kExclusion = 30s;

// Nothing has moved for so long that the application may hang, so what is whole is saved.
inline constexpr net::Time kHang = 6s;
// While a process goes on making calls, its next step may still come for so long.
inline constexpr net::Time kPatienceWithNextStep = 120s;
// Agents answer the root's question for a note of a hang for so long, and then it asks again.
inline constexpr net::Time kNotePatience = 8s;
// A rank counts as silent.
inline constexpr net::Time kSilence = 3500ms;
// Rows are not given up until nothing has moved for this long, which outlasts a failover, a
// restart, or everyone's reconnecting after an outage.
inline constexpr net::Time kStall = 10s;
// The same for a run that was told to end, if every agent has stayed in touch for all that time.
inline constexpr net::Time kLastRows = kSilence + kLate;

// How long a role waits to see its rows saved after SIGTERM, and how long aggregators stay to pass
// on that the run has ended.
inline constexpr net::Time kStopPatience = 8s;
inline constexpr net::Time kTimeToNoticeDeath = 2s;
inline constexpr net::Time kLinger = 3s;
// Slurm stops a job 2 s after it has sent SIGTSTP. Until then each whole step is saved at once.
inline constexpr net::Time kSuspensionFollows = 3s;
// A stopping agent leaves itself so long to write a segment that the stores have not taken.
inline constexpr net::Time kTimeForDisk = 2s;
// An agent whose processes have all ended waits so long for their rows to be saved, and then seals.
inline constexpr net::Time kSealPatience = 5s;

}  // namespace laggard::tree
