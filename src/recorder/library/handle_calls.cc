// The calls of laggard.h that take a handle.
#include <algorithm>

#include "laggard/laggard.h"
#include "recorder/library/open_handles.h"
#include "recorder/library/ring_file.h"
#include "recorder/library/supervisor_watch.h"

namespace {

using laggard::Recorder;

// Null if the handle cannot record.
Recorder* usable(const laggard_recorder* handle) {
  auto* recorder = reinterpret_cast<Recorder*>(const_cast<laggard_recorder*>(handle));
  return recorder != nullptr && recorder->is_ours() ? recorder : nullptr;
}

}  // namespace

int laggard_recorder_open(const laggard_options* options, laggard_recorder** handle) {
  if (handle == nullptr) return LAGGARD_INVALID;
  Recorder* recorder = nullptr;
  int result = laggard::open_recorder(options != nullptr ? *options : laggard_options{},
                                      /*is_handle=*/true, /*tools_regions=*/0,
                                      /*early=*/{}, &recorder);
  if (result == LAGGARD_OK && !laggard::note_open_handle(recorder)) {
    laggard::close_recorder(std::exchange(recorder, nullptr));
    result = LAGGARD_SYSTEM;
  }
  *handle = reinterpret_cast<laggard_recorder*>(recorder);
  return result;
}

int laggard_recorder_set(laggard_recorder* handle, const char* name, const char* value) {
  Recorder* recorder = usable(handle);
  return recorder != nullptr ? recorder->set(name, value) : LAGGARD_OFF;
}

int laggard_recorder_region(laggard_recorder* handle, const char* name, int kind) {
  Recorder* recorder = usable(handle);
  if (recorder == nullptr) return LAGGARD_OFF;
  recorder->make_room();
  return recorder->regions().find_or_add(name, kind);
}

void laggard_recorder_begin(laggard_recorder* handle, int region) {
  if (Recorder* recorder = usable(handle)) recorder->begin(region, /*lasting=*/false);
}

void laggard_recorder_end(laggard_recorder* handle, int region) {
  if (Recorder* recorder = usable(handle)) recorder->end(region);
}

int laggard_recorder_add(laggard_recorder* handle, int region, int64_t ns) {
  Recorder* recorder = usable(handle);
  return recorder != nullptr ? recorder->add(region, ns) : LAGGARD_OFF;
}

int laggard_recorder_count(laggard_recorder* handle, const char* name) {
  Recorder* recorder = usable(handle);
  if (recorder == nullptr) return LAGGARD_OFF;
  recorder->make_room();
  return recorder->regions().find_or_add_count(name);
}

int laggard_recorder_count_set(laggard_recorder* handle, int count, int64_t n) {
  Recorder* recorder = usable(handle);
  return recorder != nullptr ? recorder->set_count(count, n) : LAGGARD_OFF;
}

int laggard_recorder_count_add(laggard_recorder* handle, int count, int64_t n) {
  Recorder* recorder = usable(handle);
  return recorder != nullptr ? recorder->add_count(count, n) : LAGGARD_OFF;
}

int laggard_recorder_neighbours(laggard_recorder* handle, int region, const int* ranks, int count) {
  Recorder* recorder = usable(handle);
  return recorder != nullptr ? recorder->set_neighbours(region, ranks, count) : LAGGARD_OFF;
}

void laggard_recorder_label(laggard_recorder* handle, int64_t label) {
  if (Recorder* recorder = usable(handle)) recorder->set_label(label);
}

void laggard_recorder_step(laggard_recorder* handle) {
  if (Recorder* recorder = usable(handle)) recorder->step(/*within=*/false);
}

void laggard_recorder_skip(laggard_recorder* handle) {
  if (Recorder* recorder = usable(handle)) recorder->skip();
}

int laggard_recorder_row(laggard_recorder* handle, const int64_t* ns, size_t count) {
  Recorder* recorder = usable(handle);
  if (recorder == nullptr) return LAGGARD_OFF;
  if (ns == nullptr && count > 0) return LAGGARD_INVALID;
  return recorder->step_with({ns, count});
}

// A handle that records nothing always has room, so that no caller waits for ever.
int laggard_recorder_has_room(const laggard_recorder* handle) {
  Recorder* recorder = usable(handle);
  return recorder == nullptr || recorder->has_room() ||
         (recorder->ring()->shape.patient != 0 && laggard::is_supervisor_gone_for_good());
}

void laggard_recorder_close(laggard_recorder* handle) {
  if (Recorder* recorder = usable(handle);
      recorder != nullptr && laggard::forget_handle(recorder)) {
    recorder->finish();
    laggard::close_recorder(recorder);
  }
}

uint64_t laggard_ring_bytes(uint32_t rows, uint32_t regions, int64_t largest_ns) {
  regions = std::min(regions, laggard::kMaxRegions + laggard::kMaxCounts);
  const uint64_t row_bytes = laggard::piece_bytes(regions, largest_ns > int64_t{UINT32_MAX});
  // laggard_recorder_has_room cannot know the last row's values, so it asks for a wide one.
  return (std::max(rows, 1U) - 1) * row_bytes + laggard::piece_bytes(regions, true);
}

const char* laggard_result_text(int result) {
  switch (result) {
    case LAGGARD_OFF:
      return "nothing is being recorded here";
    case LAGGARD_INVALID:
      return "an argument or a LAGGARD_ variable is out of range";
    case LAGGARD_FULL:
      return "there is no room for another region, count or neighbour";
    case LAGGARD_TAKEN:
      return "an earlier launch or another process has taken this rank's place in the run";
    case LAGGARD_SYSTEM:
      return "the ring could not be made";
    default:
      return result >= 0 ? "done" : "an unknown failure";
  }
}
