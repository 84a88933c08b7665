/* Records, and meets the SIGBUS that its arguments name: WHAT [own]. With the second it has a
 * handler of its own, which ends it with status 7. */
#include <laggard/laggard.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static _Atomic int is_cut;

static void* cut_ring(void* bytes) {
  char path[4096];
  snprintf(path, sizeof path, "%s/0.ring", getenv("LAGGARD_RINGS"));
  usleep(1000);
  if (truncate(path, atol(bytes)) != 0) _exit(2);
  is_cut = 1;
  return NULL;
}

static void own_handler(int number, siginfo_t* info, void* context) {
  _exit(number == SIGBUS && info->si_signo == SIGBUS && context != NULL ? 7 : 2);
}

int main(int argc, char** argv) {
  const struct sigaction own = {.sa_sigaction = own_handler, .sa_flags = SA_SIGINFO};
  if (argc > 2) sigaction(SIGBUS, &own, NULL);
  if (laggard_init(0, 1) != LAGGARD_OK) return 2;
  if (strcmp(argv[1], "sent") == 0) return kill(getpid(), SIGBUS);
  if (strcmp(argv[1], "fault") == 0)
    return *(volatile char*)mmap(NULL, 1, PROT_READ, MAP_SHARED, fileno(tmpfile()), 0);

  const int solve = laggard_region("solve", LAGGARD_WORK);
  const int cells = laggard_count("cells");
  pthread_t cutter;
  pthread_create(&cutter, NULL, cut_ring, argv[1]);
  for (int steps_after = 0; steps_after < 30000; steps_after += is_cut) {
    laggard_begin(solve);
    const int halo = laggard_region("halo", LAGGARD_WAIT);
    laggard_begin(halo);
    laggard_end(halo);
    laggard_end(solve);
    laggard_count_set(cells, 5);
    laggard_step();
  }
  pthread_join(cutter, NULL);
}
