// Keeps the one rule of custody: an unsaved row is in a live ring or in a durable segment. A host
// may be taken away once its processes have ended, or its agent is told to stop. So the agent then
// seals their rows, and sends them to the stores. One thread.
#pragma once

#include <functional>
#include <list>
#include <optional>
#include <set>
#include <span>

#include "agent/leaving.h"
#include "agent/stream.h"
#include "segment/seal.h"
#include "store/segment_holders.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

// Syncs a segment that two stores did not take in time. It is called on another thread, and throws
// if it fails.
using KeepOnDisk = std::function<void(const std::string& name, const std::string& segment)>;

// How much longer than kSealPatience an agent waits before it seals unasked. A job that ends during
// an outage would otherwise send gigabytes to each store at once, and so stop them from saving. Its
// hosts take turns in the order of their ranks, each supposing that all have as many unsaved steps.
net::Time turn_to_seal(const RingStatus& ring, uint64_t saved_steps);

class Sealing {
 public:
  Sealing(net::Io& io, const net::Cluster& cluster, const Plan& plan, const std::string& host,
          KeepOnDisk keep_on_disk);

  // Call it before a look sends anything.
  void watch_links(const Streams& streams);
  void tend(std::span<Source> newcomers, Streams& streams, const Leaving& leaving);
  // Call it before any ring is released. It does nothing unless the plan `keeps_rows`.
  void keep_given_up_rows(std::span<Source> newcomers, Streams& streams);
  void on_message(const net::Address& from, net::Service service, std::string_view bytes);
  net::Time idle_until() const;
  // As of the last tend(): whether all that it must seal is settled, or on two stores.
  bool has_handed_over() const {
    return !has_unsealed_ && !owes_running_ranks_ && parcels_.empty();
  }

  // Whether an exit now would lose rows that the disk may yet take. A pause can carry an agent past
  // the end of its patience, and the disk then still gets kTimeForDisk.
  bool awaits_disk() const;
  // Whether any sealed row is neither settled, nor on two stores, nor on disk.
  bool has_rows_at_risk() const;

 private:
  // A segment that is not on two stores yet.
  struct Parcel {
    std::string name;
    std::set<uint32_t> ranks;
    net::Bytes bytes;
    store::SegmentHolders stores{};  // That have synced it.
    net::Address leaf{};             // That has it in memory.
    net::Time sent_at = net::kAtOnce;
    net::Time due_at{};
    net::Time pause{};
    std::set<uint32_t> refusals{};  // By these stores.
    net::Time awaits_disk_until = net::kNoDeadline;
    bool is_on_disk = false;
    std::optional<net::Time> disk_due_at{};  // Empty once it is there, or on its way.
  };

  bool is_time_to_seal(std::span<Source* const> sources, std::optional<net::Time> exit_at);
  void place_by_any_reading(Ring& ring) const;
  void seal(std::span<Source* const> sources);
  void seal_running(const std::vector<Source*>& sources, const Leaving& leaving);
  void audit(std::span<Source* const> sources, size_t first_parcel) const;
  void add_parcel(std::set<uint32_t> ranks, std::string segment);
  void send(Parcel& parcel);
  void write_to_disk(Parcel& parcel);
  void hang_up();

  net::Io& io_;
  const net::Cluster& cluster_;
  const Plan& plan_;
  const KeepOnDisk keep_on_disk_;
  store::Directory directory_;
  segment::Origin origin_;
  std::list<Parcel> parcels_;
  net::Time hang_up_at_ = net::kNoDeadline;  // On the stores, once no parcel is left.
  std::optional<net::Time> all_ended_at_;
  net::Time turn_{};
  bool has_unsealed_ = false;
  bool owes_running_ranks_ = false;
  bool has_sealed_running_ranks_ = false;
};

}  // namespace laggard::tree
