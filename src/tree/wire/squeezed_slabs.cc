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
  explicit Guess(uint32_t round_rows) : round_(round_rows) {}

  uint64_t code_of(uint64_t value) {
    const auto difference = static_cast<int64_t>(value - round_[place_]);
    note(value);
    return static_cast<uint64_t>(difference) << 1 ^ static_cast<uint64_t>(difference >> 63);
  }

  uint64_t value_of(uint64_t code) {
    const uint64_t value = round_[place_] + (code >> 1 ^ -(code & 1));
    note(value);
    return value;
  }

 private:
  void note(uint64_t value) {
    round_[place_] = value;
    if (++place_ == round_.size()) {
      place_ = 0;
      is_first_round_ = false;
    }
    if (is_first_round_) round_[place_] = value;
  }

  std::vector<uint64_t> round_;
  size_t place_ = 0;
  bool is_first_round_ = true;
};

void squeeze_column(const Column& column, Guess& guess, std::string& squeezed) {
  std::array<int64_t, kSlabRows> values;  // NOLINT(*-member-init): filled as far as used.
  column.copy_to(std::span(values).first(column.rows));
  for (size_t first = 0; column.width > 0 && first < column.rows; first += kGroupRows) {
    Group codes{};
    for (size_t i = 0; i < std::min(kGroupRows, column.rows - first); ++i)
      codes[i] = guess.code_of(values[first + i]);
    put_group(squeezed, codes);
  }
  // It stays in step with the rows.
  for (size_t row = 0; column.width == 0 && row < column.rows; ++row) guess.code_of(0);
}

void unsqueeze_column(std::string_view& squeezed, Guess& guess, const Column& column, char* parts) {
  std::array<uint64_t, kSlabRows> values;  // NOLINT(*-member-init): filled as far as used.
  for (size_t first = 0; column.width > 0 && first < column.rows; first += kGroupRows) {
    const Group codes = take_group(squeezed);
    for (size_t i = 0; i < std::min(kGroupRows, column.rows - first); ++i)
      values[first + i] = guess.value_of(codes[i]);
  }
  for (size_t row = 0; column.width == 0 && row < column.rows; ++row) guess.code_of(0);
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
