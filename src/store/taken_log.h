// The log of a run on live stores, taken over from its root, which has gone. These calls block, and
// throw Error if they cannot do it. One thread.
#pragma once

#include <functional>

#include "net/cluster.h"
#include "net/event_loop.h"
#include "store/proposer.h"

namespace laggard::store {

class TakenLog final : public LogWriter {
 public:
  // Refuses while the run has a live root. Only its own job need not wait for one to return.
  TakenLog(const net::Cluster& cluster, const std::string& run, bool is_own_job = false);

  uint64_t epoch() const override { return proposer_.epoch(); }
  const std::optional<format::RecordHead>& first_saved() const override {
    return proposer_.first_saved();
  }
  const std::optional<format::RecordHead>& last_saved() const override {
    return proposer_.last_saved();
  }
  // Returns once two stores have synced it.
  void append(std::string_view manifest, std::string body, bool last) override;
  bool appending() const override { return false; }

 private:
  bool leads() const { return proposer_.role() == Proposer::Role::kLeading; }
  bool wait_for(const std::function<bool()>& is_done);

  const net::Cluster cluster_;
  const std::string run_;
  net::EventLoop loop_;
  Proposer proposer_;
  net::Time listened_at_{};
};

}  // namespace laggard::store
