// The calls of laggard.h and tool.h that use the process's own recorder.
#include <pthread.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>

#include "laggard/laggard.h"
#include "laggard/tool.h"
#include "recorder/library/c_library.h"
#include "recorder/library/life_cycle.h"
#include "recorder/library/own_places.h"
#include "recorder/library/programs_calls.h"
#include "recorder/library/ring_file.h"
#include "recorder/library/warm_up.h"

namespace laggard {
namespace {

// A CopyNote. It is here because a program that records always links this file.
asm(R"(
  .pushsection .note.laggard, "a", %note
  .balign 4
  .long 8, 4, 3
  .asciz "laggard"
  .long laggard_find_call - .
  .popsection
)");

// Set on the recording thread alone, so that one load settles whether a call counts. A thread that
// calls exit may clear it.
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<Recorder*> threads_recorder =
    nullptr;
std::atomic<std::atomic<Recorder*>*> recording_threads = nullptr;  // That one's.
pid_t recording_process = 0;

Recorder* own_recorder() { return threads_recorder.load(std::memory_order_relaxed); }

// Regions that are named before set-up keep their numbers after it.
RegionEntry early_entries[kMaxRegions + kMaxProcessCounts];
char early_bytes[std::size(early_entries) * (sizeof(RegionHeader) + kMaxRegionNameBytes)];
std::atomic<uint32_t> early_used_bytes;
constinit RegionTable early_regions(early_entries, early_bytes, &early_used_bytes, nullptr);

// One more than what each count was set to by then, or zero. Guarded by `changes`.
int64_t early_levels[std::size(early_entries)];

std::atomic<RegionTable*> regions = &early_regions;  // Null in the child of a recording process.
std::atomic<OpenPiece*> open_piece = nullptr;
std::atomic<int> recording_thread = 0;
Recorder* started = nullptr;  // For any thread that names a region. Guarded by `changes`.

// The tool's regions take none of the program's. All three are guarded by `changes`.
uint32_t room_for_tool = 0;
uint32_t most_regions = kMaxRegions;  // As many as the program may name, and the tool's so far.
uint32_t most_counts = kMaxCounts;

// The program and the tool share no count. Whichever comes later with a name has it marked.
std::atomic<int> tools_count = LAGGARD_OFF;

std::array<char, kMaxRegionNameBytes + 1> marked_name(const char* name, const char* mark) {
  std::array<char, kMaxRegionNameBytes + 1> marked{};
  std::snprintf(marked.data(), marked.size(), "%.200s (%s)", name, mark);
  return marked;
}

// The tool's, for the recording thread.
void (*before_step)() = nullptr;
void (*before_finish)() = nullptr;
const void* tools_places = nullptr;

enum class Stage : uint8_t { kBefore, kRecording, kOver };
std::atomic<Stage> stage = Stage::kBefore;

// The first misuse. It is printed at the finish, since recording calls must not enter the kernel.
std::atomic<const char*> complaint = nullptr;

void complain(const char* text) {
  if (complaint.load(std::memory_order_relaxed) == nullptr) complaint = text;
}

int counted(int result) {
  if (result != LAGGARD_OK)
    complain("ignored a number that was negative, over 2^47 in a step or for no known count");
  return result;
}

// Taken for set-up and to add a new name, never to record.
pthread_mutex_t changes = PTHREAD_MUTEX_INITIALIZER;

struct ChangeLock {
  ChangeLock() { pthread_mutex_lock(&changes); }
  ~ChangeLock() { pthread_mutex_unlock(&changes); }
};

// The thread that held the lock is not in the child.
void leave_recording_to_parent() {
  changes = PTHREAD_MUTEX_INITIALIZER;
  if (regions == &early_regions) return;
  threads_recorder = nullptr;
  recording_threads = nullptr;
  regions = nullptr;
  open_piece = nullptr;
  stage = Stage::kOver;
}

[[gnu::constructor]] void watch_forks() {
  if (has_glibc()) in_forked_children(leave_recording_to_parent);
}

// A process prints one line at most.
bool may_speak() {
  static constinit std::atomic<bool> has_spoken = false;
  return !has_spoken.exchange(true);
}

// The recording thread is ending, and its variables with it. The process may go on for long.
void leave_to_exit() {
  static constinit std::atomic<Recorder*> left = nullptr;
  left = threads_recorder.exchange(nullptr);
  if (left != nullptr) recording_threads = &left;
}

// MPI has yet to be finalized, as an older exit handler or a global's destructor may do.
bool is_timed_by_tool() { return own_recorder() != nullptr && before_finish != nullptr; }

// On any thread. The ring stays mapped, because others may be looking up names in it.
void finish() {
  if (is_timed_by_tool()) before_finish();
  std::atomic<Recorder*>* const threads = recording_threads.exchange(nullptr);
  if (threads == nullptr) return;
  Recorder* const recorder = threads->exchange(nullptr);
  stage = Stage::kOver;
  if (threads != &threads_recorder) {
    Recorder::await_short_calls();
    recorder->await_publication();
  }
  if (recorder->has_levels_without_steps())
    complain("a count that is set counts once a step, and no step ended; use laggard_count_add");
  recorder->finish();
  if (const char* text = complaint; text != nullptr && may_speak())
    std::fprintf(stderr, "laggard: %s\n", text);
}

// A child of vfork has its parent's variables.
void note_status(bool has_failed) {
  std::atomic<Recorder*>* const threads = recording_threads;
  Recorder* const recorder = threads != nullptr ? threads->load() : nullptr;
  if (recorder != nullptr && getpid() == recording_process)
    recorder->ring()->note_status(has_failed);
}

void report_failure(int result) {
  const int reason = errno;
  const bool system = result == LAGGARD_SYSTEM;
  std::fprintf(stderr, "laggard: this process is not traced: %s%s%s\n", laggard_result_text(result),
               system ? ": " : "", system ? std::strerror(reason) : "");
  errno = reason;
}

int start(const laggard_options& options) {
  Recorder* recorder = nullptr;
  const int result = open_recorder(options, /*is_handle=*/false, room_for_tool,
                                   {early_regions.size(), early_used_bytes}, &recorder);
  if (result != LAGGARD_OK) {
    if (result != LAGGARD_OFF && may_speak()) report_failure(result);
    if (result != LAGGARD_INVALID) stage = Stage::kOver;
    return result;
  }
  recorder->regions().copy_from(early_regions);
  for (int count = 0; early_regions.has(count); ++count) {
    if (early_levels[count] != 0) counted(recorder->set_count(count, early_levels[count] - 1));
  }
  recorder->make_room();
  if (const uint32_t room = recorder->ring()->shape.max_regions; options.max_regions == 0)
    most_regions = room - room_for_tool - kMaxCounts;
  started = recorder;
  recording_thread = static_cast<int>(syscall(SYS_gettid));
  regions = &recorder->regions();
  open_piece = &recorder->open_piece();
  threads_recorder = recorder;
  recording_process = getpid();
  recording_threads = &threads_recorder;
  stage = Stage::kRecording;
  watch_ends(leave_to_exit, finish, is_timed_by_tool);
  watch_status(Recorders::kOfProcess, note_status);
  return LAGGARD_OK;
}

// A fixed mesh may be made before MPI starts, and its cells never be stated again.
int set_count_early(int count, int64_t n) {
  if (stage != Stage::kBefore) return LAGGARD_OFF;
  const ChangeLock lock;
  if (stage != Stage::kBefore) return LAGGARD_OFF;
  if (!early_regions.has(count) || early_regions.kind_of(count) != RegionKind::kCount || n < 0 ||
      n > kMaxStepNs)
    return counted(LAGGARD_INVALID);
  early_levels[count] = n + 1;
  return LAGGARD_OK;
}

// The way to the recorder leads over two cold pages, and its own is found meanwhile.
[[gnu::always_inline]] inline void warm_up_recorder() {
  warm_up(&publishing_places, 1);
  if (const OpenPiece* open = open_piece.load(std::memory_order_relaxed)) {
    warm_up(&open->last_ticks, 1);
    warm_up(
        reinterpret_cast<const char*>(open) + (RingOffsets::kRecorder - offsetof(RingHeader, open)),
        1);
  }
}

// Losing an end of step would shift all later ones, so that is worth a message.
[[gnu::always_inline]] inline Recorder* recording_for_step() {
  warm_up_function(before_step != nullptr ? before_step : laggard_step);
  if (tools_places != nullptr) warm_up(tools_places, sizeof(CallsPlaces));
  if (const OpenPiece* open = open_piece.load(std::memory_order_relaxed))
    warm_up(open, RingOffsets::kAccounts - offsetof(RingHeader, open));
  publishing_places.fetch_pages();
  Recorder* const recording = own_recorder();
  if (recording == nullptr && stage == Stage::kRecording) {
    complain("ignored an end of step on another thread than the one that called laggard_init");
  }
  if (recording != nullptr && before_step != nullptr) before_step();
  return recording;
}

}  // namespace
}  // namespace laggard

