/* For an idle worker of a pool, which its parent ends with SIGTERM in the ordinary course. It is no
 * part of the recorder, which leaves a program's signals alone. See laggard/_workers.py. */
#include <signal.h>
#include <stddef.h>

static void (*finish)(void);

/* The signal is held back until this returns. */
static void finish_and_die(int number) {
  finish();
  signal(number, SIG_DFL);
  raise(number);
}

/* While it is wanted, SIGTERM calls `recorders_finish` before it ends the process. A handler of the
 * program's own stays as it is. The recording thread must make no recording call meanwhile. */
__attribute__((visibility("default"))) void laggard_finish_if_terminated(
    void (*recorders_finish)(void), int is_wanted) {
  struct sigaction present;
  finish = recorders_finish;
  if (sigaction(SIGTERM, NULL, &present) == 0 &&
      present.sa_handler == (is_wanted != 0 ? SIG_DFL : finish_and_die))
    signal(SIGTERM, is_wanted != 0 ? finish_and_die : SIG_DFL);
}
