// Turns the rows of a ring that has meters into rows of named regions. Each row keeps its total to
// the nanosecond. One thread at a time.
#pragma once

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

  // Call these after each change. Meters that `naming` does not know count as other work or other
  // waits. Each says whether regions() has changed.
  bool learn(std::span<const Region> ring_regions);
  bool learn(std::shared_ptr<const Naming> naming);
  const Naming& naming() const { return *naming_; }

  // Only ever grows.
  const std::vector<Region>& regions() const { return regions_; }
  // The region that takes most of one of the ring's, and the place of one of the Naming's.
  uint16_t main_region(uint32_t ring_region) const;
  uint16_t place_of(uint16_t named_region) const { return named_places_[named_region]; }

  // `unix_ahead_ns` is the rows' time less that of the Naming.
  void translate(std::string_view rows, int64_t unix_ahead_ns, std::string& translated) const;

 private:
  // Most rows need only the latest splits. These lie together, since they are never in the caches.
  struct RingRegion {
    std::optional<uint32_t> meter;
    uint16_t unnamed_place = 0;
    uint16_t shares = 0;
    uint32_t first_share = 0;
    int64_t since_ns = INT64_MIN;
  };

  uint16_t place(const Region& region);
  const Timeline* timeline_of(size_t ring_region) const;
  void gather_latest();
  void append_placed(const Split& split, Split& placed) const;
  void translate_values(std::span<int64_t> ns, int64_t begin_ns, int64_t end_ns,
                        std::span<int64_t> named) const;

  std::vector<Region> regions_;
  std::map<std::pair<std::string, RegionKind>, uint16_t> places_;
  std::vector<uint16_t> named_places_;
  std::vector<RingRegion> ring_regions_;
  Split latest_;  // Its regions are places.
  std::shared_ptr<const Naming> naming_ = std::make_shared<Naming>();
  bool has_changed_ = false;
};

}  // namespace laggard::paths