using laggard::own_recorder;

// A call that records reads no more memory for this.
#define PASS_ON(name, ...)                                                  \
  if (own_recorder() == nullptr && laggard::programs_calls.name != nullptr) \
  return laggard::programs_calls.name(__VA_ARGS__)

int laggard_init(int rank, int size) {
  laggard_options options{};
  options.rank = rank;
  options.size = size;
  return laggard_init_with(&options);
}

int laggard_init_with(const laggard_options* options) {
  PASS_ON(init_with, options);
  using namespace laggard;
  if (stage == Stage::kOver) return LAGGARD_OFF;
  const ChangeLock lock;
  if (stage == Stage::kBefore) return start(options != nullptr ? *options : laggard_options{});
  return stage == Stage::kRecording ? LAGGARD_OK : LAGGARD_OFF;
}

int laggard_set(const char* name, const char* value) {
  PASS_ON(set, name, value);
  using namespace laggard;
  Recorder* const recording = own_recorder();
  if (recording != nullptr) return recording->set(name, value);
  if (stage != Stage::kBefore) return LAGGARD_OFF;
  const ChangeLock lock;
  return choose_setting(name, value);
}

int laggard_rank(void) {
  PASS_ON(rank);
  auto* const recording = own_recorder();
  return recording != nullptr ? recording->rank() : LAGGARD_OFF;
}

