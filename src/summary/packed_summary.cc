// The form that travels between aggregators: numbers of seven bits a byte, low bits first. Lists
// are most of it, so each of their values is given as its lead over the next.
#include "model/error.h"
#include "summary/summary.h"

namespace laggard {
namespace {

void put(std::string& bytes, uint64_t number) {
  for (; number >= 0x80; number >>= 7) bytes.push_back(static_cast<char>(number | 0x80));
  bytes.push_back(static_cast<char>(number));
}

uint64_t take(std::string_view& bytes, uint64_t most) {
  uint64_t number = 0;
  for (size_t i = 0; i < bytes.size() && 7 * i < 64; ++i) {
    number |= (static_cast<uint64_t>(bytes[i]) & 0x7f) << 7 * i;
    if ((bytes[i] & 0x80) != 0) continue;
    if (number > most) throw Error("a packed summary has a field out of range");
    bytes.remove_prefix(i + 1);
    return number;
  }
  throw Error("a packed summary is cut short");
}

void put_tallies(std::string& bytes, const Tallies& tallies) {
  for (size_t plane = 0; plane < tallies.planes(); ++plane) {
    for (size_t column = 0; column <= tallies.regions(); ++column) {
      const Tally& tally = tallies.at(plane, column);
      put(bytes, static_cast<uint64_t>(tally.sum_ns / kMaxTallyNs));
      put(bytes, static_cast<uint64_t>(tally.sum_ns % kMaxTallyNs));
      put(bytes, tally.listed);
      int64_t next_ns = 0;
      for (size_t i = tally.listed; i-- > 0; next_ns = tally.entries[i].ns) {
        put(bytes, tally.entries[i].rank);
        put(bytes, tally.entries[i].ns - next_ns);
      }
    }
  }
}

Tallies take_tallies(std::string_view& bytes, const BlockShape& shape, size_t planes,
                     size_t columns) {
  Tallies tallies(planes, columns);
  for (size_t plane = 0; plane < planes; ++plane) {
    for (size_t column = 0; column <= tallies.regions(); ++column) {
      Tally& tally = tallies.at(plane, column);
      tally.sum_ns = __int128{kMaxTallyNs} * take(bytes, kMaxRanks);
      tally.sum_ns += take(bytes, kMaxTallyNs);
      tally.listed = take(bytes, kSlowest);
      int64_t ns = 0;
      for (size_t i = tally.listed; i-- > 0;) {
        tally.entries[i].rank = take(bytes, shape.tiling.ranks - 1);
        tally.entries[i].ns = ns += static_cast<int64_t>(take(bytes, kMaxTallyNs - ns));
      }
    }
  }
  return tallies;
}

}  // namespace

std::string pack_summary(const Summary& summary) {
  std::string bytes;
  put_tallies(bytes, summary.windows);
  put(bytes, summary.steps.planes() > 0);
  put_tallies(bytes, summary.steps);
  put_tallies(bytes, summary.counts.windows);
  put_tallies(bytes, summary.counts.steps);
  put(bytes, summary.stalls_dropped);
  for (const Stall& stall : summary.stalls) {
    for (const uint64_t number : {stall.step, uint64_t{stall.rank}, uint64_t{stall.region}})
      put(bytes, number);
    for (const int64_t ns : {stall.ns, stall.usual_ns, stall.elsewhere_ns}) put(bytes, ns);
    put(bytes, stall.recurs);
  }
  return bytes;
}

Summary unpack_summary(const BlockShape& shape, std::string_view bytes) {
  Summary summary;
  summary.windows = take_tallies(bytes, shape, shape.windows.size(), shape.regions.size());
  if (take(bytes, 1) != 0)
    summary.steps = take_tallies(bytes, shape, shape.saved_steps(), shape.regions.size());
  if (const size_t counts = shape.counts.size(); counts > 0) {
    summary.counts.windows = take_tallies(bytes, shape, shape.windows.size(), counts);
    if (summary.steps.planes() > 0)
      summary.counts.steps = take_tallies(bytes, shape, shape.saved_steps(), counts);
  }
  summary.stalls_dropped = take(bytes, 1) != 0;
  summary.most_stalls = stall_limit(shape);
  while (!bytes.empty()) {
    Stall& stall = summary.stalls.emplace_back();
    stall.step = take(bytes, UINT64_MAX);
    stall.rank = take(bytes, shape.tiling.ranks - 1);
    stall.region = take(bytes, kMaxRegions);
    if (stall.region >= shape.regions.size()) throw Error("a stall is in no region");
    for (int64_t* const ns : {&stall.ns, &stall.usual_ns, &stall.elsewhere_ns})
      *ns = static_cast<int64_t>(take(bytes, kMaxTallyNs));
    stall.recurs = take(bytes, 1) != 0;
  }
  return summary;
}

}  // namespace laggard
