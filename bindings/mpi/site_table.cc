#include "site_table.h"

#include <algorithm>
#include <bit>

#include "address.h"
#include "hash.h"
#include "timing_code.h"

namespace laggard::mpi {

using paths::kNoSite;

namespace {

// Bounds the time of a call. Real codes had up to 48 paths with one instruction and depth.
constexpr int kLongestSearch = 96;
constexpr int kAddressBits = 48;  // Of a ReturnAddress.

// Not memcpy, which a sanitizer in the program would stop at the first guard zone.
// NOLINTNEXTLINE(readability-non-const-parameter)
void copy_words(const uint64_t* from, size_t count, uint64_t* to) {
#ifdef __x86_64__
  // It writes whole lines, and so need not fetch them first.
  asm volatile("rep movsq" : "+S"(from), "+D"(to), "+c"(count) : : "memory");
#else
  for (size_t word = 0; word < count; ++word) store_in_loop(to[word], from[word]);
#endif
}

}  // namespace

SiteTable::SiteTable(paths::PathFile& file, OwnStack& stack) : file_(file), stack_(stack) {
  std::ranges::fill(buckets_, kNoSite);
  std::ranges::fill(site_of_pc_, kNoSite);
}

LAGGARD_TIMES uint16_t SiteTable::find(const paths::Registers& caller, uint16_t previous) {
  const uint64_t sp = stack_.has_reached(caller.sp) ? caller.sp : 0;
  if (previous == kNoSite) return search(caller.pc, sp);
  uint16_t& guess = links_[previous].last_successor;
  if (guess == kNoSite || !matches(guess, caller.pc, sp)) guess = search(caller.pc, sp);
  return guess;
}

// The agent has written the return addresses. Whatever they say, this reads only the own stack.
LAGGARD_TIMES bool SiteTable::matches(uint16_t site, uint64_t pc, uint64_t sp) const {
  const paths::Site& known = file_.sites[site];
  if (known.pc != pc || known.sp != sp) return false;
  const uint64_t count = known.return_addresses.load(std::memory_order_acquire);
  const uint64_t first = known.first_return_address;
  if (count == 0 || sp == 0 || first + count > paths::kMaxReturnAddresses) return true;
  const auto* stack = pointer_at<const uint64_t>(sp);
  const uint64_t last_word = (stack_.end() - sp) / sizeof *stack - 1;
  uint64_t differences = 0;
#pragma GCC unroll 4
  for (const paths::ReturnAddress& expected : std::span(&file_.return_addresses[first], count)) {
    const uint64_t word = std::min<uint64_t>(expected.words_above_sp, last_word);
    differences |= stack[word] ^ std::bit_cast<uint64_t>(expected);
  }
  return differences << (64 - kAddressBits) == 0;
}

std::optional<size_t> SiteTable::copy_callers(uint16_t site,
                                              std::span<paths::ReturnAddress> callers) const {
  const paths::Site& known = file_.sites[site];
  const uint64_t count = known.return_addresses.load(std::memory_order_acquire);
  const uint64_t first = known.first_return_address;
  const uint64_t sp = known.sp;
  if (count > callers.size() || first + count > paths::kMaxReturnAddresses) return {};
  for (size_t frame = 0; frame < count; ++frame) {
    callers[frame] = file_.return_addresses[first + frame];
    if (!stack_.holds(sp + callers[frame].words_above_sp * sizeof(uint64_t))) return {};
  }
  return count;
}

LAGGARD_TIMES uint16_t SiteTable::search(uint64_t pc, uint64_t sp) {
  uint16_t& bucket = buckets_[bucket_of(pc, sp)];
  uint16_t& alike = site_of_pc_[hash(pc, kBucketBits)];
  warm_up(&alike, 1);
  int tries = 0;
  bool has_twin = false;
  for (uint16_t site = bucket; site != kNoSite; site = links_[site].next_in_bucket) {
    if (matches(site, pc, sp)) return site;
    has_twin |= file_.sites[site].pc == pc && file_.sites[site].sp == sp;
    if (++tries == kLongestSearch) return kNoSite;
  }

  if (used_ == paths::kMaxSites) return kNoSite;
  // A copy of the stack and a meter are likely to follow.
  warm_up_next();
  if (sp != 0)
    warm_up_pages(pointer_at<const char>(sp),
                  std::min<uint64_t>(stack_.end() - sp, paths::kFirstInstalmentBytes));
  warm_up_naming();
  const uint16_t site = used_++;
  file_.sites[site].pc = pc;
  file_.sites[site].sp = sp;
  if (alike == kNoSite || file_.sites[alike].pc != pc) alike = site;
  // The next call here may be its twin's, so only this one can tell the two apart.
  links_[site] = {.next_in_bucket = bucket,
                  .first_alike = alike,
                  .last_successor = kNoSite,
                  .copied = has_twin ? Copied::kTop : Copied::kNothing,
                  .has_alike = false};
  links_[site].has_alike = links_[alike].has_alike = alike != site;
  return bucket = site;
}

LAGGARD_TIMES void SiteTable::try_to_copy_stack(uint16_t site, const paths::Registers& caller,
                                                bool matters, bool is_cold) {
  const uint32_t copied = file_.stacks_copied.load(std::memory_order_relaxed);
  const uint32_t waiting = copied - file_.stacks_unwound.load(std::memory_order_acquire);
  if (waiting >= (matters ? paths::kStackCopies : paths::kStackCopies / 2)) return;
  const bool takes_top = is_cold && links_[site].copied == Copied::kNothing;
  links_[site].copied = Copied::kAll;
  if (!stack_.holds(caller.sp)) return;

  paths::StackCopy& copy = file_.stacks[copied % paths::kStackCopies];
  const uint64_t whole = std::min<uint64_t>(stack_.end() - caller.sp, paths::kStackCopyBytes);
  const uint64_t bytes =
      takes_top ? std::min<uint64_t>(whole, paths::kFirstInstalmentBytes) : whole;
  if (bytes < whole) links_[site].copied = Copied::kTop;
  copy.registers = caller;
  copy.site = site;
  copy.bytes = static_cast<uint32_t>(bytes);
  copy_words(pointer_at<const uint64_t>(caller.sp), bytes / sizeof(uint64_t), copy.stack);
  file_.stacks_copied.store(copied + 1, std::memory_order_release);
}

}  // namespace laggard::mpi
