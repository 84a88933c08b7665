// A range coder that either writes or reads, so that each part of the format is spelled out once:
// every call takes the value to write, which a reader ignores, and returns the value in the stream.
// One channel belongs to one thread.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "entropy/range_coder.h"
#include "model/error.h"

namespace laggard::codec {

// The chance that a flag is clear: the share of those so far, and later of the last few hundred.
class Flag {
 public:
  uint32_t chance() const { return std::clamp<uint32_t>(clear_ >> 8, 32, 65'504); }

  void update(bool set) {
    const int64_t target = set ? 0 : 1 << 24;
    clear_ += static_cast<int32_t>((target - clear_) * kRates[seen_] >> 16);
    seen_ += seen_ < kRates.size() - 1;
  }

 private:
  static constexpr auto kRates = [] {
    std::array<uint16_t, 255> rates{};
    for (size_t seen = 0; seen < rates.size(); ++seen) rates[seen] = 65'536 / (seen + 2);
    return rates;
  }();
  int32_t clear_ = 1 << 23;
  uint32_t seen_ = 0;
};

// An adaptive Elias gamma code.
struct NumberModel {
  std::array<Flag, 24> longer;
  std::array<Flag, 24> second_bit;
  Flag negative;
};

[[noreturn]] inline void malformed(std::string_view what) {
  throw Error("a block's coded values are malformed: {}", what);
}

class Channel {
 public:
  Channel() = default;
  explicit Channel(std::string_view bytes) : decoder_(bytes) {}

  bool writing() const { return !decoder_; }

  // `chance` is that of false, in 65,536ths.
  bool bit(uint32_t chance, bool value) {
    if (decoder_) return decoder_->decode(chance);
    encoder_.encode(chance, value);
    return value;
  }

  bool bit(Flag& flag, bool value) {
    value = bit(flag.chance(), value);
    flag.update(value);
    return value;
  }

  uint64_t raw(uint64_t value, int bits) {
    if (decoder_) return decoder_->decode_bits(bits);
    encoder_.encode_bits(value, bits);
    return value & ((uint64_t{1} << bits) - 1);
  }

  // From 0 to `limit`, which is below 2^62.
  uint64_t number(NumberModel& model, uint64_t value, uint64_t limit) {
    const uint64_t shifted = value + 1;
    const int wanted = std::bit_width(shifted) - 1;
    int bits = 0;
    while (bits < 62 && bit(model.longer[std::min(bits, 23)], bits < wanted)) ++bits;
    if (bits == 0) return 0;
    const uint64_t top = 2 + bit(model.second_bit[std::min(bits, 23)], shifted >> (bits - 1) & 1);
    const uint64_t result = (top << (bits - 1) | raw(shifted, bits - 1)) - 1;
    if (result > limit) malformed("a number is out of range");
    return result;
  }

  int64_t signed_number(NumberModel& model, int64_t value, int64_t limit) {
    const auto size = static_cast<int64_t>(number(model, std::abs(value), limit));
    return size != 0 && bit(model.negative, value < 0) ? -size : size;
  }

  std::string finish_writing() && { return std::move(encoder_).finish(); }
  void finish_reading() const {
    if (decoder_ && !decoder_->finished()) malformed("bytes are left over");
  }

 private:
  RangeEncoder encoder_;
  std::optional<RangeDecoder> decoder_;
};

}  // namespace laggard::codec
