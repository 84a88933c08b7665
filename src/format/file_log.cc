#include "format/file_log.h"

#include <fcntl.h>

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>

#include "format/file.h"
#include "format/first_record.h"
#include "format/side_file.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::format {
namespace {

constexpr size_t kSearchBytes = size_t{1} << 20;
// A file without an intact header in so many bytes is taken for something other than a trace.
constexpr uint64_t kMostBytesBeforeAHeader = uint64_t{256} << 20;
constexpr size_t kMostFlaws = 1000;

struct Bytes {
  std::function<uint64_t()> size;
  std::function<std::string(uint64_t offset, uint64_t bytes)> read;  // Shorter only at the end.
};

class FileLog final : public LogSource, public FileBacked {
 public:
  FileLog(Bytes bytes, std::string name, std::filesystem::path file = {})
      : bytes_(std::move(bytes)), name_(std::move(name)), file_(std::move(file)) {
    scan();
    if (!previous_) throw Error("{} is not a Laggard trace, or is cut off at its start", name_);
    if (!records_.contains(0)) restore_first_record();
  }

  std::vector<RecordHead> heads(uint64_t first) override {
    const std::scoped_lock lock(mutex_);
    scan();
    std::vector<RecordHead> heads;
    for (auto it = records_.lower_bound(first); it != records_.end(); ++it) {
      heads.push_back(it->second.head);
    }
    return heads;
  }

  std::string read_body(uint64_t index, uint64_t offset, uint64_t bytes,
                        uint64_t expected) override {
    const uint64_t start = body_offset(index) + offset;
    std::string part = bytes_.read(start, bytes);
    if (part.size() != bytes || checksum(part) != expected) {
      throw Error("{} is damaged in the {} bytes from byte {}", name_, bytes, start);
    }
    return part;
  }

  std::filesystem::path file() const override { return file_; }

  std::vector<std::string> damage() override {
    const std::scoped_lock lock(mutex_);
    std::vector<std::string> flaws = flaws_;
    const uint64_t size = bytes_.size();
    if (ended() && size > offset_) {
      flaws.push_back(fmt::format("{} has {} stray bytes after its end", name_, size - offset_));
    } else if (!ended() && size > offset_) {
      flaws.push_back(fmt::format("{} is cut off or damaged from byte {} on", name_, offset_));
    } else if (!ended()) {
      flaws.push_back(fmt::format("{} stops at byte {} without the run's end", name_, offset_));
    }
    return flaws;
  }

 private:
  struct Record {
    RecordHead head;
    uint64_t body_offset;
  };

  bool ended() const { return previous_ && previous_->last != 0; }

  uint64_t body_offset(uint64_t index) {
    const std::scoped_lock lock(mutex_);
    return records_.at(index).body_offset;
  }

  // Goes on from where it stopped, up to the end or to a record that is not all there.
  void scan() {
    const uint64_t size = bytes_.size();
    while (!ended() && flaws_.size() < kMostFlaws) {
      std::optional<RecordHeader> header = header_here();
      if (!header) header = skip_to_next_header(size);
      if (!header) return;
      if (!is_known_version(header->version)) {
        throw Error("{} has format version {}, and this Laggard reads only up to {}", name_,
                    header->version, kFormatVersion);
      }
      if (header->record_bytes() > size - offset_) return;
      take(*header);
    }
  }

  std::optional<RecordHeader> header_here() {
    const auto header = read_header(bytes_.read(offset_, sizeof(RecordHeader)));
    return header && follows(*header) ? header : std::nullopt;
  }

  // Whether it is the next record of this run.
  bool follows(const RecordHeader& header) const {
    return !previous_ ||
           (header.index == previous_->index + 1 && header.previous == previous_->self);
  }

