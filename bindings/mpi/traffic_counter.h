// Counts the calls and bytes of each place in the path file's book, and lists its partners. It
// waits for no lock, allocates nothing and reads no clock. The recording thread only.
#pragma once

#include <bit>

#include "call_bytes.h"
#include "file_requests.h"
#include "lines_of_call.h"
#include "partner_finder.h"

namespace laggard::mpi {

// Set once another thread has made a request or freed a communicator. What the recording thread
// remembers of such handles may then be out of date.
extern constinit std::atomic<bool> has_shared_handles;

class TrafficCounter {
 public:
  explicit TrafficCounter(paths::TrafficBook& book) : book_(book), partners_(book) {}

  TypeSizes& type_sizes() { return type_sizes_; }
  PartnerFinder& partners() { return partners_; }

  // Counts one call. All that follows is said of its place.
  void count_call(paths::CallPlace place) {
    uint16_t& entry = sums_of_place_[home_of(place)];
    paths::CallSums* const guess = &book_.sums[entry % paths::TrafficBook::kSums];
    sums_ = entry != 0 && guess->place == place ? guess : search(place);
    add_repeats(1);
  }
  // For polls that repeat the last one by a shorter way.
  void add_repeats(uint64_t calls) { add_to(sums_->calls, calls); }
  // The last of those, which may have found something. `request` is its subject.
  void add_last_repeat(uint64_t subject, bool is_same_subject);
  // Calls with these numbers, a bit each, are about to go to MPI unseen, from any place.
  void lose_count_of(uint64_t calls) {
    book_.uncounted_calls.store(book_.uncounted_calls.load(kRelaxed) | calls, kRelaxed);
  }

  void add_bytes(int64_t bytes) {
    bytes >= 0 ? add_to(sums_->bytes, bytes) : mark(paths::CallSums::kLacksBytes);
  }
  void add_partner(Partner partner);
  // Call it before MPI, which may clear the handles.
  void add_partners_of(const Requests& requests);
  void note_request(uint32_t request, Partner partner) {
    partners_.note_request(request, partner);
    last_awaited_.sums = nullptr;
  }

  // Those of the last call, beside this object's first.
  void list_lines(LinesOfCall& lines) const {
    lines.add(sums_);
    lines.add(&sums_of_place_[home_of(sums_->place) % std::size(sums_of_place_)]);
    lines.add(&listed_[(sums_ - book_.sums) % std::size(listed_)]);
    lines.add(partners_.last_request());
  }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr int kPlaceBits = 14;
  static constexpr int kLinkBits = 13;
  // In an entry, beside the place in the book's list, so that zero is none.
  static constexpr uint16_t kIsUsed = 1 << 15;

  // The sites of one loop have numbers in a row, so their entries share a line.
  static uint32_t home_of(paths::CallPlace place) {
    if (place.site != paths::kNoSite) return 2 * place.site + (place.is_untold ? 1 : 0);
    return hash(std::bit_cast<uint64_t>(place), kPlaceBits);
  }
  static void add_to(std::atomic<uint64_t>& sum, uint64_t more) {
    sum.store(sum.load(kRelaxed) + more, kRelaxed);
  }
  void mark(uint32_t flags) { sums_->flags.store(sums_->flags.load(kRelaxed) | flags, kRelaxed); }
  // False if there is no room.
  bool link(uint32_t number, Partner partner);
  paths::CallSums* search(paths::CallPlace place);

  paths::TrafficBook& book_;
  paths::CallSums* sums_ = book_.placeless;
  // A loop that waits for one of many requests at a time gives the same list again and again.
  struct {
    const paths::CallSums* sums = nullptr;
    uintptr_t first = 0;
    int count = 0;
  } last_awaited_;
  TypeSizes type_sizes_;
  PartnerFinder partners_;
  // Some partners that a place has in the book. They spare the search, whose slots lie far apart.
  struct alignas(32) Listed {
    uint16_t number = UINT16_MAX;  // Of the place.
    uint16_t used = 0;
    Partner partners[7];
  };
  Listed listed_[128];
  uint16_t sums_of_place_[1 << kPlaceBits] = {};
  uint16_t links_[1 << kLinkBits] = {};
};

}  // namespace laggard::mpi
