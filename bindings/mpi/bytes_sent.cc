#include "bytes_sent.h"

#include "laggard/tool.h"
#include "timing_code.h"

namespace laggard::mpi {

LAGGARD_READS constinit std::atomic<bool> counts_bytes = false;

namespace {

constinit int count = LAGGARD_OFF;
constinit paths::UncountedBytes* others_bytes = nullptr;

}  // namespace

void start_counting_bytes(paths::UncountedBytes& others) {
  others_bytes = &others;
  count = laggard_tools_count(kBytesSent);
  counts_bytes = count >= 0;
}

void count_sending(int64_t bytes) {
  if (laggard_live_piece() == nullptr) return;  // Recording has not begun.
  if (laggard_rank() < 0) {                     // Or not on this thread.
    if (bytes != 0) others_bytes->add(bytes);
    return;
  }
  if (others_bytes->bytes() != 0) bytes += others_bytes->take();
  if (bytes != 0) laggard_count_add(count, bytes);
}

}  // namespace laggard::mpi
