// Rows that could not be saved before their job ended. Each host copies its rings to disk, and later
// they go through agents, aggregators and stores like any others. These calls block, and throw if
// they fail. Any thread.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launch/launch.pb.h"
#include "net/cluster.h"

namespace laggard::launch {

// Beside the trace, because the working folder may be what has failed. It has a folder for each host.
std::filesystem::path rows_folder_of(const wire::Launch& launch);

void keep_rows_on_disk(const wire::Launch& launch, const std::string& host,
                       const std::filesystem::path& rings);
// Does not throw.
void discard_kept_rows(const wire::Launch& launch, const std::string& host);
bool has_kept_rows(const std::filesystem::path& rows);

struct Completion {
  std::filesystem::path rows;
  std::string run;
  // What was saved is in the folders of the run's own stores, or else on lasting stores.
  std::vector<std::filesystem::path> folders;
  std::optional<net::Cluster> cluster;
  std::filesystem::path out;
};

// Saves the rows, ends the run and writes its trace. It changes neither `rows` nor `folders`, so it
// can be done again when more hosts' rows have come. On lasting stores the end is final.
void complete_run(const Completion& completion);

}  // namespace laggard::launch
