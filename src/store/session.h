// Blocking use of a LogReader over real sockets. One thread at a time.
#pragma once

#include <functional>
#include <string>

#include "net/cluster.h"
#include "net/event_loop.h"
#include "store/log_reader.h"

namespace laggard::store {

using TakeRecords = std::function<void(std::string_view)>;

inline net::LoopOptions client_options(const net::Cluster& cluster) {
  return {.secret = net::read_secret_file(cluster.secret_file)};
}

// Each call throws Error if the stores do not answer, every copy is damaged, or the run was
// removed.
class Session {
 public:
  Session(const net::LoopOptions& options, const Directory& directory, const std::string& run)
      : run_(run), loop_(options), reader_(loop_, directory, run) {}
  Session(const net::Cluster& cluster, const std::string& run)
      : Session(client_options(cluster), Directory(cluster.stores), run) {}

  // With kAny, a prefix of what is saved will do if two stores cannot be had.
  enum class Stores { kTwo, kAny };
  const Mark& find_saved(Stores needed = Stores::kTwo);
  // Passes on the log up to `to`, some whole records at a time.
  void read_records(const Mark& to, const TakeRecords& take);
  // Calls `start` to begin a read of record `index`, and again if that gives up.
  void read(uint64_t index, const std::function<void(LogReader&)>& start);
  format::RecordHead read_last_head(const Mark& saved);

  LogReader& reader() { return reader_; }

 private:
  bool wait(net::Time timeout);
  void settle_last_vote();
  bool is_receiving(net::Time since);

  std::string run_;
  net::EventLoop loop_;
  LogReader reader_;
};

}  // namespace laggard::store
