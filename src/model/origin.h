// How a process came to be taken for a rank of its run. It travels from the ring to the trace as
// one number. Needs no library, so the recorder can include it.
#pragma once

#include <cstdint>

namespace laggard {

// These numbers are stored. Only MPI proves that processes belong together: under one name, a rank
// whose program fails before it records may go on to the next program alone.
enum class Joining : uint8_t {
  kUnknown,
  kByMpi,   // It had started MPI when it began to record.
  kByName,  // Its launcher or its user named its launch.
  kByTime,  // It only began beside the others.
};

struct Origin {
  Joining joining = Joining::kUnknown;
  uint32_t command = 0;  // A digest of its arguments and working folder. Zero with MPI.

  uint64_t packed() const { return uint64_t{static_cast<uint8_t>(joining)} << 32 | command; }
  static Origin unpacked(uint64_t number) {
    if (number >> 32 > static_cast<uint8_t>(Joining::kByTime)) return {};
    return {static_cast<Joining>(number >> 32), static_cast<uint32_t>(number)};
  }
};

}  // namespace laggard
