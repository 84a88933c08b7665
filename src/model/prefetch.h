// Starts to bring memory that will soon be used into the cache. Callable from any thread.
#pragma once

#include <cstddef>
#include <span>

namespace laggard {

template <typename Element>
void prefetch(std::span<Element> memory) {
  constexpr size_t kCacheLine = 64;
  const auto bytes = std::as_bytes(memory);
  for (size_t i = 0; i < bytes.size(); i += kCacheLine) __builtin_prefetch(&bytes[i]);
  asm volatile(
      "");  // Or g++ finds that a function of prefetches does nothing, and drops its calls.
}

}  // namespace laggard
