// MPI programs with habits that a preloaded library could break. The argument names one. Rank 1 is
// slow, and rank 0 prints how many nanoseconds it worked and waited.
#include <mpi.h>
#include <ucontext.h>
#include <unistd.h>

#include <csetjmp>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string>

#define APART __attribute__((noinline))

namespace {

int rank;
double worked_seconds;
double waited_seconds;

void work(int microseconds) {
  usleep(microseconds);
  worked_seconds += microseconds / 1e6;
}

// A spin that loses its core between two calls may look like work, so only this much is certain.
double seconds_on_core() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

template <typename Wait>
APART void steps(Wait wait) {
  for (int step = 1; step <= 20; ++step) {
    work(rank == 1 ? 30000 : 3000);
    waited_seconds -= seconds_on_core();
    wait(step);
    waited_seconds += seconds_on_core();
  }
}

void barrier(int /*step*/ = 0) { MPI_Barrier(MPI_COMM_WORLD); }

void fail_with(MPI_Comm_errhandler_function* function) {
  MPI_Errhandler handler;
  MPI_Comm_create_errhandler(function, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
}

void raise_error(MPI_Comm* /*unused*/, int* /*unused*/, ...) { throw 1; }
std::jmp_buf recovery;
void jump_away(MPI_Comm* /*unused*/, int* /*unused*/, ...) { std::longjmp(recovery, 1); }

// It never writes over the frames that the failed call has left.
APART void steps_below_a_gap() {
  char gap[1 << 16];
  asm volatile("" : : "r"(gap));
  steps(barrier);
  asm volatile("" : : "r"(gap));
}

void exception() {
  fail_with(raise_error);
  try {
    []() APART { MPI_Send(&rank, 1, MPI_INT, 99, 0, MPI_COMM_WORLD), usleep(0); }();
  } catch (int) {
    work(300000);
  }
  steps_below_a_gap();
}

void long_jump() {
  fail_with(jump_away);
  if (setjmp(recovery) == 0) MPI_Send(&rank, 1, MPI_INT, 99, 0, MPI_COMM_WORLD);
  steps(barrier);
}

// Each coroutine's stack ends where the heap does.
void coroutines() {
  static ucontext_t home;
  static ucontext_t task;
  steps([](int /*step*/) {
    getcontext(&task);
    task.uc_stack.ss_size = 256 << 10;
    task.uc_stack.ss_sp =
        sbrk(task.uc_stack.ss_size + 4096 - reinterpret_cast<size_t>(sbrk(0)) % 4096);
    task.uc_stack.ss_size = static_cast<char*>(sbrk(0)) - static_cast<char*>(task.uc_stack.ss_sp);
    task.uc_link = &home;
    makecontext(
        &task, [] { barrier(); }, 0);
    swapcontext(&home, &task);
  });
}

template <typename Read>
void spin_on_flag(Read read) {
  int* flag = nullptr;
  MPI_Win window;
  MPI_Aint bytes;
  int unit;
  MPI_Win_allocate_shared(rank == 1 ? sizeof *flag : 0, sizeof *flag, MPI_INFO_NULL, MPI_COMM_WORLD,
                          &flag, &window);
  MPI_Win_shared_query(window, 1, &bytes, &unit, &flag);
  *flag = 0;
  barrier();
  MPI_Win_lock_all(0, window);
  steps([&](int step) {
    if (rank == 1) *flag = step;
    while (read(flag, window) < step) continue;
    barrier();
  });
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
}

void sync_spin() {
  spin_on_flag(
      [](const volatile int* flag, MPI_Win window) { return MPI_Win_sync(window), *flag; });
}

void get_spin() {
  spin_on_flag([](const int* /*flag*/, MPI_Win window) {
    int value = 0;
    MPI_Get(&value, 1, MPI_INT, 1, 0, 1, MPI_INT, window);
    MPI_Win_flush(1, window);
    return value;
  });
}

// Profiling is off for the set-up and the end. Between marks, rank 0 alone switches it too.
void switches(bool marks_steps) {
  MPI_Pcontrol(0);
  barrier();
  MPI_Pcontrol(1);
  steps([&](int /*step*/) {
    if (marks_steps && rank == 0) MPI_Pcontrol(0), MPI_Pcontrol(1);
    barrier();
    if (marks_steps) MPI_Pcontrol(1);
  });
  MPI_Pcontrol(0);
}

}  // namespace

int main(int argc, char** argv) {
  const std::string habit = argv[1];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (habit == "exception") exception();
  if (habit == "long_jump") long_jump();
  if (habit == "coroutines") coroutines();
  if (habit == "sync_spin") sync_spin();
  if (habit == "get_spin") get_spin();
  if (habit == "switches" || habit == "switches_and_marks") switches(habit != "switches");
  if (habit == "on_and_off") MPI_Pcontrol(1), steps(barrier), MPI_Pcontrol(0);
  if (rank == 0) std::printf("%.0f %.0f\n", worked_seconds * 1e9, waited_seconds * 1e9);
  return MPI_Finalize();
}
