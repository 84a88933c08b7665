// Finds out whose end the stores hold under a launch's name. It may be one that `close` made while
// the job was suspended, or that of another run. One thread.
#pragma once

#include <optional>

#include "launch/launch.pb.h"
#include "store/protocol.h"

namespace laggard::launch {

class EndCheck {
 public:
  // Its reads have the ids `id` and the next.
  EndCheck(net::Io& io, const wire::Launch& launch, uint64_t id)
      : io_(io), launch_(launch), first_id_(id) {}

  // Call it whenever a store shows an end, since questions may be lost.
  void ask(const net::Address& store, const store::Mark& end);
  void take(const store::Data& data);

  bool is_own() const { return is_of_this_run_ == true && is_by_root_ == true; }
  bool is_foreign() const { return is_of_this_run_ == false || is_by_root_ == false; }

 private:
  net::Io& io_;
  const wire::Launch& launch_;
  const uint64_t first_id_;
  std::optional<bool> is_of_this_run_;
  std::optional<bool> is_by_root_;
};

}  // namespace laggard::launch
