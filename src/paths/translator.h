// Turns the rows of a ring that has meters into rows of named regions. Each row keeps its total to
// the nanosecond. One thread at a time.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "paths/naming.h"

namespace laggard::paths {

// The path file and the number that a region's name holds, if it is a meter.
struct MeterName {
  std::string path_file;
  uint32_t meter;
};
std::optional<MeterName> meter_named(const Region& region);

class Translator {
 public:
  // `regions` are those that have been sent for this ring so far. They keep their places.
  explicit Translator(std::vector<Region> regions);

  // The program's own regions keep their names and kinds. A function of another kind gets another
  // name. Call this before the next two.
  void reserve(std::span<const Region> own_regions);
  // Call these after each change. Meters that `naming` does not know count as other work or other
  // waits. The second says whether regions() may have changed.
  void learn(std::span<const Region> ring_regions);
  bool learn(const std::shared_ptr<const Naming>& naming);

  // From now on, rows also count the bytes that this gives for their time.
  using BytesIn = std::function<int64_t(int64_t begin_ns, int64_t end_ns)>;
  void count_others_bytes(BytesIn bytes_in) { others_bytes_ = std::move(bytes_in); }
  bool counts_bytes() const { return bytes_place_.has_value(); }

  bool has_naming() const { return naming_->regions != nullptr; }
  // False if the process has made a meter since the naming was.
  bool knows_all_meters() const;

  // Only ever grows.
  const std::vector<Region>& regions() const { return regions_; }
  // Where the process is, if that region of its ring is open.
  uint16_t open_region(uint32_t ring_region) const;
  // For each region, since the start.
  std::vector<RegionCalls> calls() const;

  // `unix_ahead_ns` is the rows' time less that of the Naming. Returns the end of the last row with
  // values, on the Naming's clock, or zero.
  int64_t translate(std::string_view rows, int64_t unix_ahead_ns, std::string& translated) const;
  // The same for the values of one stretch of time, on the Naming's clock.
  std::vector<int64_t> translate(std::vector<int64_t> ns, int64_t begin_ns, int64_t end_ns) const;

 private:
  struct RingRegion {
    uint32_t meter = UINT32_MAX;
    uint16_t unnamed_place = 0;
    bool is_meter_of_work = false;
  };

  // A row's time by its places.
  struct Values {
    std::vector<int64_t> ns;
    std::vector<double> likely_behind_ns;  // Empty unless a split has had kOnOtherThreads.
  };

  uint16_t place(const Region& region);
  std::string apart(std::string_view name, RegionKind kind) const;
  void place_named();
  void mark_own_regions();
  // The innermost region that holds nearly all of what samples have explained.
  uint16_t place_around(Split split, std::optional<Share> unexplained) const;
  uint16_t place_of(uint32_t name) const { return named_places_[(*naming_->region_of_name)[name]]; }
  // Null if it is no meter, or has no name yet.
  const Split* split_of(size_t ring_region) const;
  void share_out(int64_t ns, const Split& split, Values& named) const;
  // Past the end of `ns` if it has none.
  size_t ring_region_of(uint16_t meter, std::span<const int64_t> ns) const;
  void undo_stand_ins(std::span<int64_t> ns, int64_t begin_ns, int64_t end_ns) const;
  void take_wait_from_work(uint32_t name, double wait_ns, Values& named) const;
  void take_waits(std::span<const Naming::Earlier> later, int64_t begin_ns, int64_t end_ns,
                  std::span<int64_t> ns, Values& named) const;
  void translate_values(std::span<int64_t> ns, int64_t begin_ns, int64_t end_ns,
                        Values& named) const;

  std::vector<Region> regions_;
  std::map<std::pair<std::string, RegionKind>, uint16_t> places_;
  std::map<std::string, RegionKind, std::less<>> own_kinds_;
  std::vector<uint16_t> named_places_;
  std::vector<RingRegion> ring_regions_;
  std::optional<uint16_t> bytes_place_;
  BytesIn others_bytes_;
  std::shared_ptr<const Naming> naming_ = std::make_shared<Naming>();
};

}  // namespace laggard::paths
