#include "format/side_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "format/new_file.h"
#include "model/text.h"

namespace laggard::format {
namespace {

using Word = std::array<char, 8>;
constexpr Word kMagic = {'L', 'A', 'G', 'S', 'U', 'M', 'S', '1'};

// The file is a row of parts, each after one of these.
struct PartHeader {
  Word magic = kMagic;
  Word name = {};
  uint64_t key = 0;
  uint64_t bytes = 0;
  uint64_t checksum = 0;
};

struct Part {
  PartHeader header;
  uint64_t offset = 0;  // Of its header.
};

Word word_of(std::string_view name) {
  Word word = {};
  name.copy(word.data(), word.size());
  return word;
}

// Those that have the key, up to the first flaw.
std::vector<Part> parts_in(const File& file, uint64_t key) {
  std::vector<Part> parts;
  for (uint64_t offset = 0, size = file.size(); size - offset >= sizeof(PartHeader);) {
    PartHeader header;
    const std::string bytes = file.read(offset, sizeof header);
    std::memcpy(&header, bytes.data(), bytes.size());
    if (header.magic != kMagic || header.key != key || header.bytes > size - offset - sizeof header)
      break;
    parts.push_back({header, offset});
    offset += sizeof header + header.bytes;
  }
  return parts;
}

struct stat status_of(const std::filesystem::path& path) {
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0) fail_to("read", path);
  return status;
}

// Whoever can write a shared folder could otherwise put words into another's answers.
bool is_trusted(const std::filesystem::path& path, const std::filesystem::path& trace) {
  const uid_t owner = status_of(path).st_uid;
  return owner == geteuid() || owner == status_of(trace).st_uid;
}

}  // namespace

std::filesystem::path file_of(const LogSource& source) {
  const auto* backed = dynamic_cast<const FileBacked*>(&source);
  return backed != nullptr ? backed->file() : std::filesystem::path();
}

std::optional<std::string> SideFile::read(std::string_view name) const try {
  const File file(path(), O_RDONLY | O_NONBLOCK);
  if (!is_trusted(path(), trace_)) return std::nullopt;
  for (const auto& [header, offset] : parts_in(file, key_)) {
    if (header.name != word_of(name)) continue;
    std::string bytes = file.read(offset + sizeof header, header.bytes);
    if (checksum(bytes) == header.checksum) return bytes;
  }
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

void SideFile::write(std::string_view name, std::string_view bytes, uint64_t most_bytes) const {
  std::string kept;
  if (std::error_code unknown; std::filesystem::exists(path(), unknown)) {
    const File file(path(), O_RDONLY | O_NONBLOCK);
    // A power loss may leave zeros, or nothing.
    const Word first = word_of(file.read(0, kMagic.size()));
    if (first != kMagic && std::ranges::count(first, '\0') < std::ssize(first))
      throw Error("{} is in the way, and is no file of sums", printable(path().string()));
    for (const auto& [header, offset] : parts_in(file, key_)) {
      if (header.name != word_of(name) && is_trusted(path(), trace_))
        kept += file.read(offset, sizeof header + header.bytes);
    }
  }
  const PartHeader header = {kMagic, word_of(name), key_, bytes.size(), checksum(bytes)};
  if (kept.size() + sizeof header + bytes.size() > most_bytes)
    throw Error("the sums would take over 1% as much room as the trace");
  // A draft's name is its own, and no file ever gets this one.
  NewFile draft(path().string() + ".new");
  draft.append(kept);
  draft.append({reinterpret_cast<const char*>(&header), sizeof header});
  draft.append(bytes);
  // Whoever may read the trace may read its sums.
  const struct stat trace = status_of(trace_);
  const bool has_its_group = chown(draft.draft_path().c_str(), -1, trace.st_gid) == 0;
  chmod(draft.draft_path().c_str(), (trace.st_mode & (has_its_group ? 0644 : 0604)) | S_IRUSR);
  if (rename(draft.draft_path().c_str(), path().c_str()) != 0) fail_to("write", path());
}

}  // namespace laggard::format
