#include "recorder/library/ring_file.h"
#include "model/origin.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cinttypes>
#include <climits>
#include <cstdlib>
#include <cstring>

#include "laggard/laggard.h"
#include "recorder/library/c_library.h"
#include "recorder/library/descriptor.h"
#include "recorder/library/outside_ring.h"
#include "recorder/library/ring_lock.h"
#include "recorder/library/supervisor_watch.h"

// NOLINTNEXTLINE(readability-identifier-naming): null in a program without MPI.
extern "C" [[gnu::weak, gnu::visibility("default")]] int PMPI_Initialized(int* has_started);

namespace laggard {
namespace {

constexpr int kFileFlags = O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW;

// The same for every recorder of a process, and too slow to read for each of 65,000.
struct Host {
  pid_t pid = 0;
  ProcessId process;
  ClockSource clock = ClockSource::kMonotonic;
  uint64_t clock_identity = 0;
  uint32_t program = 0;
};

// Of a file's first bytes, so that copies have the same. It is `seed` if it cannot be read.
uint32_t digest_of_file(int folder, const char* path, uint32_t seed) {
  char text[4096];
  const Descriptor file(openat(folder, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  const ssize_t bytes = pread(file.get(), text, sizeof text, 0);
  return bytes > 0 ? checksum_of(text, bytes, seed) : seed;
}

// Of the script or module that a process of Python runs. Its folder may differ from host to host,
// so a script's contents count in place of that. A worker that was started with -c has its
// parent's.
uint32_t digest_of_script(pid_t pid) {
  char text[4096] = {};
  std::snprintf(text, sizeof text, "/proc/%d/cmdline", pid);
  const Descriptor arguments(open(text, O_RDONLY | O_CLOEXEC));
  const ssize_t bytes = read(arguments.get(), text, sizeof text - 1);
  if (bytes <= 0) return 0;
  text[bytes] = '\0';
  const auto name_of = [](std::string_view path) {
    path.remove_prefix(path.rfind('/') + 1);
    return path;
  };
  std::string_view before = text;
  if (!name_of(before).starts_with("python")) return 0;
  for (ssize_t at = std::ssize(before) + 1; at < bytes;) {
    const std::string_view word = text + at;
    at += std::ssize(word) + 1;
    if (word == "-c") {
      const auto status = read_proc_stat(pid);
      return status ? digest_of_script(status->parent) : 0;
    }
    const bool is_value = before == "-X" || before == "-W";
    before = word;
    if (is_value || word.starts_with('-') || word == "mpi4py") continue;
    char path[32];
    std::snprintf(path, sizeof path, "/proc/%d/cwd", pid);
    const Descriptor folder(open(path, O_PATH | O_CLOEXEC));
    return digest_of_file(folder.get(), word.data(),
                          checksum_of(name_of(word).data(), name_of(word).size(), 0));
  }
  return 0;
}

// Of the start of the program's file, with its sizes and its build's identity, so copies have the
// same. Zero for one of the system's, of which hosts may have different builds.
uint32_t digest_of_program() {
  constexpr const char* kOwnFile = "/proc/self/exe";
  if (std::string_view(program_invocation_short_name).starts_with("python"))
    return digest_of_script(getpid());
  char text[4096] = {};
  if (readlink(kOwnFile, text, sizeof text - 1) < 0 || std::string_view(text).starts_with("/usr/"))
    return 0;
  return digest_of_file(AT_FDCWD, kOwnFile, 0);
}

const Host& host() {
  static thread_local Host known;
  if (const pid_t pid = getpid(); known.pid != pid) {
    known = {pid, this_process(), host_clock_source(), monotonic_clock_identity(),
             digest_of_program()};
  }
  return known;
}

int fail(int reason) {
  errno = reason;
  return LAGGARD_SYSTEM;
}

// Opens the folder, making it and its parents if need be. Other processes may be doing the same.
int open_folder(const char* folder) {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
  const int existing = open(folder, kFlags);
  if (existing >= 0 || errno != ENOENT) return existing;
  char path[PATH_MAX];
  std::snprintf(path, sizeof path, "%s/", folder);
  for (char* slash = path; (slash = std::strchr(slash + 1, '/')) != nullptr;) {
    *slash = '\0';
    if (mkdir(path, S_IRWXU) != 0 && errno != EEXIST) return -1;
    *slash = '/';
  }
  return open(folder, kFlags);
}

// Anyone else who could write there could swap rings, or cut one short and so crash the program.
bool is_private(const Descriptor& folder) {
  struct stat status {};
  return read_status("", status, folder.get()) && status.st_uid == geteuid() &&
         (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

// Takes the memory now: a full tmpfs would otherwise show as SIGBUS in the middle of the run.
int reserve(const Descriptor& file, char* memory, size_t begin, size_t end) {
  begin -= begin % static_cast<size_t>(getpagesize());
  constexpr int kTries = 100;  // A profiler's timer signal can interrupt it.
  int reason = EINTR;
  for (int i = 0; i < kTries && reason == EINTR; ++i) {
    reason =
        posix_fallocate(file.get(), static_cast<off_t>(begin), static_cast<off_t>(end - begin));
  }
  if (reason != 0) return fail(reason);
  const void* const mapped =
      mmap(memory + begin, end - begin, PROT_READ | PROT_WRITE,
           MAP_SHARED | MAP_FIXED | MAP_POPULATE, file.get(), static_cast<off_t>(begin));
  return mapped != MAP_FAILED ? LAGGARD_OK : LAGGARD_SYSTEM;
}

// A longer file would raise SIGXFSZ.
bool may_write(size_t file_bytes) {
  rlimit limit{};
  return getrlimit(RLIMIT_FSIZE, &limit) != 0 || file_bytes <= limit.rlim_cur;
}

// The first process to come makes the link. LAGGARD_TAKEN if its text is another.
int agree_on(const Descriptor& folder, const char* link, const char* text) {
  if (symlinkat(text, folder.get(), link) == 0) return LAGGARD_OK;
  char first[sizeof(Options::launch)] = {};
  if (errno != EEXIST || readlinkat(folder.get(), link, first, sizeof first - 1) < 0) {
    return LAGGARD_SYSTEM;
  }
  return std::strcmp(first, text) == 0 ? LAGGARD_OK : LAGGARD_TAKEN;
}

bool has_no_name(const Options& options) {
  const char* const dash = std::strchr(options.launch, '-');
  return dash != nullptr && dash[1] == '\0';
}

// Only the MPI library knows of an MPI that was loaded later, and it may not be there.
bool is_in_world() {
  int has_started = 0;
  if (PMPI_Initialized != nullptr) PMPI_Initialized(&has_started);
  return has_started != 0 || tools_word.is_in_world;
}

// Hydra's port may be that of the last launch. But no process of an MPI ends well before all have
// been started, so its launches follow each other like torchrun's attempts.
void note_start_under_hydra(Options& options) {
  if (options.proxy_started_ns != 0 && is_in_world())
    options.worker_started_ns = options.proxy_started_ns;
}

// Of its arguments, its working folder, and the port at which PyTorch's ranks meet.
uint32_t digest_of_command() {
  char text[PATH_MAX];
  uint32_t digest =
      getcwd(text, sizeof text) != nullptr ? checksum_of(text, std::strlen(text), 0) : 0;
  if (const char* port = std::getenv("MASTER_PORT"))
    digest = checksum_of(port, std::strlen(port), digest);
  const Descriptor arguments(open("/proc/self/cmdline", O_RDONLY | O_CLOEXEC));
  for (ssize_t bytes = 0; (bytes = read(arguments.get(), text, sizeof text)) > 0;)
    digest = checksum_of(text, bytes, digest);
  return digest;
}

// By these the coordinator tells launches apart. The first process adopts anyone's orphans.
void leave_signs(const Descriptor& folder, const Options& options) {
  if (is_in_world()) agree_on(folder, kWorldName, "yes");
  if (options.has_twin) agree_on(folder, kTwinsName, "yes");
  char started[24];
  // A launch of Hydra's can be shorter than the error in setting two hosts' clocks side by side.
  const int64_t leeway_ns = options.proxy_started_ns != 0 ? 500'000'000 : 0;
  std::snprintf(started, sizeof started, "%" PRId64, options.worker_started_ns - leeway_ns);
  if (options.worker_started_ns != 0) agree_on(folder, kWorkerName, started);
  if (options.master[0] != '\0') agree_on(folder, kMasterName, options.master);
  if (options.step != nullptr) agree_on(folder, kStepName, options.step);
  char parent[16];
  std::snprintf(parent, sizeof parent, "%d", getppid());
  if (getppid() <= 1 || agree_on(folder, kParentName, parent) != LAGGARD_OK)
    agree_on(folder, kOtherParentsName, "yes");
  char command[16];
  std::snprintf(command, sizeof command, "%08x", digest_of_command());
  if (agree_on(folder, kCommandName, command) != LAGGARD_OK)
    agree_on(folder, kOtherCommandsName, "yes");
}

Origin origin_of(const Options& options) {
  if (options.launch[0] == '\0' || options.size == 1) return {};
  if (is_in_world()) return {Joining::kByMpi};
  return {has_no_name(options) ? Joining::kByTime : Joining::kByName, digest_of_command()};
}

// A launch of Hydra's has one proxy of each number. So a second one is of a launch that has got
// the port, and with it the name, of an earlier one.
bool has_another_proxy(const Descriptor& folder, const Options& options) {
  if (options.proxy_id < 0) return false;
  char link[sizeof kProxyName + 16];
  std::snprintf(link, sizeof link, "%s.%d", kProxyName, options.proxy_id);
  char started[24];
  std::snprintf(started, sizeof started, "%" PRId64, options.proxy_start_ticks);
  return agree_on(folder, link, started) == LAGGARD_TAKEN;
}

// Empty if there is no such ring, or it has been freed.
std::optional<ProcessId> process_of(const Descriptor& folder, uint32_t rank) {
  RingShape shape{};
  if (!read_from_ring(folder.get(), rank, 0, &shape, sizeof shape)) return std::nullopt;
  return shape.process;
}

// Whether it has processes, which have all ended, and began at least so long before this one.
bool all_have_ended(const Descriptor& folder, int64_t ticks_before) {
  const Descriptor index(openat(folder.get(), kIndexName, O_RDONLY | O_CLOEXEC));
  bool has_rings = false;
  for (IndexEntry entry{}; read(index.get(), &entry, sizeof entry) == sizeof entry;) {
    has_rings = true;
    const std::optional<ProcessId> process = process_of(folder, entry.rank);
    if (!process) continue;
    if (static_cast<int64_t>(host().process.start_ticks - process->start_ticks) < ticks_before ||
        !has_ended(*process)) {
      return false;
    }
  }
  return has_rings;
}

// Whether that rank's process has ended, and had last recorded before `ns` of CLOCK_MONOTONIC.
bool ended_before(const Descriptor& folder, uint32_t rank, int64_t ns) {
  const std::optional<ProcessId> process = process_of(folder, rank);
  if (!process) return true;  // Its ring has been freed.
  PieceStart last{};
  return read_from_ring(folder.get(), rank, offsetof(RingHeader, open.start), &last, sizeof last) &&
         last.ns - last.drift_ns < ns && has_ended(*process);
}

// torchrun starts all workers of an attempt at once, when it has ended those of the last. Without
// this, the next attempt would fill the places of ranks that failed before they recorded.
bool holds_earlier_attempt(const Descriptor& folder, const Options& options) {
  if (options.worker_started_ns == 0) return false;
  const Descriptor index(openat(folder.get(), kIndexName, O_RDONLY | O_CLOEXEC));
  for (IndexEntry entry{}; read(index.get(), &entry, sizeof entry) == sizeof entry;) {
    if (ended_before(folder, entry.rank, options.worker_started_ns)) return true;
  }
  return false;
}

// Where the launcher gives no name, only their lives tell a launch's processes from the next one's.
// One that is started a second after all in the folder, and finds them ended, is of a later launch.
// Nor is an MPI's process of one launch with a tool that a rank's wrapper has run before it.
bool launch_is_over(const Descriptor& folder, const Options& options) {
  char text = 0;
  return (has_no_name(options) && all_have_ended(folder, sysconf(_SC_CLK_TCK))) ||
         (is_in_world() && readlinkat(folder.get(), kWorldName, &text, 1) < 0 &&
          all_have_ended(folder, INT64_MIN));
}

bool is_self_or_ancestor(const ProcessId& process) {
  std::optional<ProcStat> stat = read_proc_stat(getpid());
  while (stat && stat->pid != process.pid) stat = read_proc_stat(stat->parent);
  return stat.has_value();
}

bool holds_twin(const Descriptor& folder, const Options& options) {
  char text[sizeof options.launch + sizeof kClosedPrefix] = {};
  if (readlinkat(folder.get(), kLaunchName, text, sizeof text - 1) < 0) return false;
  const bool is_closed = std::string_view(text).starts_with(kClosedPrefix);
  if (std::strcmp(text + (is_closed ? sizeof kClosedPrefix - 1 : 0), options.launch) != 0)
    return false;
  const std::optional<ProcessId> process = process_of(folder, options.rank);
  const auto ring = ring_file_name(options.rank);
  // It may be making its ring at this moment.
  if (!process) return !is_closed && faccessat(folder.get(), ring.data(), F_OK, 0) == 0;
  if (process->pid_namespace != host().process.pid_namespace)
    return lock_of_ring(folder.get(), ring.data()) == RingLock::kHeld;
  return !has_ended(*process) && !is_self_or_ancestor(*process);
}

// Under one name, the order of a rank's processes tells which launch each is of, unless they run
// side by side.
void look_for_twin(const char* folder_path, Options& options) {
  if (has_no_name(options) || options.size == 1) return;
  const Descriptor folder(open_folder(folder_path));
  if (!holds_twin(folder, options)) return;
  options.has_twin = true;
  agree_on(folder, kTwinsName, "yes");
}

// Half of what is free is for all the ranks that the host may have.
uint64_t fair_share(const Descriptor& folder, const Options& options) {
  constexpr uint32_t kMostRanksOnAHost = 256;
  struct statvfs room {};
  if (fstatvfs(folder.get(), &room) != 0 || room.f_blocks == 0) return UINT64_MAX;
  return uint64_t{room.f_bavail} * room.f_frsize / 2 /
         std::min<uint32_t>(options.size, kMostRanksOnAHost);
}

// The link stands for an entry of the index. A second try that succeeds takes it back.
int note_as_unlisted(const Descriptor& folder, const Options& options, bool is_unlisted) {
  char link[sizeof kUnlistedName + 16], ranks[16];
  std::snprintf(link, sizeof link, "%s/%d", kUnlistedName, options.rank);
  if (!is_unlisted) return unlinkat(folder.get(), link, 0) == 0 ? LAGGARD_OK : LAGGARD_SYSTEM;
  std::snprintf(ranks, sizeof ranks, "%d", options.size);
  mkdirat(folder.get(), kUnlistedName, S_IRWXU);
  return agree_on(folder, link, ranks);
}

int announce(const Descriptor& folder, const Options& options) {
  const Descriptor index(
      openat(folder.get(), kIndexName, kFileFlags | O_APPEND, S_IRUSR | S_IWUSR));
  const IndexEntry entry{static_cast<uint32_t>(options.rank), static_cast<uint32_t>(options.size)};
  struct stat status {};
  if (!read_status("", status, index.get()) || !may_write(status.st_size + sizeof entry) ||
      write(index.get(), &entry, sizeof entry) != sizeof entry)
    return note_as_unlisted(folder, options, true);
  IndexEntry first{};
  if (pread(index.get(), &first, sizeof first, 0) != sizeof first) return LAGGARD_SYSTEM;
  return first.ranks == entry.ranks ? LAGGARD_OK : LAGGARD_TAKEN;
}

// Where memory is short, the tables for the most regions would take much of it, so there is room
// for fewer.
RingShape settle_shape(Options& options, uint64_t room_bytes, bool is_file) {
  constexpr uint64_t kLeastRoomToGrow = uint64_t{2} << 20;
  constexpr uint64_t kRoomForARegion = 512;
  constexpr uint32_t kFewestRegions = 256;
  // What may never be needed must leave MPI its shared memory.
  constexpr uint64_t kPlenty = 4;
  options.max_regions += options.tools_regions;
  const RingShape shape = shape_for(options, room_bytes);
  if (!options.grows) return shape;
  const bool may_be_long = !is_file || may_write(ring_file_bytes(shape));
  if (room_bytes >= kLeastRoomToGrow && may_be_long) {
    options.most_growth = room_bytes - std::min<uint64_t>(room_bytes, first_file_bytes(shape));
    options.has_all_memory = !options.is_handle && !tools_word.expects_no_regions &&
                             room_bytes >= kPlenty * ring_file_bytes(shape);
    if (options.has_all_memory) options.entries_with_memory = shape.max_regions + 1;
    // The tool names its regions without entering the kernel.
    if (!options.has_all_memory && options.tools_regions > 0) {
      options.entries_with_memory =
          options.tools_regions + (tools_word.expects_no_regions ? 0 : kNearRegions);
      if (room_bytes < kPlenty * (first_file_bytes(shape) + first_growth_bytes(shape, options)))
        options.entries_with_memory = 0;
    }
    return shape;
  }
  const uint64_t regions = std::clamp<uint64_t>(may_be_long ? room_bytes / kRoomForARegion : 0,
                                                kFewestRegions, kMaxRegions);
  options.grows = false;
  options.max_regions = std::min(
      std::max<uint32_t>(regions + kMaxCounts, options.early.entries) + options.tools_regions,
      kMaxRowValues);  // The early names may have the tool's count.
  return shape_for(options, std::min(room_bytes, kLeastRoomToGrow));
}

// Gives memory to the parts that have it from the start, by `take(begin, end)`, and sets them up.
template <typename Take>
int set_up(const Descriptor& folder, char* memory, RingShape shape, const Options& options,
           Take take, Recorder** recorder) {
  const Clock clock(options.avoids_cycle_counter ? ClockSource::kMonotonic : host().clock);
  shape.process = host().process;
  int result = take(0, RingOffsets(shape.max_regions).table);
  if (result == LAGGARD_OK)
    result = take(shape.table_offset, shape.table_offset + first_table_bytes(shape, options));
  if (result == LAGGARD_OK)
    result =
        take(shape.pieces_offset, first_file_bytes(shape) + first_growth_bytes(shape, options));
  if (result == LAGGARD_OK) {
    Recorder* made = Recorder::create(memory, shape, options, clock, host().clock_identity);
    result = announce(folder, options);
    if (result == LAGGARD_OK) *recorder = made;
  }
  if (result != LAGGARD_OK) munmap(memory, ring_file_bytes(shape));
  return result;
}

int fill_file(const Descriptor& folder, const Descriptor& file, const RingShape& shape,
              const Options& options, Recorder** recorder) {
  const size_t bytes = ring_file_bytes(shape);
  if (!may_write(bytes)) return fail(EFBIG);
  if (ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) return LAGGARD_SYSTEM;
  auto* const memory =
      static_cast<char*>(mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  if (memory == MAP_FAILED) return LAGGARD_SYSTEM;
  const auto take = [&](size_t begin, size_t end) { return reserve(file, memory, begin, end); };
  return set_up(folder, memory, shape, options, take, recorder);
}

int fill_outside(const Descriptor& folder, Options options, Recorder** recorder) {
  // Enough for any ring, but not the plenty that would have it take all its memory at once.
  constexpr uint64_t kRoomBytes = uint64_t{20} << 20;
  const RingShape shape = settle_shape(options, kRoomBytes, /*is_file=*/false);
  char* const memory = make_outside_ring(folder.get(), options.rank, ring_file_bytes(shape)).memory;
  if (memory == nullptr) return LAGGARD_SYSTEM;
  const auto take = [&](size_t begin, size_t end) {
    if (!take_memory(memory + begin, end - begin)) return fail(ENOMEM);
    std::memset(memory + begin, 0, end - begin);
    return int{LAGGARD_OK};
  };
  const int result = set_up(folder, memory, shape, options, take, recorder);
  if (result != LAGGARD_OK) free_outside_ring(folder.get(), options.rank);
  return result;
}

// A ring lies outside if its file would be cramped, or cannot be had. A cramped one is the last
// resort. A program may have tens of thousands of handles, and can wait for room or give up.
int fill(const Descriptor& folder, const Descriptor& file, const Options& options,
         Recorder** recorder) {
  const uint64_t room_bytes = fair_share(folder, options);
  Options in_file = options;
  const RingShape shape = settle_shape(in_file, room_bytes, /*is_file=*/true);
  if (options.is_handle) return fill_file(folder, file, shape, in_file, recorder);
  if (is_cramped(in_file, room_bytes)) {
    const int result = fill_outside(folder, options, recorder);
    return result != LAGGARD_SYSTEM ? result : fill_file(folder, file, shape, in_file, recorder);
  }
  if (const int result = fill_file(folder, file, shape, in_file, recorder);
      result != LAGGARD_SYSTEM)
    return result;
  const int reason = errno;
  if (ftruncate(file.get(), 0) != 0) return fail(reason);
  const int result = fill_outside(folder, options, recorder);
  return result != LAGGARD_SYSTEM ? result : fail(reason);
}

// Under `laggard run` nobody else may be left to say so. A supervisor that is only late has yet to
// leave its file.
void warn_if_supervisor_is_gone(const char* folder_path) {
  if (!is_supervisor_gone(folder_path)) return;
  std::fputs("laggard: the tracer has ended on this host, so this launch may go untraced\n",
             stderr);
}

int create_ring(const Descriptor& folder, const char* name, const Options& options,
                Recorder** recorder) {
  const Descriptor file(openat(folder.get(), name, kFileFlags | O_EXCL, S_IRUSR | S_IWUSR));
  if (!file.is_open()) return errno == EEXIST ? LAGGARD_TAKEN : LAGGARD_SYSTEM;
  void* const lock = options.is_handle ? MAP_FAILED : lock_ring(folder.get(), name);
  if (options.launch[0] != '\0') leave_signs(folder, options);
  note_as_unlisted(folder, options, false);
  const int result = fill(folder, file, options, recorder);
  const int reason = errno;
  if (result != LAGGARD_OK) {
    unlinkat(folder.get(), name, 0);
    unlock_ring(lock);
  }
  // Otherwise the run would wait for this rank to start.
  if (result == LAGGARD_SYSTEM) note_as_unlisted(folder, options, true);
  errno = reason;
  return result;
}

int create_in(const char* folder_path, const Options& options, Recorder** recorder) {
  const Descriptor folder(open_folder(folder_path));
  if (!folder.is_open()) return LAGGARD_SYSTEM;
  if (!is_private(folder)) return fail(EPERM);
  const bool tells_launches_apart = options.launch[0] != '\0';
  if (tells_launches_apart) {  // A folder belongs to the launch whose process came first.
    if (const int result = agree_on(folder, kLaunchName, options.launch); result != LAGGARD_OK)
      return result;
    if (launch_is_over(folder, options) || holds_earlier_attempt(folder, options) ||
        has_another_proxy(folder, options))
      return LAGGARD_TAKEN;
  }

  const auto name = ring_file_name(options.rank);
  const int result = create_ring(folder, name.data(), options, recorder);
  // On some file systems the lock has gone with the descriptor.
  if (result == LAGGARD_OK && !options.is_handle) {
    (*recorder)->ring()->is_locked = lock_of_ring(folder.get(), name.data()) == RingLock::kHeld;
  }
  return result;
}

}  // namespace

int open_recorder(const laggard_options& given, bool is_handle, uint32_t tools_regions,
                  EarlyNames early, Recorder** recorder) {
  if (!has_glibc()) return LAGGARD_OFF;
  Options options;
  if (const int result = complete_options(given, options); result != LAGGARD_OK) return result;
  note_start_under_hydra(options);
  options.origin = origin_of(options).packed();
  options.is_handle = is_handle;
  options.tools_regions = tools_regions;
  options.early = early;
  options.grows = given.max_regions == 0;
  // The processes that one program plays have no time of their own.
  if (is_handle) options.windows = Windows::kSteps;
  std::snprintf(options.executable, sizeof options.executable, "%08x/%s", host().program,
                program_invocation_short_name);
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, [] { Recorder::prepare_process(host().clock); });

  int result = create_in(options.folder, options, recorder);
  const uint32_t launches = options.launch[0] != '\0' ? kMaxLaunches : 1;
  char path[PATH_MAX];
  std::snprintf(path, sizeof path, "%s", options.folder);
  for (uint32_t launch = 2; result == LAGGARD_TAKEN && launch <= launches; ++launch) {
    look_for_twin(path, options);
    std::snprintf(path, sizeof path, "%s/%u", options.folder, launch);
    result = create_in(path, options, recorder);
  }
  if (result == LAGGARD_OK && options.rank == 0) warn_if_supervisor_is_gone(options.folder);
  if (result == LAGGARD_OK && given.patient != 0) watch_supervisor(options.folder);
  return result;
}

void close_recorder(Recorder* recorder) {
  munmap(recorder->ring(), ring_file_bytes(recorder->ring()->shape));
}

}  // namespace laggard
