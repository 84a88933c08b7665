// Turns the ranks and communicators in a call's arguments into ranks of the trace, and remembers
// whom each request is for. When a table is full, the answer is that the partner is unknown. The
// recording thread only.
#pragma once

#include "call_shape.h"
#include "hash.h"
#include "mpi_facts.h"

namespace laggard::mpi {

using paths::Partner;

// A table of fixed size from which nothing is removed. Zero is no key.
template <typename Value, int kBits>
class FixedMap {
 public:
  // A new key has the default value. Null if there is no room for it.
  Value* entry(uint32_t key, bool may_add = true) {
    constexpr uint32_t kLongestSearch = 16;
    for (uint32_t step = 0; key != 0 && step < kLongestSearch; ++step) {
      Slot& slot = slots_[(hash(key, kBits) + step) % std::size(slots_)];
      if (slot.key == 0 && may_add) slot.key = key;
      if (slot.key == key) return &slot.value;
      if (slot.key == 0) break;
    }
    return nullptr;
  }

 private:
  struct Slot {
    uint32_t key = 0;
    Value value{};
  };
  Slot slots_[1 << kBits];
};

class PartnerFinder {
 public:
  explicit PartnerFinder(paths::TrafficBook& book) : book_(book) {}

  void set_null(uint32_t request) { null_request_ = request; }

  // Of a call that MPI has accepted.
  Partner of_call(const CallShape& shape, const Given& given);
  // Before it is freed, since the next may have its handle.
  void forget_communicator(Word communicator);

  // MPI hands the same few handles out again and again, so an entry is simply replaced.
  void note_request(uint32_t request, Partner partner) {
    if (Partner* known = requests_.entry(request)) *(last_request_ = known) = partner;
  }
  Partner of_request(uint32_t request) {
    if (request == 0 || request == null_request_) return {Partner::kNobody};
    const Partner* known = requests_.entry(request, /*may_add=*/false);
    return known != nullptr ? *known : Partner{};
  }
  // The place of the one that was noted last.
  const void* last_request() const { return last_request_; }

 private:
  // Its members' keys in `ranks_` lie above `first_key`, and are never used for another.
  struct Communicator {
    Word handle = 0;
    uint32_t first_key = 0;
    int size = 0;  // Zero if its members cannot be told.
    Partner members{};
  };

  void learn_world();
  const Communicator& learn(Word handle);
  Partner team_of(const Communicator& communicator);
  int rank_of(const Communicator& communicator, int member);

  paths::TrafficBook& book_;
  // Zero unless the trace's ranks are the world's, and negative until the recorder has its rank.
  int world_size_ = -1;
  uint32_t null_request_ = 0;
  Partner* last_request_ = nullptr;
  uint32_t next_key_ = 0;
  uint32_t oldest_ = 0;
  Communicator communicators_[32];
  FixedMap<Partner, 13> requests_;
  FixedMap<int, 12> ranks_;  // Each has one more than the rank, and zero until it is looked up.
};

}  // namespace laggard::mpi
