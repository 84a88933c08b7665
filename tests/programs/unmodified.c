/* MPI programs that know nothing of Laggard. The argument names one. In each, rank 1 is the slow
 * one. They compute for a set time on the processor, so that a busy machine takes no samples away.
 */
#include <dlfcn.h>
#include <glob.h>
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define APART __attribute__((noinline))

enum { kRounds = 30, kShortMs = 10, kLongMs = 60 };

static int rank;
static volatile double sink;
static _Thread_local double lost_ms; /* Without a core, while it computed. */

static inline __attribute__((always_inline)) double ms_of(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e3 + now.tv_nsec * 1e-6;
}

static inline __attribute__((always_inline)) void compute(double ms) {
  const double began = ms_of(CLOCK_MONOTONIC), ran = ms_of(CLOCK_THREAD_CPUTIME_ID);
  double since = 0;
  while (since < ms) {
    for (int i = 0; i < 50000; ++i) sink += i;
    since = ms_of(CLOCK_THREAD_CPUTIME_ID) - ran;
  }
  lost_ms += ms_of(CLOCK_MONOTONIC) - began - since;
}

static double my_ms(void) { return rank == 1 ? kLongMs : kShortMs; }

static APART void advect(void) { compute(kLongMs / 2.0); }
static APART void melt_ice(void) { compute(my_ms()); }
static APART void write_checkpoint(void) { compute(1500); }
static APART void sum_up(void) {
  double sum = 0;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  sink = sum;
}

/* The function that takes the most time is not the uneven one, and no call lies between them. */
static APART void two_functions(void) {
  for (int round = 0; round < 2 * kRounds; ++round) advect(), melt_ice(), sum_up();
}

/* Only after the first samples have all been taken does the smaller function grow. */
static APART void sea_ice(double ms) { compute(ms); }
static APART void late_change(void) {
  double seconds = 0;
  for (int round = 0; round < 8 * kRounds; ++round) {
    seconds -= MPI_Wtime(), advect(), seconds += MPI_Wtime();
    sea_ice(rank == 1 && round >= 6 * kRounds ? kLongMs : 2), sum_up();
  }
  printf("%d %f\n", rank, seconds);
}

static APART void read_forcing(void) { usleep(1000 * my_ms()), sink = 4; }
static APART void blocked(void) {
  for (int round = 0; round < kRounds; ++round) read_forcing(), advect(), sum_up();
}

static APART void read_clock(void) {
  struct timespec now;
  for (const double end = ms_of(CLOCK_THREAD_CPUTIME_ID) + my_ms();
       ms_of(CLOCK_THREAD_CPUTIME_ID) < end;) {
    for (int i = 0; i < 10000; ++i) clock_gettime(CLOCK_MONOTONIC, &now);
  }
}
static APART void clock_reads(void) {
  for (int round = 0; round < kRounds; ++round) read_clock(), sum_up();
}

static APART void dynamics(void) { sea_ice(kLongMs / 2.0), sum_up(), sink = 5; }
static APART void mixing(void) { sea_ice(kLongMs / 2.0), sum_up(), sink = 6; }
static APART void two_callers(void) {
  for (int round = 0; round < 2 * kRounds; ++round) dynamics(), mixing();
}

/* Rank 0 waits in one phase and rank 1 in the other, through two layers that they share. */
static APART void halo(void) { sum_up(), sink = 7; }
static APART void transport(void) { usleep(rank == 1 ? 1000 * kLongMs : 0), halo(), sink = 8; }
static APART void reflux(void) { usleep(rank == 0 ? 1000 * kLongMs : 0), halo(), sink = 9; }
static APART void shared_halo(void) {
  for (int round = 0; round < 2 * kRounds; ++round) transport(), reflux();
}
static APART void late_halo(void) {
  for (int round = 0; round < 3 * kRounds; ++round) transport();
  for (int round = 0; round < 4 * kRounds; ++round) reflux();
}

/* The second library is loaded where the first one lay. */
static APART void plug_ins(void) {
  for (int second = 0; second < 2; ++second) {
    void* library = dlopen(second ? "./second.so" : "./first.so", RTLD_NOW);
    void (*kernel)(void) = *(void (**)(void))dlsym(library, "entry");
    for (const double end = ms_of(CLOCK_THREAD_CPUTIME_ID) + 2000;
         ms_of(CLOCK_THREAD_CPUTIME_ID) < end; MPI_Barrier(MPI_COMM_SELF))
      kernel();
    dlclose(library);
  }
}

#ifdef _OPENMP
/* The worker begins when the main thread is done, so that this waits however few cores there are.
 */
static APART void uneven_threads(void) {
  sem_t turn;
  sem_init(&turn, 0, 0);
  for (int round = 0; round < 2 * kRounds; ++round) {
#pragma omp parallel for num_threads(2) schedule(static)
    for (int thread = 0; thread < 2; ++thread) {
      if (thread == 1) sem_wait(&turn);
      sea_ice(thread == 1 ? kLongMs : kShortMs / 2.0);
      if (thread == 0) sem_post(&turn);
      if (thread == 1 && round == 2 * kRounds - 1)
        printf("%f\n", lost_ms / (2 * kRounds * kLongMs));
    }
    sum_up();
  }
}
#endif

static APART void checkpoint(void) {
  double seconds = 0;
  for (int round = 0; round < 4 * kRounds; ++round) {
    seconds -= MPI_Wtime(), advect(), seconds += MPI_Wtime();
    if (rank == 1 && round == 2 * kRounds) write_checkpoint();
    sum_up();
  }
  printf("%d %f\n", rank, seconds);
}

