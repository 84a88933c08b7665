// The form that travels between aggregators: fixed-width little-endian fields, copied as they are.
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
        put(tally.listed);
        for (const RankValue& entry : tally.slowest()) {
          put(entry.rank);
          put(entry.ns);
        }
      }
    }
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
        tally.listed = take<uint32_t>(kSlowest);
        for (uint32_t i = 0; i < tally.listed; ++i) tally.entries[i] = {rank(), value()};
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
  Field take(Field most) {
    if (rest_.size() < sizeof(Field)) throw Error("a packed summary is cut short");
    Field field;
    std::memcpy(&field, rest_.data(), sizeof field);
    rest_.remove_prefix(sizeof field);
    if (field < Field{0} || field > most) throw Error("a packed summary has a field out of range");
    return field;
  }

  uint32_t rank() { return take<uint32_t>(shape_.tiling.ranks - 1); }
  int64_t value() { return take<int64_t>(kMaxTallyNs); }

  const BlockShape& shape_;
  std::string_view rest_;
};

}  // namespace

std::string pack_summary(const Summary& summary) {
  Packer packer;
  packer.put(summary.windows);
  packer.put(summary.steps);
  packer.put(uint8_t{summary.stalls_dropped});
  for (const Stall& stall : summary.stalls) packer.put(stall);
  return std::move(packer.bytes);
}

Summary unpack_summary(const BlockShape& shape, std::string_view bytes) {
  Unpacker unpacker(shape, bytes);
  Summary summary;
  summary.windows = unpacker.tallies(shape.windows.size());
  if (shape.widened() && shape.step_lists) summary.steps = unpacker.tallies(shape.saved_steps());
  summary.stalls_dropped = unpacker.flag();
  summary.stalls = unpacker.stalls();
  summary.most_stalls = stall_limit(shape);
  return summary;
}

}  // namespace laggard
