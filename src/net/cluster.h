// The cluster file, from which the roles find each other, and the secret that they share.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "model/range.h"
#include "net/node.h"

namespace laggard::net {

struct Cluster {
  std::filesystem::path secret_file;  // In a cluster file, relative to that file's folder.
  std::vector<Address> stores;        // Three.
  std::vector<Address> aggregators;   // Those of `run`. Stores and readers need none.
  std::string run;
  // Tells `run` from any other of its name. If empty, its first root chooses one.
  std::string run_identity = {};
  // Where a run with stores of its own will leave its trace. Readers turn to it once it is there.
  std::filesystem::path trace_file = {};
  // The cluster file that this was read from, if any. It is rewritten when a role moves.
  std::filesystem::path file = {};
  // Under `laggard run`, this host's. It knows where roles have moved. It is in no file.
  Address supervisor = {};
  // Under `laggard run`, for each aggregator: from the lowest rank on its host to the highest. Only
  // aggregators are told.
  std::vector<RankRange> ranks_beside = {};
  // Under `laggard run`, digests of the names of each aggregator's rack, and of this host's.
  std::vector<uint32_t> racks = {};
  uint32_t own_rack = 0;

  bool are_in_two_racks(size_t aggregator, size_t other) const {
    return racks.size() == aggregators.size() && racks[aggregator] != racks[other];
  }
};

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Throws Error unless `address` is host:port, with an IPv6 host in brackets.
HostAndPort split_address(const Address& address);

Cluster read_cluster_file(const std::filesystem::path& path);
// Renames the file into place, so that no reader sees a part of it.
void replace_file(const std::filesystem::path& path, const std::string& text);
void write_cluster_file(const std::filesystem::path& path, const Cluster& cluster);

// Makes a random secret that only its owner can read. Throws Error if the file exists.
void create_secret_file(const std::filesystem::path& path);
// Throws Error if anyone but its owner can read it.
std::string read_secret_file(const std::filesystem::path& path);
// Every cluster has a random secret of its own. This tells them apart without giving it away.
uint64_t cluster_identity(std::string_view secret);
// Never zero. Its aggregators' digest tells a job that was started by hand from most namesakes.
uint32_t digest_of(const std::vector<Address>& addresses);

}  // namespace laggard::net
