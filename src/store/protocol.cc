#include "store/protocol.h"

#include <algorithm>

#include "model/error.h"
#include "model/text.h"

namespace laggard::store {

bool is_run_name(std::string_view name) {
  const auto allowed = [](char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') || c == '.' ||
           c == '_' || c == '-';
  };
  return !name.empty() && name.size() <= kMaxRunNameBytes && name[0] != '.' && name[0] != '-' &&
         std::ranges::all_of(name, allowed);
}

void require_run_name(std::string_view name) {
  if (is_run_name(name)) return;
  throw Error(
      "{} cannot name a run: use 1 to {} letters, digits, '.', '_' and '-', and do not start "
      "with '.' or '-'",
      in_quotes(name), kMaxRunNameBytes);
}

uint64_t number_after(uint64_t highest, uint64_t random) {
  return (((highest >> 32) + 1) << 32) | (random & 0xffff'ffff);
}

bool operator==(const Mark& a, const Mark& b) {
  return a.records() == b.records() && a.bytes() == b.bytes() && a.chain() == b.chain() &&
         a.last_bytes() == b.last_bytes() && a.ended() == b.ended();
}

bool operator==(const Vote& a, const Vote& b) {
  return a.epoch() == b.epoch() && a.mark() == b.mark();
}

bool operator==(const RunState& a, const RunState& b) {
  return a.promised() == b.promised() && a.committed() == b.committed() && a.vote() == b.vote();
}

bool are_of_different_logs(const Mark& a, const Mark& b) {
  return a.origin() != 0 && b.origin() != 0 && a.origin() != b.origin();
}

bool leads_to(const Mark& mark, const Mark& to) {
  return !are_of_different_logs(mark, to) &&
         (mark == to || (mark.records() < to.records() && mark.bytes() < to.bytes()));
}

uint64_t identity_digest(std::string_view identity) {
  return identity.empty() ? 0 : format::checksum(identity);
}

uint64_t records_with_vote(const RunState& state) {
  return state.committed().records() + (state.has_vote() ? 1 : 0);
}

bool follows(const Mark& mark, const format::RecordHeader& header) {
  return !mark.ended() && header.index == mark.records() && header.previous == mark.chain() &&
         header.record_bytes() <= kMaxRecordBytes;
}

Mark mark_after(const Mark& mark, const format::RecordHeader& header) {
  Mark after;
  after.set_records(mark.records() + 1);
  after.set_bytes(mark.bytes() + header.record_bytes());
  after.set_chain(header.self);
  after.set_last_bytes(header.record_bytes());
  after.set_ended(header.last != 0);
  after.set_origin(mark.records() == 0 ? header.self : mark.origin());
  return after;
}

Mark extend(Mark mark, std::string_view bytes) {
  while (const auto header = format::read_header(bytes)) {
    const std::string_view record = bytes.substr(0, header->record_bytes());
    if (!follows(mark, *header) || !format::is_intact(record)) break;
    mark = mark_after(mark, *header);
    bytes.remove_prefix(record.size());
  }
  return mark;
}

std::optional<format::RecordHead> take_head(std::string_view& bytes) {
  const auto header = format::read_header(bytes);
  if (!header) return std::nullopt;
  const std::string_view manifest = bytes.substr(sizeof *header, header->manifest_bytes);
  if (manifest.size() != header->manifest_bytes ||
      format::checksum(manifest) != header->manifest_checksum) {
    return std::nullopt;
  }
  bytes.remove_prefix(sizeof *header + manifest.size());
  return format::RecordHead{*header, std::string(manifest)};
}

std::optional<Message> parse(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  return message;
}

void send(net::Io& io, const net::Address& to, const Message& message) {
  io.send(to, net::Service::kStore, net::serialize(message));
}

}  // namespace laggard::store
