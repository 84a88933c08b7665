// Rows that could not be saved before their job ended. Each host copies its rings to disk, and
// later they go through agents, aggregators and stores like any others. These calls block, and
// throw if they fail. Any thread.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launch/launch.pb.h"
#include "net/cluster.h"

namespace laggard::launch {

// Where rows may be kept, each host's in a folder of its name: beside the trace, because the
// working folder may be what has failed, or else in the launch's spare folder. It touches no disk.
std::vector<std::filesystem::path> rows_folders_of(const wire::Launch& launch);
std::filesystem::path make_spare_folder(const wire::Launch& launch);

// Returns why the rows are in the spare folder, or nothing if they are beside the trace.
std::string keep_rows_on_disk(const wire::Launch& launch, const std::string& host,
                              const std::filesystem::path& rings);
// Those of all hosts if `host` is empty. Does not throw.
void discard_kept_rows(const wire::Launch& launch, const std::string& host);

// How many ranks have rows in those folders.
size_t count_kept_rings(const std::vector<std::filesystem::path>& rows);

// Any of the folders may be absent.
struct Completion {
  std::vector<std::filesystem::path> rows;
  std::string run;
  // What was saved is in the folders of the run's own stores, or on live stores, or both.
  std::vector<std::filesystem::path> folders;
  std::optional<net::Cluster> cluster;
  std::filesystem::path out;
  bool only_reads_cluster = false;  // The run goes on in a copy, and does not end on those.
};

// Saves the rows, ends the run and writes its trace. It changes neither `rows` nor `folders`, so it
// can be done again when more hosts' rows have come. On lasting stores the end is final.
// Returns false if it could read neither the given folders nor a store, and so had only the rows.
bool complete_run(const Completion& completion);

}  // namespace laggard::launch
