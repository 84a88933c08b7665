// Where a block's time goes, from when it is due until it is saved. Only the root's log uses it.
// One thread.
#pragma once

#include <string>
#include <string_view>

#include "net/node.h"
#include "tree/wire/task.pb.h"

namespace laggard::tree {

// One task at one node.
class TaskTimer {
 public:
  explicit TaskTimer(net::Time arrived_at = {})
      : arrived_at_(arrived_at), work_since_(arrived_at) {}

  void note_child(const wire::Delays& child, net::Time now);
  // For an answer that leaves now.
  wire::Delays delays(net::Time now) const;

 private:
  net::Time arrived_at_;
  net::Time work_since_;
  wire::Delays below_;
};

// The stages of one block, each from the end of the one before.
class BlockTimes {
 public:
  explicit BlockTimes(net::Time due_at = {}) : due_at_(due_at), noted_at_(due_at) {}

  void note(std::string_view stage, net::Time now);
  void note_task(const wire::Result& top, uint32_t tiles, net::Time now);

  net::Time noted_at() const { return noted_at_; }
  net::Time total() const { return noted_at_ - due_at_; }
  // As in "census 41 [work 36+1+1, transit 2+1, mean leaf 25], root 2, ...", in milliseconds.
  const std::string& text() const { return text_; }

 private:
  net::Time due_at_;
  net::Time noted_at_;
  std::string text_;
};

}  // namespace laggard::tree
