#include "codec/decode/v2/stepwise/packed/side_coder.h"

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
constexpr size_t kPacks = kLanes / kShorts;

// The stream starts with two words for each of the first places. A small tile leaves out those that
// are padding in every pass.
size_t places_in_use(const Layout& layout) {
  return std::min(kLanes, (layout.ranks + kPasses - 1) / kPasses);
}
size_t lane_of(size_t place) { return place % 2 * (kLanes / 2) + place / 2; }

}  // namespace

SideWriter::SideWriter() {
  for (Ints& range : ranges_) range = kFirstRange + Ints{};
}

void SideWriter::write(const LineInHand& line, size_t first, size_t count) {
  if (words_.size() < written_ + count) words_.resize(2 * (written_ + count));
  int32_t* next = &words_[written_];
  for (const size_t end = first + count; first < end; first += kLanes) {
#pragma GCC unroll 8
    for (size_t k = 0; k < 2 * kPacks; ++k) {
      const size_t i = first + k % kPacks * kShorts;
      const int half = k / kPacks;
      const auto [far, up, down] = Cuts(Bounds(line.odds, i, half), to_floats(ranges_[k]));
      const Ints cell = widened(load(line.cell + i), half);
      const Ints hit = cell == 0, fell = cell == -1, rose = cell == 1;
      const Ints start = hit ? down : fell ? up : rose ? far : 0;
      const Ints width = (hit ? ranges_[k] : fell ? down : rose ? up : far) - start;
      const Words low = lows_[k] + Words(start);
      keep(width - kLeastRange,
           Ints(low >> kLeastRangeBits) | counting_from(k * kPack) << kLaneShift, next);
      lows_[k] = width < kLeastRange ? (low & (kLeastRange - 1)) << kWordBits : low;
      ranges_[k] = width < kLeastRange ? width << kWordBits : width;
    }
  }
  written_ = next - words_.data();
}

// A reader is two words ahead: it takes a lane's third word where the writer finished its first.
// So this goes backwards, which is also the way of the carries.
std::string SideWriter::finish(const Layout& layout) const {
  const size_t start = 2 * places_in_use(layout);
  std::vector<uint16_t> stream(start + written_);
  uint32_t first[kLanes];
  uint32_t second[kLanes];
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const uint32_t low = lows_[lane / kPack][lane % kPack];
    first[lane] = low >> kLeastRangeBits;
    second[lane] = low << 1;
  }
  for (size_t i = written_; i-- > 0;) {
    const size_t lane = words_[i] >> kLaneShift;
    stream[start + i] = second[lane];
    second[lane] = first[lane];
    first[lane] = words_[i] % (1 << kLaneShift) + (first[lane] >> kWordBits);
  }
  for (size_t place = 0; place < start / 2; ++place) {
    stream[2 * place] = first[lane_of(place)];
    stream[2 * place + 1] = second[lane_of(place)];
  }
  return {reinterpret_cast<const char*>(stream.data()), 2 * stream.size()};
}

SideReader::SideReader(std::string_view bytes, const Layout& layout)
    : words_(bytes.size() / 2 + layout.pass),
      size_(bytes.size() / 2),
      taken_(2 * places_in_use(layout)) {
  if (bytes.size() % 2 != 0 || size_ < taken_) malformed("the sides are cut short");
  std::memcpy(words_.data(), bytes.data(), bytes.size());
  for (Ints& range : ranges_) range = kFirstRange + Ints{};
  for (size_t place = 0; place < taken_ / 2; ++place) {
    const size_t lane = lane_of(place);
    codes_[lane / kPack][lane % kPack] =
        uint32_t{words_[2 * place]} << kWordBits | words_[2 * place + 1];
  }
}

void SideReader::read(const LineInHand& line, size_t first, size_t count) {
  const uint16_t* next = &words_[taken_];
  for (const size_t end = first + count; first < end; first += kLanes) {
    Ints cells[kPacks][2];
#pragma GCC unroll 8
    for (size_t k = 0; k < 2 * kPacks; ++k) {
      const int half = k / kPacks;
      const auto [far, up, down] =
          Cuts(Bounds(line.odds, first + k % kPacks * kShorts, half), to_floats(ranges_[k]));
      const auto point = Ints(codes_[k] >> 1);
      const Ints in_far = point < far, in_up = point < up, in_down = point < down;
      cells[k % kPacks][half] = in_down - (in_up + in_up + in_far);  // True is -1.
      const Ints start = in_far ? 0 : in_up ? far : in_down ? up : down;
      const Ints width = (in_far ? far : in_up ? up : in_down ? down : ranges_[k]) - start;
      const Ints lacking = width - kLeastRange;
      const Ints shift = (lacking >> 31) & kWordBits;
      codes_[k] = (codes_[k] - Words(start + start)) << Words(shift) | take(lacking, next);
      ranges_[k] = width << shift;
    }
#pragma GCC unroll 4
    for (size_t k = 0; k < kPacks; ++k) store(line.cell + first + k * kShorts, narrowed(cells[k]));
  }
  taken_ = next - words_.data();
  if (taken_ > size_) malformed("the sides are cut short");
}

void SideReader::finish() const {
  if (taken_ != size_) malformed("bytes are left over");
}

LAGGARD_PACKED_END
