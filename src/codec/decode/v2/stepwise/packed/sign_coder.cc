#include "codec/decode/v2/stepwise/packed/sign_coder.h"

#include "codec/decode/frozen/channel.h"

LAGGARD_PACKED_BEGIN
namespace {

// A lane's range stays below 2^31, so that it converts to a float as a signed number. Once it falls
// below 2^15, a word moves through.
constexpr int kWordBits = 16;
constexpr int kLeastRangeBits = 15;
constexpr int32_t kLeastRange = 1 << kLeastRangeBits;
constexpr int32_t kFirstRange = (kLeastRange - 1) << kWordBits;
constexpr int kLaneShift = kWordBits + 1;
constexpr size_t kPacks = kLanes / kPack;

// The range is cut in three: up, down, and the rest for zero.
struct Cuts {
  Ints up;
  Ints down;
};

Cuts cut(Ints range, const SignChances& chances, size_t i) {
  const Floats whole = to_floats(range);
  return {to_ints(whole * load(chances.up + i)), to_ints(whole * load(chances.down + i))};
}

}  // namespace

SignWriter::SignWriter() { std::ranges::fill(range_, kFirstRange); }

void SignWriter::write(const SignChances& chances, const float* numbers) {
  if (words_.size() < written_ + chances.count) words_.resize(2 * (written_ + chances.count));
  int32_t* next = &words_[written_];
  Words low[kPacks];
  Ints range[kPacks];
  std::memcpy(low, low_, sizeof low);
  std::memcpy(range, range_, sizeof range);
  for (size_t first = 0; first < chances.count; first += kLanes) {
#pragma GCC unroll 4
    for (size_t k = 0; k < kPacks; ++k) {
      const auto [up, down] = cut(range[k], chances, first + k * kPack);
      const Floats number = load(numbers + first + k * kPack);
      const Words start = low[k] + Words(number > 0 ? 0 : number < 0 ? up : up + down);
      const Ints width = number > 0 ? up : number < 0 ? down : range[k] - up - down;
      keep(width - kLeastRange,
           Ints(start >> kLeastRangeBits) | counting_from(k * kPack) << kLaneShift, next);
      low[k] = width < kLeastRange ? (start & (kLeastRange - 1)) << kWordBits : start;
      range[k] = width < kLeastRange ? width << kWordBits : width;
    }
  }
  std::memcpy(low_, low, sizeof low);
  std::memcpy(range_, range, sizeof range);
  written_ = next - words_.data();
}

// A reader is two words ahead: it takes a lane's third word where the writer finished its first.
// So this goes backwards, which is also the way of the carries.
std::string SignWriter::finish() const {
  std::vector<uint16_t> stream(2 * kLanes + written_);
  uint32_t first[kLanes];
  uint32_t second[kLanes];
  for (size_t lane = 0; lane < kLanes; ++lane) {
    first[lane] = low_[lane] >> kLeastRangeBits;
    second[lane] = low_[lane] << 1;
  }
  for (size_t i = written_; i-- > 0;) {
    const size_t lane = words_[i] >> kLaneShift;
    stream[2 * kLanes + i] = second[lane];
    second[lane] = first[lane];
    first[lane] = words_[i] % (1 << kLaneShift) + (first[lane] >> kWordBits);
  }
  std::ranges::copy(first, &stream[0]);
  std::ranges::copy(second, &stream[kLanes]);
  return {reinterpret_cast<const char*>(stream.data()), 2 * stream.size()};
}

SignReader::SignReader(std::string_view bytes, size_t most_count)
    : words_(bytes.size() / 2 + most_count), size_(bytes.size() / 2) {
  if (bytes.size() % 2 != 0 || size_ < taken_) malformed("the signs are cut short");
  std::memcpy(words_.data(), bytes.data(), bytes.size());
  for (size_t lane = 0; lane < kLanes; ++lane) {
    code_[lane] = uint32_t{words_[lane]} << kWordBits | words_[kLanes + lane];
    range_[lane] = kFirstRange;
  }
}

void SignReader::read(const SignChances& chances, float* signs) {
  const uint16_t* next = &words_[taken_];
  Words code[kPacks];
  Ints range[kPacks];
  std::memcpy(code, code_, sizeof code);
  std::memcpy(range, range_, sizeof range);
  for (size_t first = 0; first < chances.count; first += kLanes) {
#pragma GCC unroll 4
    for (size_t k = 0; k < kPacks; ++k) {
      const auto [up, down] = cut(range[k], chances, first + k * kPack);
      const auto point = Ints(code[k] >> 1);
      const Ints both = up + down;
      store(signs + first + k * kPack, point < up ? all(1) : point < both ? all(-1) : all(0));
      const Words rest = code[k] - (Words(point < up ? 0 : point < both ? up : both) << 1);
      const Ints width = point < up ? up : point < both ? down : range[k] - both;
      code[k] = (width < kLeastRange ? rest << kWordBits : rest) | take(width - kLeastRange, next);
      range[k] = width < kLeastRange ? width << kWordBits : width;
    }
  }
  std::memcpy(code_, code, sizeof code);
  std::memcpy(range_, range, sizeof range);
  taken_ = next - words_.data();
  if (taken_ > size_) malformed("the signs are cut short");
}

void SignReader::finish() const {
  if (taken_ != size_) malformed("bytes are left over");
}

LAGGARD_PACKED_END
