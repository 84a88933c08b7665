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

#include "entropy/gamma_code.h"
#include "entropy/range_coder.h"
#include "model/error.h"

namespace laggard::codec {

// An adaptive code for a number from zero, and for its sign.
struct NumberModel {
  GammaModel<Flag, 24, 1> size;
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

  // The same as bit(flag_at(i), i == wanted) for each i from `first`, until one is set or i is
  // `end`. Returns that i.
  template <typename FlagAt>
  size_t first_set(size_t first, size_t end, size_t wanted, FlagAt flag_at) {
    const auto scan = [&](auto code) {
      for (size_t i = first; i < end; ++i) {
        Flag& flag = flag_at(i);
        if (code(flag.chance(), i)) [[unlikely]]
          return flag.update(true), i;
        flag.update(false);
      }
      return end;
    };
    if (!decoder_) {
      return scan([&](uint32_t chance, size_t i) {
        return encoder_.encode(chance, i == wanted), i == wanted;
      });
    }
    RangeDecoder decoder = *decoder_;  // A copy can stay in registers.
    const size_t set = scan([&](uint32_t chance, size_t) { return decoder.decode(chance); });
    *decoder_ = decoder;
    return set;
  }

  uint64_t bits(uint64_t value, int count) {
    if (decoder_) return decoder_->decode_bits(count);
    encoder_.encode_bits(value, count);
    return value & ((uint64_t{1} << count) - 1);
  }

  // From 0 to `limit`, which is below 2^62.
  uint64_t number(NumberModel& model, uint64_t value, uint64_t limit) {
    const uint64_t result = code_number(*this, model.size, value + 1) - 1;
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
