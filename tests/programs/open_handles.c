/* Leaves three handles open, and exits with the status in its argument. A destructor still records
 * on the first and closes the second, and a thread goes on with the third. */
#include <laggard/laggard.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static laggard_recorder* handles[3];

static int row(int rank) { return laggard_recorder_row(handles[rank], (int64_t[]){1000000}, 1); }

static void* go_on(void* unused) {
  for (;;) laggard_recorder_has_room(handles[2]);
  return unused;
}

__attribute__((destructor)) static void tidy_up(void) {
  row(0);
  laggard_recorder_close(handles[1]);
}

int main(int argc, char** argv) {
  for (int rank = 0; rank < 3; ++rank) {
    if (laggard_recorder_open(&(laggard_options){.rank = rank, .size = 3}, &handles[rank]))
      return 9;
    laggard_recorder_region(handles[rank], "solve", LAGGARD_WORK);
  }
  if (fork() == 0) exit(0);
  wait(NULL);
  for (int step = 0; step < 15; ++step) row(step % 3);
  pthread_t thread;
  pthread_create(&thread, NULL, go_on, NULL);
  return atoi(argv[argc - 1]);
}
