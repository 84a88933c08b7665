// Every delay of the launch protocol, side by side because they depend on each other. A wrong one
// costs time, or leaves rows on disk that could have been saved: never a wrong value.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "net/node.h"
#include "tree/timing.h"

namespace laggard::launch {

using namespace std::chrono_literals;

// How often a host looks at its rings and timers. Each wake-up may take a core from the
// application.
inline constexpr net::Time kHostTick = 100ms;
// The same while every launch is calm.
inline constexpr net::Time kHostRest = 500ms;
// How often the stores' hosts ask each role and each other.
inline constexpr net::Time kProbe = 500ms;
// The same for roles, while their launch is calm. A role that fails is missed up to so much later.
inline constexpr net::Time kCalmProbe = 3s;
// How often every other host reports. A store's host may also have ranks, so in a large job it is
// spared: it gets 250 reports a second up to 2,500 hosts.
inline net::Time report_interval(uint32_t hosts) {
  return std::clamp<net::Time>(hosts * 4ms, 1s, 10s);
}
// A host that has missed so many reports in a row is out of touch.
inline constexpr int kMissedReports = 3;

// While the application runs, a host without rings may only be late. Taken for a spare one, it
// would get the heaviest roles beside its ranks.
inline constexpr net::Time kLateRingsAppear = 5s;
// First contact. The first assignment waits so long for the next host's first rings, for the next
// host if the launcher has said how many there are, for one if it has not, and for the first.
inline constexpr net::Time kRingsAppear = 1500ms;
inline constexpr net::Time kCountedHostsJoin = 10s;
inline constexpr net::Time kUncountedHostsJoin = 1500ms;
inline constexpr net::Time kFirstHostJoins = 20s;
// A new launch waits so long for each host to say whether it has an earlier one.
inline constexpr net::Time kRollCall = 1500ms;
// How closely the coordinator can set two hosts' clocks against each other, on a busy network.
inline constexpr net::Time kClocksAgree = 50ms;

// A role that has been silent so long is replaced. It outlasts a restart and a reconnection.
inline constexpr net::Time kVacancy = 10s;
// It grows, so that a role that fails on every host does not leave thousands of stuck processes.
inline net::Time vacancy_after(uint64_t generation) { return kVacancy + generation * 1s; }
// The launcher is run again once a host with ranks has been silent so long, and ever more rarely.
inline constexpr net::Time kRevive = 5s;
inline constexpr net::Time kInvitationRetry = 3s;
// The user hears of a trouble that has lasted so long.
inline constexpr net::Time kWorthTelling = 3s;

// How long an application may go on after SIGTERM, writing a checkpoint perhaps, before its trace
// is ended without it. By default Slurm kills everything after 30 s.
inline constexpr net::Time kGraceAfterSigterm = 15s;
// A host forgets a signal if the coordinator has still had none so long after.
inline constexpr net::Time kSignalReachesAll = 5s;
// Without the coordinator, a run is ending once no heard process has run for so long.
inline constexpr net::Time kEndsWithoutCoordinator = 30s;

// From when a run is ending. By this one, the root knows which ranks are silent.
inline constexpr net::Time kEndIfAllAreHeard = tree::kSilence + 1s;
// The run is abandoned then if nothing has been saved for kStandstill, and in any case at the last.
inline constexpr net::Time kAbandonInAHurry = 12s;
inline constexpr net::Time kAbandon = 30s;
inline constexpr net::Time kAbandonRegardless = 42s;
inline constexpr net::Time kStandstill = 5s;
// Between one store's host offering to write the trace and the next, if the coordinator is silent,
// and before any does if it is not.
inline constexpr net::Time kBetweenWriters = 3s;
inline constexpr net::Time kCoordinatorWrites = 60s;
// In a batch job, whose end kills them, the coordinator waits so long for hosts to keep their rows.
inline constexpr net::Time kLatestRows = 55s;
// `laggard run` returns so long after its application at the latest, having said what to do.
inline constexpr net::Time kLatestReturn = 57s;

// A host keeps the rows of its ended processes once the run has been ending, or the coordinator
// silent, for so long. They are then on disk before kAbandon, wherever the network is cut.
inline constexpr net::Time kKeepRows = 15s;
// A host leaves that has had no word of the coordinator or of a running process for so long.
inline constexpr net::Time kLeaveAlone = 30min;
// A host with nothing left to do leaves once the coordinator has been silent so long.
inline constexpr net::Time kLeaveWithoutCoordinator = 60s;

}  // namespace laggard::launch
