// A ring's contents, taken out of it at one moment. It can be named and sealed, but not cut into
// rows. One thread at a time.
#pragma once

#include <string>

#include "recorder/ring.h"

namespace laggard::salvage {

struct LooseRing final : Ring {
  static LooseRing of(Ring& ring);

  RingStatus status() override;
  void follow(const Schedule& /*schedule*/, int64_t /*run_clock_ns*/) override {}
  uint64_t released() override { return 0; }
  void read(uint64_t /*first*/, uint64_t /*end*/, std::string& /*rows*/) override {}
  void release(uint64_t /*step*/) override {}
  std::vector<RegionCalls> calls() override { return region_calls; }
  std::string traffic() override { return own_traffic; }
  // Only once.
  Unsaved unsaved() override { return std::move(contents); }

  RingStatus facts;  // But for its texts, which are the next three.
  std::string regions;
  std::string executable;
  std::string group;
  Unsaved contents;
  std::vector<RegionCalls> region_calls;
  std::string own_traffic;
};

}  // namespace laggard::salvage
