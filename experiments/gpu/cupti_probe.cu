// Times every kernel with CUPTI. The driver loads it through CUDA_INJECTION64_PATH.
// PROBE_MODE: kernels (the default); graphs (one record for a whole graph); idle (attached only).
#include <cupti.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <mutex>
#include <thread>

#include "record.h"

namespace {

constexpr size_t kBufferBytes = 1 << 20;
constexpr useconds_t kFlushPeriodUs = 100'000;

struct Probe {
  const pid_t owner = getpid();
  const bool keeps_intervals = is_recording();
  std::vector<CUpti_ActivityKind> kinds;
  std::mutex control;  // Orders flushes, switches and the exit.
  bool has_exited = false;
  std::mutex mutex;  // Guards the rest.
  std::vector<uint8_t*> spare_buffers;
  std::vector<Interval> intervals;
  long records = 0;
  long unfinished = 0;
  int64_t latest_ns = 0;  // The longest time from a kernel's end to its record's arrival.
};
Probe* probe;

void check(CUptiResult result, const char* what) {
  if (result != CUPTI_SUCCESS) std::printf("cupti failed to %s: error %d\n", what, result);
}

void lend_buffer(uint8_t** buffer, size_t* bytes, size_t* most_records) {
  const std::scoped_lock lock(probe->mutex);
  if (probe->spare_buffers.empty()) probe->spare_buffers.push_back(new uint8_t[kBufferBytes]());
  *buffer = probe->spare_buffers.back();
  probe->spare_buffers.pop_back();
  *bytes = kBufferBytes;
  *most_records = 0;
}

Interval interval_of(const CUpti_Activity* record) {
  if (record->kind == CUPTI_ACTIVITY_KIND_GRAPH_TRACE) {
    const auto* graph = reinterpret_cast<const CUpti_ActivityGraphTrace2*>(record);
    return {"compute", int64_t(graph->start), int64_t(graph->end), 0, "graph"};
  }
  const auto* kernel = reinterpret_cast<const CUpti_ActivityKernel10*>(record);
  return {std::strstr(kernel->name, "nccl") ? "collective" : "compute", int64_t(kernel->start),
          int64_t(kernel->end), kernel->gridX, kernel->name};
}

void take_buffer(CUcontext, uint32_t, uint8_t* buffer, size_t, size_t used_bytes) {
  const int64_t arrival_ns = now_ns();
  std::vector<Interval> arrived;
  for (CUpti_Activity* record = nullptr;
       cuptiActivityGetNextRecord(buffer, used_bytes, &record) == CUPTI_SUCCESS;)
    if (std::ranges::count(probe->kinds, record->kind) > 0) arrived.push_back(interval_of(record));
  std::memset(buffer, 0, used_bytes);
  const std::scoped_lock lock(probe->mutex);
  probe->spare_buffers.push_back(buffer);
  for (Interval interval : arrived) {
    if (interval.start_ns == 0 || interval.end_ns < interval.start_ns) {
      ++probe->unfinished;
      continue;
    }
    ++probe->records;
    probe->latest_ns = std::max(probe->latest_ns, arrival_ns - interval.end_ns);
    if (!probe->keeps_intervals) continue;
    interval.name = strdup(interval.name);
    probe->intervals.push_back(interval);
  }
}

void keep_flushing() {
  for (;; usleep(kFlushPeriodUs)) {
    const std::scoped_lock lock(probe->control);
    if (probe->has_exited) return;
    cuptiActivityFlushAll(0);
  }
}

void report() {
  if (getpid() != probe->owner) return;
  const std::scoped_lock lock(probe->control);
  probe->has_exited = true;
  const int64_t start_ns = now_ns();
  check(cuptiActivityFlushAll(CUPTI_ACTIVITY_FLAG_FLUSH_FORCED), "flush");
  std::printf("cupti records=%ld unfinished=%ld latest_ms=%.0f last_flush_ms=%.1f\n",
              probe->records, probe->unfinished, probe->latest_ns / 1e6,
              (now_ns() - start_ns) / 1e6);
  write_record("cupti", probe->intervals);
}

}  // namespace

PROBE_API void probe_enable(int is_on) {
  const std::scoped_lock lock(probe->control);
  for (const CUpti_ActivityKind kind : probe->kinds)
    check(is_on ? cuptiActivityEnable(kind) : cuptiActivityDisable(kind), "switch");
}

PROBE_API int InitializeInjection() {
  probe = new Probe;
  const std::string mode = std::getenv("PROBE_MODE") ? std::getenv("PROBE_MODE") : "kernels";
  if (mode != "idle") probe->kinds.push_back(CUPTI_ACTIVITY_KIND_CONCURRENT_KERNEL);
  if (mode == "graphs") probe->kinds.push_back(CUPTI_ACTIVITY_KIND_GRAPH_TRACE);
  check(cuptiActivityRegisterTimestampCallback([] { return uint64_t(now_ns()); }), "take a clock");
  check(cuptiActivityRegisterCallbacks(lend_buffer, take_buffer), "take buffers");
  // Otherwise CUPTI clears each buffer on the thread that launches.
  uint8_t is_zeroed = 1;
  size_t bytes = sizeof is_zeroed;
  check(
      cuptiActivitySetAttribute(CUPTI_ACTIVITY_ATTR_ZEROED_OUT_ACTIVITY_BUFFER, &bytes, &is_zeroed),
      "take zeroed buffers");
  probe_enable(1);
  std::thread(keep_flushing).detach();
  std::atexit(report);
  return 1;
}
