#include "session.h"

#include <pthread.h>
#include <strings.h>

#include <cstdio>
#include <cstdlib>
#include <new>

#include "laggard/laggard.h"
#include "next_symbol.h"
#include "path_file.h"
#include "program.h"

namespace laggard::mpi {

[[gnu::tls_model("initial-exec")]] constinit thread_local CallTimer* timer = nullptr;
constinit std::atomic<paths::PathFile*> path_file = nullptr;
constinit uint8_t step_call = paths::kNoCall;

namespace {

// These come first in kCallNames.
constexpr uint8_t kCollectives = 0
#define COLLECTIVE(...) +1  // NOLINT(bugprone-macro-parentheses)
#define POLL(...)
#define WAIT(...)
#include "paths/calls.inc"
    ;

// A program that is given no step soon goes over to the clock.
constexpr char kFirstStepSeconds[] = "3";

LAGGARD_NEXT_SYMBOL(comm_rank, "PMPI_Comm_rank");
LAGGARD_NEXT_SYMBOL(comm_size, "PMPI_Comm_size");
LAGGARD_NEXT_SYMBOL(fortran_comm_size, "pmpi_comm_size_");

constinit OwnPathFile own_file;
constinit std::atomic<bool> started = false;
constinit bool owns_recorder = false;
constinit bool pcontrol_ends_steps = false;

const char* variable(const char* name, const char* otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr && *text != '\0' ? text : otherwise;
}

// MPI_COMM_WORLD in the three families of binary interfaces, or zero in any other.
Word world() {
  if (const auto abi_version =
          reinterpret_cast<int (*)(int*, int*)>(find_symbol("PMPI_Abi_get_version"))) {
    constexpr Word kStandardWorld = 0x101;
    int major = -1;
    int minor = -1;
    if (abi_version(&major, &minor) == 0 && major >= 1) return kStandardWorld;
  }
  if (void* open_mpi = find_symbol("ompi_mpi_comm_world")) return reinterpret_cast<Word>(open_mpi);
  constexpr Word kMpichWorld = 0x44000000;  // Also Cray's, Intel's and MVAPICH's.
  return find_symbol("MPIR_Dup_fn") != nullptr ? kMpichWorld : 0;
}

// False if the user named something else.
bool choose_step_call(const char* choice) {
  pcontrol_ends_steps = strcasecmp(choice, "MPI_Pcontrol") == 0;
  for (uint8_t call = 0; call < kCollectives; ++call) {
    if (strcasecmp(choice, paths::kCallNames[call]) == 0) step_call = call;
  }
  return pcontrol_ends_steps || step_call != paths::kNoCall || strcasecmp(choice, "none") == 0;
}

bool start_recorder(Model model, bool unasked) {
  int rank = LAGGARD_AUTO;
  int size = LAGGARD_AUTO;
  if (const Word communicator = model == Model::kWorld ? world() : 0; communicator != 0) {
    comm_rank(communicator, &rank);
    comm_size(communicator, &size);
  }
  // A serial tool in a job's script, such as a mesh generator, must not take the trace.
  const bool launched = variable("PMIX_RANK", variable("PMI_RANK", nullptr)) != nullptr;
  if (unasked && size == 1 && !launched) return false;

  const char* choice = variable("LAGGARD_MPI_STEP", "MPI_Pcontrol");
  const bool known = choose_step_call(choice);
  if (step_call == paths::kNoCall && variable("LAGGARD_FIRST_STEP_SECONDS", nullptr) == nullptr) {
    laggard_set("first_step_seconds", kFirstStepSeconds);
  }
  laggard_init(rank, size);
  if (laggard_rank() == 0 && !known) {
    std::fprintf(
        stderr,
        "laggard: %s cannot end steps: name MPI_Pcontrol, or a blocking collective such as "
        "MPI_Allreduce\n",
        choice);
  }
  return laggard_rank() >= 0;
}

void stop_timing() {
  timer = nullptr;
  path_file = nullptr;
}

void start_timing(const char* folder) {
  void* memory = map_unnamed(sizeof(CallTimer));
  if (memory == nullptr || !own_file.create(folder)) return;

  void* stack = nullptr;
  size_t stack_bytes = 0;
  if (pthread_attr_t attributes; pthread_getattr_np(pthread_self(), &attributes) == 0) {
    pthread_attr_getstack(&attributes, &stack, &stack_bytes);
    pthread_attr_destroy(&attributes);
  }
  const auto stack_start = reinterpret_cast<uint64_t>(stack);
  timer = new (memory) CallTimer(own_file.contents(), {own_file.name(), owns_recorder, stack_start,
                                                       stack_start + stack_bytes});
  path_file = &own_file.contents();
  pthread_atfork(nullptr, nullptr, stop_timing);
}

}  // namespace

void start(Model model) {
  const char* folder = variable("LAGGARD_RINGS", nullptr);
  if (started.exchange(true) || (folder == nullptr && laggard_rank() < 0)) return;
  // `laggard run` says "auto" when it has preloaded this library without being asked to.
  const bool unasked = strcasecmp(variable("LAGGARD_MPI", ""), "auto") == 0;
  const Program program = inspect_program();
  if (unasked && program == Program::kHasPrivateRecorder) return;
  const bool is_guest = unasked && (program == Program::kSetsUpRecorder || laggard_rank() >= 0);
  owns_recorder = !is_guest && start_recorder(model, unasked);
  if (is_guest || owns_recorder) start_timing(folder != nullptr ? folder : "");
}

void finish(const paths::Registers& caller) {
  if (timer == nullptr) return;
  timer->finish(caller);
  if (owns_recorder) laggard_finish();
  own_file.save_maps();
  stop_timing();
}

void end_step_if_all_took_part(Word communicator, Language language) {
  if (timer == nullptr) return;
  int size = 0;
  if (language == Language::kC) {
    comm_size(communicator, &size);
  } else {
    int error = 0;  // mpi_f08's communicator holds just the older bindings' integer.
    fortran_comm_size(communicator, &size, &error);
  }
  if (size == laggard_size()) laggard_step_within();
}

void on_pcontrol() {
  if (timer != nullptr && pcontrol_ends_steps) laggard_step_within();
}

}  // namespace laggard::mpi
