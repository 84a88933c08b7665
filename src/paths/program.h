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

#include "model/block_shape.h"
#include "paths/file_kind.h"
#include "paths/function_extent.h"
#include "paths/sampler.h"

struct Dwfl;
struct Dwfl_Module;

namespace laggard::paths {

class DebugInfo;

struct Function {
  std::string name;  // Without a symbol, its file and offset: "libm.so.6+0x1f40".
  // Where it begins, as in "solver.c:120". Without a symbol, its file's build id. It may be empty.
  std::string source{};
  const void* file = nullptr;
  Nature nature = Nature::kPlain;  // Or why it has no symbol.
  FunctionKind kind = FunctionKind::kProgram;
  bool is_part = false;     // Of the function that has its name.
  bool is_wrapper = false;  // Part of our MPI library.

  bool has_symbol() const { return nature == Nature::kPlain; }
  bool is_of_gpu() const {
    return kind == FunctionKind::kGpu || kind == FunctionKind::kGpuRoutines;
  }
  bool has_own_time() const {
    return kind == FunctionKind::kProgram || kind == FunctionKind::kMathematics;
  }
};

class Program {
 public:
  Program();
  ~Program();

  // The return addresses in a copy of a stack, innermost first, as far as they can be found.
  std::vector<ReturnAddress> unwind(const MemoryMap& map, const Snapshot& snapshot);

  // A map in which a file lies at its own addresses, and its build id as a source gives it. Throws
  // Error if it is no ELF file.
  std::pair<MemoryMap, std::string> load_alone(const std::filesystem::path& path);

  // These take the address of any byte of an instruction. Functions last as long as the Program.
  const Function& function_at(const MemoryMap& map, uint64_t address);
  // The function that function_at() has inlined there from its own source file, or else that one.
  const Function& inlined_at(const MemoryMap& map, uint64_t address);
  // Its line. For code from a header of the system or the compiler, the line that used that code.
  const std::string& source_at(const MemoryMap& map, uint64_t address);
  // Where a symbol of the program itself or of Python's library lies. Zero if there is none.
  uint64_t address_of(const MemoryMap& map, std::string_view symbol);
  // All code that has this name, with more or fewer of its namespaces, class or module.
  std::vector<FunctionExtent> extents_of(const MemoryMap& map, const std::string& name);
  // Whether the process has since loaded other code there, from a file that was written over.
  bool is_outdated(const MemoryMap& map, const Mapping& mapping);

 private:
  struct Unwinding;
  struct Symbol {
    uint64_t start;
    uint64_t end;
    const char* name;
    uint8_t weakness;  // Global names come first, and local ones last.
  };
  struct Extent {
    uint64_t start;
    Function function;
  };
  // A return address in terms that hold for every process of the program.
  struct Return {
    uint64_t word;  // Its place in the stack, or kInLink.
    uint64_t location;
  };
  struct Path {
    std::vector<Return> returns;
    uint64_t missing_word = UINT64_MAX;  // A longer copy of the stack would have led further.
  };

  // The return addresses of `snapshot`, if it holds that path.
  std::optional<std::vector<ReturnAddress>> follow(const Path& path, const MemoryMap& map,
                                                   const Snapshot& snapshot);
  // Where that byte of a process lies in `dwfl_`. Zero if it is not known code.
  uint64_t locate(const MemoryMap& map, uint64_t address);
  void open(const MemoryMap& map, const Mapping& mapping);
  // Null if that is no ELF file.
  Dwfl_Module* add_module(const std::string& name, const Descriptor& file);
  const std::vector<Symbol>& symbols_of(Dwfl_Module* module);
  std::string name_of(Dwfl_Module* module, const Symbol& symbol);
  const std::string& source_of(uint64_t location);

  Dwfl* dwfl_;
  std::unique_ptr<DebugInfo> debug_info_;
  std::unique_ptr<Unwinding> unwinding_;
  std::map<std::pair<std::string, uint64_t>, Dwfl_Module*> modules_;  // By name and inode.
  std::map<Dwfl_Module*, Function> whole_files_;  // What holds for all functions of each.
  std::map<Dwfl_Module*, int64_t> written_ns_;    // When its file was.
  std::map<std::string, Function> unread_files_;
  std::map<Dwfl_Module*, std::vector<Symbol>> symbols_;
  // By their innermost function. Most processes take the same ones, and unwinding is slow.
  std::unordered_map<const Function*, std::deque<Path>> paths_;
  std::map<uint64_t, Extent> functions_by_end_;
  std::unordered_map<uint64_t, Function> inlined_;
  std::unordered_map<uint64_t, std::string> sources_;
};

}  // namespace laggard::paths
