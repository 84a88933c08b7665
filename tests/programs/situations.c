/* One of four ranks, in the situation that the variable SITUATION names. */
#include <laggard/laggard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kSteps = 40, kMs = 1000000 };

static int is(const char* situation) {
  const char* const given = getenv("SITUATION");
  return given != NULL && strcmp(given, situation) == 0;
}

static void add(const char* name, int kind, int ms) {
  laggard_add(laggard_region(name, kind), (int64_t)ms * kMs);
}

static void stay_in(const char* name, int kind) {
  laggard_begin(laggard_region(name, kind));
  for (;;) pause();
}

static void add_regions_of_its_own(int rank) {
  for (int i = 0; i < 400; ++i) {
    char name[32];
    snprintf(name, sizeof name, "part %d of rank %d", i, rank);
    add(name, LAGGARD_WORK, i / 4 + 1);
  }
}

/* A child stops this process for a while, as a debugger would. */
static void be_stopped(void) {
  const pid_t self = getpid();
  if (fork() != 0) {
    raise(SIGSTOP);
    return;
  }
  while (access("go_on", F_OK) != 0) usleep(10000);
  kill(self, SIGCONT);
  _exit(0);
}

static void take_step(int rank, int step) {
  if (is("coupled")) {
    add(rank < 3 ? "atm" : "ocn", LAGGARD_WORK, 50);
    if (rank == 0 && step % 10 == 0) add("output", LAGGARD_WORK, 9000);
  } else if (is("nested")) {
    const char* const names[] = {"model", rank < 3 ? "atm" : "ocn", rank < 3 ? "rain" : "tides"};
    for (int i = 0; i < 3; ++i) laggard_begin(laggard_region(names[i], LAGGARD_WORK));
    add(names[2], LAGGARD_WORK, 50000);
    for (int i = 3; i-- > 0;) laggard_end(laggard_region(names[i], LAGGARD_WORK));
  } else {
    const int marks_a_wait = is("kinds") && rank == 0;
    add("solve", marks_a_wait ? LAGGARD_WAIT : LAGGARD_WORK, marks_a_wait ? 90 : 50);
  }
  if (step >= kSteps / 2 && is("regions")) add_regions_of_its_own(rank);
  if (step != kSteps / 2) return;
  if (is("hang")) stay_in(rank == 1 ? "solve" : "reduce", rank == 1 ? LAGGARD_WORK : LAGGARD_WAIT);
  if (is("stop") && rank == 3) be_stopped();
  if (is("crash") && rank == 2) {
    laggard_begin(laggard_region("advect", LAGGARD_WORK));
    while (access("go_on", F_OK) != 0) usleep(10000);
    raise(SIGKILL);
  }
}

int main(void) {
  const char* const given_rank = getenv("PMI_RANK");
  if (given_rank == NULL) return 2;
  const int rank = atoi(given_rank);
  if (is("named")) laggard_set("group", rank % 2 ? "ice" : "land");
  laggard_init(rank, 4);
  for (int step = 0; step < (is("early") && rank == 1 ? kSteps / 2 : kSteps); ++step) {
    take_step(rank, step);
    laggard_step();
  }
  laggard_finish();
  return 0;
}
