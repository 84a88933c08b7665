// The golden kept rows, as run.sh has unpacked them. Any thread.
#pragma once

#include <algorithm>
#include <cstdlib>

#include "format/file_log.h"
#include "paths/note.h"
#include "query/verify.h"
#include "salvage/salvage.h"

namespace laggard::fuzz {

// A host's rows are a file or, until release 1.3, a folder.
inline std::vector<std::filesystem::path> kept_hosts(std::filesystem::file_type type) {
  std::vector<std::filesystem::path> hosts;
  for (const auto& sample : std::filesystem::directory_iterator(LAGGARD_SAMPLES)) {
    if (!sample.is_directory()) continue;
    for (const auto& host : salvage::hosts_in({sample.path() / "rows"})) {
      if (status(host).type() == type) hosts.push_back(host);
    }
  }
  std::ranges::sort(hosts);
  return hosts;
}

// What the stores had saved of that host's run.
inline std::string log_beside(const std::filesystem::path& host) {
  return paths::read_note(host.parent_path().parent_path() / "store0/runs/tide.log");
}

// Salvage may refuse any rows, but must never write a trace that readers find damaged.
inline void salvage_or_refuse(std::string log, const std::string& segment) {
  try {
    log = salvage::complete_log(std::move(log), {&segment, 1});
  } catch (const Error&) {
    return;
  }
  const query::Trace trace(format::open_memory_log(std::make_shared<std::string>(std::move(log))));
  if (!find_damage(trace, query::Thoroughness::kChecksums).empty()) std::abort();
}

}  // namespace laggard::fuzz
