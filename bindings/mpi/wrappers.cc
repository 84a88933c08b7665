// Stands in front of MPI's entry points. Each call has several names, because the Fortran bindings
// need not go through the C ones: C's, that of mpif.h and `use mpi`, and mpi_f08's two.
#include <boost/preprocessor/arithmetic/add.hpp>
#include <boost/preprocessor/cat.hpp>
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
template <typename Forward>
int as_poll(CallNumber number, Word found, const Registers& caller, Forward forward) {
  if (is_nested(caller)) return forward();
  const bool skipped = timer != nullptr && timer->skip_poll();
  bool begun = !skipped && begin_call({number, /*is_poll=*/true, caller});
  const int result = as_outermost(caller, forward);
  const bool in_vain = found != 0 && *pointer_at<const int>(found) == 0;
  if (skipped && !in_vain) begun = begin_call({number, /*is_poll=*/true, caller});
  if (begun) end_call(in_vain);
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
#define CALLER()                                                  \
  Registers {                                                     \
    reinterpret_cast<uint64_t>(__builtin_return_address(0)),      \
        reinterpret_cast<uint64_t>(__builtin_dwarf_cfa()),        \
        *static_cast<const uint64_t*>(__builtin_frame_address(0)) \
  }

// Defines `symbol` with `count` arguments a0, a1, ... The rest is what it does, given `next`,
// `caller` and `forward`.
#define WRAP(symbol, count, ...)                                                              \
  LAGGARD_NEXT_SYMBOL(next_##symbol, #symbol);                                                \
  extern "C" [[gnu::visibility("default")]] int symbol(BOOST_PP_ENUM_PARAMS(count, Word a)) { \
    const Registers caller = CALLER();                                                        \
    const auto forward = [&] { return next_##symbol(BOOST_PP_ENUM_PARAMS(count, a)); };       \
    [[maybe_unused]] const NextSymbol& next = next_##symbol;                                  \
    return __VA_ARGS__;                                                                       \
  }

#define WRAP_FORTRAN(name, count, ...)        \
  WRAP(mpi_##name##_, count, __VA_ARGS__)     \
  WRAP(mpi_##name##_f08_, count, __VA_ARGS__) \
  WRAP(mpi_##name##_f08ts_, count, __VA_ARGS__)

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

#define POLL(Name, name, arguments, found)                                 \
  WRAP(MPI_##Name, arguments, as_poll(k##Name, a##found, caller, forward)) \
  WRAP_FORTRAN(name, BOOST_PP_INC(arguments), as_poll(k##Name, a##found, caller, forward))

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
