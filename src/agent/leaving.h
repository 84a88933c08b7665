// What an agent does between the request to stop and its exit: it asks for its rows to be saved,
// and stays until they are or its patience ends. One thread.
#pragma once

#include <optional>
#include <span>

#include "agent/stream.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

class Leaving {
 public:
  Leaving(net::Io& io, const Plan& plan) : io_(io), plan_(plan) {}

  void begin();
  bool has_begun() const { return deadline_.has_value(); }
  bool is_done(const Streams& streams) const;

  // Asks for all steps that the rings have now. A new schedule numbers them anew.
  void flush_all_steps(std::span<const Source> newcomers, Streams& streams);
  // What the root must know of one process, and then of all in a message.
  void describe(const RingStatus& status, const Schedule& schedule, wire::Pace& pace) const;
  void describe(wire::Rows& rows) const;

 private:
  bool takes_tail_away(const RingStatus& status, const Schedule& schedule) const;

  net::Io& io_;
  const Plan& plan_;
  std::optional<net::Time> deadline_;
  uint64_t flush_through_ = 0;
  int64_t flush_asked_ns_ = 0;
};

}  // namespace laggard::tree
