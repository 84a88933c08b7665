// Says to which phase of a program a wait belongs, where several call one routine that waits. It
// goes by how the paths are taken and where the work lies, since hosts mostly agree on those but
// not on where they wait. Plain data for one thread at a time.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string_view>
#include <vector>

namespace laggard::paths {

// The functions on a call path, from the routine that calls MPI outwards, each of them once. The
// names must outlast the Phases.
using Chain = std::vector<std::string_view>;

class Phases {
 public:
  struct Path {
    Chain chain;
    uint32_t calls = 0;
    std::set<const Path*>
        alternates{};  // Those that were taken between its calls, or it between theirs.
    std::vector<const Path*> rivals{};  // Those whose waits its own must be kept apart from.
  };
  // How one process has taken a path so far. Its moments may be on any clock of its own.
  struct Taken {
    Path* path;
    uint32_t calls;
    uint32_t first_moment;
    uint32_t last_moment;
  };
  // Places in a chain. Both are zero for a wait that is not divided.
  struct Division {
    size_t phase = 0;
    // The innermost function that holds all of the routine's phases. Zero also if the path is too
    // rare to divide the others' waits.
    size_t around_all = 0;
  };

  // It lasts as long as this object. The chain is not empty.
  Path& path_of(const Chain& chain);
  void note_calls(std::span<const Taken> all_of_process);
  // A process has worked for so much more inside each of those functions, and has lasted so much
  // longer. Call the second after the first.
  void add_work(const Chain& around, double ns);
  void add_time(double ns);

  Division divide(const Path& path) const;
  // Grows whenever divide() may have other answers.
  uint64_t version() const { return version_; }

 private:
  using Routine = std::map<Chain, Path>;
  struct Work {
    double ns = 0;
    bool is_large = false;
  };

  void choose_rivals(Routine& routine);
  bool holds_much_work(std::string_view function) const;

  std::map<std::string_view, Routine> routines_;
  std::map<std::string_view, Work> work_in_;
  double worked_ns_ = 0;
  double lasted_ns_ = 0;
  uint64_t version_ = 0;
};

}  // namespace laggard::paths
