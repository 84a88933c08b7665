// A ring for which its folder has too little room lies outside, in System V shared memory. That has
// limits of its own, and like a file it outlasts its process and takes no page fault. The ring's
// file then stays empty, and a link beside it names the memory. See journal/known-ends.md. Needs
// only the C library. Any thread.
#pragma once

#include <cstddef>
#include <cstdint>

namespace laggard {

// Of the link, whose name is otherwise that of the ring's file.
inline constexpr char kOutsideSuffix[] = ".outside";

struct OutsideRing {
  char* memory = nullptr;  // Null if there is none. It can be unmapped like a file.
  size_t bytes = 0;
};

// It is all holes at first: see take_memory. Sets errno if it fails.
OutsideRing make_outside_ring(int folder, uint32_t rank, size_t bytes);
// Whether the rank has made one, which may have been freed since or be out of this process's reach.
bool has_outside_ring(int folder, uint32_t rank);
OutsideRing map_outside_ring(int folder, uint32_t rank);
// The memory goes once nobody has it mapped.
void free_outside_ring(int folder, uint32_t rank);
// Frees this user's that nobody has had mapped for so long, since their links may be gone.
void free_abandoned_outside_rings(int64_t seconds);

// From the rank's ring, wherever that lies. False if there is none, or it has been freed.
bool read_from_ring(int folder, uint32_t rank, size_t offset, void* bytes, size_t size);

}  // namespace laggard
