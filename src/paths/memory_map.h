// Which file's code lies where in one process, and the way to that process's files and memory. One
// thread at a time.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

namespace laggard::paths {

struct Mapping {
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t file_offset = 0;
  uint64_t inode = 0;
  std::string file{};  // As the process calls it. Empty for code that the process made.

  // Program keeps here what turns an address into a location of its own.
  enum class State : uint8_t { kUnopened, kOpen, kUnreadable };
  mutable State state = State::kUnopened;
  mutable uint64_t shift = 0;
};

inline constexpr std::string_view kKernelsCode = "[vdso]";

class MemoryMap {
 public:
  // Zero stands for a process that is out of reach.
  explicit MemoryMap(int pid = 0) : pid_(pid) {}

  // Fills gaps from a file in the form of /proc/PID/maps, if it can be read.
  void read(const std::filesystem::path& path);
  // Takes the place of any code that lay there, and says whether any of that had been seen to run.
  bool replace(Mapping mapping);

  // Null if no code lies there.
  const Mapping* find(uint64_t address) const;
  const std::map<uint64_t, Mapping>& by_end() const { return by_end_; }
  // The lowest file, which is the program's own. Null if none is known.
  const Mapping* program() const;

  int pid() const { return pid_; }
  // Returns how many bytes from `address` on it could copy.
  size_t copy_memory(uint64_t address, void* into, size_t bytes) const;

 private:
  int pid_;
  std::map<uint64_t, Mapping> by_end_;
};

}  // namespace laggard::paths
