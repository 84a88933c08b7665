/* Times sends of 20 KB over loopback, and counts the slow ones. See journal/rows-on-each-beat.md.
 *
 *     send_tail reused    # the receiver reads at once, so the kernel uses the same memory again
 *     send_tail fresh     # it never does, so each send needs new memory: 500 MB in all
 */
#include <arpa/inet.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

enum { kSends = 24000, kSendsOnALink = 40, kBytes = 20480, kSlowUs = 300 };

static double now_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec * 1e6 + (double)now.tv_nsec / 1e3;
}

int main(int argc, char** argv) {
  static char rows[kBytes];
  const int is_fresh = argc > 1 && strcmp(argv[1], "fresh") == 0;
  struct sockaddr_in place = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  struct sockaddr* const address = (struct sockaddr*)&place;
  socklen_t size = sizeof place;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, address, size) || getsockname(listener, address, &size) || listen(listener, 1))
    return perror("listen"), 1;
  int sender = -1, receiver = -1, slow = 0;
  for (int i = 0; i < kSends; ++i) {
    if (i == 0 || (is_fresh && i % kSendsOnALink == 0)) {
      sender = socket(AF_INET, SOCK_STREAM, 0);
      if (connect(sender, address, size) != 0) return perror("connect"), 1;
      receiver = accept(listener, NULL, NULL);
    }
    const double began_us = now_us();
    if (send(sender, rows, kBytes, 0) != kBytes) return perror("send"), 1;
    const double us = now_us() - began_us;
    if (us > kSlowUs) printf("send %d took %.0f us, slow one %d\n", i, us, ++slow);
    if (!is_fresh) recv(receiver, rows, kBytes, MSG_WAITALL);
  }
  printf("%d of %d took over %d us\n", slow, kSends, kSlowUs);
}
