#include "site_table.h"

#include <algorithm>

#include "address.h"
#include "hash.h"

namespace laggard::mpi {

using paths::kNoSite;

namespace {

// Bounds the time of a call. Real codes had up to 48 paths with one instruction and depth.
constexpr int kLongestSearch = 96;

}  // namespace

SiteTable::SiteTable(paths::PathFile& file, uint64_t stack_start, uint64_t stack_end)
    : file_(file), stack_start_(stack_start), stack_end_(stack_end) {
  std::ranges::fill(buckets_, kNoSite);
  std::ranges::fill(site_of_pc_, kNoSite);
}

uint16_t SiteTable::find(const paths::Registers& caller, uint16_t previous) {
  if (previous == kNoSite) return search(caller);
  uint16_t& guess = links_[previous].last_successor;
  if (guess == kNoSite || !matches(guess, caller)) guess = search(caller);
  return guess;
}

// The addresses that it reads were all on this stack when it had this depth before.
bool SiteTable::matches(uint16_t site, const paths::Registers& caller) const {
  const paths::Site& known = file_.sites[site];
  if (known.pc != caller.pc || known.sp != caller.sp) return false;
  const uint32_t count = known.return_addresses.load(std::memory_order_acquire);
  if (count == 0) return true;
  const paths::ReturnAddress* first = &file_.return_addresses[known.first_return_address];
  const auto* stack = pointer_at<const paths::ReturnAddress>(caller.sp);
  return std::all_of(first, first + count, [&](const paths::ReturnAddress& expected) {
    return stack[expected.words_above_sp].pc == expected.pc;
  });
}

uint16_t SiteTable::search(const paths::Registers& caller) {
  uint16_t& bucket = buckets_[hash(caller.pc ^ (caller.sp << 20), kBucketBits)];
  int tries = 0;
  for (uint16_t site = bucket; site != kNoSite; site = links_[site].next_in_bucket) {
    if (matches(site, caller)) return site;
    if (++tries == kLongestSearch) return kNoSite;
  }

  const auto site = static_cast<uint16_t>(file_.sites_used.load(std::memory_order_relaxed));
  if (site == paths::kMaxSites) return kNoSite;
  file_.sites[site].pc = caller.pc;
  file_.sites[site].sp = caller.sp;
  file_.sites_used.store(site + 1, std::memory_order_release);
  uint16_t& alike = site_of_pc_[hash(caller.pc, kBucketBits)];
  if (alike == kNoSite || file_.sites[alike].pc != caller.pc) alike = site;
  links_[site] = {
      .next_in_bucket = bucket, .first_alike = alike, .last_successor = kNoSite, .copied = false};
  return bucket = site;
}

void SiteTable::try_to_copy_stack(uint16_t site, const paths::Registers& caller, bool matters) {
  const uint32_t copied = file_.stacks_copied.load(std::memory_order_relaxed);
  const uint32_t waiting = copied - file_.stacks_unwound.load(std::memory_order_acquire);
  if (waiting >= (matters ? paths::kStackCopies : paths::kStackCopies / 2)) return;
  links_[site].copied = true;
  // A coroutine has a stack of its own, whose end is not known.
  if (caller.sp < stack_start_ || caller.sp >= stack_end_) return;

  paths::StackCopy& copy = file_.stacks[copied % paths::kStackCopies];
  const uint64_t bytes = std::min<uint64_t>(stack_end_ - caller.sp, paths::kStackCopyBytes);
  copy.registers = caller;
  copy.site = site;
  copy.bytes = static_cast<uint32_t>(bytes);
  // Not memcpy, which a sanitizer in the program would stop at the first guard zone.
  const auto* stack = pointer_at<const volatile uint64_t>(caller.sp);
  for (uint64_t word = 0; word < bytes / sizeof *stack; ++word) copy.stack[word] = stack[word];
  file_.stacks_copied.store(copied + 1, std::memory_order_release);
}

}  // namespace laggard::mpi
