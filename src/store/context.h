// What the parts of one store share: its settings, its disk, its peers' addresses, and the way to
// do disk work without holding up messages. For the store's own thread.
#pragma once

#include <chrono>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "store/directory.h"
#include "store/disk.h"
#include "store/slot_file.h"

namespace laggard::store {

class LogWriter;

struct StoreOptions {
  uint32_t index = 0;
  std::vector<net::Address> stores;
  uint64_t cluster = 0;  // A folder remembers this identity, and serves no other cluster.
  // Takes the place of the store that had this index, unless this folder has done so already.
  bool replace = false;
  // The address that the cluster file has for that one. It may be the last there that works.
  net::Address predecessor = {};
  // As a replacement, it waits rather than fill itself from another that is still being filled:
  // what only the two old stores held would be lost. Turn it off once both of those are gone for
  // good, to get the cluster going again. See journal/store-identity.md.
  bool replace_alone = true;
  // A state that is given up is recovered from the peers, but counts as damage to this disk.
  Unreadable unreadable_state = Unreadable::kThrows;
  // Records travel in pieces of this size, so that heartbeats never wait long behind one.
  uint64_t piece_bytes = uint64_t{2} << 20;
  // A page of a list takes about a millisecond to make, which is how long a save can wait for it.
  size_t runs_in_a_page = 1000;
  uint64_t scrub_bytes_per_second = 8'000'000;
  // Whether a segment is of another job than the run of that log, whose end then leaves it alone.
  // It is called on another thread, and throws if it cannot tell.
  std::function<bool(Disk& disk, const std::string& path, const LogWriter& log)> is_strangers = {};
  net::Time scrub_pause = std::chrono::seconds(10);  // Between passes over everything.
};

// How long a failed write waits before it is tried again.
inline constexpr net::Time kDiskRetry = std::chrono::milliseconds(500);

// The disk's tasks of one kind that are under way.
class UnderWay {
 public:
  uint64_t begin(net::Time now);
  void end(uint64_t number, net::Time now);
  // How long the oldest has been the oldest. Later ones may have ended meanwhile.
  net::Time held_up_for(net::Time now) const {
    return numbers_.empty() ? net::Time() : now - since_;
  }

 private:
  uint64_t begun_ = 0;
  std::set<uint64_t> numbers_;
  net::Time since_{};
};

class Context {
 public:
  Context(net::Io& io, Disk& disk, StoreOptions options);

  // Run `work` on another thread, and tell `done` whether it finished without throwing. After
  // stop() neither is called.
  void read(std::function<void()> work, std::function<void(bool)> done);
  void write(std::function<void()> work, std::function<void(bool)> done);
  // As read(), but it tells what was thrown.
  void offload(std::function<void()> work, std::function<void(const std::string& failure)> done);
  // As offload(), for a write whose failure is no problem of the store's. It can still be held up.
  void try_to_write(std::function<void()> work,
                    std::function<void(const std::string& failure)> done);
  // Why writes have been failing just now. Empty if they have not.
  std::string_view disk_problem() const;
  net::Time held_up_for() const { return writes_.held_up_for(io.now()); }
  net::Time reads_held_up_for() const { return reads_.held_up_for(io.now()); }

  void stop() { stopping_ = true; }
  bool stopped() const { return stopping_ && jobs_ == 0; }

  net::Io& io;
  Disk& disk;
  const StoreOptions options;
  Directory directory;

 private:
  void perform(UnderWay& kind, std::function<void()> work,
               std::function<void(const std::string& failure)> done);

  uint32_t jobs_ = 0;
  UnderWay reads_;
  UnderWay writes_;
  bool stopping_ = false;
  std::string write_failure_;
  net::Time write_failed_at_{};
};

}  // namespace laggard::store
