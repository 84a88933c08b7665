// Copies the segments that a starting store lacks from its peers. Without that, disks that are lost
// one after another would take all copies of a segment whenever no aggregator is there to spread
// it. For the store's own thread.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <string>

#include "store/segment_shelf.h"

namespace laggard::store {

class SegmentRefill {
 public:
  SegmentRefill(Context& context, SegmentShelf& shelf) : context_(context), shelf_(shelf) {}

  // With each peer's confirmation of this store.
  void begin(uint32_t peer, bool has_segments);
  // Returns whether the message was an answer, which is not for the shelf.
  bool on_message(SegmentMessage& message);
  void on_tick();
  bool done() const;
  // A segment that a peer has failed to read, in words. Empty if there is none.
  std::string unread() const;

 private:
  // One peer's segments, which it goes through a page and a segment at a time.
  struct Walk {
    SegmentMessage question;         // For the next page, and later for each of its segments.
    std::deque<std::string> wanted;  // In `question.run()`.
    std::string listed_through;
    std::string problem;       // Why the peer last failed to read one.
    bool must_repeat = false;  // That was in this pass.
    bool is_writing = false;
    net::Time ask_at{};
  };

  void go_on(uint32_t peer, bool at_once = true);
  void ask(uint32_t peer);

  Context& context_;
  SegmentShelf& shelf_;
  std::array<std::optional<Walk>, kStores> walks_;
};

}  // namespace laggard::store
