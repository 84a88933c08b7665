// The form that travels between aggregators: little-endian fields, copied as they are. Lists are
// most of it, so each has only as many bytes for a rank and a value as its largest need.
#include <bit>
#include <cstring>

#include "model/error.h"
#include "summary/summary.h"

namespace laggard {
namespace {

class Packer {
 public:
  template <typename Field>
  void put(const Field& field) {
    bytes.append(reinterpret_cast<const char*>(&field), sizeof field);
  }

  void put(const Tallies& tallies) {
    for (size_t plane = 0; plane < tallies.planes(); ++plane) {
      for (size_t column = 0; column <= tallies.regions(); ++column) {
        const Tally& tally = tallies.at(plane, column);
        put(tally.sum_ns);
        put_list(tally.slowest());
      }
    }
  }

  void put_list(std::span<const RankValue> list) {
    uint64_t ranks = 0, values = 0;
    for (const RankValue& entry : list) {
      ranks |= entry.rank;
      values |= entry.ns;
    }
    const size_t rank_bytes = (std::bit_width(ranks) + 7) / 8;
    const size_t value_bytes = (std::bit_width(values) + 7) / 8;
    // Each field is copied whole, and the next overwrites its zeros.
    char packed[3 + kSlowest * sizeof(RankValue)];
    char* end = packed;
    for (const size_t count : {list.size(), rank_bytes, value_bytes})
      *end++ = static_cast<char>(count);
    for (const RankValue& entry : list) {
      std::memcpy(end, &entry.rank, sizeof entry.rank);
      std::memcpy(end + rank_bytes, &entry.ns, sizeof entry.ns);
      end += rank_bytes + value_bytes;
    }
    bytes.append(packed, end);
  }

  std::string bytes;
};

class Unpacker {
 public:
  Unpacker(const BlockShape& shape, std::string_view bytes) : shape_(shape), rest_(bytes) {}

  Tallies tallies(size_t planes) {
    Tallies tallies(planes, shape_.regions.size());
    for (size_t plane = 0; plane < planes; ++plane) {
      for (size_t column = 0; column <= tallies.regions(); ++column) {
        Tally& tally = tallies.at(plane, column);
        tally.sum_ns = take<__int128>(__int128{kMaxTallyNs} * kMaxRanks);
        tally.listed = take<uint8_t>(kSlowest);
        const size_t rank_bytes = take<uint8_t>(sizeof(uint32_t));
        const size_t value_bytes = take<uint8_t>(sizeof(int64_t));
        for (uint32_t i = 0; i < tally.listed; ++i) {
          tally.entries[i] = {rank(rank_bytes), value(value_bytes)};
        }
      }
    }
    return tallies;
  }

  bool flag() { return take<uint8_t>(1) != 0; }

  std::vector<Stall> stalls() {
    std::vector<Stall> stalls;
    while (!rest_.empty()) {
      const Stall stall = {take<uint64_t>(UINT64_MAX),
                           rank(),
                           take<uint32_t>(kMaxRegions),
                           value(),
                           value(),
                           value()};
      if (stall.region >= shape_.regions.size()) throw Error("a stall is in no region");
      stalls.push_back(stall);
    }
    return stalls;
  }

 private:
  template <typename Field>
  Field take(Field most, size_t bytes = sizeof(Field)) {
    if (rest_.size() < bytes) throw Error("a packed summary is cut short");
    Field field = 0;
    if (rest_.size() < sizeof field) {
      std::memcpy(&field, rest_.data(), bytes);
    } else {  // A copy of a fixed size is several times as fast.
      std::memcpy(&field, rest_.data(), sizeof field);
      if (bytes < sizeof field) field &= (Field{1} << 8 * bytes) - 1;
    }
    rest_.remove_prefix(bytes);
    if (field < Field{0} || field > most) throw Error("a packed summary has a field out of range");
    return field;
  }

  uint32_t rank(size_t bytes = sizeof(uint32_t)) {
    return take<uint32_t>(shape_.tiling.ranks - 1, bytes);
  }
  int64_t value(size_t bytes = sizeof(int64_t)) { return take<int64_t>(kMaxTallyNs, bytes); }

  const BlockShape& shape_;
  std::string_view rest_;
};

}  // namespace

std::string pack_summary(const Summary& summary) {
  Packer packer;
  packer.put(summary.windows);
  packer.put(static_cast<uint8_t>(summary.steps.planes() > 0));
  packer.put(summary.steps);
  packer.put(uint8_t{summary.stalls_dropped});
  for (const Stall& stall : summary.stalls) packer.put(stall);
  return std::move(packer.bytes);
}

Summary unpack_summary(const BlockShape& shape, std::string_view bytes) {
  Unpacker unpacker(shape, bytes);
  Summary summary;
  summary.windows = unpacker.tallies(shape.windows.size());
  if (unpacker.flag()) summary.steps = unpacker.tallies(shape.saved_steps());
  summary.stalls_dropped = unpacker.flag();
  summary.stalls = unpacker.stalls();
  summary.most_stalls = stall_limit(shape);
  return summary;
}

}  // namespace laggard
