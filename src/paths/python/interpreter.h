// Reads which function a CPython process is running, from outside and without stopping it. It only
// copies memory, so the worst that a moving or unknown layout can do is to give no answer. One
// thread at a time.
#pragma once

#include "paths/program.h"
#include "paths/python/layout.h"

namespace laggard::paths::python {

struct Frame {
  std::string function;  // "Solver.step", or the file's name for a module's own code.
  std::string file;      // Without its folder.
  int first_line = 0;    // Of the function.
  int line = 0;          // That it is at.
};

class Interpreter {
 public:
  // Null if its version is not known, or its memory cannot be read. It goes on using `map`.
  static std::unique_ptr<Interpreter> find(const MemoryMap& map, Program& program);

  // The thread's innermost frame of the program's own, or else its innermost. Installed packages,
  // lambdas and comprehensions are not its own, but a package that uses MPI is if a script's top
  // level or `main` has called it.
  std::optional<Frame> own_frame(int thread);
  // Whether only one thread at a time can run Python's code.
  bool has_global_lock() const { return !layout_.is_free_threaded; }
  // That lock lies between these, in the start of the run-time's static state.
  std::pair<uint64_t, uint64_t> around_lock() const { return {runtime_, runtime_ + (256 << 10)}; }

 private:
  struct Code {
    std::array<uint64_t, 3> identity{};  // Another's code may come to lie at the same address.
    Frame frame;
    bool is_own = false;
    bool may_be_driver = false;
    std::string path;
    std::string package;  // Empty unless it is a function of an installed one.
    std::string line_table;
  };

  // The start of one of Python's structures.
  class Copy;

  Interpreter(const MemoryMap& map, const Layout& layout, uint64_t runtime, uint64_t code_type)
      : map_(map), layout_(layout), runtime_(runtime), code_type_(code_type) {}

  uint64_t word_at(uint64_t address) const;
  uint64_t innermost_frame(int thread) const;
  const Code* code_at(uint64_t address);
  bool uses_mpi(const Code& code);
  std::string text_at(uint64_t address) const;
  std::string bytes_at(uint64_t address) const;

  const MemoryMap& map_;
  const Layout layout_;
  const uint64_t runtime_;
  const uint64_t code_type_;
  std::unordered_map<uint64_t, Code> codes_;
  std::unordered_map<std::string, bool> uses_mpi_;  // By file.
};

}  // namespace laggard::paths::python
