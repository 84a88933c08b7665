// Numbers the call paths that lead to MPI calls, without unwinding the stack. The recording thread
// only.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "address.h"
#include "hash.h"
#include "own_stack.h"
#include "paths/layout.h"
#include "recorder/library/warm_up.h"

namespace laggard::mpi {

class SiteTable {
 public:
  SiteTable(paths::PathFile& file, OwnStack& stack);

  // The site of the call that is being made, or kNoSite once the table is full. Calls on a
  // coroutine's stack are told apart only by their instruction, and their site's `sp` is zero.
  uint16_t find(const paths::Registers& caller, uint16_t previous);

  bool is_empty() const { return used_ == 0; }
  uint16_t size() const { return used_; }
  bool has_copied(uint16_t site) const { return links_[site].copied == Copied::kAll; }

  // Copies that site's return addresses, if they all lie on the own stack. Returns how many.
  std::optional<size_t> copy_callers(uint16_t site, std::span<paths::ReturnAddress> callers) const;

  // What a search for that caller reads first.
  [[gnu::always_inline]] void warm_up_search(const paths::Registers& caller) const {
    warm_up(&buckets_[bucket_of(caller.pc, caller.sp)], 1);
    warm_up(&site_of_pc_[hash(caller.pc, kBucketBits)], 1);
  }
  // Where a new site's copy of the stack will lie.
  [[gnu::always_inline]] void warm_up_next() const {
    const uint32_t copied = file_.stacks_copied.load(std::memory_order_relaxed);
    warm_up_pages(&file_.stacks[copied % paths::kStackCopies], paths::kFirstInstalmentBytes);
  }
  // The second reads what the first has asked for.
  [[gnu::always_inline]] void warm_up_near(uint16_t site) const {
    warm_up(&links_[site], 1);
    warm_up(&file_.sites[site], 3 * sizeof(paths::Site));
  }
  [[gnu::always_inline]] void warm_up_callers_near(uint16_t site) const {
    const uint32_t first = file_.sites[site].first_return_address % paths::kMaxReturnAddresses;
    warm_up(&file_.return_addresses[first], paths::kMaxFrames * sizeof(paths::ReturnAddress));
  }

  void count_calls(uint16_t site, uint32_t calls) {
    if (site == paths::kNoSite) return;
    paths::Site& known = file_.sites[site];
    known.calls = std::min<uint64_t>(known.calls + calls, UINT16_MAX);
    known.newest_at_last_call = used_ - 1;
  }

  // Whether other paths end in its instruction, and it has been told apart from them.
  bool is_one_of_several(uint16_t site) const {
    return site != paths::kNoSite && links_[site].has_alike &&
           file_.sites[site].return_addresses.load(std::memory_order_relaxed) > 0;
  }

  // One site for all paths that end in the same instruction, unless the agent names them apart.
  uint16_t first_alike(uint16_t site) const {
    if (site == paths::kNoSite) return site;
    const paths::Site& known = file_.sites[site];
    const uint64_t count = known.return_addresses.load(std::memory_order_acquire);
    if (const uint64_t end = known.first_return_address + count;
        count > 0 && end < paths::kMaxReturnAddresses) {
      const paths::ReturnAddress next = file_.return_addresses[end];
      if (next.pc == paths::kSharesMeter && next.words_above_sp < used_) [[unlikely]]
        return next.words_above_sp;
    }
    return links_[site].first_alike;
  }

  // Hands the agent a copy of the stack, if it lacks one for this site and there is room. Half of
  // the room is kept for sites that are known to matter. A site's first call has much else to do,
  // so if it `is_cold` it copies only the top of the stack, and the next copies all of it.
  void copy_stack(uint16_t site, const paths::Registers& caller, bool matters, bool is_cold) {
    if (site != paths::kNoSite && links_[site].copied != Copied::kAll) [[unlikely]]
      try_to_copy_stack(site, caller, matters, is_cold);
  }

 private:
  enum class Copied : uint8_t { kNothing, kTop, kAll };
  struct Links {
    uint16_t next_in_bucket;
    uint16_t first_alike;
    uint16_t last_successor;
    Copied copied;
    bool has_alike;
  };

  static constexpr int kBucketBits = 12;

  static uint32_t bucket_of(uint64_t pc, uint64_t sp) { return hash(pc ^ (sp << 20), kBucketBits); }
  bool matches(uint16_t site, uint64_t pc, uint64_t sp) const;
  uint16_t search(uint64_t pc, uint64_t sp);
  void try_to_copy_stack(uint16_t site, const paths::Registers& caller, bool matters, bool is_cold);

  paths::PathFile& file_;
  OwnStack& stack_;
  uint16_t used_ = 0;
  Links links_[paths::kMaxSites] = {};
  uint16_t buckets_[1 << kBucketBits];
  uint16_t site_of_pc_[1 << kBucketBits];  // A collision only makes two meters of one name.
};

}  // namespace laggard::mpi
