// Where two of a job's stores share a host, nothing can be saved once that host is lost. The rows
// that it had sent are then in an aggregator alone, which puts them on disk as a segment. To its
// readers those ranks still ran, so the host's own copy is still awaited, and counts for more. One
// thread.
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "net/cluster.h"
#include "segment/seal.h"
#include "tree/owned_nodes.h"

namespace laggard::salvage {

// The unsettled rows of the ranks that are out of touch at `now`. Empty if there are none.
std::string seal_silent_ranks(std::span<const tree::TileBuffer* const> tiles, net::Time now,
                              const segment::Origin& origin, uint32_t ranks);

class HeardRows {
 public:
  // It does nothing if `file` is empty.
  HeardRows(net::Io& io, std::filesystem::path file) : io_(io), file_(std::move(file)) {}

  // Writes the file anew if it is out of date, and removes it once it has no use.
  void tend(const tree::OwnedNodes& nodes, const tree::Plan& plan, const net::Cluster& cluster,
            uint32_t self);

 private:
  net::Io& io_;
  const std::filesystem::path file_;
  net::Time due_at_ = net::kAtOnce;
  uint64_t ends_on_disk_ = 0;  // The sum of the steps up to which the file has its ranks.
};

}  // namespace laggard::salvage
