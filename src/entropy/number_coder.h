// Codes numbers on top of the range coder. A model is written once, against a `Coder`: each call
// takes the value, which the reader ignores, and returns it. One coder belongs to one thread.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "entropy/gamma_code.h"
#include "entropy/range_coder.h"
#include "model/error.h"

namespace laggard {

inline void require_sound(bool sound) {
  if (!sound) [[unlikely]] {
    throw Error("a block's summary is malformed");
  }
}

inline uint64_t low_bits(uint64_t value, int count) { return value & ((uint64_t{1} << count) - 1); }

// Four bits in five are the noise at the low end of exact times. They go into a plain stream of
// their own, lowest bit first, which reads far quicker than the range coder. At most 63 at a time.
class Writer {
 public:
  static constexpr bool kWrites = true;

  bool bit(BitModel& model, bool value) {
    modelled_.encode(model, value);
    return value;
  }

  uint64_t bits(uint64_t value, int count) {
    pending_ |= static_cast<unsigned __int128>(low_bits(value, count)) << pending_bits_;
    pending_bits_ += count;
    if (pending_bits_ >= 64) {
      plain_.append(reinterpret_cast<const char*>(&pending_), 8);
      pending_ >>= 64;
      pending_bits_ -= 64;
    }
    return low_bits(value, count);
  }

  // The size of the plain stream in four bytes, that stream, and the range coder's.
  std::string finish() && {
    plain_.append(reinterpret_cast<const char*>(&pending_), (pending_bits_ + 7) / 8);
    const auto size = static_cast<uint32_t>(plain_.size());
    plain_.insert(0, reinterpret_cast<const char*>(&size), sizeof size);
    return plain_ + std::move(modelled_).finish();
  }

 private:
  RangeEncoder modelled_;
  std::string plain_;
  unsigned __int128 pending_ = 0;
  int pending_bits_ = 0;
};

class Reader {
 public:
  static constexpr bool kWrites = false;

  explicit Reader(std::string_view bytes)
      : plain_bytes_(plain_size(bytes)),
        plain_(bytes.substr(4, plain_bytes_)),
        modelled_(bytes.substr(4 + plain_bytes_)) {
    plain_.append(sizeof(__int128), '\0');  // So that every read can take a whole word.
  }

  bool bit(BitModel& model, bool /*value*/) { return modelled_.decode(model); }

  uint64_t bits(uint64_t /*value*/, int count) {
    unsigned __int128 word = 0;
    std::memcpy(&word, plain_.data() + position_ / 8, sizeof word);
    word >>= position_ % 8;
    position_ += count;
    require_sound(position_ <= plain_bytes_ * 8);
    return low_bits(static_cast<uint64_t>(word), count);
  }

  bool finished() const { return (position_ + 7) / 8 == plain_bytes_ && modelled_.finished(); }

 private:
  static size_t plain_size(std::string_view bytes) {
    uint32_t size = 0;
    require_sound(bytes.size() >= sizeof size);
    std::memcpy(&size, bytes.data(), sizeof size);
    require_sound(size <= bytes.size() - sizeof size);
    return size;
  }

  size_t plain_bytes_;
  std::string plain_;
  RangeDecoder modelled_;
  size_t position_ = 0;  // In bits.
};

using NumberModel = GammaModel<BitModel, 12, 0>;

// The usual size of some numbers: a running mean of their widths, which no outlier can upset.
class Scale {
 public:
  Scale() = default;
  explicit Scale(uint64_t guess) : mean_(width_of(guess) * kOne) {}

  int mean() const { return mean_; }
  // How many low bits of such a number are as good as random.
  int shift() const { return std::max(mean_ / kOne - 1, 0); }

  void update(uint64_t size) {
    seen_ = std::min(seen_ + 1, 32);
    mean_ += (width_of(size) * kOne - mean_) >> (width_of(seen_) - 1);
  }

 private:
  static constexpr int kOne = 256;
  int mean_ = 0;
  int seen_ = 0;
};

struct SignedModel {
  NumberModel size;
  BitModel negative;
};

// These take differences modulo 2^64, so that no input can overflow.
inline uint64_t size_of(uint64_t difference) { return difference >> 63 ? -difference : difference; }

template <typename Coder>
[[gnu::always_inline]] inline uint64_t code_difference(Coder& coder, SignedModel& model,
                                                       uint64_t difference, int shift = 0) {
  const uint64_t size = code_number(coder, model.size, size_of(difference), shift);
  return size != 0 && coder.bit(model.negative, difference >> 63) ? -size : size;
}

}  // namespace laggard
