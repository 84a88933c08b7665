// Writes logs and contact files into working folders on another thread, and tries again after a
// failure. So no role or supervisor ever waits for a shared disk. For the event loop's thread.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "launch/launch.pb.h"
#include "launch/process/memory_file.h"
#include "net/node.h"

namespace laggard::launch {

class FolderWriter {
 public:
  explicit FolderWriter(net::Io& io) : io_(io) {}

  // A file in memory, whose contents will be appended to `destination`.
  std::filesystem::path log_for(const std::filesystem::path& destination);
  // That file goes. What it holds is still written.
  void close_log(const std::filesystem::path& destination);
  void publish(const wire::Launch& launch);

  // While the folder around that one is gone, logs wait: the command may be about to make it again.
  void keep_within(const std::filesystem::path& work) { around_ = work.parent_path(); }
  // The command is over, so they wait no longer.
  void make_any_folder() { around_.clear(); }

  // Starts a round of writing now and then.
  void tend();
  // Starts one now, unless one is under way.
  void write();
  bool busy() const { return busy_; }
  bool is_behind() const { return !unpublished_.empty(); }

 private:
  struct Log {
    std::optional<MemoryFile> file;
    size_t read = 0;
    std::string unwritten;

    void take_news();
  };

  net::Io& io_;
  std::map<std::filesystem::path, Log> logs_;
  std::map<uint32_t, wire::Launch> unpublished_;
  std::filesystem::path around_;
  net::Time next_round_{};
  bool busy_ = false;
};

}  // namespace laggard::launch
