#include "bytes_sent.h"

#include <sys/mman.h>

#include <utility>

#include "address.h"
#include "laggard/tool.h"
#include "next_symbol.h"

namespace laggard::mpi {

constinit std::atomic<bool> counts_bytes = false;

struct PersistentSend {
  std::atomic<uint32_t> request = 0;  // Zero if the slot is free.
  int place = 0;                      // Among the requests of the call that starts it.
  PersistentSend* next_in_call = nullptr;
  int64_t bytes = 0;
};

namespace {

LAGGARD_NEXT_SYMBOL(type_size, "PMPI_Type_size_x");
LAGGARD_NEXT_SYMBOL(fortran_type_size, "pmpi_type_size_x_");

constinit int count = LAGGARD_OFF;
constinit paths::UncountedBytes* others_bytes = nullptr;

// A request that finds no slot in one table goes to the next, which is four times as large. The
// first nearly always holds ten thousand, and the last more than MPI has memory for.
constexpr int kFirstSlotBits = 15;
constexpr size_t kNearSlots = 32;
constinit std::atomic<PersistentSend*> tables[8];

int slot_bits(size_t table) { return kFirstSlotBits + 2 * static_cast<int>(table); }

// Empty until that table has been made.
std::span<PersistentSend> slots_near(uint32_t request, size_t table) {
  PersistentSend* const slots = table < std::size(tables) ? tables[table].load() : nullptr;
  if (slots == nullptr || request == 0) return {};
  return {&slots[request * kGoldenRatio >> (64 - slot_bits(table))], kNearSlots};
}

// Unless it is there. False if there is no memory for it.
bool make_table(size_t table) {
  if (tables[table] != nullptr) return true;
  const size_t bytes = ((size_t{1} << slot_bits(table)) + kNearSlots) * sizeof(PersistentSend);
  void* const memory =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return false;
  if (PersistentSend* none = nullptr;
      !tables[table].compare_exchange_strong(none, static_cast<PersistentSend*>(memory)))
    munmap(memory, bytes);
  return true;
}

PersistentSend* find(uint32_t request) {
  for (size_t table = 0; !slots_near(request, table).empty(); ++table) {
    for (PersistentSend& slot : slots_near(request, table)) {
      if (slot.request.load(std::memory_order_relaxed) == request) return &slot;
    }
  }
  return nullptr;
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
  if (laggard_live_piece() == nullptr) return;  // Recording has not begun.
  if (laggard_rank() < 0) {                     // Or not on this thread.
    if (bytes != 0) others_bytes->add(bytes);
    return;
  }
  if (others_bytes->bytes() != 0) bytes += others_bytes->take();
  if (bytes != 0) laggard_count_add(count, bytes);
}

void remember(uint32_t request, int64_t bytes) {
  forget_request(request);
  for (size_t table = 0; request != 0 && table < std::size(tables) && make_table(table); ++table) {
    for (PersistentSend& slot : slots_near(request, table)) {
      if (uint32_t free = 0;
          slot.request == 0 && slot.request.compare_exchange_strong(free, request)) {
        slot.bytes = bytes;
        return;
      }
    }
  }
}

}  // namespace

void start_counting_bytes(paths::UncountedBytes& others) {
  others_bytes = &others;
  count = laggard_tools_count(kBytesSent);
  counts_bytes = count >= 0;
}

void count_sending(const Message& message) { add(bytes_of(message)); }

void note_persistent_send(const Message& message, uint32_t request) {
  remember(request, bytes_of(message));
}

StartingSends::StartingSends(const Requests& requests) : requests_(requests) {
  for (int place = requests.count; place-- > 0;) {
    if (PersistentSend* const slot = find(requests[place])) {
      slot->place = place;
      slot->next_in_call = std::exchange(first_, slot);
    }
  }
}

void StartingSends::count() const {
  int64_t all_bytes = 0;
  PersistentSend* next = first_;
  for (int place = 0; next != nullptr && place < requests_.count; ++place) {
    if (next->place != place) continue;
    PersistentSend& slot = *std::exchange(next, next->next_in_call);
    const int64_t bytes = slot.bytes;
    all_bytes += bytes;
    if (slot.request.load(std::memory_order_relaxed) == requests_[place]) continue;
    slot.request = 0;
    remember(requests_[place], bytes);
  }
  add(all_bytes);
}

void forget_request(uint32_t request) {
  if (PersistentSend* const slot = find(request)) slot->request = 0;
}

void book_bytes() { add(0); }

}  // namespace laggard::mpi
