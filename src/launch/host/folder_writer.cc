#include "launch/host/folder_writer.h"

#include <fstream>
#include <memory>
#include <utility>

#include "launch/work_folder.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

constexpr net::Time kBetweenRounds = std::chrono::seconds(1);

struct Round {
  std::map<uint32_t, wire::Launch> unpublished;
  std::map<fs::path, std::string> logs;
  fs::path around;

  // Leaves the launches that it could not publish, and the logs that it did write.
  void perform() {
    std::erase_if(unpublished, [](const auto& entry) {
      try {
        WorkFolder{entry.second.folder()}.write_contact_files(entry.second);
        return true;
      } catch (const std::exception&) {
        return false;
      }
    });
    if (std::error_code unknown; !around.empty() && !fs::exists(around, unknown) && !unknown)
      return logs.clear();
    std::erase_if(logs, [](const auto& entry) {
      std::error_code shown_by_the_write;
      fs::create_directories(entry.first.parent_path(), shown_by_the_write);
      return !(std::ofstream(entry.first, std::ios::app) << entry.second << std::flush);
    });
  }
};

}  // namespace

fs::path FolderWriter::log_for(const fs::path& destination) {
  Log& log = logs_[destination];
  if (!log.file) log.file.emplace();
  return log.file->path();
}

void FolderWriter::Log::take_news() {
  const std::string news = file ? file->read_from(read) : "";
  read += news.size();
  unwritten += news;
}

void FolderWriter::close_log(const fs::path& destination) {
  Log& log = logs_[destination];
  log.take_news();
  log.file.reset();
  log.read = 0;
}

void FolderWriter::publish(const wire::Launch& launch) {
  unpublished_[launch.number()] = launch;
  write();
}

void FolderWriter::tend() {
  if (io_.now() >= next_round_) write();
}

void FolderWriter::write() {
  if (busy_) return;
  next_round_ = io_.now() + kBetweenRounds;
  const auto round = std::make_shared<Round>();
  round->around = around_;
  round->unpublished = std::exchange(unpublished_, {});
  for (auto& [destination, log] : logs_) {
    log.take_news();
    if (!log.unwritten.empty()) round->logs[destination] = log.unwritten;
  }
  std::erase_if(logs_, [](const auto& entry) {
    return !entry.second.file && entry.second.unwritten.empty();
  });
  if (round->unpublished.empty() && round->logs.empty()) return;
  busy_ = true;
  io_.offload([round] { round->perform(); },
              [this, round] {
                busy_ = false;
                if (!unpublished_.empty()) next_round_ = {};
                unpublished_.merge(round->unpublished);
                for (const auto& [path, news] : round->logs)
                  logs_.at(path).unwritten.erase(0, news.size());
              });
}

}  // namespace laggard::launch
