#include "launch/ring_heads.h"

#include <fcntl.h>

#include <algorithm>
#include <cstddef>
#include <cstring>

#include "format/file.h"
#include "format/manifest.h"
#include "format/record.h"
#include "paths/layout.h"
#include "recorder/library/layout.h"

namespace laggard::launch {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);

std::string checksum_before(std::string_view bytes) {
  const uint64_t checksum = format::checksum(bytes);
  return {reinterpret_cast<const char*>(&checksum), kChecksumBytes};
}

std::string_view head_of(const std::string& name, std::string_view bytes) {
  if (name == kIndexName || paths::is_of_paths(name)) return bytes;
  if (bytes.size() < sizeof(RingHeader)) return {};
  RingShape shape{};
  uint32_t table_bytes = 0;
  std::memcpy(&shape, bytes.data(), sizeof shape);
  std::memcpy(&table_bytes, &bytes[offsetof(RingHeader, table_bytes)], sizeof table_bytes);
  if (name != ring_file_name(shape.rank).data()) return {};
  return bytes.substr(0, std::min(shape.table_offset + table_bytes, shape.pieces_offset));
}

}  // namespace

RingHeads::RingHeads(const std::filesystem::path& folder) {
  std::string bytes;
  try {
    const format::File file(folder / kFileName, O_RDONLY);
    bytes = file.read(0, file.size());
  } catch (const Error&) {
    is_damaged_ = format::has_appeared(folder / kFileName);
    return;
  }
  const std::string message = bytes.substr(std::min(kChecksumBytes, bytes.size()));
  is_damaged_ = !bytes.starts_with(checksum_before(message)) || !heads_.ParseFromString(message);
  if (is_damaged_) heads_.Clear();
}

void RingHeads::add(const std::string& name, std::string_view bytes) {
  wire::Heads::Head head;
  head.set_bytes(std::string(head_of(name, bytes)));
  if (!head.bytes().empty()) (*heads_.mutable_of_file())[name] = format::compress(head);
}

std::string RingHeads::file_bytes() const {
  const std::string message = heads_.SerializeAsString();
  return checksum_before(message) + message;
}

std::vector<std::string> RingHeads::whole_files() const {
  std::vector<std::string> names;
  for (const auto& [name, head] : heads_.of_file()) {
    if (paths::is_of_paths(name) && name.find('/') == std::string::npos) names.push_back(name);
  }
  return names;
}

void RingHeads::mend(const std::string& name, std::string& bytes) const {
  const auto found = heads_.of_file().find(name);
  wire::Heads::Head head;
  if (found != heads_.of_file().end() && format::decompress(found->second, kMaxRingBytes, head))
    bytes.replace(0, head.bytes().size(), head.bytes());
}

}  // namespace laggard::launch
