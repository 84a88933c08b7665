// What an agent does between the request to stop and its exit: it asks for its whole steps to be
// saved, and stays until they are or its patience ends. One thread.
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
  std::optional<net::Time> deadline() const { return deadline_; }
  // Whether steps are unsaved that running processes had ended when it began.
  bool awaits_running_ranks() const { return plan_.released() < running_through_; }
  // `has_handed_over` if no ended process needs its ring any more.
  bool is_done(bool has_handed_over) const;

  // Asks for all steps that the rings have now. A new schedule numbers them anew.
  void flush_all_steps(std::span<const Source> newcomers, Streams& streams);
  void describe(wire::Rows& rows) const;

 private:
  net::Io& io_;
  const Plan& plan_;
  std::optional<net::Time> deadline_;
  uint64_t flush_through_ = 0;
  uint64_t running_through_ = 0;  // The same for the processes that ran.
  int64_t flush_asked_ns_ = 0;
};

}  // namespace laggard::tree
