// Follows a ring folder's index, so that the cost of looking is that of the rings that are new.
#include <fcntl.h>
#include <sys/stat.h>

#include <unordered_set>
#include <utility>

#include "recorder/library/descriptor.h"
#include "recorder/mapped_ring.h"

namespace laggard {
namespace {

class IndexFollower final : public RingFinder {
 public:
  explicit IndexFollower(const std::filesystem::path& folder)
      : folder_(folder), index_(folder / kIndexName), unlisted_(folder / kUnlistedName) {}

  std::vector<std::unique_ptr<Ring>> find_new() override {
    for (const IndexEntry& entry : read_new_entries()) {
      if (is_new(entry)) {
        found_.push_back(map_ring(folder_, entry, probes_));
        seen_.insert(entry.rank);
      }
      read_bytes_ += sizeof entry;
    }
    find_unlisted();
    return std::exchange(found_, {});
  }

 private:
  bool is_new(const IndexEntry& entry) {
    if (ranks_ == 0) ranks_ = entry.ranks;
    return entry.ranks == ranks_ && entry.rank < ranks_ && ranks_ <= kMaxRanks &&
           !seen_.contains(entry.rank);
  }

  void find_unlisted() {
    std::error_code none;
    for (std::filesystem::directory_iterator link(unlisted_, none), end; link != end;
         link.increment(none)) {
      IndexEntry entry{};
      if (std::sscanf(link->path().filename().c_str(), "%u", &entry.rank) != 1 ||
          seen_.contains(entry.rank) ||
          std::sscanf(std::filesystem::read_symlink(*link, none).c_str(), "%u", &entry.ranks) !=
              1 ||
          !is_new(entry))
        continue;
      found_.push_back(map_unlisted_ring(folder_, entry, probes_));
      seen_.insert(entry.rank);
    }
  }

  std::vector<IndexEntry> read_new_entries() const {
    struct stat status {};
    if (stat(index_.c_str(), &status) != 0 || status.st_size <= read_bytes_) return {};
    const size_t count = static_cast<size_t>(status.st_size - read_bytes_) / sizeof(IndexEntry);
    std::vector<IndexEntry> entries(std::min<size_t>(count, kMaxRanks));
    const Descriptor file(open(index_.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
    const ssize_t bytes =
        pread(file.get(), entries.data(), entries.size() * sizeof(IndexEntry), read_bytes_);
    entries.resize(std::max<ssize_t>(bytes, 0) / sizeof(IndexEntry));
    return entries;
  }

  std::filesystem::path folder_;
  std::filesystem::path index_;
  std::filesystem::path unlisted_;
  off_t read_bytes_ = 0;
  uint32_t ranks_ = 0;
  std::unordered_set<uint32_t> seen_;
  ProcessProbes probes_;
  std::vector<std::unique_ptr<Ring>> found_;  // Kept for the next call if mapping a ring throws.
};

std::string launch_text(const std::filesystem::path& folder) {
  std::error_code none_yet;
  const std::string text = std::filesystem::read_symlink(folder / kLaunchName, none_yet);
  return text.starts_with(kClosedPrefix) ? text.substr(sizeof kClosedPrefix - 1) : text;
}

}  // namespace

std::unique_ptr<RingFinder> watch_ring_folder(const std::filesystem::path& folder) {
  return std::make_unique<IndexFollower>(folder);
}

std::filesystem::path launch_folder(const std::filesystem::path& first, uint32_t launch) {
  return launch == 1 ? first : first / std::to_string(launch);
}

std::string launch_name(const std::filesystem::path& folder) {
  const std::string text = launch_text(folder);
  return text.substr(text.find('-') + 1);
}

uint32_t launch_port(const std::filesystem::path& folder) {
  uint32_t port = 0;
  return std::sscanf(launch_text(folder).c_str(), "%*u:%u", &port) == 1 ? port : 0;
}

uint32_t launch_depth(const std::filesystem::path& folder) {
  uint32_t depth = 0;
  return std::sscanf(launch_text(folder).c_str(), "%*u:%*u:%u", &depth) == 1 ? depth : 0;
}

// No recorder's own text begins like this one.
void close_launch_folder(const std::filesystem::path& folder) {
  const std::filesystem::path link = folder / "closed";
  std::filesystem::remove(link);
  std::filesystem::create_symlink(kClosedPrefix + launch_text(folder), link);
  std::filesystem::rename(link, folder / kLaunchName);
}

}  // namespace laggard
