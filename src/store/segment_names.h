// What all who pass segments on share: their names and their messages. To a store, a segment is
// only bytes that never change. Pure functions.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "net/node.h"
#include "store/segments.pb.h"

namespace laggard::store {

// A segment travels in one message.
inline constexpr size_t kMaxSegmentBytes = net::kMaxMessageBytes - 4096;
// No run's name comes before this one.
inline constexpr const char* kFirstRunName = "0";

// "FIRST-LAST-CHECKSUM". So a list tells whose rows each has, and any copy can be checked.
struct SegmentName {
  static SegmentName of(uint32_t first_rank, uint32_t last_rank, std::string_view bytes);
  static std::optional<SegmentName> parse(std::string_view text);

  std::string text() const;
  bool overlaps(uint32_t first, uint32_t last) const {
    return first_rank <= last && first <= last_rank;
  }

  uint32_t first_rank = 0;
  uint32_t last_rank = 0;
  uint64_t checksum = 0;
};

bool is_called(std::string_view bytes, std::string_view name);

SegmentMessage segment_message(SegmentMessage::Kind kind, const std::string& run,
                               const std::string& name = {});
std::optional<SegmentMessage> parse_segment_message(net::Service service, std::string_view bytes);
void send(net::Io& io, const net::Address& to, const SegmentMessage& message);
// Sends a PUT, but to no taker whose link has been busy since the last one went at `sent_at`.
void put_segment(net::Io& io, std::span<const net::Address> takers, const std::string& run,
                 const std::string& name, const std::string& bytes, net::Time sent_at,
                 bool is_only_copy = false);

}  // namespace laggard::store
