#include "persistent_requests.h"

#include <sys/mman.h>

#include <span>
#include <utility>

#include "recorder/library/layout.h"

namespace laggard::mpi {

struct PersistentRequest {
  std::atomic<uint32_t> request = 0;  // Zero if the slot is free.
  int place = 0;                      // Among the requests of the call that starts it.
  PersistentRequest* next_in_call = nullptr;
  Transfer transfer;
};

namespace {

// A request that finds no slot in one table goes to the next, which is four times as large. The
// first nearly always holds ten thousand, and the last more than MPI has memory for.
constexpr int kFirstSlotBits = 15;
constexpr size_t kNearSlots = 32;
constinit std::atomic<PersistentRequest*> tables[8];

int slot_bits(size_t table) { return kFirstSlotBits + 2 * static_cast<int>(table); }

// Empty until that table has been made.
std::span<PersistentRequest> slots_near(uint32_t request, size_t table) {
  PersistentRequest* const slots = table < std::size(tables) ? tables[table].load() : nullptr;
  if (slots == nullptr || request == 0) return {};
  return {&slots[request * kGoldenRatio >> (64 - slot_bits(table))], kNearSlots};
}

// Unless it is there. False if there is no memory for it.
bool make_table(size_t table) {
  if (tables[table] != nullptr) return true;
  const size_t bytes = ((size_t{1} << slot_bits(table)) + kNearSlots) * sizeof(PersistentRequest);
  void* const memory =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return false;
  if (PersistentRequest* none = nullptr;
      !tables[table].compare_exchange_strong(none, static_cast<PersistentRequest*>(memory)))
    munmap(memory, bytes);
  return true;
}

PersistentRequest* find(uint32_t request) {
  for (size_t table = 0; !slots_near(request, table).empty(); ++table) {
    for (PersistentRequest& slot : slots_near(request, table)) {
      if (slot.request.load(std::memory_order_relaxed) == request) return &slot;
    }
  }
  return nullptr;
}

}  // namespace

void remember_request(uint32_t request, const Transfer& transfer) {
  forget_request(request);
  for (size_t table = 0; request != 0 && table < std::size(tables) && make_table(table); ++table) {
    for (PersistentRequest& slot : slots_near(request, table)) {
      if (uint32_t free = 0;
          slot.request == 0 && slot.request.compare_exchange_strong(free, request)) {
        slot.transfer = transfer;
        return;
      }
    }
  }
}

void forget_request(uint32_t request) {
  if (PersistentRequest* const slot = find(request)) slot->request = 0;
}

StartingRequests::StartingRequests(const Requests& requests) : requests_(requests) {
  for (int place = requests.count; place-- > 0;) {
    if (PersistentRequest* const slot = find(requests[place])) {
      slot->place = place;
      slot->next_in_call = std::exchange(next_, slot);
    }
  }
}

Transfer StartingRequests::take(int place) {
  if (next_ == nullptr || next_->place != place) return {.bytes = -1};
  PersistentRequest& slot = *std::exchange(next_, next_->next_in_call);
  const Transfer transfer = slot.transfer;
  if (slot.request.load(std::memory_order_relaxed) != requests_[place]) {
    slot.request = 0;
    remember_request(requests_[place], transfer);
  }
  return transfer;
}

}  // namespace laggard::mpi
