// The one format in which the probes and the workloads write intervals, which book.py reads.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <string>
#include <vector>

#define PROBE_API extern "C" __attribute__((visibility("default")))

inline int64_t now_ns() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

struct Interval {
  const char*
      kind;  // step, mpi, sync, compute, collective, sample, or launches (a count in end_ns)
  int64_t start_ns;
  int64_t end_ns;
  int64_t lane;  // Tells the ranks of planted.cu apart: a thread's id, or a kernel's grid size.
  const char* name;
};

inline bool is_recording() { return std::getenv("PROBE_RECORD") != nullptr; }

// Writes $PROBE_RECORD.`source`, with one interval a line.
inline void write_record(const char* source, const std::vector<Interval>& intervals) {
  const char* prefix = std::getenv("PROBE_RECORD");
  if (prefix == nullptr) return;
  std::ofstream file(std::string(prefix) + "." + source);
  for (const Interval& each : intervals)
    file << each.kind << ' ' << each.start_ns << ' ' << each.end_ns << ' ' << each.lane << ' '
         << each.name << '\n';
}
