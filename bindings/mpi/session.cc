#include "session.h"

#include <strings.h>

#include <cstdio>
#include <cstdlib>
#include <new>
#include <string_view>
#include <utility>

#include "address.h"
#include "bytes_sent.h"
#include "choice.h"
#include "laggard/tool.h"
#include "next_symbol.h"
#include "outermost_call.h"
#include "path_file.h"
#include "recorder/library/c_library.h"
#include "recorder_copies.h"
#include "step_place.h"
#include "timing_code.h"

namespace laggard::mpi {

[[gnu::tls_model("initial-exec")]] constinit thread_local CallTimer* timer = nullptr;
LAGGARD_READS constinit std::atomic<const OwnPathFile*> path_file = nullptr;
LAGGARD_READS constinit uint8_t step_call = paths::kNoCall;

namespace {

LAGGARD_NEXT_SYMBOL(initialized, "PMPI_Initialized");
LAGGARD_NEXT_SYMBOL(comm_rank, "PMPI_Comm_rank");
LAGGARD_NEXT_SYMBOL(comm_size, "PMPI_Comm_size");
LAGGARD_NEXT_SYMBOL(fortran_comm_size, "pmpi_comm_size_");
LAGGARD_NEXT_SYMBOL(create_key, "PMPI_Comm_create_keyval");
LAGGARD_NEXT_SYMBOL(free_key, "PMPI_Comm_free_keyval");
LAGGARD_NEXT_SYMBOL(set_attribute, "PMPI_Comm_set_attr");

constinit OwnPathFile own_file;
constinit StepPlace step_place;
constinit std::atomic<bool> started = false;
constinit std::atomic<bool> is_launched = false;
constinit std::atomic<int> open_sessions = 0;
constinit bool owns_recorder = false;
constinit bool yields_recorder = false;  // It took the program for one without Laggard calls.
constinit Word self_with_callback = 0;   // MPI_COMM_SELF, once it has our last callback.
constinit std::atomic<bool> has_own_callbacks = false;  // The program has attributes there too.
constinit bool has_tool = false;
constinit const paths::Registers* finalizes_from = nullptr;  // While callbacks are timed.
constinit bool pcontrol_ends_steps = false;
constinit bool pcontrol_switches = true;
constinit std::atomic<bool> is_switched_off = false;
constinit std::atomic<uint64_t> marks = 0;
constinit int finalize_region = LAGGARD_OFF;  // While it is open.
constinit int all_ranks = 0;
// A program that finds the recorder's calls by dlsym shows its steps only as it ends them.
constinit bool is_ending_step = false;
constinit bool has_seen_own_step = false;
constinit std::atomic<bool> has_been_at_place = false;
constinit std::atomic<bool> has_lost_a_step = false;

// The program may set the recorder up before it starts MPI.
[[gnu::constructor]] void make_room_for_meters() { laggard_make_room(); }

const char* variable(const char* name, const char* otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr && *text != '\0' ? text : otherwise;
}

// MPI_COMM_WORLD in the three families of binary interfaces, or zero in any other.
Word world() {
  if (const auto abi_version =
          reinterpret_cast<int (*)(int*, int*)>(find_symbol("PMPI_Abi_get_version"))) {
    int major = -1;
    int minor = -1;
    if (abi_version(&major, &minor) == 0 && major >= 1) return kStandardWorld;
  }
  if (void* open_mpi = find_symbol("ompi_mpi_comm_world")) return reinterpret_cast<Word>(open_mpi);
  return find_symbol("MPIR_Dup_fn") != nullptr ? kMpichWorld : 0;
}

Word self_beside(Word world) {
  const bool is_number = world == kMpichWorld || world == kStandardWorld;
  return is_number ? world + 1 : reinterpret_cast<Word>(find_symbol("ompi_mpi_comm_self"));
}

uint32_t null_request_beside(Word world) {
  if (world == kMpichWorld) return 0x2c000000;
  if (world == kStandardWorld) return 0x180;
  return static_cast<uint32_t>(reinterpret_cast<Word>(find_symbol("ompi_request_null")));
}

// A tool may define both names, as Darshan does. But only MPI's own library has PMPI_Comm_rank too.
bool has_tool_before_finalize() {
  const auto address_of = [](const char* name) {
    return reinterpret_cast<uintptr_t>(find_next_symbol(name));
  };
  const uintptr_t in_mpi = address_of("PMPI_Comm_rank");
  const uintptr_t finalize = address_of("MPI_Finalize");
  const uintptr_t profiled_finalize = address_of("PMPI_Finalize");
  bool is_mpis_own = false;
  for_each_object([&](const LoadedObject& object) {
    is_mpis_own |=
        object.holds(in_mpi) && object.holds(finalize) && object.holds(profiled_finalize);
  });
  return !is_mpis_own;
}

// MPI_Finalize first deletes the attributes of MPI_COMM_SELF, the latest first, and libraries do
// their last work there.
template <void (*kCallback)()>
bool call_back_in_finalize(Word self) {
  if (self == 0 || !create_key.is_found() || !set_attribute.is_found() || !free_key.is_found())
    return false;
  const auto on_copy =
      +[](Word, int, void*, void*, void*, int* is_copied) { return *is_copied = 0; };
  const auto on_delete = +[](Word, int, void*, void*) {
    if (finalizes_from != nullptr) kCallback();
    return 0;
  };
  int key = 0;
  return create_key(on_copy, on_delete, &key, nullptr) == 0 &&
         set_attribute(self, key, nullptr) == 0 && free_key(&key) == 0;
}

void finish_after_callbacks() { finish(*finalizes_from); }

// Returns why the user's choice can end no step, or null.
const char* choose_step_call(const char* choice) {
  pcontrol_ends_steps = strcasecmp(choice, "MPI_Pcontrol") == 0;
  step_call = step_place.call();
  return pcontrol_ends_steps || strcasecmp(choice, "none") == 0 ? nullptr : step_place.fault();
}

// The run would otherwise be one step.
void turn_to_clock_if_never_at_place() {
  if (step_call == paths::kNoCall || !step_place.has_caller() || has_been_at_place ||
      has_seen_own_step)
    return;
  laggard_turn_to_clock();
  if (laggard_rank() == 0)
    std::fprintf(stderr,
                 "laggard: %s ended no step, since no such call was made by all ranks together\n",
                 variable("LAGGARD_MPI_STEP", ""));
}

// LAGGARD_AUTO if MPI cannot be asked.
std::pair<int, int> rank_and_size(Model model) {
  int rank = LAGGARD_AUTO;
  int size = LAGGARD_AUTO;
  if (const Word communicator = model == Model::kWorld ? world() : 0; communicator != 0) {
    comm_rank(communicator, &rank);
    comm_size(communicator, &size);
  }
  return {rank, size};
}

// It calls the recorder, but is no part of the program.
bool is_kokkos_tool(const LoadedObject& object) {
  return std::string_view(object.name()).starts_with("liblaggard_kokkos.so");
}

bool has_kokkos_tool() {
  bool has_it = false;
  for_each_object([&](const LoadedObject& object) { has_it |= is_kokkos_tool(object); });
  return has_it;
}

bool start_recorder(Model model, bool unasked) {
  const auto [rank, size] = rank_and_size(model);
  // A serial tool in a job's script, such as a mesh generator, must not take the trace.
  if (unasked && !is_launched && (size == LAGGARD_AUTO ? laggard_launched_size() : size) == 1)
    return false;

  pcontrol_switches = variable("LAGGARD_MPI_STEP", nullptr) == nullptr;
  const bool has_kokkos_step = variable("LAGGARD_KOKKOS_STEP", nullptr) != nullptr;
  const char* choice = variable("LAGGARD_MPI_STEP", has_kokkos_step ? "none" : "MPI_Pcontrol");
  const char* const fault = choose_step_call(choice);
  const bool is_given_steps =
      step_call != paths::kNoCall || (pcontrol_ends_steps && !pcontrol_switches) || has_kokkos_step;
  if (!is_given_steps && !ends_own_steps()) laggard_expect_no_steps();
  laggard_init(rank, size);
  if (laggard_rank() == 0 && fault != nullptr)
    std::fprintf(stderr, "laggard: %s cannot end steps: %s\n", choice, fault);
  return laggard_rank() >= 0;
}

// Only the recording thread can end a step. Once one is lost, the ranks' steps no longer match.
void end_step() {
  if (timer == nullptr) return has_lost_a_step.store(true);
  if (has_lost_a_step) laggard_turn_to_clock();
  is_ending_step = true;
  laggard_step_within();
  is_ending_step = false;
}

bool has_own_steps() { return has_seen_own_step || ends_own_steps(); }

void close_books(const paths::Registers& caller) {
  timer->finish(caller);
  if (counts_bytes) book_bytes();
  // A single mark only turned profiling on.
  if (marks == 1 && pcontrol_switches && !has_own_steps()) laggard_turn_to_clock();
  if (has_lost_a_step) laggard_turn_to_clock();
  turn_to_clock_if_never_at_place();
  laggard_before_finish(nullptr);
}

// The program finishes, or exits, before MPI_Finalize. A signal's handler may do so amid a call.
void before_finish() {
  if (outermost.frame != nullptr || is_in_spin()) return;
  if (counts_bytes) book_bytes();
  if (timer != nullptr && owns_recorder) close_books({CALLER_WORDS()});
}

void stop_timing() {
  counts_bytes = false;
  timer = nullptr;
  path_file = nullptr;
}

void start_timing(const char* folder, Model model) {
  // A wrapper's first call must not wait for its page, which may lie on a shared file system.
  for_each_object([](const LoadedObject& object) {
    if (object.is_this_library()) object.map_in_code();
  });
  void* memory = map_unnamed(sizeof(CallTimer));
  if (memory == nullptr || !own_file.create(folder)) return;

  timer = new (memory) CallTimer(own_file, /*times_work=*/owns_recorder);
  const Word handle = world();
  learn_interface(handle, /*has_world=*/model == Model::kWorld);
  if (handle != 0) {
    timer->files().set_null(null_request_beside(handle));
    timer->traffic().partners().set_null(null_request_beside(handle));
  }
  all_ranks = laggard_size();
  path_file = &own_file;
  // It tells a heavy halo from a bad link. It is off because it adds just over 5% to a trace in
  // ticks. Turn it on if some ranks' transfers are slow. See journal/bytes-sent.md.
  if (strcasecmp(variable("LAGGARD_MPI_BYTES", "no"), "yes") == 0)
    start_counting_bytes(own_file.contents().others_bytes);
  laggard_before_steps(before_step);
  // It also puts off an exit's finish.
  if (owns_recorder || counts_bytes) laggard_before_finish(before_finish);
  in_forked_children(stop_timing);
}

}  // namespace

// Open MPI gives itself such a variable when no launcher has.
void prepare_start() {
  NextSymbol::find_all();
  if (started) return;
  is_launched = variable("PMIX_RANK", variable("PMI_RANK", nullptr)) != nullptr;
  const char* const place = variable("LAGGARD_MPI_STEP", nullptr);
  if (place != nullptr && step_place.call() == paths::kNoCall) step_place.find(place);
}

LAGGARD_TIMES void note_step() { has_seen_own_step |= !is_ending_step; }

void end_session() { --open_sessions; }

void start(Model model) {
  if (model == Model::kSessions) ++open_sessions;
  int has_begun = find_next_symbol("MPI_Init") != nullptr;
  if (model == Model::kWorld && initialized.is_found()) initialized(&has_begun);
  if (has_begun == 0) return;
  const char* folder = variable("LAGGARD_RINGS", nullptr);
  if (started.exchange(true) || (folder == nullptr && laggard_rank() < 0)) return;
  // `laggard run` says "auto" when it has preloaded this library without being asked to.
  const bool unasked = strcasecmp(variable("LAGGARD_MPI", ""), "auto") == 0;
  const ProgramsCopy copy = programs_copy();
  int shared_recorders = 0;
  bool links_recorder = copy == ProgramsCopy::kReached;
  bool links_this_library = false;
  for_each_object([&](const LoadedObject& object) {
    if (object.is_this_library() || is_kokkos_tool(object)) return;
    shared_recorders += std::string_view(object.name()).starts_with("liblaggard.so");
    links_recorder |= object.needs("liblaggard.so");
    links_this_library |= object.needs("liblaggard_mpi.so");
  });
  if (unasked && (copy > ProgramsCopy::kReached || shared_recorders > 1)) return;
  if (copy == ProgramsCopy::kOutOfReach && rank_and_size(model).first == 0)
    say_that_copy_is_out_of_reach("MPI calls");
  if (model == Model::kWorld) laggard_join_world();
  if (!links_recorder && !has_kokkos_tool()) laggard_expect_no_regions();
  // As with --mpi-step, unless the program ends steps itself.
  const bool makes_steps =
      strcasecmp(variable("LAGGARD_MPI_STEP", "none"), "none") != 0 && !ends_own_steps();
  const bool is_guest =
      unasked && !makes_steps &&
      ((links_recorder && !links_this_library) || (laggard_rank() >= 0 && !has_kokkos_tool()));
  owns_recorder = !is_guest && start_recorder(model, unasked);
  yields_recorder = owns_recorder && unasked && !links_this_library;
  if (is_guest || owns_recorder) start_timing(folder != nullptr ? folder : "", model);
  if (timer == nullptr || model != Model::kWorld) return;
  has_tool = has_tool_before_finalize();
  if (const Word self = self_beside(world()); call_back_in_finalize<finish_after_callbacks>(self))
    self_with_callback = self;
}

// As it would have been, had the module come before MPI's start.
void on_late_object(const LoadedObject& object) {
  if (is_kokkos_tool(object) || !object.needs("liblaggard.so")) return;
  turn_to_first_copy(object);
  if (timer == nullptr || !owns_recorder) return;
  if (ends_own_steps()) laggard_expect_steps();
  bool sets_up = false;
  object.for_each_reference([&](const char* name, uintptr_t /*place*/, bool /*asks*/) {
    sets_up |= std::string_view(name).starts_with("laggard_init");
  });
  if (sets_up && yields_recorder && timer->leave_work_to_program({CALLER_WORDS()})) {
    owns_recorder = pcontrol_ends_steps = false;
    if (!counts_bytes) laggard_before_finish(nullptr);
  }
}

// Another tool's report is no part of the run, unless the program's callbacks come after it.
bool put_off_finish(const paths::Registers& caller) {
  if (timer == nullptr || self_with_callback == 0 || open_sessions > 0) return false;
  if (has_tool && !has_own_callbacks) return false;
  if (finalizes_from == nullptr) finalizes_from = &caller;  // Fortran's call comes before C's.
  return true;
}

// The tool computes and writes there, and also waits for other ranks.
bool begin_tools_report(const paths::Registers& caller) {
  if (!has_tool || !call_back_in_finalize<give_up_call>(self_with_callback)) return false;
  begin_call({paths::kFinalizeCall, CallKind::kOther, caller, 0, paths::Activity::kUndecidedCall});
  return true;
}

// Only Open MPI's handles differ in Fortran.
void note_attribute(Word communicator, Language language) {
  constexpr uint32_t kOpenMpisFortranSelf = 1;
  const auto self = static_cast<uint32_t>(self_with_callback);
  const uint32_t handle = language == Language::kC ? static_cast<uint32_t>(communicator)
                                                   : *pointer_at<const uint32_t>(communicator);
  if (handle == self || (language == Language::kFortran && handle == kOpenMpisFortranSelf))
    has_own_callbacks = true;
}

void finish(const paths::Registers& caller) {
  if (timer == nullptr || open_sessions > 0) return;  // Then the process's exit finishes.
  own_file.contents().has_called_finalize = 1;
  close_books(caller);
  // Regions may yet follow, and then the process's exit finishes.
  if (owns_recorder)
    has_kokkos_tool() || has_own_steps() ? laggard_leave_outside() : laggard_finish();
  own_file.save_maps();
  stop_timing();
  // The call blocks until all ranks have made it, which is no work of the region around it.
  if (laggard_region_kind(laggard_now().innermost) == LAGGARD_WORK) {
    finalize_region = laggard_try_region("MPI_Finalize", LAGGARD_WAIT);
    if (finalize_region >= 0) laggard_begin(finalize_region);
  }
}

void leave_finalize() {
  if (finalize_region >= 0) laggard_end(std::exchange(finalize_region, LAGGARD_OFF));
}

void end_step_if_all_took_part(Word communicator, Language language, uint64_t return_address) {
  if (path_file == nullptr || !step_place.is_at(return_address)) return;
  int size = 0;
  if (language == Language::kC) {
    comm_size(communicator, &size);
  } else {
    int error = 0;  // mpi_f08's communicator holds just the older bindings' integer.
    fortran_comm_size(communicator, &size, &error);
  }
  if (size != all_ranks) return;
  has_been_at_place.store(true, std::memory_order_relaxed);
  end_step();
}

// In the standard, level 0 turns profiling off and the others turn it on. A call that would change
// nothing by that is taken for a mark.
void on_pcontrol(int level) {
  if (path_file == nullptr || !pcontrol_ends_steps) return;
  const bool switches = is_switched_off.exchange(level == 0) != (level == 0);
  if (switches && pcontrol_switches) return;
  ++marks;
  end_step();
}

}  // namespace laggard::mpi
