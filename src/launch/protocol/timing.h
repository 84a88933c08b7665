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

// While a launch is calm, each of its supervisors wakes only on a beat of the run's clock, when the
// agents do, since a wake-up may take a core from the application. A role that fails is missed up
// to so much later. Launches that are large enough to rest keep tree::kLongBeat.
inline constexpr net::Time kHostBeat = 3 * tree::kBeat;
// Otherwise it looks at its rings and timers so often,
inline constexpr net::Time kHostTick = 100ms;
// and reports so often. The stores' hosts then also ask each role.
inline constexpr net::Time kProbe = 500ms;
// A question that has had no answer for so long will have none.
inline constexpr net::Time kUnanswered = 3 * kProbe;
// A report holds so long: a late beat, and the time to find someone else to report to.
inline net::Time in_touch_for(net::Time beat) { return beat * 5 / 4 + kUnanswered; }
// How many hosts report to one.
inline constexpr uint32_t kHostFanIn = 4;
// One that gets no answer tries so many times as many of its ancestors, after each kUnanswered.
inline constexpr size_t kReachGrows = 3;
// So many hosts speak to the coordinator themselves, and later ones through the foreman of a crew.
inline constexpr uint32_t kLoneHosts = 32;
// Between a host's hellos outside a calm launch. A foreman has about as many hosts as there are
// crews, so it gets 100 hellos a second at most.
inline net::Time hello_interval(size_t crews) { return std::max<net::Time>(crews * 10ms, 1s); }
// Between the coordinator's roll calls while ranks are silent. Each wakes every host.
inline net::Time roll_call_interval(size_t hosts) {
  return std::min<net::Time>(hello_interval(hosts), 1min);
}
// Between a foreman's musters, for each other host of its crew. The coordinator then gets a few
// hundred a second at most.
inline constexpr net::Time kMusterPauseForEach = 3ms;
// A host is out of touch once it has not answered for so long.
inline constexpr net::Time kMissed = 3s;
// For the coordinator, that and kRollCall are so much longer for each crew: its musters pause, and
// all answer at once.
inline constexpr net::Time kEachMuster = kMusterPauseForEach + 500us;
// A host misses its foreman, the coordinator does too, and the other hosts hear of the next.
inline constexpr net::Time kFindingAForeman = 2 * kUnanswered + 2s;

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
// It waits so long to hear which host its master's name stands for. A resolver tries again after 5
// s.
inline constexpr net::Time kNameServerAnswers = 6s;
// How closely the coordinator can set two hosts' clocks against each other, on a busy network.
inline constexpr net::Time kClocksAgree = 50ms;

// A role that has been silent so long is replaced. It outlasts a restart and a reconnection.
inline constexpr net::Time kVacancy = 10s;
// It grows, so that a role that fails on every host does not leave thousands of stuck processes.
inline net::Time vacancy_after(uint64_t generation) { return kVacancy + generation * 1s; }
// New stores serve only once all three have met, and until then no row leaves its host. So a
// store's host that does not answer at the start is given up sooner. In a large job it hears later.
inline net::Time first_vacancy(size_t hosts) {
  return std::min<net::Time>(kMissed + hosts * 10ms, kVacancy);
}
// The launcher is run again once a host has been missed so long, and ever more rarely.
inline constexpr net::Time kRevive = 2s;
inline constexpr net::Time kRarestRevival = 5min;
// But a batch job that is cancelled starts nothing more, so the first try comes at once for a host
// whose connection has ended so long ago. By then its guard would have started a new supervisor.
// Connections also end for other reasons, so that sign lapses.
inline constexpr net::Time kGuardRestarts = 500ms;
inline bool seems_killed(net::Time since_connection_ended) {
  return since_connection_ended >= kGuardRestarts && since_connection_ended < kVacancy;
}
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
// But ranks that the root misses may still run, beside a coordinator that is cut off with them.
// They are waited for so long, which is the root's own deadline by default.
inline constexpr net::Time kMissedRanksMayRun = 15min;

// From when a run is ending. By this one, the root knows which ranks are silent.
inline constexpr net::Time kEndIfAllAreHeard = tree::kSilence + 1s;
// From when the root was told to end, or last had rows from ranks that it now misses.
inline constexpr net::Time kBeforeRootGivesUp = tree::kStall - 5 * kProbe;
// The run is abandoned then if nothing has been saved for kStandstill, and in any case at the last.
inline constexpr net::Time kAbandonInAHurry = 12s;
inline constexpr net::Time kAbandon = 30s;
inline constexpr net::Time kAbandonRegardless = 42s;
inline constexpr net::Time kStandstill = 5s;
// A launch that has no roles by then gets none, and its trace is made from its kept rows.
inline constexpr net::Time kLastRoles = 30s;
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
// A host leaves that has had no word of the coordinator or of a running process for so long. In a
// batch job it stays for later launches, until the job's end.
inline constexpr net::Time kLeaveAlone = 30min;
// The same for one that has had SIGTERM, and hears nobody.
inline constexpr net::Time kLeaveTerminated = 60s;

}  // namespace laggard::launch
