// Stands in front of MPI's entry points. Each call has several names, because the Fortran bindings
// need not go through the C ones: C's, that of mpif.h and `use mpi`, and mpi_f08's two.
#include <boost/preprocessor/arithmetic/add.hpp>
#include <boost/preprocessor/cat.hpp>
#include <boost/preprocessor/facilities/intercept.hpp>
#include <boost/preprocessor/repetition/enum_params.hpp>

#include "address.h"
#include "next_symbol.h"
#include "program.h"
#include "session.h"

namespace laggard::mpi {
namespace {

using paths::Registers;

enum CallNumber : uint8_t {
#define COLLECTIVE(Name, ...) k##Name,
#define POLL(Name, ...) k##Name,
#define WAIT(Name, ...) k##Name,
#include "paths/calls.inc"
};

// MPI may call its own entry points, as MPICH's Fortran bindings do. Only the outermost counts. A
// depth of stack tells them apart, since an error handler that throws would leave a flag set.
[[gnu::tls_model("initial-exec")]] constinit thread_local uint64_t outermost_sp = 0;

bool is_nested(const Registers& caller) { return caller.sp < outermost_sp; }

template <typename Forward>
int as_outermost(const Registers& caller, Forward forward) {
  outermost_sp = caller.sp;
  const int result = forward();
  outermost_sp = 0;
  return result;
}

// Other threads are not timed. The agent looks whether they wait while the recording one sleeps.
void begin_on_other_thread() {
  if (paths::PathFile* file = path_file) ++file->other_threads_in_calls;
}

void end_on_other_thread(bool polled_in_vain) {
  if (paths::PathFile* file = path_file) {
    --file->other_threads_in_calls;
    file->other_thread_polls.store(polled_in_vain, std::memory_order_relaxed);
  }
}

// All wrappers share these two, to keep the library small.
[[gnu::noinline]] bool begin_call(const Call& call) {
  if (timer != nullptr) return timer->enter(call);
  begin_on_other_thread();
  return true;
}

[[gnu::noinline]] void end_call(bool polled_in_vain) {
  timer != nullptr ? timer->leave(polled_in_vain) : end_on_other_thread(polled_in_vain);
}

template <typename Forward>
int as_wait(CallNumber number, const Registers& caller, Forward forward) {
  if (is_nested(caller)) return forward();
  const bool begun = begin_call({number, /*is_poll=*/false, caller});
  const int result = as_outermost(caller, forward);
  if (begun) end_call(/*polled_in_vain=*/false);
  return result;
}

template <typename Forward>
int as_collective(CallNumber number, Word communicator, Language language, const Registers& caller,
                  Forward forward) {
  const int result = as_wait(number, caller, forward);
  if (number == step_call && !is_nested(caller)) end_step_if_all_took_part(communicator, language);
  return result;
}

// `found` points to a flag or a count. In both languages zero means that nothing had come.
bool is_in_vain(Word found) { return found != 0 && *pointer_at<const int>(found) == 0; }

template <typename... Words>
[[gnu::noinline]] int as_timed_poll(Words... arguments, CallNumber number, NextSymbol& next,
                                    Word found, uint64_t pc, uint64_t sp, uint64_t fp) {
  const Registers caller{pc, sp, fp};
  if (is_nested(caller)) return next(arguments...);
  const bool begun = begin_call({number, /*is_poll=*/true, caller});
  const int result = as_outermost(caller, [&] { return next(arguments...); });
  if (begun) end_call(is_in_vain(found));
  return result;
}

[[gnu::noinline]] int time_late(int result, CallNumber number, uint64_t pc, uint64_t sp,
                                uint64_t fp) {
  if (begin_call({number, /*is_poll=*/true, {pc, sp, fp}})) end_call(/*polled_in_vain=*/false);
  return result;
}

template <typename Forward>
int as_start(Model model, const NextSymbol& next, const Registers& caller, Forward forward) {
  if (is_nested(caller)) return forward();
  const int result = as_outermost(caller, forward);
  hide_calls_that_mpi_lacks();
  NextSymbol::find_all(next);
  start(model);
  return result;
}

template <typename Forward>
int as_finish(const Registers& caller, Forward forward) {
  if (is_nested(caller)) return forward();
  finish(caller);
  return as_outermost(caller, forward);
}

template <typename Forward>
int as_pcontrol(const Registers& caller, Forward forward) {
  if (is_nested(caller)) return forward();
  on_pcontrol();
  return as_outermost(caller, forward);
}

}  // namespace

// The caller's registers. On x86-64 and AArch64 a frame pointer points to the caller's.
#define CALLER_SP() reinterpret_cast<uint64_t>(__builtin_dwarf_cfa())
#define CALLER_WORDS()                                                  \
  reinterpret_cast<uint64_t>(__builtin_return_address(0)), CALLER_SP(), \
      *static_cast<const uint64_t*>(__builtin_frame_address(0))

// Defines `symbol` with `count` arguments a0, a1, ... The rest is what it does, given `next`,
// `caller` and `forward`.
#define WRAP(symbol, count, ...)                                                              \
  LAGGARD_NEXT_SYMBOL(next_##symbol, #symbol);                                                \
  extern "C" [[gnu::visibility("default")]] int symbol(BOOST_PP_ENUM_PARAMS(count, Word a)) { \
    const Registers caller{CALLER_WORDS()};                                                   \
    const auto forward = [&] { return next_##symbol(BOOST_PP_ENUM_PARAMS(count, a)); };       \
    [[maybe_unused]] const NextSymbol& next = next_##symbol;                                  \
    return __VA_ARGS__;                                                                       \
  }

#define FORTRAN_NAMES(wrap, name, ...)                                  \
  wrap(mpi_##name##_, __VA_ARGS__) wrap(mpi_##name##_f08_, __VA_ARGS__) \
      wrap(mpi_##name##_f08ts_, __VA_ARGS__)
#define WRAP_FORTRAN(...) FORTRAN_NAMES(WRAP, __VA_ARGS__)

#define WRAP_C_ONE(Name, count, ...) WRAP(MPI_##Name, count, __VA_ARGS__)
#define WRAP_C_BOTH(Name, count, ...)  \
  WRAP(MPI_##Name, count, __VA_ARGS__) \
  WRAP(MPI_##Name##_c, count, __VA_ARGS__)

// The standard's two names for large counts, and those of MPICH 4.
#define WRAP_FORTRAN_ONE WRAP_FORTRAN
#define WRAP_FORTRAN_BOTH(name, count, ...)         \
  WRAP_FORTRAN(name, count, __VA_ARGS__)            \
  WRAP(mpi_##name##_c_f08_, count, __VA_ARGS__)     \
  WRAP(mpi_##name##_c_f08ts_, count, __VA_ARGS__)   \
  WRAP(mpi_##name##_f08_large_, count, __VA_ARGS__) \
  WRAP(mpi_##name##_f08ts_large_, count, __VA_ARGS__)

#define LAST(count) BOOST_PP_CAT(a, BOOST_PP_DEC(count))

// Fortran adds an argument for the result, and a hidden length for each string.
#define COLLECTIVE(Name, name, arguments, forms)                                         \
  WRAP_C_##forms(Name, arguments,                                                        \
                 as_collective(k##Name, LAST(arguments), Language::kC, caller, forward)) \
      WRAP_FORTRAN_##forms(                                                              \
          name, BOOST_PP_INC(arguments),                                                 \
          as_collective(k##Name, LAST(arguments), Language::kFortran, caller, forward))

// A program may poll between accesses that miss the cache, and each store here then keeps the
// processor from overlapping them. So a poll that is skipped saves nothing that it can read again.
// Only Fortran's polls call other entry points.
#define WRAP_POLL(symbol, count, number, found, language)                                     \
  LAGGARD_NEXT_SYMBOL(next_##symbol, #symbol);                                                \
  extern "C" [[gnu::visibility("default")]] int symbol(BOOST_PP_ENUM_PARAMS(count, Word a)) { \
    if (!next_##symbol.is_found() || CALLER_SP() < outermost_sp || timer == nullptr ||        \
        !timer->skip_poll()) [[unlikely]] {                                                   \
      return as_timed_poll<BOOST_PP_ENUM_PARAMS(count, Word BOOST_PP_INTERCEPT)>(             \
          BOOST_PP_ENUM_PARAMS(count, a), number, next_##symbol, found, CALLER_WORDS());      \
    }                                                                                         \
    if ((language) == Language::kFortran) outermost_sp = CALLER_SP();                         \
    const int result = next_##symbol.call_found(BOOST_PP_ENUM_PARAMS(count, a));              \
    if ((language) == Language::kFortran) outermost_sp = 0;                                   \
    return is_in_vain(found) ? result : time_late(result, number, CALLER_WORDS());            \
  }

#define POLL(Name, name, arguments, found)                          \
  WRAP_POLL(MPI_##Name, arguments, k##Name, a##found, Language::kC) \
  FORTRAN_NAMES(WRAP_POLL, name, BOOST_PP_INC(arguments), k##Name, a##found, Language::kFortran)

#define WAIT(Name, name, arguments, strings, forms)                                        \
  WRAP_C_##forms(Name, arguments, as_wait(k##Name, caller, forward)) WRAP_FORTRAN_##forms( \
      name, BOOST_PP_ADD(BOOST_PP_INC(arguments), strings), as_wait(k##Name, caller, forward))

#include "paths/calls.inc"

WRAP(MPI_Init, 2, as_start(Model::kWorld, next, caller, forward))
WRAP_FORTRAN(init, 1, as_start(Model::kWorld, next, caller, forward))
WRAP(MPI_Init_thread, 4, as_start(Model::kWorld, next, caller, forward))
WRAP_FORTRAN(init_thread, 3, as_start(Model::kWorld, next, caller, forward))
WRAP(MPI_Session_init, 3, as_start(Model::kSessions, next, caller, forward))
WRAP_FORTRAN(session_init, 4, as_start(Model::kSessions, next, caller, forward))
WRAP(MPI_Finalize, 0, as_finish(caller, forward))
WRAP_FORTRAN(finalize, 1, as_finish(caller, forward))
// After the level, other tools take a name and some Fortran bindings a result.
WRAP(MPI_Pcontrol, 2, as_pcontrol(caller, forward))
WRAP_FORTRAN(pcontrol, 2, as_pcontrol(caller, forward))

}  // namespace laggard::mpi
