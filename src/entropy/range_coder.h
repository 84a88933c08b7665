// An adaptive binary range coder. It works in integers alone, so every machine reads the same bits.
// One coder belongs to one thread.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "entropy/bit_models.h"
#include "model/error.h"

namespace laggard {

class RangeEncoder {
 public:
  void encode(BitModel& model, bool bit) {
    const uint32_t split = (range_ >> 16) * model.chance();
    low_ += bit ? split : 0;
    range_ = bit ? range_ - split : split;
    model.update(bit);
    normalize();
  }

  // For a caller with its own model: `chance` is that of a zero, from 1 to 65,535.
  void encode(uint32_t chance, bool bit) {
    const auto split = static_cast<uint32_t>(uint64_t{range_} * chance >> 16);
    low_ += bit ? split : 0;
    range_ = bit ? range_ - split : split;
    normalize();
  }

  // The low `count` bits of `value`, up to 64, as they are.
  void encode_bits(uint64_t value, int count) {
    while (count > 0) {
      const int part = std::min(count, 16);
      count -= part;
      range_ >>= part;
      low_ += ((value >> count) & ((1U << part) - 1)) * range_;
      normalize();
    }
  }

  std::string finish() && {
    for (int i = 0; i < 4; ++i) shift_out();
    return std::move(bytes_);
  }

 private:
  void normalize() {
    for (; range_ < (1U << 24); range_ <<= 8) shift_out();
  }

  void shift_out() {
    if (low_ >> 32) {  // A carry runs back through the bytes already written.
      for (size_t i = bytes_.size(); i > 0 && ++bytes_[i - 1] == 0;) --i;
    }
    bytes_.push_back(static_cast<char>(low_ >> 24));
    low_ = (low_ & 0xFF'FFFF) << 8;
  }

  uint64_t low_ = 0;
  uint32_t range_ = 0xFFFF'FFFF;
  std::string bytes_;
};

// Throws Error rather than read past the end. Other damage gives wrong bits, never a fault.
class RangeDecoder {
 public:
  explicit RangeDecoder(std::string_view bytes)
      : next_(bytes.data()), end_(bytes.data() + bytes.size()) {
    for (int i = 0; i < 4; ++i) shift_in();
  }

  bool decode(BitModel& model) {
    const uint32_t split = (range_ >> 16) * model.chance();
    const bool bit = code_ >= split;
    code_ -= bit ? split : 0;
    range_ = bit ? range_ - split : split;
    model.update(bit);
    normalize();
    return bit;
  }

  bool decode(uint32_t chance) {
    const auto split = static_cast<uint32_t>(uint64_t{range_} * chance >> 16);
    const bool bit = code_ >= split;
    code_ -= bit ? split : 0;
    range_ = bit ? range_ - split : split;
    normalize();
    return bit;
  }

  uint64_t decode_bits(int count) {
    uint64_t value = 0;
    while (count > 0) {
      const int part = std::min(count, 16);
      count -= part;
      range_ >>= part;
      const uint32_t bits = std::min(code_ / range_, (1U << part) - 1);
      code_ -= bits * range_;
      value = value << part | bits;
      normalize();
    }
    return value;
  }

  // True once everything that the encoder wrote has been read.
  bool finished() const { return next_ == end_; }

 private:
  void normalize() {
    for (; range_ < (1U << 24); range_ <<= 8) shift_in();
  }

  void shift_in() {
    if (next_ == end_) [[unlikely]]
      cut_short();
    code_ = code_ << 8 | static_cast<uint8_t>(*next_++);
  }

  [[noreturn, gnu::noinline]] static void cut_short() { throw Error("coded bytes are cut short"); }

  const char* next_;
  const char* end_;
  uint32_t code_ = 0;
  uint32_t range_ = 0xFFFF'FFFF;
};

}  // namespace laggard