  std::optional<RecordHeader> skip_to_next_header(uint64_t size) {
    const uint64_t end = previous_ ? size : std::min(size, kMostBytesBeforeAHeader);
    // From the last record's start: if bytes were lost inside it, the next one begins early.
    for (uint64_t start = previous_offset_ + 1; start < end; start += kSearchBytes) {
      const std::string bytes = bytes_.read(start, kSearchBytes + sizeof(RecordHeader));
      for (size_t at = bytes.find(kRecordMagic); at < kSearchBytes;
           at = bytes.find(kRecordMagic, at + 1)) {
        const auto header = read_header(std::string_view(bytes).substr(at));
        if (!header || (previous_ && header->index <= previous_->index)) continue;
        const bool is_next = !previous_ || header->index == previous_->index + 1;
        if (is_next ? !follows(*header) : foreign_at_offset()) return std::nullopt;
        flaws_.push_back(fmt::format("{} is damaged between bytes {} and {}, before record {}",
                                     name_, start + at < offset_ ? previous_offset_ : offset_,
                                     start + at, header->index));
        offset_ = start + at;
        return header;
      }
    }
    return std::nullopt;
  }

  // An intact header that is not the next in the chain means that the rest is another run's.
  bool foreign_at_offset() const {
    return read_header(bytes_.read(offset_, sizeof(RecordHeader))).has_value();
  }

  void take(const RecordHeader& header) {
    const uint64_t manifest_offset = offset_ + sizeof header;
    std::string manifest = bytes_.read(manifest_offset, header.manifest_bytes);
    if (checksum(manifest) == header.manifest_checksum) {
      records_[header.index] = {{header, std::move(manifest)},
                                manifest_offset + header.manifest_bytes};
    } else {
      flaws_.push_back(
          fmt::format("{} is damaged in the {} bytes from byte {}: record {}'s manifest", name_,
                      header.manifest_bytes, manifest_offset, header.index));
    }
    if (header.index > 0 && !second_offset_) second_offset_ = offset_;
    previous_ = header;
    previous_offset_ = offset_;
    offset_ += header.record_bytes();
  }

  void restore_first_record() {
    const std::vector<RecordHead> later = heads(1);
    const uint64_t remains = std::min<uint64_t>(second_offset_.value_or(0), kSearchBytes);
    const auto first =
        later.empty() ? std::nullopt : rebuild_first_record(bytes_.read(0, remains), later);
    if (!first) throw Error("{} is damaged in its first record, which describes the run", name_);
    records_[0] = {*first, 0};
    flaws_.push_back(fmt::format("{} has lost its first record, which was rebuilt", name_));
  }

  const Bytes bytes_;
  const std::string name_;
  const std::filesystem::path file_;
  std::mutex mutex_;  // Guards the rest.
  std::map<uint64_t, Record> records_;
  std::vector<std::string> flaws_;
  std::optional<RecordHeader> previous_;
  uint64_t previous_offset_ = 0;
  uint64_t offset_ = 0;
  std::optional<uint64_t> second_offset_;  // Of the first intact header after record 0.
};

}  // namespace

std::unique_ptr<LogSource> open_file_log(const std::filesystem::path& path) {
  // Without O_NONBLOCK, opening a pipe would hang before it could be refused.
  const auto file = std::make_shared<File>(path, O_RDONLY | O_NONBLOCK);
  const auto read = [file](uint64_t offset, uint64_t bytes) {
    const auto plainly = std::bind_front(&File::read, file.get());
    return read_around_faults(plainly, std::bind_front(&File::size, file.get()), offset, bytes);
  };
  const Bytes bytes = {std::bind_front(&File::size, file), read};
  try {
    // The process may change its folder later, and a name such as /dev/stdin has nothing beside it.
    std::error_code unknown;
    return std::make_unique<FileLog>(bytes, printable(path.string()),
                                     std::filesystem::canonical(path, unknown));
  } catch (const Error&) {
    file->read(0, 1);  // If the disk is at fault, that is the cause to name.
    throw;
  }
}

std::unique_ptr<LogSource> open_memory_log(std::shared_ptr<const std::string> bytes) {
  const auto size = [bytes] { return bytes->size(); };
  const auto read = [bytes = std::move(bytes)](uint64_t offset, uint64_t count) {
    return bytes->substr(std::min(offset, bytes->size()), count);
  };
  return std::make_unique<FileLog>(Bytes{size, read}, "the trace");
}

}  // namespace laggard::format
