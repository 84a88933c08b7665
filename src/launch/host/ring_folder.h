// A private folder in shared memory for a host's rings. Main thread only.
#pragma once

#include <filesystem>
#include <string>

namespace laggard::launch {

inline constexpr const char* kSharedMemory = "/dev/shm";

// One process at a time holds it, and removes it when the job is over. If that one fails and no
// other takes over, the same user's next run on the host removes its rings once it is an hour old.
class RingFolder {
 public:
  // Makes the folder unless a recorder has, and waits until no other process holds it. Its path
  // must be one from fresh_path(), since all that it holds will be removed. Throws Error on
  // failure. See HostOptions for `start`.
  explicit RingFolder(std::filesystem::path path, const std::string& start = {});
  RingFolder(const RingFolder&) = delete;
  RingFolder& operator=(const RingFolder&) = delete;
  ~RingFolder();

  // One that nobody can guess.
  static std::filesystem::path fresh_path();
  // Throws Error unless `path` is such a one.
  static void check(const std::filesystem::path& path);

  // Whether it exists, and no process holds it.
  static bool is_unheld(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  // The same for just those hosts that share this memory.
  uint64_t machine() const;
  uint64_t inode() const;
  // Whether it has been removed, as by the process that held it before.
  bool is_gone() const;
  // Makes and holds it again, like the constructor.
  void hold();
  // How many other processes of the same start wait to hold it.
  uint32_t waiting() const;
  // The job is over, so it goes, unless it was left behind. Nothing else removes it.
  void finish() const;
  // It is still of use, so it stays.
  void leave_behind() { ++reasons_to_stay_; }
  // Takes one such call back.
  void let_go() { --reasons_to_stay_; }

 private:
  std::filesystem::path path_;
  std::string waiting_name_;  // It has a mark for each process that waits to hold the folder.
  int lock_ = -1;
  int reasons_to_stay_ = 0;
};

}  // namespace laggard::launch
