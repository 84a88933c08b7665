// The code of one program and its libraries, read with elfutils: unwinds stacks, and names what is
// on them. All processes of the program share one, wherever each has loaded the files. One thread
// at a time.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "paths/layout.h"
#include "paths/memory_map.h"
#include "paths/symbols.h"

struct Dwfl;

namespace laggard::paths {

enum class FunctionKind : uint8_t {
  kProgram,
  kRuntime,      // The C library and the like. Its time counts for its caller.
  kMathematics,  // BLAS and the like. Its time counts for the routine that the program called.
};

struct Function {
  std::string name;    // Without a symbol, its file and offset: "libm.so.6+0x1f40".
  std::string source;  // Where it begins: "solver.c:120". Empty without debug information.
  const void* file = nullptr;
  bool has_symbol = false;
  FunctionKind kind = FunctionKind::kProgram;
};

class Program {
 public:
  Program();
  ~Program();
  Program(const Program&) = delete;

  // The return addresses in a copy of a stack, innermost first, as far as they can be found.
  std::vector<ReturnAddress> unwind(const MemoryMap& map, const Registers& registers,
                                    std::span<const uint64_t> stack);

  // These take the address of any byte of an instruction. Functions last as long as the Program.
  const Function& function_at(const MemoryMap& map, uint64_t address);
  // The function that function_at() has inlined there from its own source file, or else that one.
  const Function& inlined_at(const MemoryMap& map, uint64_t address);
  std::string source_at(const MemoryMap& map, uint64_t address);

 private:
  struct File;
  struct Unwinding;
  struct Extent {
    uint64_t start;
    Function function;
  };
  // A return address in terms that hold for every process of the program.
  struct Return {
    uint64_t word;
    uint64_t location;
  };
  struct Path {
    std::vector<Return> returns;
    uint64_t missing_word = UINT64_MAX;  // A longer copy of the stack would have led further.
  };

  // The return addresses of `stack`, if it holds that path.
  std::optional<std::vector<ReturnAddress>> follow(const Path& path, const MemoryMap& map,
                                                   std::span<const uint64_t> stack);
  // Where that byte of a process lies in `dwfl_`. Zero if it is not known code.
  uint64_t locate(const MemoryMap& map, uint64_t address);
  const File& open(const std::string& path);
  std::string source_of(uint64_t location) const;

  Dwfl* dwfl_;
  std::unique_ptr<Unwinding> unwinding_;
  std::map<std::string, std::unique_ptr<File>> files_;
  std::map<Dwfl_Module*, Symbols> symbols_;
  // By their innermost function. Most processes take the same ones, and unwinding is slow.
  std::unordered_map<const Function*, std::deque<Path>> paths_;
  std::map<uint64_t, Extent> functions_by_end_;
  std::unordered_map<uint64_t, Function> inlined_;
};

}  // namespace laggard::paths
