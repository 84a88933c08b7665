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

  // Meters that `naming` does not know count as other work or other waits.
  void learn(std::span<const Region> ring_regions, const Naming& naming);

  // Only ever grows.
  const std::vector<Region>& regions() const { return regions_; }
  // The region that takes most of one of the ring's, and the place of one of the Naming's.
  uint16_t main_region(uint32_t ring_region) const;
  uint16_t place_of(uint16_t named_region) const { return named_places_[named_region]; }

  void translate(std::string_view rows, std::string& translated) const;

 private:
  uint16_t place(const Region& region);
  Split placed(Split split) const;
  void translate_values(std::span<int64_t> ns, const RowHeader& row,
                        std::span<int64_t> named) const;

  std::vector<Region> regions_;
  std::map<std::pair<std::string, RegionKind>, uint16_t> places_;
  std::vector<uint16_t> named_places_;
  // In these, meters are the ring's regions, and the shares' regions are places.
  std::vector<Split> splits_;
  std::vector<Naming::Exception> exceptions_;
};

}  // namespace laggard::paths
