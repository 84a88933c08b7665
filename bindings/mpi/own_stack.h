// Knows which memory surely is this thread's stack, and so can be read. A coroutine's stack is not:
// it ends nobody knows where, and may be freed. The thread that made it.
#pragma once

#include <cstdint>

namespace laggard::mpi {

class OwnStack {
 public:
  OwnStack();

  uint64_t end() const { return end_; }
  bool holds(uint64_t address) const { return address >= start_ && address < end_; }
  // The same, but it asks the kernel whether the stack has grown, if `sp` is lower than ever.
  bool has_reached(uint64_t sp) { return holds(sp) || (sp >= limit_ && sp < end_ && grow_to(sp)); }

 private:
  bool grow_to(uint64_t sp);

  uint64_t limit_ = 0;  // It is not followed below this.
  uint64_t start_ = 0;
  uint64_t end_ = 0;
};

}  // namespace laggard::mpi
