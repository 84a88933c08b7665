// What an agent does between a warning and its end. After a request to stop, it asks for its whole
// steps to be saved, and stays until they are or its patience ends. Before a suspension, which a
// kill may follow, it asks that at every look. One thread.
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
  // Whether the steps are saved that running processes had ended when it began, and those processes
  // have had their moment to end too.
  bool has_waited() const;
  // `has_handed_over` if no row is only in a ring.
  bool is_done(bool has_handed_over) const;

  // Asks for all steps that the rings have now. A new schedule numbers them anew.
  void flush_all_steps(std::span<const Source> newcomers, Streams& streams);
  void expect_suspension();
  bool expects_suspension() const { return io_.now() < suspension_until_; }
  // Call it before each look.
  void flush_if_suspension_is_near(std::span<const Source> newcomers, Streams& streams);
  void describe(wire::Rows& rows) const;

 private:
  void ask_for_all_steps(std::span<const Source> newcomers, Streams& streams);

  net::Io& io_;
  const Plan& plan_;
  std::optional<net::Time> deadline_;
  net::Time suspension_until_ = net::kAtOnce;
  uint64_t flush_through_ = 0;
  uint64_t running_through_ = 0;  // The same for the processes that ran.
  int64_t flush_asked_ns_ = 0;
};

}  // namespace laggard::tree
