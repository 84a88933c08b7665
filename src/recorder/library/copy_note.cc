#include "recorder/library/copy_note.h"

#include <cstring>

#include "laggard/tool.h"
#include "recorder/library/life_cycle.h"

#define CALL(name) \
  Call { "laggard_" #name, reinterpret_cast<void*>(&laggard_##name) }

extern "C" [[gnu::visibility("hidden"), gnu::used]] void* laggard_find_call(const char* wanted) {
  struct Call {
    const char* name;
    void* address;
  };
  // Every call of the process's own recorder.
  const Call calls[] = {
    CALL(init),
    CALL(init_with),
    CALL(set),
    CALL(rank),
    CALL(size),
    CALL(region),
    CALL(begin),
    CALL(end),
    CALL(begin_lasting),
    CALL(outside),
    CALL(add),
    CALL(count),
    CALL(count_set),
    CALL(count_add),
    CALL(neighbours),
    CALL(label),
    CALL(step),
    CALL(step_within),
    CALL(finish),
    CALL(now),
    CALL(switch),
    CALL(leave_outside),
    CALL(enter),
    CALL(leave),
    CALL(hold),
    CALL(before_steps),
    CALL(before_finish),
    CALL(counts_cycles),
    CALL(expect_no_steps),
    CALL(expect_steps),
    CALL(expect_no_regions),
    CALL(add_places),
    CALL(join_world),
    CALL(launched_size),
    CALL(turn_to_clock),
    CALL(region_kind),
    CALL(make_room),
    CALL(try_region),
    CALL(tools_count),
    CALL(lend),
    CALL(thread),
    CALL(live_piece)
  };
  for (const Call& call : calls) {
    if (std::strcmp(wanted, call.name) == 0)
      return laggard::is_in_plug_in() ? nullptr : call.address;
  }
  return nullptr;
}
