#include "segment/spill.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "format/file.h"
#include "model/error.h"

namespace laggard::segment {

class Spill::TemporaryFile : public format::File {
 public:
  explicit TemporaryFile(int descriptor)
      : File(descriptor, "a temporary file"), descriptor_(descriptor) {}

  static std::shared_ptr<TemporaryFile> create() {
    const std::unique_ptr<FILE, int (*)(FILE*)> stream(std::tmpfile(), std::fclose);
    if (!stream) format::fail_to("create", "a temporary file");
    return std::make_shared<TemporaryFile>(fcntl(fileno(stream.get()), F_DUPFD_CLOEXEC, 0));
  }

  // A file system that cannot do this gives the room back with the whole file.
  void give_back(uint64_t offset, uint64_t bytes) const {
    fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
              static_cast<off_t>(bytes));
  }

 private:
  const int descriptor_;
};

Segment::Shared Spill::hold(std::string bytes) {
  const auto held = count_in_memory(std::move(bytes));
  Segment::Shared in_memory = Segment::of_bytes(held);
  if (bytes_in_memory() <= most_bytes_in_memory_) return in_memory;
  try {
    return hold_in_file(*held);
  } catch (const Error& error) {
    spdlog::warn("sealed rows stay in memory: {}", error.what());
    return in_memory;
  }
}

std::shared_ptr<const std::string> Spill::count_in_memory(std::string bytes) {
  *bytes_in_memory_ += bytes.size();
  const auto free = [count = bytes_in_memory_](const std::string* held) {
    *count -= held->size();
    delete held;
  };
  return {new std::string(std::move(bytes)), free};
}

Segment::Shared Spill::hold_in_file(std::string_view bytes) {
  std::shared_ptr<TemporaryFile> whole = file_.lock();
  if (!whole) file_ = whole = TemporaryFile::create();
  const uint64_t start = whole->size(), size = bytes.size();
  const std::shared_ptr<const TemporaryFile> part(
      whole.get(), [whole, start, size](const TemporaryFile*) { whole->give_back(start, size); });
  part->write(start, bytes);
  const auto read = [part, start, size](uint64_t offset, uint64_t count) {
    return part->read(start + offset, std::min(count, size - std::min(size, offset)));
  };
  return std::make_shared<const Segment>(read, size);
}

}  // namespace laggard::segment
