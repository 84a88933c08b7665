// What commands ask of live stores. These calls block, and throw Error when the stores do not
// answer within a few seconds.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/log_source.h"
#include "net/cluster.h"
#include "store/close.h"

namespace laggard::store {

// The saved records of `run`. heads() refuses unless two stores answer, and never returns fewer
// records than any reader was given before. A run that the stores do not know has none. It follows
// a cluster file that is rewritten, and reads the job's trace once that has appeared, at
// `cluster.trace_file` or a numbered name after it.
std::unique_ptr<format::LogSource> open_live_log(const net::Cluster& cluster,
                                                 const std::string& run);

// Copies the saved records of `run` to a new file that only its owner can read. The file appears
// whole or not at all, and never replaces another. The stores keep their copies.
void save_trace_file(const net::Cluster& cluster, const std::string& run,
                     const std::filesystem::path& path);

// Whether `path` is the trace of that very run. False if it is absent or cannot be read.
bool is_trace_of(const std::filesystem::path& path, const std::string& run,
                 const std::string& identity);

struct StoreHealth {
  enum class State { kUnreachable, kRecovering, kServing };
  net::Address address;
  State state = State::kUnreachable;
  std::string problem;  // Why it is not serving, or what is wrong with its disk. Often empty.
  bool cannot_write = false;
  bool is_held_up = false;         // Its disk hangs, or is very slow.
  bool serves_other_runs = false;  // It is recovering only those that no peer can give it.
  uint64_t bytes = 0;              // Of all runs.
  // Saved records that it has yet to copy. Unless all runs were asked for, that is how many fewer
  // it has than the fullest store.
  uint64_t records_behind = 0;
  uint64_t damaged_records = 0;   // Found damaged and not yet repaired.
  uint64_t repaired_records = 0;  // Since it started.

  const char* state_name() const {
    if (state == State::kUnreachable) return "unreachable";
    return state == State::kServing ? "serving" : "recovering";
  }
};

struct RunListing {
  std::string name;
  uint64_t records = 0;
  uint64_t bytes = 0;  // Of one copy.
  uint64_t bytes_on_all_stores = 0;
  bool ended = false;
  uint32_t stores_with_end = 0;  // A reader is sure to see it once there are two.
  bool has_root = false;         // A root is connected, and was not found silent.
  bool is_removed = false;
};

struct Health {
  std::vector<StoreHealth> stores;  // In the cluster's order.
  std::vector<RunListing>
      runs;  // Those asked for, by name, as far as the stores that answered know.
  std::set<std::string> removed;  // Likewise. They are not among `runs`.

  // One without records if they do not know it.
  RunListing run(const std::string& name) const;
  bool can_read() const;  // Two stores are serving,
  bool can_save() const;  // and their disks take writes,
  bool may_save() const;  // or have yet to say that they do not.
};

// A quick look waits up to a second for each store. A thorough one also waits for answers that are
// still arriving, and for the stores to find out whether an idle root has gone silent.
enum class Look { kQuick, kThorough };

// Which runs to list. The stores' work grows with their number.
struct Runs {
  static Runs named(const std::string& name) { return {name, std::nullopt}; }
  static Runs all() { return {"", ""}; }

  std::string name;
  std::optional<std::string> prefix;  // Also those whose names begin so.
};

// These do not throw for stores that stay silent.
Health check_health(const net::Cluster& cluster, Look look = Look::kQuick, const Runs& runs = {});
RunListing look_up_run(const net::Cluster& cluster, const std::string& name);

}  // namespace laggard::store
