// The files of a run's working folder, and the commands of the roles that use them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "launch/launch.pb.h"
#include "launch/process/roles.h"
#include "net/cluster.h"
#include "tree/run_settings.h"

namespace laggard::launch {

// Those that give an aggregator these settings.
Arguments flags_of(const tree::RunSettings& settings);

struct WorkFolder {
  std::filesystem::path path;

  std::filesystem::path cluster_file() const { return path / "cluster.json"; }
  std::filesystem::path store_folder(uint32_t index, uint64_t generation = 0) const;
  std::filesystem::path agents_rows() const { return path / "rows"; }
  std::filesystem::path heard_rows() const { return path / "heard"; }  // See heard_rows.h.
  std::filesystem::path second_copy() const { return path / "copy.lag"; }
  // Which host runs what, and in which job.
  std::filesystem::path plan_file() const { return path / "board/orders/plan.json"; }
  std::filesystem::path logs() const { return path / "logs"; }

  // `cluster` holds the flags by which the role finds the others.
  Role store(const Arguments& cluster, uint32_t index, uint64_t generation = 0) const;
  Role aggregator(const Arguments& cluster, uint32_t index) const;
  Role agent(const Arguments& cluster, const std::string& host,
             const std::filesystem::path& rings) const;

  // A secret in this folder or above it is named by a relative path, so that the folder can move.
  void write_cluster_file(net::Cluster cluster) const;
  // That file, and under board/ which host runs what, for people and their scripts. No role reads
  // either, so a folder that is full or hangs holds nobody up.
  void write_contact_files(const wire::Launch& launch) const;
  // Removes the folders of all stores but the one named.
  void keep_only_store(const std::string& name) const;
};

}  // namespace laggard::launch
