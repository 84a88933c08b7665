#include "sim/memory_disk.h"

#include <algorithm>

#include "model/error.h"

namespace laggard::sim {
namespace {

std::string folder_of(const std::string& path) { return path.substr(0, path.rfind('/')); }

}  // namespace

void MemoryDisk::apply(const Write& write, std::string& contents) {
  if (write.bytes.empty()) return contents.resize(write.offset);
  contents.resize(std::max(contents.size(), write.offset + write.bytes.size()));
  contents.replace(write.offset, write.bytes.size(), write.bytes);
}

MemoryDisk::File& MemoryDisk::existing(const std::string& path) {
  const auto found = files_.find(path);
  if (found == files_.end()) throw Error("{} does not exist", path);
  return found->second;
}

void MemoryDisk::begin_call(bool changes) {
  if (changes && changes_left_ > 0) --*changes_left_;
  if (halted()) throw Error("halted");
}

std::vector<std::string> MemoryDisk::list(const std::string& folder) {
  std::vector<std::string> names;
  for (const auto& [path, file] : files_) {
    if (folder_of(path) == folder) names.push_back(path.substr(folder.size() + 1));
  }
  return names;
}

uint64_t MemoryDisk::size(const std::string& path) {
  return files_.contains(path) ? existing(path).cached.size() : 0;
}

std::string MemoryDisk::read(const std::string& path, uint64_t offset, uint64_t bytes) {
  begin_call(false);
  if ((health == Health::kFailing && fails()) ||
      (fails_on_segments && folder_of(path) == store::kSegmentsFolder))
    throw Error("cannot read {}", path);
  const std::string& contents = existing(path).cached;
  return contents.substr(std::min(offset, contents.size()), bytes);
}

// The cache differs from this only after a failed sync.
void MemoryDisk::evict(const std::string& path, uint64_t, uint64_t) {
  File& file = existing(path);
  file.cached = file.synced;
  for (const Write& write : file.pending) apply(write, file.cached);
}

void MemoryDisk::write(const std::string& path, uint64_t offset, std::string_view bytes) {
  begin_call(true);
  File& file = files_[path];
  size_t written = fails() ? random_.below(bytes.size()) : bytes.size();
  if (health == Health::kFull) {
    written = std::min(written, file.cached.size() - std::min(offset, file.cached.size()));
  }
  if (written > 0) {
    apply(file.pending.emplace_back(Write{offset, std::string(bytes, 0, written)}), file.cached);
  }
  if (written < bytes.size()) throw Error("cannot write {}", path);
}

void MemoryDisk::truncate(const std::string& path, uint64_t bytes) {
  begin_call(true);
  File& file = existing(path);
  apply(file.pending.emplace_back(Write{bytes, ""}), file.cached);
}

void MemoryDisk::rename(const std::string& from, const std::string& to) {
  begin_call(true);
  files_[to] = std::move(existing(from));
  files_.erase(from);
}

void MemoryDisk::remove(const std::string& path) {
  begin_call(true);
  files_.erase(path);
}

void MemoryDisk::sync(const std::string& path) {
  begin_call(true);
  if (ignores_syncs) return;
  const auto found = files_.find(path);
  if (fails()) {
    // As Linux does, it forgets that the pages were dirty, and keeps them in the cache.
    if (found != files_.end()) found->second.pending.clear();
    throw Error("cannot sync {}", path);
  }
  if (found != files_.end()) {
    for (const Write& write : found->second.pending) apply(write, found->second.synced);
    found->second.pending.clear();
    return;
  }
  for (auto& [name, file] : files_) file.name_is_synced |= folder_of(name) == path;
}

void MemoryDisk::lose_power() {
  std::erase_if(
      files_, [&](const auto& entry) { return !entry.second.name_is_synced && random_.one_in(2); });
  for (auto& [path, file] : files_) {
    for (Write& write : file.pending) {
      if (random_.one_in(3)) continue;
      if (!write.bytes.empty() && random_.one_in(2)) {
        const size_t torn_from = random_.below(write.bytes.size());
        write.bytes[torn_from] = static_cast<char>(random_.next());
        if (random_.one_in(2)) write.bytes.resize(torn_from + 1);
      }
      apply(write, file.synced);
    }
    file = {file.synced, file.synced, {}, true};
  }
}

std::string_view MemoryDisk::durable(const std::string& path) const {
  const auto found = files_.find(path);
  if (found == files_.end() || !found->second.name_is_synced) return {};
  return found->second.synced;
}

bool MemoryDisk::has_unsynced_writes() const {
  return std::ranges::any_of(files_, [](const auto& file) { return !file.second.pending.empty(); });
}

MemoryDisk::Image MemoryDisk::image() const {
  Image image;
  for (const auto& [path, file] : files_) image[path] = file.cached;
  return image;
}

void MemoryDisk::restore(const Image& image) {
  files_.clear();
  for (const auto& [path, contents] : image) files_[path] = {contents, contents, {}, true};
}

void MemoryDisk::flip_bit(const std::string& path, uint64_t offset) {
  File& file = existing(path);
  const auto bit = static_cast<char>(1 << random_.below(8));
  for (std::string* contents : {&file.cached, &file.synced}) {
    if (offset < contents->size()) (*contents)[offset] ^= bit;
  }
}

}  // namespace laggard::sim
