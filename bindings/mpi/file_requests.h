// Independent I/O holds the other processes up, so it is work, even where it ends in MPI_Wait. This
// knows the requests of such I/O that are under way. The recording thread only.
#pragma once

#include <cstdint>

namespace laggard::mpi {

// A call's requests, as the program holds them. The low 32 bits of a handle tell it from others.
struct Requests {
  uintptr_t first = 0;
  int count = 0;
  int bytes_each = 0;

  uint32_t operator[](int place) const;
};

class FileRequests {
 public:
  bool is_empty() const { return used_ == 0; }
  void set_null(uint32_t handle) { null_ = handle; }
  void add(uint32_t handle);

  // How many of a call's requests are for I/O.
  enum class Share : uint8_t { kNone, kSome, kAll };
  // Call these around a call that may complete or free the requests.
  Share find_among(const Requests& requests);
  void forget_completed(const Requests& requests);

 private:
  struct Slot {
    uint32_t handle = 0;  // Zero if it is free.
    int place = -1;       // Among the present call's requests, if it is one.
    Slot* next_in_call = nullptr;
  };
  static constexpr int kSlotBits = 11;

  // The one that holds `wanted`, among those near the handle's own.
  Slot* find(uint32_t handle, uint32_t wanted);

  int used_ = 0;
  uint32_t null_ = 0;  // MPI_REQUEST_NULL. Fortran's may be zero instead.
  Slot* in_call_ = nullptr;
  uint8_t of_hash_[1 << kSlotBits] = {};  // How many there are. It spares most searches.
  Slot slots_[1 << kSlotBits];
};

}  // namespace laggard::mpi
