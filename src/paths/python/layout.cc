#include "paths/python/layout.h"

namespace laggard::paths::python {
namespace {

constexpr int kFirstWithTable = 13;

// In the order of Field, from each version's headers. With a table, they are places in that.
constexpr std::array<uint64_t, kFields> kOffsets[] = {
    {32, 8, 8, 176, 24, 24, 32, 104, 8, 104, 112, 40, 120, 0, 16, 32, 32, 48, 16},    // 3.8
    {32, 8, 8, 176, 24, 24, 32, 104, 8, 104, 112, 40, 120, 0, 16, 32, 32, 48, 16},    // 3.9
    {32, 8, 8, 176, 24, 24, 32, 96, 8, 104, 112, 40, 120, 0, 16, 32, 32, 48, 16},     // 3.10
    {40, 16, 8, 160, 56, 48, 32, 56, 8, 112, 128, 72, 136, 184, 16, 32, 32, 48, 16},  // 3.11
    {40, 72, 8, 144, 56, 8, 0, 56, 8, 112, 128, 68, 136, 192, 16, 32, 32, 40, 16},    // 3.12
    {5, 9, 21, 25, 23, 29, 30, 31, 45, 35, 37, 39, 38, 43, 65, 66, 68, 70, 69},       // 3.13
    {5, 9, 24, 28, 26, 32, 33, 34, 51, 40, 42, 44, 43, 48, 75, 76, 78, 80, 79},       // 3.14
    {5, 9, 24, 31, 26, 40, 41, 42, 59, 48, 50, 52, 51, 56, 87, 88, 90, 92, 91},       // 3.15
};
static_assert(std::size(kOffsets) == kNewestMinor - kOldestMinor + 1);

// Pairs of bytes: how far the instructions go on, and then the lines. From 3.10 on, the line
// changes before those instructions and not after them.
int line_from_pairs(int minor, std::string_view table, int64_t offset) {
  constexpr int8_t kNoLine = -128;
  int line = 0;
  for (; table.size() >= 2; table.remove_prefix(2)) {
    offset -= static_cast<uint8_t>(table[0]);
    const auto lines = static_cast<int8_t>(table[1]);
    if (minor >= 10 ? lines != kNoLine : offset >= 0) line += lines;
    if (offset < 0) break;
  }
  return line;
}

// Six bits a byte, the lowest first, and the sign in the lowest of all.
int signed_number(std::string_view bytes) {
  uint32_t number = 0;
  for (size_t i = 0; i < bytes.size() && i < 5; ++i) {
    number |= (bytes[i] & 63U) << (6 * i);
    if ((bytes[i] & 64) == 0) break;
  }
  const auto size = static_cast<int>(number >> 1);
  return (number & 1) != 0 ? -size : size;
}

// Only an entry's first byte has its top bit set. It holds the entry's form, and how many
// instructions of two bytes it covers. CPython's InternalDocs/code_objects.md has the forms.
int line_from_entries(std::string_view table, int64_t offset) {
  int64_t line = 0;
  for (size_t at = 0; at < table.size() && offset >= 0; ++at) {
    if ((table[at] & 128) == 0) continue;
    const int form = table[at] >> 3 & 15;
    if (form == 11 || form == 12) line += form - 10;
    if (form == 13 || form == 14) line += signed_number(table.substr(at + 1));
    offset -= int64_t{2} * ((table[at] & 7) + 1);
  }
  return offset < 0 ? static_cast<int>(line) : 0;
}

}  // namespace

std::optional<Layout> layout_of(int minor, const RuntimeStart& runtime) {
  if (minor < kOldestMinor || minor > kNewestMinor) return {};
  Layout layout{.minor = minor, .offsets = kOffsets[minor - kOldestMinor]};
  if (minor >= kFirstWithTable) {
    layout.is_free_threaded = runtime[2] != 0;
    for (uint64_t& offset : layout.offsets) offset = runtime[offset];
  }
  return layout;
}

int line_of(int minor, std::string_view line_table, int64_t offset) {
  return minor <= 10 ? line_from_pairs(minor, line_table, offset)
                     : line_from_entries(line_table, offset);
}

}  // namespace laggard::paths::python
