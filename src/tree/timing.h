// Every delay of the tree's protocol, side by side because they depend on each other. A wrong one
// costs time or, at worst, a marked gap: never a wrong value.
#pragma once

#include <chrono>

#include "net/node.h"

namespace laggard::tree {

using namespace std::chrono_literals;

// How often an aggregator looks at its timers. Each wake-up may take a core from the application.
inline constexpr net::Time kAggregatorTick = 50ms;
// The root to aggregators, nodes to their parents, and an agent in search of a plan.
inline constexpr net::Time kHeartbeat = 250ms;
inline constexpr net::Time kFirstHelloPause = 2ms;
// Longer, because there are thousands of agents. Rows count as a heartbeat.
inline constexpr net::Time kAgentHeartbeat = 1200ms;
inline constexpr net::Time kTaskRetry = 1s;

// A process that has not run for this long was paused.
inline constexpr net::Time kPause = 500ms;
// An agent asks another aggregator for the plan.
inline constexpr net::Time kLeafPatience = 600ms;
// The root moves a silent aggregator's nodes, and aggregators replace a silent root.
inline constexpr net::Time kFailure = 1500ms;
// Between one group of aggregators' campaign and the next one's.
inline constexpr net::Time kCampaignStagger = 100ms;
// Long enough that the root would have acted on a plain failure: the cut must be partial.
inline constexpr net::Time kSuspicion = 2500ms;
// How long connections may take to come back after a cut has healed.
inline constexpr net::Time kReconnection = 8s;
// How long a suspected aggregator goes without nodes.
inline constexpr net::Time kExclusion = 30s;

// Nothing has moved for so long that the application may hang, so what is whole is saved.
inline constexpr net::Time kHang = 6s;
// A rank counts as silent.
inline constexpr net::Time kSilence = 3s;
// Rows are not given up until nothing has moved for this long, which outlasts a failover, a
// restart, or everyone's reconnecting after an outage.
inline constexpr net::Time kStall = 10s;
// The same for a run that was told to end, if every agent has stayed in touch for all that time.
inline constexpr net::Time kLastRows = kSilence + 500ms;

// How long a role waits to see its rows saved after SIGTERM, and how long aggregators stay to pass
// on that the run has ended.
inline constexpr net::Time kStopPatience = 8s;
inline constexpr net::Time kTimeToNoticeDeath = 2s;
inline constexpr net::Time kLinger = 3s;

}  // namespace laggard::tree