int laggard_size(void) {
  PASS_ON(size);
  auto* const recording = own_recorder();
  return recording != nullptr ? recording->size() : LAGGARD_OFF;
}

LAGGARD_NAMES int laggard_region(const char* name, int kind) {
  PASS_ON(region, name, kind);
  using namespace laggard;
  const RegionTable* table = regions;
  if (table == nullptr) return LAGGARD_OFF;
  if (const int known = table->find(name, /*is_count=*/false); known >= 0) return known;

  const ChangeLock lock;
  if (started != nullptr) started->make_room();
  const int region = regions.load()->find_or_add(name, kind, most_regions);
  if (region == LAGGARD_FULL)
    complain("ignored regions past the limit of 1,024, or fewer where shared memory is short");
  if (region == LAGGARD_INVALID) {
    complain("ignored a region: its name must have 1 to 255 bytes, and its kind be work or wait");
  }
  return region;
}

LAGGARD_RECORDS void laggard_begin(int region) {
  laggard::warm_up_recorder();
  PASS_ON(begin, region);
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->begin(region, /*lasting=*/false);
}

void laggard_begin_lasting(int region) {
  PASS_ON(begin_lasting, region);
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->begin(region, /*lasting=*/true);
}

LAGGARD_RECORDS void laggard_end(int region) {
  laggard::warm_up_recorder();
  PASS_ON(end, region);
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->end(region);
}

void laggard_outside(int region) {
  PASS_ON(outside, region);
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->set_outside(region);
}

int laggard_add(int region, int64_t ns) {
  PASS_ON(add, region, ns);
  auto* const recording = own_recorder();
  if (recording == nullptr) return LAGGARD_OFF;
  const int result = recording->add(region, ns);
  if (result != LAGGARD_OK) {
    laggard::complain("ignored a time that was negative, over 39 hours or for no known region");
  }
  return result;
}

int laggard_count(const char* name) {
  PASS_ON(count, name);
  using namespace laggard;
  const RegionTable* table = regions;
  if (table == nullptr) return LAGGARD_OFF;
  if (const int known = table->find(name, /*is_count=*/true); known >= 0)
    return known == tools_count ? laggard_count(marked_name(name, "own").data()) : known;

  const ChangeLock lock;
  if (started != nullptr) started->make_room();
  const int count = regions.load()->find_or_add_count(name, most_counts);
  if (count == LAGGARD_FULL) complain("ignored counts past the limit of 16");
  if (count == LAGGARD_INVALID) complain("ignored a count: its name must have 1 to 255 bytes");
  return count;
}

int laggard_count_set(int count, int64_t n) {
  PASS_ON(count_set, count, n);
  auto* const recording = own_recorder();
  return recording != nullptr ? laggard::counted(recording->set_count(count, n))
                              : laggard::set_count_early(count, n);
}

int laggard_neighbours(int region, const int* ranks, int count) {
  PASS_ON(neighbours, region, ranks, count);
  auto* const recording = own_recorder();
  if (recording == nullptr) return LAGGARD_OFF;
  const int result = recording->set_neighbours(region, ranks, count);
  if (result == LAGGARD_INVALID)
    laggard::complain("ignored neighbours that were no ranks of this run, or for no known wait");
  if (result == LAGGARD_FULL)
    laggard::complain("ignored neighbours: there is room for 256 of each of 16 waits at most");
  return result;
}

int laggard_count_add(int count, int64_t n) {
  PASS_ON(count_add, count, n);
  auto* const recording = own_recorder();
  return recording != nullptr ? laggard::counted(recording->add_count(count, n)) : LAGGARD_OFF;
}

void laggard_label(int64_t label) {
  PASS_ON(label, label);
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->set_label(label);
}

LAGGARD_RECORDS void laggard_step(void) {
  PASS_ON(step);
  if (laggard::Recorder* recorder = laggard::recording_for_step()) recorder->step(/*within=*/false);
}

