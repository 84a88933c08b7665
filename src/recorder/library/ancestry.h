// What a process knows of its launch by its ancestors, where the launcher's variables are the same
// for several launches. See journal/attempts-and-helpers.md. One thread at a time.
#pragma once

#include <cstdint>

namespace laggard {

// `laggard run` sets it, and each rank that records leaves a mark in it for its descendants.
inline constexpr char kLaunchesVariable[] = "LAGGARD_LAUNCHES";
// torchrun sets it for its workers. Every attempt of an elastic job has the same.
inline constexpr char kElasticVariable[] = "TORCHELASTIC_RUN_ID";

// On CLOCK_MONOTONIC. Zero if /proc does not say.
int64_t started_ns(int pid);

// When torchrun started this process, or the wrapper that it descends from, on CLOCK_MONOTONIC.
// Zero under any other launcher, or if /proc does not say.
int64_t worker_started_ns();

// How many ancestors have recorded as this `rank` of `launch`: none for the rank itself, and one
// for a helper that it starts. This process then counts for its own descendants.
uint32_t inherit_depth(const char* launch, int32_t rank);

}  // namespace laggard
