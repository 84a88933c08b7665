// Where long-lived stores have been replaced to. Only a store can tell, so a job stays in touch
// with them even while no launch runs. One thread.
#pragma once

#include "launch/launch.pb.h"
#include "store/directory.h"

namespace laggard::launch {

// From and to an assignment's `moved_stores`.
void read_moves(const wire::Assignment& assignment, store::Directory& stores);
void write_moves(const store::Directory& stores, wire::Assignment& assignment);

class LastingStores {
 public:
  LastingStores(net::Io& io, std::vector<net::Address> addresses, std::string run);

  // Any store's status will do, whoever in this process asked for it.
  void on_message(net::Service service, std::string_view bytes);
  void learn(const wire::Assignment& assignment) { read_moves(assignment, stores_); }
  void ask_if_due();
  net::Time due_at() const { return due_at_; }
  const store::Directory& directory() const { return stores_; }

 private:
  net::Io& io_;
  const std::string run_;
  store::Directory stores_;
  net::Time due_at_ = net::kAtOnce;
};

}  // namespace laggard::launch
