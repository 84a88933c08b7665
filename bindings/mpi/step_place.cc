#include "step_place.h"

#include <execinfo.h>
#include <strings.h>

#include <algorithm>

// Only glibc has it.
#pragma weak backtrace

namespace laggard::mpi {
namespace {

constexpr std::string_view kIn = " in ";
constexpr int kMostFrames = 64;

// These come first in kCallNames.
constexpr uint8_t kCollectives = 0
#define COLLECTIVE(...) +1  // NOLINT(bugprone-macro-parentheses)
#define POLL(...)
#define WAIT(...)
#include "paths/calls.inc"
    ;

// Takes what comes before the next " in " off the text.
std::string_view take_name(std::string_view& text) {
  const size_t end = std::min(text.find(kIn), text.size());
  const std::string_view name(text.data(), end);
  text.remove_prefix(std::min(end + kIn.size(), text.size()));
  return name;
}

uint8_t collective_named(std::string_view name) {
  for (uint8_t call = 0; call < kCollectives; ++call) {
    const std::string_view known = paths::kCallNames[call];
    if (known.size() == name.size() && strncasecmp(known.data(), name.data(), name.size()) == 0)
      return call;
  }
  return paths::kNoCall;
}

bool is_on_stack(const NamedFunction& function) {
  void* frames[kMostFrames];
  return std::any_of(frames, frames + backtrace(frames, kMostFrames),
                     [&](void* of) { return function.holds(reinterpret_cast<uint64_t>(of)); });
}

}  // namespace

void StepPlace::find(std::string_view text) {
  const uint8_t call = collective_named(take_name(text));
  if (call == paths::kNoCall)
    fault_ = "name MPI_Pcontrol, or a blocking collective such as MPI_Allreduce";
  if (fault_ == nullptr && !text.empty()) fault_ = caller_.find(take_name(text));
  if (fault_ == nullptr && !text.empty()) {
    fault_ = phase_.find(text);
    is_on_stack(phase_);  // The first look loads the unwinder.
  }
  if (fault_ == nullptr) call_ = call;
}

bool StepPlace::is_at(uint64_t return_address) const {
  if (caller_.is_found() && !caller_.holds(return_address)) return false;
  return !phase_.is_found() || is_on_stack(phase_);
}

}  // namespace laggard::mpi