/* Both call MPI from one instruction, at one depth of the stack. */
static APART void ocean(void) { sum_up(), usleep(1000 * my_ms()), sum_up(), sink = 1; }
static APART void land(void) { sum_up(), usleep(1000 * kShortMs), sum_up(), sink = 2; }
/* Only the agent can tell them apart, so this waits for the note of its first look. */
static APART void two_paths(void) {
  char pattern[4096];
  snprintf(pattern, sizeof pattern, "%s/paths-*.history", getenv("LAGGARD_RINGS"));
  glob_t notes;
  for (int found, tries = 0; tries < 3000 && glob(pattern, 0, NULL, &notes) != 0; ++tries) {
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    usleep(10000);
  }
  for (int round = 0; round < kRounds; ++round) ocean(), land();
}

static APART void at_depth(int words) {
  volatile char room[16 * words + 1];
  room[0] = 0;
  MPI_Barrier(MPI_COMM_SELF);
  sink = room[0];
}

/* More paths than any table holds come before the one that matters. */
static APART void many_paths(void) {
  for (int words = 0; words < 20000; ++words) at_depth(words);
  for (int round = 0; round < kRounds; ++round) melt_ice(), sum_up();
}

static APART void poll_for_others(int nap_us) {
  for (int round = 0; round < kRounds; ++round) {
    melt_ice();
    MPI_Request request;
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    for (int done = 0; MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done;) {
      if (nap_us > 0) usleep(nap_us);
    }
  }
}
static APART void spin(void) { poll_for_others(0); }
static APART void nap(void) { poll_for_others(200); }

/* Here the time between polls is work. */
static APART void overlap(void) {
  for (int round = 0; round < kRounds; ++round) {
    for (int piece = 0, found; piece < 10; ++piece) {
      MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
      compute(my_ms() / 10);
    }
    sum_up();
  }
}

static void* take_results(void* unused) {
  for (int round = 0; round < kRounds; ++round) MPI_Barrier(MPI_COMM_WORLD);
  return unused;
}

/* Rank 0 sleeps while another of its threads waits for the workers. */
static APART void idle_master(void) {
  pthread_t thread;
  if (rank == 0) pthread_create(&thread, NULL, take_results, NULL), pthread_join(thread, NULL);
  for (int round = 0; rank != 0 && round < kRounds; ++round)
    melt_ice(), MPI_Barrier(MPI_COMM_WORLD);
}

static APART void brief(void) {
  sum_up(), usleep(rank == 1 ? 20000 : 0), MPI_Barrier(MPI_COMM_WORLD), sink = 3;
}

/* Tells the test when it has run for a while, and goes on until the test has made a file. */
static APART void until_told(void) {
  for (int round = 0, done = 0; !done; ++round) {
    melt_ice();
    if (rank == 0 && round == 3 * kRounds) puts("ready"), fflush(stdout);
    done = access("stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &done, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  }
}

/* Rank 1 leaves the loop early, as after an error, and the other waits for it for ever. */
static APART void one_leaves(void) {
  for (int round = 0; rank != 1 || round < kRounds; ++round) advect(), sum_up();
}

#if MPI_VERSION >= 4
static APART void large_counts(void) {
  for (int round = 0, sum = 0; round < kRounds; ++round) {
    melt_ice();
    MPI_Allreduce_c(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
}

static APART int session(void) {
  MPI_Session session;
  MPI_Group group;
  MPI_Comm all;
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, "all", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &all);
  MPI_Comm_rank(all, &rank);
  for (int round = 0; round < kRounds; ++round) usleep(1000 * my_ms()), MPI_Barrier(all);
  MPI_Comm_free(&all);
  MPI_Group_free(&group);
  return MPI_Session_finalize(&session);
}
#endif

#define RUN_IF_NAMED(function) \
  if (strcmp(argv[1], #function) == 0) function()

int main(int argc, char** argv) {
#if MPI_VERSION >= 4
  if (strcmp(argv[1], "session") == 0) return session();
#endif
  int provided;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  RUN_IF_NAMED(two_functions);
  RUN_IF_NAMED(late_change);
  RUN_IF_NAMED(blocked);
  RUN_IF_NAMED(clock_reads);
  RUN_IF_NAMED(two_callers);
  RUN_IF_NAMED(shared_halo);
  RUN_IF_NAMED(late_halo);
  RUN_IF_NAMED(plug_ins);
#ifdef _OPENMP
  RUN_IF_NAMED(uneven_threads);
#endif
  RUN_IF_NAMED(checkpoint);
  RUN_IF_NAMED(two_paths);
  RUN_IF_NAMED(many_paths);
  RUN_IF_NAMED(spin);
  RUN_IF_NAMED(nap);
  RUN_IF_NAMED(overlap);
  RUN_IF_NAMED(idle_master);
  RUN_IF_NAMED(brief);
  RUN_IF_NAMED(until_told);
  RUN_IF_NAMED(one_leaves);
#if MPI_VERSION >= 4
  RUN_IF_NAMED(large_counts);
#endif
  const int status = MPI_Finalize();
  char name[32];
  snprintf(name, sizeof name, "lost_ms%d", rank);
  FILE* note = fopen(name, "w");
  if (note != NULL) fprintf(note, "%f", lost_ms), fclose(note);
  return status;
}