void laggard_step_within(void) {
  PASS_ON(step_within);
  if (laggard::Recorder* recorder = laggard::recording_for_step()) recorder->step(/*within=*/true);
}

void laggard_finish(void) {
  PASS_ON(finish);
  if (own_recorder() != nullptr) laggard::finish();
}

LAGGARD_RECORDS laggard_moment laggard_now(void) {
  auto* const recording = own_recorder();
  if (recording == nullptr) return {0, LAGGARD_OFF};
  return {recording->ticks(), recording->innermost()};
}

LAGGARD_RECORDS void laggard_switch(int past, int next, int64_t ticks) {
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->switch_outside(past, next, ticks);
}

LAGGARD_RECORDS void laggard_enter(int region) {
  auto* const recording = own_recorder();
  if (recording != nullptr && recording->is_region(region))
    recording->enter(region, /*lasting=*/true);
}

LAGGARD_RECORDS void laggard_leave(int region) {
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->leave(region);
}

LAGGARD_RECORDS void laggard_hold(int64_t ticks) {
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->hold(ticks);
}

void laggard_leave_outside(void) {
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->leave_outside();
}

void laggard_lend(laggard_loan* loan) {
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->lend(loan);
}

void* laggard_live_piece(void) { return laggard::open_piece; }

int64_t laggard_ended_steps(void) {
  auto* const recording = own_recorder();
  return recording != nullptr ? static_cast<int64_t>(recording->ended_steps()) : 0;
}

int laggard_thread(void) { return laggard::recording_thread; }

void laggard_before_steps(void (*hook)(void)) { laggard::before_step = hook; }

void laggard_before_finish(void (*hook)(void)) {
  laggard::before_finish = hook;
  laggard::review_exit();
}

int laggard_counts_cycles(void) {
  using namespace laggard;
  Recorder* const recording = own_recorder();
  if (recording != nullptr) return recording->clock_source() == ClockSource::kCycleCounter;
  const ChangeLock lock;
  return !avoids_cycle_counter() && host_clock_source() == ClockSource::kCycleCounter;
}

void laggard_expect_no_steps(void) {
  const laggard::ChangeLock lock;
  laggard::tools_word.expects_no_steps = true;
}

void laggard_expect_no_regions(void) {
  const laggard::ChangeLock lock;
  laggard::tools_word.expects_no_regions = true;
}

void laggard_expect_steps(void) {
  using namespace laggard;
  Recorder* const recording = own_recorder();
  if (recording == nullptr) return;
  const ChangeLock lock;
  recording->ring()->first_step_seconds = first_step_seconds();
}

void laggard_join_world(void) {
  const laggard::ChangeLock lock;
  laggard::tools_word.is_in_world = true;
}

int laggard_launched_size(void) { return laggard::launched_size(); }

void laggard_turn_to_clock(void) {
  auto* const recording = own_recorder();
  if (recording != nullptr) recording->turn_to_clock();
}

int laggard_region_kind(int region) {
  const laggard::RegionTable* table = laggard::regions;
  if (table == nullptr) return LAGGARD_OFF;
  return table->has(region) ? static_cast<int>(table->kind_of(region)) : LAGGARD_INVALID;
}

void laggard_make_room(void) {
  using namespace laggard;
  const ChangeLock lock;
  room_for_tool = kMaxRowValues - kMaxRegions - kMaxCounts;
}

int laggard_tools_count(const char* name) {
  using namespace laggard;
  if (regions == nullptr) return LAGGARD_OFF;
  const ChangeLock lock;
  RegionTable& table = *regions;
  const int known = table.find(name, /*is_count=*/true);
  const bool is_programs = known >= 0 && known != tools_count;
  return tools_count = table.find_or_add_count(is_programs ? marked_name(name, "MPI").data() : name,
                                               most_counts = kMaxProcessCounts);
}

void laggard_add_places(void* places) {
  using namespace laggard;
  auto& all = *static_cast<CallsPlaces*>(places) = list_own_places(places);
  tools_places = places;
  all.naming.add(&changes);
  all.naming.add(&regions);
  if (Recorder* const recording = own_recorder()) {
    all.timing.add(recording->ring(), RingOffsets::kAccounts);
    recording->regions().list(all.naming);
  }
}

LAGGARD_NAMES int laggard_try_region(const char* name, int kind) {
  using namespace laggard;
  if (stage != Stage::kRecording) return LAGGARD_OFF;
  RegionTable& table = *regions;
  if (const int known = table.find(name, /*is_count=*/false); known >= 0) return known;
  if (pthread_mutex_trylock(&changes) != 0) return LAGGARD_FULL;
  started->use_taken_room();
  const int region = table.find_or_add(name, kind, kMaxProcessRegions);
  if (region >= 0) ++most_regions;
  pthread_mutex_unlock(&changes);
  return region;
}
