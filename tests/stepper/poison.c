/* Preloaded into an aggregator, it makes the coding of every block abort while there is a file
 * called `poison`. Each block's table of regions goes through this function.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

typedef size_t Compress(void* packed, size_t room, const void* plain, size_t bytes, int level);

size_t ZSTD_compress(void* packed, size_t room, const void* plain, size_t bytes, int level) {
  if (access("poison", F_OK) == 0) abort();
  return ((Compress*)dlsym(RTLD_NEXT, "ZSTD_compress"))(packed, room, plain, bytes, level);
}
