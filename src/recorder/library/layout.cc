#include "recorder/library/layout.h"

// Compiled in, so that applications need no other library.
#define XXH_INLINE_ALL
#define XXH_NO_XXH3
#include <xxhash.h>

#include "recorder/library/warm_up.h"

namespace laggard {

[[gnu::flatten]] LAGGARD_PUBLISHES uint32_t checksum_of(const void* bytes, size_t size,
                                                        uint64_t seed) {
  if (bytes == nullptr) __builtin_unreachable();
  return static_cast<uint32_t>(XXH64(bytes, size, seed));
}

}  // namespace laggard
