#include "tree/wire/squeezed_slabs.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <vector>

#include "model/error.h"
#include "net/node.h"
#include "tree/wire/slab.h"

namespace laggard::tree {
namespace {

// Fewer follow the noise more closely, but each group takes a byte. So many fill whole words.
constexpr size_t kGroupRows = 32;
// More than a tile has.
constexpr uint32_t kMostRoundRows = 8192;

using Group = std::array<uint64_t, kGroupRows>;
using Bits = unsigned __int128;

template <typename Number>
void put(std::string& bytes, Number number) {
  bytes.append(reinterpret_cast<const char*>(&number), sizeof number);
}

std::string_view take_bytes(std::string_view& bytes, size_t count) {
  if (count > bytes.size()) throw Error("squeezed slabs are cut short");
  const std::string_view taken = bytes.substr(0, count);
  bytes.remove_prefix(count);
  return taken;
}

template <typename Number>
Number take(std::string_view& bytes) {
  Number number;
  std::memcpy(&number, take_bytes(bytes, sizeof number).data(), sizeof number);
  return number;
}

void put_group(std::string& bytes, const Group& group) {
  uint64_t all = 0;
  for (const uint64_t value : group) all |= value;
  const auto bits = static_cast<uint8_t>(std::bit_width(all));
  std::array<uint32_t, 2 * kGroupRows> words;  // NOLINT(*-member-init): filled as far as used.
  Bits held = 0;
  for (size_t count = 0, filled = 0; const uint64_t value : group) {
    held |= Bits{value} << count;
    for (count += bits; count >= 32; count -= 32, held >>= 32)
      words[filled++] = static_cast<uint32_t>(held);
  }
  put(bytes, bits);
  bytes.append(reinterpret_cast<const char*>(words.data()), bits * sizeof(uint32_t));
}

Group take_group(std::string_view& bytes) {
  const auto bits = take<uint8_t>(bytes);
  if (bits > 64) throw Error("squeezed slabs have too wide a value");
  const auto mask = static_cast<uint64_t>((Bits{1} << bits) - 1);
  Group group{};
  Bits held = 0;
  for (size_t count = 0; uint64_t & value : group) {
    for (; count < bits; count += 32) held |= Bits{take<uint32_t>(bytes)} << count;
    value = static_cast<uint64_t>(held) & mask;
    held >>= bits;
    count -= bits;
  }
  return group;
}

// What one column's next value is compared with.
class Guess {
 public:
  explicit Guess(uint32_t round_rows) : round_rows_(round_rows), last_(std::bit_ceil(round_rows)) {}

  uint64_t next() { return at(rows_ - (rows_ < round_rows_ ? 1 : round_rows_)); }
  void note(uint64_t value) { at(rows_++) = value; }

 private:
  uint64_t& at(size_t row) { return last_[row & (last_.size() - 1)]; }

  size_t round_rows_;
  std::vector<uint64_t> last_;
  size_t rows_ = 0;
};

void squeeze_column(const Column& column, Guess& guess, std::string& squeezed) {
  for (uint32_t first = 0; first < column.rows; first += kGroupRows) {
    std::array<int64_t, kGroupRows> room{};
    const auto values = std::span(room).first(std::min<size_t>(kGroupRows, column.rows - first));
    column.copy_to(values, first);
    Group codes{};
    for (size_t i = 0; i < values.size(); guess.note(values[i++])) {
      const auto difference = static_cast<int64_t>(values[i] - guess.next());
      codes[i] = static_cast<uint64_t>(difference) << 1 ^ static_cast<uint64_t>(difference >> 63);
    }
    put_group(squeezed, codes);
  }
}

void unsqueeze_column(std::string_view& squeezed, Guess& guess, const Column& column, char* parts) {
  std::array<uint64_t, kSlabRows> values;  // NOLINT(*-member-init): filled as far as used.
  Group codes{};
  for (size_t row = 0; row < column.rows; guess.note(values[row++])) {
    if (row % kGroupRows == 0) codes = take_group(squeezed);
    const uint64_t code = codes[row % kGroupRows];
    values[row] = guess.next() + (code >> 1 ^ -(code & 1));
  }
  write_column(std::span(values).first(column.rows), column.width, parts);
}

}  // namespace

std::string squeeze_slabs(std::string_view slabs, uint32_t round_rows) {
  round_rows = std::clamp(round_rows, 1U, kMostRoundRows);
  std::string squeezed;
  squeezed.reserve(slabs.size());
  put<uint32_t>(squeezed, slabs.size());
  put(squeezed, round_rows);
  std::vector<Guess> guesses;
  while (!slabs.empty()) {
    const char* const begin = slabs.data();
    const Slab slab = Slab::take(slabs).value();
    const std::string_view head(begin, slab.column(0).parts);
    put<uint16_t>(squeezed, head.size());
    squeezed += head;
    for (size_t index = 0; index < slab.columns(); ++index) {
      if (index == guesses.size()) guesses.emplace_back(round_rows);
      squeeze_column(slab.column(index), guesses[index], squeezed);
    }
  }
  return squeezed;
}

std::string unsqueeze_slabs(std::string_view squeezed) try {
  const auto bytes = take<uint32_t>(squeezed);
  const auto round_rows = take<uint32_t>(squeezed);
  if (bytes > net::kMaxMessageBytes || round_rows == 0 || round_rows > kMostRoundRows) return {};
  std::string slabs(bytes, '\0');
  std::vector<Guess> guesses;
  for (std::string_view rest = slabs; !rest.empty();) {
    const auto place_of = [&](const char* part) { return slabs.data() + (part - slabs.data()); };
    take_bytes(squeezed, take<uint16_t>(squeezed)).copy(place_of(rest.data()), rest.size());
    const std::optional<Slab> slab = Slab::take(rest);
    if (!slab) return {};
    for (size_t index = 0; index < slab->columns(); ++index) {
      if (index == guesses.size()) guesses.emplace_back(round_rows);
      const Column column = slab->column(index);
      unsqueeze_column(squeezed, guesses[index], column, place_of(column.parts));
    }
  }
  return slabs;
} catch (const Error&) {
  return {};
}

}  // namespace laggard::tree
