// Ties the recorder to MPI: starts and finishes it, and decides which calls end a step. start()
// comes before everything else, as MPI_Init does.
#pragma once

#include <cstdint>

#include "call_number.h"
#include "call_timer.h"
#include "loaded_object.h"

namespace laggard::mpi {

// MPI_Init makes a world. MPI_Session_init does not.
enum class Model : uint8_t { kWorld, kSessions };

// Set on the recording thread alone, between start() and finish().
[[gnu::tls_model("initial-exec")]] extern constinit thread_local CallTimer* timer;
// Set for all threads, for as long.
extern constinit std::atomic<const OwnPathFile*> path_file;
// The number of the collective that ends steps, or kNoCall.
extern constinit uint8_t step_call;

// Call these before and after a call that begins either model, and before one that ends the world.
void prepare_start();
void start(Model model);
void finish(const paths::Registers& caller);
// Once that call has returned.
void leave_finalize();
// Before finish(): whether that will be called from within the call, once the program's callbacks
// there have run. Their own calls count meanwhile.
bool put_off_finish(const paths::Registers& caller);
// After that: whether another tool's report comes first. It is then timed as an undecided call, up
// to the first callback.
bool begin_tools_report(const paths::Registers& caller);
// The program is about to give that communicator an attribute, which may have a callback.
void note_attribute(Word communicator, Language language);
// For each that dlopen brings.
void on_late_object(const LoadedObject& object);
// After MPI_Session_finalize.
void end_session();

// A collective of only some processes cannot end a step: the others' steps would not match.
void end_step_if_all_took_part(Word communicator, Language language, uint64_t return_address);
// Before each end of a step, whoever makes it.
void note_step();
void on_pcontrol(int level);

}  // namespace laggard::mpi
