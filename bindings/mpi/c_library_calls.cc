#include "c_library_calls.h"

#include <cerrno>
#include <cstring>
#include <utility>

#include "choice.h"
#include "outermost_call.h"

namespace laggard::mpi {
namespace {

using paths::Nap;

enum class Effect : uint8_t {
  kSleeps,
  kYields,
  kSelects,  // It sleeps if its first argument counts no descriptors, and else awaits them.
  kPolls,    // The same, by its second.
  // These have slept if they say that their time ran out: by 0, by ETIMEDOUT, or by that in errno.
  kAwaitsEvents,
  kAwaitsCondition,
  kAwaitsSemaphore,
  kJumps,
};

struct Watched {
  const char* name;
  Effect effect;
};

constexpr Watched kWatched[] = {{"clock_nanosleep", Effect::kSleeps},
                                {"nanosleep", Effect::kSleeps},
                                {"sleep", Effect::kSleeps},
                                {"thrd_sleep", Effect::kSleeps},
                                {"usleep", Effect::kSleeps},
                                {"sched_yield", Effect::kYields},
                                {"thrd_yield", Effect::kYields},
                                {"pselect", Effect::kSelects},
                                {"select", Effect::kSelects},
                                {"poll", Effect::kPolls},
                                {"ppoll", Effect::kPolls},
                                {"epoll_pwait", Effect::kAwaitsEvents},
                                {"epoll_wait", Effect::kAwaitsEvents},
                                {"pthread_cond_clockwait", Effect::kAwaitsCondition},
                                {"pthread_cond_timedwait", Effect::kAwaitsCondition},
                                {"sem_clockwait", Effect::kAwaitsSemaphore},
                                {"sem_timedwait", Effect::kAwaitsSemaphore},
                                {"_longjmp", Effect::kJumps},
                                {"__longjmp_chk", Effect::kJumps},
                                {"longjmp", Effect::kJumps},
                                {"siglongjmp", Effect::kJumps}};

// All take integers and pointers, in registers.
using Function = int (*)(Word, Word, Word, Word, Word, Word);

// Null where the name is another library's, which may mean anything by it.
constinit Function originals[std::size(kWatched)] = {};
constinit bool is_found = false;

template <size_t kNumber>
int in_place_of(Word a0, Word a1, Word a2, Word a3, Word a4, Word a5) {
  constexpr Effect kEffect = kWatched[kNumber].effect;
  const auto forward = [&] { return originals[kNumber](a0, a1, a2, a3, a4, a5); };
  if (kEffect == Effect::kJumps) {
    give_up_call();
    return forward();
  }
  const auto descriptors = static_cast<int>(kEffect == Effect::kSelects ? a0
                                            : kEffect == Effect::kPolls ? a1
                                                                        : 0);
  const Nap nap = kEffect == Effect::kYields                             ? Nap::kYield
                  : descriptors != 0 || kEffect >= Effect::kAwaitsEvents ? Nap::kTimedWait
                                                                         : Nap::kSleep;
  if (!begin_nap(nap, reinterpret_cast<uint64_t>(__builtin_return_address(0)))) return forward();
  asm(".cfi_personality 0x1b, laggard_on_unwind");  // The thread may be cancelled in here.
  const int result = forward();
  const bool timed_out = kEffect == Effect::kAwaitsCondition   ? result == ETIMEDOUT
                         : kEffect == Effect::kAwaitsSemaphore ? result != 0 && errno == ETIMEDOUT
                                                               : result == 0;
  end_nap(nap != Nap::kTimedWait || timed_out);
  return result;
}

template <size_t... kNumbers>
Function stand_in(size_t number, std::index_sequence<kNumbers...> /*all*/) {
  static constexpr Function kAll[] = {in_place_of<kNumbers>...};
  return kAll[number];
}

}  // namespace

bool find_c_library() {
  if (std::exchange(is_found, true)) return false;
  for (size_t number = 0; number < std::size(kWatched); ++number) {
    void* const first = find_symbol(kWatched[number].name);
    for_each_object([&](const LoadedObject& object) {
      // Before glibc 2.34, the second has some of them too.
      if (object.holds(reinterpret_cast<uintptr_t>(first)) &&
          (std::strcmp(object.name(), "libc.so.6") == 0 ||
           std::strcmp(object.name(), "libpthread.so.0") == 0))
        originals[number] = reinterpret_cast<Function>(first);
    });
  }
  return true;
}

void watch_c_library(const LoadedObject& object) {
  if (!is_found) return;
  object.for_each_versioned_call([&](const char* name, uintptr_t place) {
    for (size_t number = 0; number < std::size(kWatched); ++number) {
      if (*name != *kWatched[number].name || std::strcmp(name, kWatched[number].name) != 0)
        continue;
      if (originals[number] == nullptr || object.definition(name) != nullptr) return;
      object.rebind(place, reinterpret_cast<void*>(
                               stand_in(number, std::make_index_sequence<std::size(kWatched)>())));
    }
  });
}

}  // namespace laggard::mpi
