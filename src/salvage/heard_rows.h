// Once a host is lost, the rows that it had sent are in aggregators alone, and perhaps not in the
// one that has their tile now. So whichever holds unsaved rows of ranks that the root misses seals
// them as a heard segment, and puts that on the stores, where the tile's owner and `close` look.
// It does so even if all their rows are saved, since only it knows their host's last word.
// One thread.
#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <span>
#include <string>

#include "net/cluster.h"
#include "store/segment_holders.h"
#include "tree/owned_nodes.h"

namespace laggard::salvage {

class HeardRows {
 public:
  using IsArriving = std::function<bool(const std::string& host)>;

  // Segments that two stores do not take go into `folder` too, unless that is empty.
  HeardRows(net::Io& io, const net::Cluster& cluster, const tree::Plan& plan,
            std::filesystem::path folder, IsArriving is_arriving)
      : io_(io),
        cluster_(cluster),
        plan_(plan),
        folder_(std::move(folder)),
        is_arriving_(std::move(is_arriving)),
        directory_(cluster.stores) {}

  // Seals what is held of the `missed` ranks, repeats what was lost, and drops what is settled.
  void tend(tree::OwnedNodes& nodes, const std::vector<RankRange>& missed);
  // An answer of the kind HELD.
  void take(const store::SegmentMessage& answer);
  // Whether the root should wait, since some rows have yet to get to where it looks for them.
  bool are_under_way() const;

 private:
  struct Sealed {
    std::string name;
    net::Bytes bytes;  // Until two stores have them.
    uint32_t tile = 0;
    Schedule cut{};
    StepRange steps{};
    uint64_t settled_steps = 0;
    net::Time sealed_at{};
    net::Time sent_at = net::kAtOnce;
    store::SegmentHolders stores{};
    bool has_reached_owner = false;
    bool is_on_disk = false;
  };

  bool is_under_way(const Sealed& sealed) const;
  // Returns whether the tile has rows that wait to be sealed.
  bool seal_some(tree::TileBuffer& tile, const std::vector<RankRange>& missed);
  void send(Sealed& sealed);
  void write(Sealed& sealed);
  void drop(const Sealed& sealed);

  net::Io& io_;
  const net::Cluster& cluster_;
  const tree::Plan& plan_;
  const std::filesystem::path folder_;
  const IsArriving is_arriving_;
  store::Directory directory_;
  std::list<Sealed> sealed_;
  net::Time due_at_ = net::kAtOnce;
  bool is_sealing_ = false;
  bool has_more_to_seal_ = false;
};

}  // namespace laggard::salvage
