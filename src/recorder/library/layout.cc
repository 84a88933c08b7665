#include "recorder/library/layout.h"

// Compiled in, so that applications need no other library.
#define XXH_INLINE_ALL
// So that all of the hash can lie with the code that publishes.
#define XXH_NO_INLINE_HINTS 1
#include <xxhash.h>

#include "recorder/library/places.h"

namespace laggard {

[[gnu::flatten]] LAGGARD_PUBLISHES uint32_t checksum_of(const void* bytes, size_t size,
                                                        uint64_t seed) {
  if (bytes == nullptr) __builtin_unreachable();
  // With a seed of its own, XXH3 would first derive 192 bytes of key.
  return static_cast<uint32_t>((XXH3_64bits(bytes, size) ^ seed * kGoldenRatio) >> 32);
}

void list_checksum(Places& places) { places.add(XXH3_kSecret, sizeof XXH3_kSecret); }

}  // namespace laggard
