// The hash for the tables that every MPI call looks into. Any thread.
#pragma once

#include <cstdint>

namespace laggard::mpi {

// Fibonacci hashing: one multiplication, and the top bits.
inline uint32_t hash(uint64_t key, int bits) {
  return static_cast<uint32_t>(key * 0x9e3779b97f4a7c15 >> (64 - bits));
}

}  // namespace laggard::mpi
