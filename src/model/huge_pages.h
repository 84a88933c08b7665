// A tile's values cover thousands of ordinary pages, more than a processor can remember the places
// of, and each pass over them would look all of them up again. Any thread.
#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <vector>

namespace laggard {

// Only advice, which a kernel may ignore.
template <typename Element>
void resize_on_huge_pages(std::vector<Element>& elements, size_t count) {
  constexpr size_t kHugePageBytes = size_t{2} << 20;
  const size_t bytes = count * sizeof(Element);
  if (count > elements.capacity() && bytes >= 2 * kHugePageBytes) {
    elements.reserve(count);
    char* const begin = reinterpret_cast<char*>(elements.data());
    const size_t before = -reinterpret_cast<uintptr_t>(begin) % kHugePageBytes;
    madvise(begin + before, (bytes - before) / kHugePageBytes * kHugePageBytes, MADV_HUGEPAGE);
  }
  elements.resize(count);
}

}  // namespace laggard
