#include "recorder_copies.h"

#include <algorithm>
#include <cstdio>
#include <string_view>

#include "laggard/tool.h"
#include "loaded_object.h"
#include "recorder/library/copy_note.h"

namespace laggard::mpi {
namespace {

constexpr CopyNote kNote;

bool has_static_copy(const LoadedObject& object) {
  return object.after_note({kNote.name, sizeof kNote.name}) != nullptr &&
         !std::string_view(object.name()).starts_with("liblaggard.so");
}

void* call_of(const LoadedObject& object, const char* name) {
  const char* const place =
      object.after_note({reinterpret_cast<const char*>(&kNote), sizeof kNote});
  return place != nullptr ? find_call_after(place)(name) : nullptr;
}

// Where this library's calls go now.
void* own_call() {
  auto* const volatile call = &laggard_init;
  return reinterpret_cast<void*>(call);
}

ProgramsCopy reach_of(const LoadedObject& object) {
  if (void* const call = call_of(object, "laggard_init"))
    return call == own_call() ? ProgramsCopy::kReached : ProgramsCopy::kOutOfReach;
  // The loader has given the tool the calls of another release's copy, whose ring no agent
  // reads.
  if (object.holds(reinterpret_cast<uintptr_t>(own_call()))) return ProgramsCopy::kOutOfReach;
  // A library's own calls may go through the loader, and so to the same copy as the tool's.
  bool asks_loader = false;
  object.for_each_reference([&](const char* name, uintptr_t /*place*/, bool /*asks*/) {
    asks_loader |= std::string_view(name).starts_with("laggard_init");
  });
  return asks_loader ? ProgramsCopy::kReached : ProgramsCopy::kOutOfReach;
}

[[gnu::constructor(101)]] void follow_first_copy() {
  for_each_object([](const LoadedObject& tool) {
    if (tool.is_this_library()) turn_to_first_copy(tool);
  });
}

}  // namespace

void turn_to_first_copy(const LoadedObject& caller) {
  bool is_first = true;
  for_each_object([&](const LoadedObject& copy) {
    if (!is_first || !has_static_copy(copy)) return;
    is_first = false;
    caller.for_each_reference([&](const char* name, uintptr_t place, bool /*asks*/) {
      if (!std::string_view(name).starts_with("laggard_")) return;
      if (void* call = call_of(copy, name)) caller.rebind(place, call);
    });
  });
}

ProgramsCopy programs_copy() {
  ProgramsCopy worst = ProgramsCopy::kNone;
  for_each_object([&](const LoadedObject& object) {
    if (has_static_copy(object)) worst = std::max(worst, reach_of(object));
  });
  return worst;
}

// Nothing shows which of its calls a program makes to a static copy.
bool ends_own_steps() {
  bool ends_some = programs_copy() == ProgramsCopy::kReached;
  for_each_object([&](const LoadedObject& object) {
    const bool is_tool = std::string_view(object.name()).starts_with("liblaggard_");
    if (is_tool || !object.needs("liblaggard.so")) return;
    object.for_each_reference([&](const char* name, uintptr_t /*place*/, bool /*asks*/) {
      ends_some |= std::string_view(name).starts_with("laggard_step");
    });
  });
  return ends_some;
}

void say_that_copy_is_out_of_reach(const char* what) {
  std::fprintf(stderr,
               "laggard: %s get a trace apart from the program's own regions, since its static "
               "recorder is in a plug-in or of another release\n",
               what);
}

}  // namespace laggard::mpi
