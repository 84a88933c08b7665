// A tile's values cover thousands of ordinary pages, more than a processor can remember the places
// of, and each pass over them would look all of them up again. Any thread.
#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <vector>

namespace laggard {

// Before they are first touched. Only advice, which a kernel may ignore.
inline void ask_for_huge_pages(void* begin, size_t bytes) {
  constexpr size_t kHugePageBytes = size_t{2} << 20;
  if (bytes < 2 * kHugePageBytes) return;
  const size_t before = -reinterpret_cast<uintptr_t>(begin) % kHugePageBytes;
  madvise(static_cast<char*>(begin) + before, (bytes - before) / kHugePageBytes * kHugePageBytes,
          MADV_HUGEPAGE);
}

template <typename Element>
void resize_on_huge_pages(std::vector<Element>& elements, size_t count) {
  if (count > elements.capacity()) {
    elements.reserve(count);
    ask_for_huge_pages(elements.data(), count * sizeof(Element));
  }
  elements.resize(count);
}

}  // namespace laggard
