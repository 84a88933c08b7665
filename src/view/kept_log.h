// A run on stores that may go away, as a run's own do when its job is killed. Whatever has been
// read is kept in a temporary file. Callable from several threads at once.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>

#include "format/file.h"
#include "format/log_source.h"

namespace laggard::view {

class KeptLog final : public format::LogSource {
 public:
  explicit KeptLog(std::shared_ptr<format::LogSource> stores);

  std::vector<format::RecordHead> heads(uint64_t first) override;
  std::string read_body(uint64_t index, uint64_t offset, uint64_t bytes,
                        uint64_t expected) override;
  std::vector<std::string> damage() override { return stores_->damage(); }

 private:
  const std::shared_ptr<format::LogSource> stores_;
  const std::filesystem::path path_;
  const format::File copy_;
  // While heads() fails, bodies are not asked for, since each would wait for the stores in vain.
  std::atomic<bool> stores_silent_ = false;
  std::mutex mutex_;                                          // Guards the rest.
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> places_;  // In the copy, by index and offset.
  uint64_t copied_bytes_ = 0;
};

}  // namespace laggard::view
