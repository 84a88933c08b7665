// Unwinds the stacks of one process, and says what its calls, stretches and samples are called. One
// thread at a time.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "paths/cpu_sampler.h"
#include "paths/names.h"
#include "paths/program.h"

namespace laggard::paths {

// By the path of the executable.
using Programs = std::map<std::string, Program>;

class CallPaths {
 public:
  // `saved_maps` is the process's own copy of `live_maps`, which is empty if it is out of reach.
  CallPaths(PathFile& file, std::filesystem::path saved_maps, std::filesystem::path live_maps,
            Programs& programs, Names& names);

  // Unwinds the copies that are waiting, and gives the process each site's return addresses. False
  // if there were none.
  bool unwind_new_sites();

  // "MPI_Wait in exchange", after the function that made the call.
  Name name_of_call(const char* call, uint16_t site, double seen_ns);
  // The innermost function that ran from one site to the other. The same work may end in different
  // calls on different ranks, but it lies in the same function.
  Name name_of_stretch(uint16_t before, uint16_t after);
  // The function that was running. It depends on the sample alone, so it is alike on all ranks.
  Name* name_of_sample(const CpuSample& sample);
  // Whether name_of_sample() would need the stack of a sample with these.
  bool needs_stack(const Registers& registers);

 private:
  struct Frame {
    uint64_t address;  // Within the instruction that it is at.
    uint64_t place;    // Where on the stack that was found. Zero for the innermost.
    const Function* function;
  };
  using Stack = std::vector<Frame>;  // Innermost first.

  struct Sampled {
    Name name;
    Frame frame;  // The innermost that is not of a run-time library.
  };

  static size_t innermost_shared(const Stack& stack, const Stack& other);
  static size_t best_named(const Stack& stack, size_t first);

  void know_code_at(uint64_t address);
  Stack stack_from(uint64_t address, uint64_t sp, std::span<const ReturnAddress> callers);
  const Stack& stack_of(uint16_t site);
  static Name name_of_frame(const Stack& stack, size_t frame);

  PathFile& file_;
  const std::filesystem::path saved_maps_;
  const std::filesystem::path live_maps_;
  MemoryMap map_;
  bool map_is_fresh_ = false;
  Program& program_;
  Names& names_;
  std::map<uint16_t, Stack> stacks_;
  std::set<const Function*> callers_of_mpi_;
  std::map<std::pair<const Function*, uint64_t>, Sampled> sampled_;
};

}  // namespace laggard::paths
