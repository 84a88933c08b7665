#include "store/segment_names.h"

#include <fmt/format.h>

#include <cinttypes>
#include <cstdio>

#include "format/record.h"
#include "store/protocol.h"

namespace laggard::store {

SegmentName SegmentName::of(uint32_t first_rank, uint32_t last_rank, std::string_view bytes) {
  return {first_rank, last_rank, format::checksum(bytes)};
}

std::optional<SegmentName> SegmentName::parse(std::string_view text) {
  SegmentName name;
  const int fields = std::sscanf(std::string(text).c_str(), "%" SCNu32 "-%" SCNu32 "-%" SCNx64,
                                 &name.first_rank, &name.last_rank, &name.checksum);
  return fields == 3 && name.text() == text ? std::optional(name) : std::nullopt;
}

std::string SegmentName::text() const {
  return fmt::format("{}-{}-{:016x}", first_rank, last_rank, checksum);
}

bool is_called(std::string_view bytes, std::string_view name) {
  const std::optional<SegmentName> parts = SegmentName::parse(name);
  return parts && !bytes.empty() && parts->checksum == format::checksum(bytes);
}

SegmentMessage segment_message(SegmentMessage::Kind kind, const std::string& run,
                               const std::string& name) {
  SegmentMessage message;
  message.set_kind(kind);
  message.set_run(run);
  message.set_name(name);
  return message;
}

std::optional<SegmentMessage> parse_segment_message(net::Service service, std::string_view bytes) {
  SegmentMessage message;
  if (service != net::Service::kSegments ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !is_run_name(message.run()))
    return std::nullopt;
  return message;
}

void send(net::Io& io, const net::Address& to, const SegmentMessage& message) {
  io.send(to, net::Service::kSegments, net::serialize(message));
}

void put_segment(net::Io& io, std::span<const net::Address> takers, const std::string& run,
                 const std::string& name, const std::string& bytes, net::Time sent_at,
                 bool is_only_copy) {
  SegmentMessage put = segment_message(SegmentMessage::PUT, run, name);
  put.set_bytes(bytes);
  put.set_is_only_copy(is_only_copy);
  const net::Bytes message = net::serialize(put);
  for (const net::Address& taker : takers) {
    const bool is_on_its_way = sent_at != net::kAtOnce && io.sending_at(taker) > sent_at;
    if (!is_on_its_way) io.send(taker, net::Service::kSegments, message);
  }
}

}  // namespace laggard::store
