// Blocking use of a LogReader over real sockets. One thread at a time.
#pragma once

#include <functional>
#include <string>

#include "net/cluster.h"
#include "net/event_loop.h"
#include "store/log_reader.h"

namespace laggard::store {

using TakeRecords = std::function<void(std::string_view)>;

net::LoopOptions client_options(const net::Cluster& cluster);

// Each call throws Error if the stores do not answer, or every copy is damaged.
class Session {
 public:
  Session(const net::LoopOptions& options, const Directory& directory, const std::string& run);

  // With kAny, a prefix of what is saved will do if two stores cannot be had.
  enum class Stores { kTwo, kAny };
  const Mark& find_saved(Stores needed = Stores::kTwo);
  // Passes on the log up to `to`, some whole records at a time.
  void read_records(const Mark& to, const TakeRecords& take);
  // Calls `start` to begin a read of record `index`, and again if it gives up, until `done` is set.
  void read(uint64_t index, const bool& done, const std::function<void(LogReader&)>& start);

  LogReader& reader() { return reader_; }

 private:
  bool wait(net::Time timeout);

  std::string run_;
  net::EventLoop loop_;
  LogReader reader_;
};

}  // namespace laggard::store
