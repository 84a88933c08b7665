/* Ranks whose times and counts are known, for write_format_4.py.
 *
 *     known_ranks STEPS STEP_MS EVENT...
 *
 * In step s, rank r works for 5 ms + r us + s ns on 1000 (r + 1) + s cells, and labels the step
 * 500 + s. After its last step it writes 10 + r files, in 7 ms + r ns.
 *
 * An event such as 3f40 befalls rank 3 after 40 steps. With f it finishes, with d it dies, and with
 * w it writes its files and dies. With h it is stopped for a while, and the others wait.
 * With p all ranks pause until there is a file called `go`.
 */
#include <laggard/laggard.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

enum { kHangSeconds = 12 };

static void stop_for_a_while(void) {
  const pid_t self = getpid();
  if (fork() == 0) {
    sleep(kHangSeconds);
    _exit(kill(self, SIGCONT));
  }
  raise(SIGSTOP);
}

static void write_files(long own) {
  usleep(10000);
  laggard_add(laggard_region("output", LAGGARD_WORK), 7000000 + own);
  laggard_count_add(laggard_count("files"), 10 + own);
}

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  const long own = laggard_rank();
  const int work = laggard_region("work", LAGGARD_WORK);
  const int barrier = laggard_region("barrier", LAGGARD_WAIT);
  const int cells = laggard_count("cells");
  for (long step = 0; step < strtol(argv[1], NULL, 10); ++step) {
    char event = 0;
    int is_own = 0;
    for (int i = 3; i < argc; ++i) {
      char* rest = NULL;
      const long rank = strtol(argv[i], &rest, 10);
      if (strtol(rest + 1, NULL, 10) != step) continue;
      event = *rest;
      is_own = rank == own;
    }
    if (is_own && event == 'f') break;
    if (is_own && event == 'w') write_files(own);
    if (is_own && (event == 'd' || event == 'w')) {
      laggard_begin(work);
      raise(SIGKILL);
    }
    if (event == 'h') {
      laggard_begin(is_own ? work : barrier);
      if (is_own) stop_for_a_while();
      if (!is_own) sleep(kHangSeconds);
      laggard_end(is_own ? work : barrier);
    }
    while (event == 'p' && access("go", F_OK) != 0) usleep(10000);
    usleep(1000 * strtol(argv[2], NULL, 10));
    laggard_add(work, 5000000 + 1000 * own + step);
    laggard_count_add(cells, 1000 * (own + 1) + step);
    laggard_label(500 + step);
    laggard_step();
  }
  write_files(own);
  laggard_finish();
  return 0;
}
