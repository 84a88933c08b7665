#include "bytes_sent.h"

#include "address.h"
#include "laggard/tool.h"
#include "next_symbol.h"

namespace laggard::mpi {

constinit std::atomic<bool> counts_bytes = false;

namespace {

LAGGARD_NEXT_SYMBOL(type_size, "PMPI_Type_size_x");
LAGGARD_NEXT_SYMBOL(fortran_type_size, "pmpi_type_size_x_");

constinit int count = LAGGARD_OFF;
constinit std::atomic<int64_t> unbooked_bytes = 0;

struct PersistentSend {
  std::atomic<uint32_t> request = 0;  // Zero if the slot is free.
  int64_t bytes = 0;
};
// Ten thousand requests nearly always fit. One that finds no slot goes uncounted.
constexpr int kSlotBits = 14;
constexpr size_t kNearSlots = 32;
constinit PersistentSend persistent_sends[(1 << kSlotBits) + kNearSlots];
constinit std::atomic<bool> has_persistent_sends = false;

std::span<PersistentSend> slots_near(uint32_t request) {
  if (!has_persistent_sends.load(std::memory_order_relaxed) || request == 0) return {};
  return {&persistent_sends[request * kGoldenRatio >> (64 - kSlotBits)], kNearSlots};
}

int64_t bytes_of(const Message& message) {
  const bool is_c = message.binding.language == Language::kC;
  const auto integer = [&]<typename Integer>(Word word, Integer /*of_that_type*/) -> int64_t {
    return is_c ? static_cast<Integer>(word) : *pointer_at<const Integer>(word);
  };
  const int64_t items = message.binding.has_large_counts ? integer(message.count, int64_t{})
                                                         : integer(message.count, int{});
  // MPI_PROC_NULL is negative in every binary interface.
  if (items <= 0 || integer(message.destination, int{}) < 0) return 0;
  int64_t item_bytes = 0, bytes = 0;
  int error = 0;
  if (is_c && type_size.is_found()) type_size(message.type, &item_bytes);
  if (!is_c && fortran_type_size.is_found()) fortran_type_size(message.type, &item_bytes, &error);
  return __builtin_mul_overflow(items, item_bytes, &bytes) || bytes < 0 ? 0 : bytes;
}

void add(int64_t bytes) {
  if (timer == nullptr) {
    unbooked_bytes += bytes;
    return;
  }
  if (unbooked_bytes.load(std::memory_order_relaxed) != 0) bytes += unbooked_bytes.exchange(0);
  if (bytes != 0) laggard_count_add(count, bytes);
}

}  // namespace

void start_counting_bytes() {
  count = laggard_tools_count(kBytesSent);
  counts_bytes = count >= 0;
}

void count_sending(const Message& message) { add(bytes_of(message)); }

void note_persistent_send(const Message& message, uint32_t request) {
  has_persistent_sends = true;
  forget_request(request);
  for (PersistentSend& slot : slots_near(request)) {
    if (uint32_t free = 0; slot.request.compare_exchange_strong(free, request)) {
      slot.bytes = bytes_of(message);
      return;
    }
  }
}

void count_starts(const Requests& requests) {
  int64_t bytes = 0;
  for (int place = 0; place < requests.count; ++place) {
    const uint32_t request = requests[place];
    for (const PersistentSend& slot : slots_near(request)) {
      if (slot.request.load(std::memory_order_relaxed) != request) continue;
      bytes += slot.bytes;
      break;
    }
  }
  add(bytes);
}

void forget_request(uint32_t request) {
  for (PersistentSend& slot : slots_near(request)) {
    if (slot.request.load(std::memory_order_relaxed) == request) slot.request = 0;
  }
}

void book_bytes() { add(0); }

}  // namespace laggard::mpi
