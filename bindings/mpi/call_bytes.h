// How many bytes a call hands to MPI. Any thread.
#pragma once

#include <atomic>

#include "call_shape.h"
#include "hash.h"
#include "mpi_facts.h"

namespace laggard::mpi {

// Rises before any type is freed, since the next one may have its handle.
extern constinit std::atomic<uint32_t> types_freed;

// The sizes of the latest types, which spares a call of MPI's. One thread at a time.
class TypeSizes {
 public:
  int64_t operator()(Type type) {
    Entry& entry = entries_[hash(type.key, kBits)];
    const uint32_t freed = types_freed.load(std::memory_order_relaxed);
    if (entry.key != type.key || entry.freed != freed) [[unlikely]] {
      const int64_t bytes = size_of(type);
      if (bytes < 0 || bytes > UINT32_MAX) return bytes;
      entry = {type.key, freed, static_cast<uint32_t>(bytes)};
    }
    return entry.bytes;
  }

 private:
  static constexpr int kBits = 3;
  struct Entry {
    Word key = 0;
    uint32_t freed = 0;
    uint32_t bytes = 0;
  };

  Entry entries_[1 << kBits];
};

inline constexpr int64_t kUnknownBytes = -1;

inline int64_t bytes_of(int64_t items, Type type, TypeSizes& sizes) {
  if (items <= 0) return 0;  // Then the type may be void.
  const int64_t item_bytes = sizes(type);
  int64_t bytes = 0;
  return item_bytes < 0 || __builtin_mul_overflow(items, item_bytes, &bytes) ? kUnknownBytes
                                                                             : bytes;
}

int64_t bytes_of_collective(const CallShape& shape, const Given& given, TypeSizes& sizes);

// Of a call that MPI has accepted, or kUnknownBytes.
[[gnu::always_inline]] inline int64_t bytes_of(const CallShape& shape, const Given& given,
                                               TypeSizes& sizes) {
  using Amount = CallShape::Amount;
  if (shape.amount == Amount::kNothing) return 0;
  if (shape.whom == CallShape::Whom::kMembers) return bytes_of_collective(shape, given, sizes);
  if (shape.amount == Amount::kUnknown) return kUnknownBytes;
  // MPI_PROC_NULL is negative in every binary interface.
  if (shape.destination != CallShape::kNone && given.integer(shape.destination) < 0) return 0;
  return bytes_of(shape.amount == Amount::kOne ? 1 : given.count(shape.count),
                  Type::at(given, shape.type), sizes);
}

}  // namespace laggard::mpi
