// Reads part of a log from whichever store has it intact, one read at a time. It stays with a store
// that answers, and turns to the next when one is silent, lacks the bytes or sends damaged ones.
// A store whose bytes are arriving is not silent, nor one that says it waits for its disk.
// One thread at a time.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>

#include "store/directory.h"

namespace laggard::store {

class Fetcher {
 public:
  // Checks the bytes and may take them. Returns false if they are damaged. It must not call
  // fetch().
  using Accept = std::function<bool(std::string& bytes)>;
  enum class Result { kMissing, kDamaged, kAccepted };

  // A store passes its own index as `except`.
  Fetcher(net::Io& io, const Directory& directory, std::optional<uint32_t> except = std::nullopt);

  // Ends with bytes accepted, or without after a few seconds of silence or two refusals from each
  // store. If the same is then asked for again, a late answer still counts.
  void fetch(Read read, Accept accept);
  // The head of the committed record at `offset`.
  void fetch_head(const std::string& run, uint64_t offset,
                  std::function<void(format::RecordHead)> take);
  // From now on it reads only from the log that `chosen` is of. If that is an end, a vote for it
  // will do.
  void keep_to(const Mark& chosen) {
    origin_ = chosen.origin();
    end_chain_ = chosen.ended() ? chosen.chain() : 0;
  }
  void cancel() { accept_ = nullptr; }
  void prefer(uint32_t store);
  uint32_t source() const { return source_; }
  bool busy() const { return accept_ != nullptr; }
  Result result() const { return result_; }  // Of the last fetch.

  // Returns whether the data was meant for this fetcher.
  bool on_data(const net::Address& from, Data& data);
  void on_tick();

 private:
  void renew_id();
  net::Time deadline() const;
  void request();
  void try_next_store();
  void race_another_store();

  net::Io& io_;
  const Directory& directory_;
  std::optional<uint32_t> except_;
  uint32_t source_;

  Read read_;
  Accept accept_;
  std::string bytes_;
  uint64_t total_ = 0;
  uint32_t attempts_ = 0;
  uint64_t origin_ = 0;
  uint64_t end_chain_ = 0;
  std::array<std::optional<net::Time>, kStores> asked_at_;  // First, under the present id.
  net::Time patience_;  // It follows how long the last answer took.
  net::Time silent_at_{};
  std::array<bool, kStores> has_raced_{};  // Each does once in its life.
  Result result_ = Result::kMissing;
};

Read read_request(const std::string& run, Read::Kind kind, uint64_t offset, uint64_t end);
// Asks for the record that `vote` is for, committed or not.
Read vote_request(const std::string& run, const Vote& vote);

}  // namespace laggard::store
