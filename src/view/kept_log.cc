#include "view/kept_log.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <random>
#include <utility>

#include "model/error.h"

namespace laggard::view {

KeptLog::KeptLog(std::shared_ptr<format::LogSource> stores)
    : stores_(std::move(stores)),
      path_(std::filesystem::temp_directory_path() /
            fmt::format("laggard-view-{:x}", std::random_device()())),
      copy_(path_, O_RDWR | O_CREAT | O_EXCL) {
  std::filesystem::remove(path_);  // It lasts as long as it is open.
}

std::vector<format::RecordHead> KeptLog::heads(uint64_t first) {
  try {
    std::vector<format::RecordHead> heads = stores_->heads(first);
    stores_silent_ = false;
    return heads;
  } catch (const Error&) {
    stores_silent_ = true;
    throw;
  }
}

std::string KeptLog::read_body(uint64_t index, uint64_t offset, uint64_t bytes, uint64_t expected) {
  if (bytes == 0) return {};  // It would share its offset with the next section.
  std::unique_lock lock(mutex_);
  if (const auto kept = places_.find({index, offset}); kept != places_.end()) {
    return copy_.read(kept->second, bytes);
  }
  lock.unlock();
  if (stores_silent_)
    throw format::Unanswered("the stores stopped answering before they were read");
  std::string part = stores_->read_body(index, offset, bytes, expected);
  lock.lock();
  try {
    copy_.write(copied_bytes_, part);
    places_[{index, offset}] = std::exchange(copied_bytes_, copied_bytes_ + bytes);
  } catch (const Error& error) {
    spdlog::debug("{}", error.what());  // With no room for the copy, the stores still serve.
  }
  return part;
}

}  // namespace laggard::view
