#include "format/record.h"

#include <xxhash.h>

#include <bit>
#include <cstddef>
#include <cstring>

namespace laggard::format {
namespace {

static_assert(std::endian::native == std::endian::little);

uint64_t header_checksum(const RecordHeader& header) {
  return XXH3_64bits(&header, offsetof(RecordHeader, self));
}

}  // namespace

uint64_t checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::string make_record_head(const std::optional<RecordHeader>& previous, std::string_view manifest,
                             std::string_view body, bool last) {
  RecordHeader header{};
  kRecordMagic.copy(header.magic, sizeof header.magic);
  header.version = kFormatVersion;
  header.last = last;
  header.index = previous ? previous->index + 1 : 0;
  header.manifest_bytes = manifest.size();
  header.body_bytes = body.size();
  header.manifest_checksum = checksum(manifest);
  header.body_checksum = checksum(body);
  header.previous = previous ? previous->self : 0;
  header.self = header_checksum(header);

  return std::string(reinterpret_cast<const char*>(&header), sizeof header).append(manifest);
}

std::string make_record(const std::optional<RecordHeader>& previous, std::string_view manifest,
                        std::string_view body, bool last) {
  return make_record_head(previous, manifest, body, last).append(body);
}

std::optional<RecordHeader> read_header(std::string_view bytes) {
  RecordHeader header;
  if (bytes.size() < sizeof header || !bytes.starts_with(kRecordMagic)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.self != header_checksum(header)) return std::nullopt;
  return header;
}

bool is_intact(std::string_view bytes) {
  const auto header = read_header(bytes);
  if (!header || header->record_bytes() != bytes.size()) return false;
  bytes.remove_prefix(sizeof(RecordHeader));
  return checksum(bytes.substr(0, header->manifest_bytes)) == header->manifest_checksum &&
         checksum(bytes.substr(header->manifest_bytes)) == header->body_checksum;
}

}  // namespace laggard::format
