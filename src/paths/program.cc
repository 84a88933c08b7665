#include "paths/program.h"

#include <elfutils/libdwfl.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "model/error.h"
#include "paths/debug_info.h"
#include "paths/elf_file.h"
#include "paths/function_name.h"

namespace laggard::paths {
namespace {

// Each library gets its own place in the Dwfl, this far from the next, and clear of any stack.
constexpr uint64_t kFileSpacing = uint64_t{1} << 33;
constexpr uint64_t kAddressMask = (uint64_t{1} << 48) - 1;  // Arm may sign a return address.
constexpr uint64_t kInLink = UINT16_MAX;
constexpr int kLinkRegister = 30;
constexpr uint8_t kLocal = UINT8_MAX;

// Bounds the search for a path that is known. Real codes had up to 48 to one MPI call.
constexpr size_t kPathsOfFunction = 128;
// A shorter one may come from a sample in a prologue, and would match stacks that go further.
constexpr size_t kShortestKeptPath = 3;

#if defined(__x86_64__)
constexpr int kStackRegister = 7;
constexpr int kFrameRegister = 6;
#else
constexpr int kStackRegister = 31;
constexpr int kFrameRegister = 29;
#endif

// Debug information comes from this machine alone: a server could keep the agent waiting.
constexpr Dwfl_Callbacks kLocalFiles{.find_elf = nullptr,
                                     .find_debuginfo = dwfl_build_id_find_debuginfo,
                                     .section_address = nullptr,
                                     .debuginfo_path = nullptr};

std::string base_name(std::string_view path) { return std::filesystem::path(path).filename(); }

// Where its build id lies in the Dwfl, and the bytes of that.
std::pair<uint64_t, std::span<const uint8_t>> build_id_of(Dwfl_Module* module) {
  const uint8_t* bytes = nullptr;
  GElf_Addr location = 0;
  const int size = dwfl_module_build_id(module, &bytes, &location);
  return {location, {bytes, static_cast<size_t>(std::max(size, 0))}};
}

int64_t written_ns_of(const struct stat& file) {
  return file.st_mtim.tv_sec * std::nano::den + file.st_mtim.tv_nsec;
}

// Whether the process has that file's build id where it belongs. Empty if that cannot be read.
std::optional<bool> holds_build(const MemoryMap& map, const Mapping& mapping, Dwfl_Module* module) {
  const auto [location, id] = build_id_of(module);
  std::vector<uint8_t> held(id.size());
  if (map.copy_memory(location - mapping.shift, held.data(), id.size()) == 0) return std::nullopt;
  return std::ranges::equal(held, id);
}

std::string build_text(Dwfl_Module* module) {
  constexpr size_t kBytesShown = 6;
  const std::span id = build_id_of(module).second;
  return id.empty() ? ""
                    : fmt::format("build {:02x}",
                                  fmt::join(id.first(std::min(id.size(), kBytesShown)), ""));
}

std::string text_of(const DebugInfo::Line& line) {
  return line.file.empty() ? "" : fmt::format("{}:{}", base_name(line.file), line.number);
}

Function function_of_file(const CodeFile& file) {
  return {.name = file_name_of(file.path),
          .kind = kind_of(file),
          .is_wrapper = is_file_of_wrappers(file)};
}

}  // namespace

// What elfutils' callbacks work on. It sees every address of code as a location in the Dwfl.
struct Program::Unwinding {
  static bool read_word(Dwfl* /*dwfl*/, Dwarf_Addr address, Dwarf_Word* value, void* self) {
    auto& state = *static_cast<Unwinding*>(self);
    const uint64_t word = (address - state.snapshot.registers.sp) / sizeof(uint64_t);
    const std::span stack = state.snapshot.stack;
    if (word >= stack.size()) {
      state.path.missing_word = std::min(state.path.missing_word, word);
      return false;
    }
    const uint64_t location = state.program->locate(*state.map, stack[word] & kAddressMask);
    *value = location != 0 ? location : stack[word];
    if (location != 0) state.reads.push_back({word, location});
    return true;
  }

  static bool set_registers(Dwfl_Thread* thread, void* self) {
    auto& state = *static_cast<Unwinding*>(self);
    const Registers& registers = state.snapshot.registers;
    dwfl_thread_state_register_pc(thread, state.program->locate(*state.map, registers.pc));
    if (const uint64_t link =
            state.program->locate(*state.map, state.snapshot.link & kAddressMask)) {
      state.reads.push_back({kInLink, link});
      dwfl_thread_state_registers(thread, kLinkRegister, 1, &link);
    }
    return dwfl_thread_state_registers(thread, kStackRegister, 1, &registers.sp) &&
           dwfl_thread_state_registers(thread, kFrameRegister, 1, &registers.fp);
  }

  static bool get_thread(Dwfl* /*dwfl*/, pid_t /*thread*/, void* self, void** argument) {
    *argument = self;
    return true;
  }

  static pid_t next_thread(Dwfl* /*dwfl*/, void* /*self*/, void** /*argument*/) { return 0; }

  // A frame's address was one of the words that were read to reach it.
  static int on_frame(Dwfl_Frame* frame, void* self) {
    auto& state = *static_cast<Unwinding*>(self);
    if (!std::exchange(state.past_first_frame, true)) return DWARF_CB_OK;
    Dwarf_Addr location = 0;
    dwfl_frame_pc(frame, &location, nullptr);
    const auto reads = std::exchange(state.reads, {});
    const auto read = std::ranges::find(reads.rbegin(), reads.rend(), location, &Return::location);
    if (read == reads.rend()) return DWARF_CB_ABORT;
    state.path.returns.push_back(*read);
    return state.path.returns.size() < kMaxFrames ? DWARF_CB_OK : DWARF_CB_ABORT;
  }

  static constexpr Dwfl_Thread_Callbacks kCallbacks{next_thread,   get_thread, read_word,
                                                    set_registers, nullptr,    nullptr};

  Program* program = nullptr;
  const MemoryMap* map = nullptr;
  Snapshot snapshot{};
  bool past_first_frame = false;
  std::vector<Return> reads{};
  Path path{};
};

Program::Program()
    : dwfl_(dwfl_begin(&kLocalFiles)),
      debug_info_(std::make_unique<DebugInfo>(dwfl_)),
      unwinding_(std::make_unique<Unwinding>()) {
  if (dwfl_ == nullptr) throw Error("cannot start elfutils: {}", dwfl_errmsg(-1));
}

Program::~Program() { dwfl_end(dwfl_); }

Dwfl_Module* Program::add_module(const std::string& name, const Descriptor& file) {
  const int copy = fcntl(file.get(), F_DUPFD_CLOEXEC, 0);
  if (copy < 0) return nullptr;
  dwfl_report_begin_add(dwfl_);
  Dwfl_Module* module =
      dwfl_report_elf(dwfl_, name.c_str(), name.c_str(), copy,
                      (whole_files_.size() + 1) * kFileSpacing, /*add_p_vaddr=*/true);
  dwfl_report_end(dwfl_, nullptr, nullptr);
  if (module == nullptr) {
    close(copy);
    return nullptr;
  }
  build_id_of(module);  // It is read once, and the file may be written over.
  const CodeFile code = read_code_file(name, file.get());
  whole_files_[module] = function_of_file(code);
  whole_files_[module].file = module;
  Dwarf_Addr bias = 0;
  if (Elf* elf = dwfl_module_getelf(module, &bias); elf != nullptr && dwfl_pid(dwfl_) < 0) {
    dwfl_attach_state(dwfl_, elf, 1, &Unwinding::kCallbacks, &*unwinding_);
  }
  return module;
}

// A process in a container has files of its own, and any file may have been replaced since it was
// loaded. It is the right one if it has the mapping's inode, or the build id that the process
// holds.
void Program::open(const MemoryMap& map, const Mapping& mapping) {
  const auto take = [&](Dwfl_Module* module, bool is_certain) {
    Dwarf_Addr bias = 0;
    for (const GElf_Phdr& code : segments_of(dwfl_module_getelf(module, &bias), PT_LOAD)) {
      if ((code.p_flags & PF_X) == 0 || code.p_offset + code.p_filesz <= mapping.file_offset)
        continue;
      mapping.shift = bias + code.p_vaddr - code.p_offset + mapping.file_offset - mapping.start;
      is_certain = is_certain || holds_build(map, mapping, module).value_or(false);
      if (is_certain) mapping.state = Mapping::State::kOpen;
      return is_certain;
    }
    return false;
  };
  mapping.state = Mapping::State::kUnreadable;
  Dwfl_Module*& known = modules_[{mapping.file, mapping.inode}];
  if (known == nullptr && mapping.file == kKernelsCode) {
    // All processes of a host have the same.
    const Descriptor own(memfd_create("vdso", MFD_CLOEXEC));
    const void* code = std::bit_cast<const void*>(getauxval(AT_SYSINFO_EHDR));
    if (write(own.get(), code, mapping.end - mapping.start) > 0)
      known = add_module(mapping.file, own);
  }
  if (take(known, /*is_certain=*/true) && !is_outdated(map, mapping)) return;
  mapping.state = Mapping::State::kUnreadable;

  const std::string process = fmt::format("/proc/{}/", map.pid());
  for (const std::string& path : {process + "root" + mapping.file, mapping.file, process + "exe"}) {
    const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    struct stat status {};
    if (fstat(file.get(), &status) != 0) continue;
    Dwfl_Module*& module = modules_[{mapping.file, status.st_ino}];
    const int64_t written_ns = written_ns_of(status);
    if (module == nullptr || written_ns_[module] != written_ns) {
      module = add_module(mapping.file, file);
      written_ns_[module] = written_ns;
    }
    if (take(module, status.st_ino == mapping.inode)) return void(known = module);
  }
}

bool Program::is_outdated(const MemoryMap& map, const Mapping& mapping) {
  if (mapping.state != Mapping::State::kOpen || mapping.inode == 0) return false;
  Dwfl_Module* const module = dwfl_addrmodule(dwfl_, mapping.start + mapping.shift);
  if (const std::optional<bool> holds = holds_build(map, mapping, module)) return !*holds;
  // It has no build id, or the process's memory cannot be read.
  struct stat status {};
  return stat(fmt::format("/proc/{}/root{}", map.pid(), mapping.file).c_str(), &status) == 0 &&
         status.st_ino == mapping.inode && written_ns_of(status) != written_ns_[module];
}

std::pair<MemoryMap, std::string> Program::load_alone(const std::filesystem::path& path) {
  Dwfl_Module*& module = modules_[{path, 0}];
  module = add_module(path, Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC)));
  Dwarf_Addr bias = 0;
  if (dwfl_module_getelf(module, &bias) == nullptr || build_text(module).empty())
    throw Error("{} is no program or library with a build id", path.string());
  MemoryMap map;
  map.replace({.end = kFileSpacing,
               .inode = 1,
               .file = path,
               .state = Mapping::State::kOpen,
               .shift = bias});
  return {map, build_text(module)};
}

uint64_t Program::locate(const MemoryMap& map, uint64_t address) {
  const Mapping* mapping = map.find(address);
  if (mapping == nullptr || mapping->file.empty()) return 0;
  if (mapping->state == Mapping::State::kUnopened) open(map, *mapping);
  return mapping->state == Mapping::State::kOpen ? address + mapping->shift : 0;
}

std::vector<ReturnAddress> Program::unwind(const MemoryMap& map, const Snapshot& snapshot) {
  if (locate(map, snapshot.registers.pc) == 0) return {};
  std::deque<Path>& paths = paths_[&function_at(map, snapshot.registers.pc)];
  for (const Path& path : paths) {
    if (auto callers = follow(path, map, snapshot)) return *std::move(callers);
  }

  *unwinding_ = {this, &map, snapshot};
  dwfl_getthread_frames(dwfl_, 1, Unwinding::on_frame, &*unwinding_);
  if (unwinding_->path.returns.size() >= kShortestKeptPath) {
    if (paths.size() == kPathsOfFunction) paths.pop_back();
    paths.push_front(unwinding_->path);
  }
  return follow(unwinding_->path, map, snapshot).value_or(std::vector<ReturnAddress>{});
}

std::optional<std::vector<ReturnAddress>> Program::follow(const Path& path, const MemoryMap& map,
                                                          const Snapshot& snapshot) {
  const std::span stack = snapshot.stack;
  if (path.missing_word < stack.size()) return {};
  std::vector<ReturnAddress> callers;
  for (const auto& [word, location] : path.returns) {
    if (word >= stack.size() && word != kInLink) return {};
    const uint64_t address = (word == kInLink ? snapshot.link : stack[word]) & kAddressMask;
    if (locate(map, address) != location) return {};
    callers.push_back({address, word & UINT16_MAX});
  }
  return callers;
}

// elfutils would search the whole table for each address, which takes 0.3 ms in a large library.
const std::vector<Program::Symbol>& Program::symbols_of(Dwfl_Module* module) {
  const auto [entry, is_new] = symbols_.try_emplace(module);
  std::vector<Symbol>& symbols = entry->second;
  for (int number = 0, count = is_new ? dwfl_module_getsymtab(module) : 0; number < count;
       ++number) {
    GElf_Sym symbol;
    GElf_Addr start = 0;
    const char* name =
        dwfl_module_getsym_info(module, number, &symbol, &start, nullptr, nullptr, nullptr);
    if (name == nullptr || *name == '\0' || symbol.st_size == 0 || symbol.st_shndx == SHN_UNDEF ||
        GELF_ST_TYPE(symbol.st_info) == STT_TLS)
      continue;
    const uint8_t binding = GELF_ST_BIND(symbol.st_info);
    symbols.push_back(
        {start, start + symbol.st_size, name, binding == STB_LOCAL ? kLocal : binding});
  }
  const auto order = [](const Symbol& symbol) { return std::pair(~symbol.start, symbol.weakness); };
  if (is_new) std::ranges::stable_sort(symbols, {}, order);
  return symbols;
}

uint64_t Program::address_of(const MemoryMap& map, std::string_view symbol) {
  for (const auto& [end, mapping] : map.by_end()) {
    const bool may_have_it =
        &mapping == map.program() || kind_of({mapping.file}) == FunctionKind::kInterpreter;
    if (!may_have_it || locate(map, mapping.start) == 0) continue;
    const std::vector<Symbol>& symbols = symbols_of(modules_[{mapping.file, mapping.inode}]);
    const auto found = std::ranges::find(symbols, symbol, &Symbol::name);
    if (found != symbols.end()) return found->start - mapping.shift;
  }
  return 0;
}

// Without its origin, only its place tells one outlined function from the next.
std::string Program::name_of(Dwfl_Module* module, const Symbol& symbol) {
  if (!is_nameless(symbol.name)) return function_name(symbol.name);
  if (const auto origin = debug_info_->origin_of_outlined(symbol.start))
    return function_name(origin->symbol);
  Dwarf_Addr bias = 0;
  dwfl_module_getelf(module, &bias);
  return fmt::format("{}.{:#x}", function_name(symbol.name), symbol.start - bias);
}

const Function& Program::function_at(const MemoryMap& map, uint64_t address) {
  static const Function unknown{.name = "unknown code", .kind = FunctionKind::kRuntime};
  const uint64_t location = locate(map, address);
  const auto known = functions_by_end_.upper_bound(location);
  if (known != functions_by_end_.end() && known->second.start <= location) {
    return known->second.function;
  }
  Dwfl_Module* module = location == 0 ? nullptr : dwfl_addrmodule(dwfl_, location);
  const Mapping* mapping = map.find(address);
  if (mapping == nullptr || mapping->file.empty()) return unknown;
  if (module == nullptr) {
    const auto [unread, is_new] = unread_files_.try_emplace(mapping->file);
    if (is_new) unread->second = function_of_file({mapping->file});
    unread->second.nature = Nature::kUnreadFile;
    return unread->second;
  }
  Function function = whole_files_[module];
  const std::string file = function.name;

  // Nothing is named after a run-time library, whose symbols may lie in a large compressed file.
  const auto symbols = function.has_own_time() ? symbols_of(module) : std::span<const Symbol>{};
  const auto below = std::ranges::lower_bound(symbols, location, std::greater(), &Symbol::start);
  const Symbol* symbol = below != symbols.end() && location < below->end ? &*below : nullptr;
  uint64_t start = 0;
  uint64_t end = 0;
  if (symbol != nullptr) {
    function.name = name_of(module, *symbol);
    function.is_part = is_part_of_function(symbol->name);
    const auto defines = [&](std::string_view name) {
      return std::ranges::find(symbols, name, &Symbol::name) != symbols.end();
    };
    if (const FunctionKind kind = kind_of_linked_function(symbol->name, defines);
        kind != FunctionKind::kProgram)
      function.kind = kind;
    start = symbol->start;
    end = symbol->end;
  } else {
    Dwarf_Addr bias = 0;
    Elf* elf = dwfl_module_getelf(module, &bias);
    std::tie(start, end) = unnamed_extent(elf, location - bias);
    function.name = fmt::format("{}+{:#x}", file, start);
    function.nature = Nature::kStripped;
    if (function.has_own_time() && is_stub(elf, location - bias))
      function.kind = FunctionKind::kRuntime;
    start += bias;
    end += bias;
  }
  // The inner names of such a library mean nothing to its users.
  if (function.kind == FunctionKind::kMathematics) {
    if (symbol == nullptr || symbol->weakness == kLocal)
      function.name = file.substr(0, file.find('.'));
  } else if (symbol != nullptr) {
    function.source = source_of(start);
  } else {
    function.source = build_text(module);
  }
  return functions_by_end_.try_emplace(end, Extent{start, function}).first->second.function;
}

const Function& Program::inlined_at(const MemoryMap& map, uint64_t address) {
  const uint64_t location = locate(map, address);
  const auto [entry, is_new] = inlined_.try_emplace(location, function_at(map, address));
  Function& function = entry->second;
  if (!is_new) return function;
  for (const auto& [inlined, call] : debug_info_->inlined_calls(location)) {
    if (is_outlined(inlined.symbol)) continue;
    if (!inlined.symbol.empty() &&
        function.source.starts_with(base_name(inlined.line.file) + ":")) {
      function.name = function_name(inlined.symbol);
      function.source = text_of(inlined.line);
    }
    break;
  }
  return function;
}

const std::string& Program::source_at(const MemoryMap& map, uint64_t address) {
  return source_of(locate(map, address));
}

const std::string& Program::source_of(uint64_t location) {
  const auto [entry, is_new] = sources_.try_emplace(location);
  if (!is_new) return entry->second;
  DebugInfo::Line line = debug_info_->line_at(location);
  std::vector<DebugInfo::InlinedCall> calls;
  if (is_system_header(line.file)) calls = debug_info_->inlined_calls(location);
  for (; is_system_header(line.file) && !calls.empty(); calls.pop_back()) line = calls.back().call;
  if (!is_system_header(line.file)) entry->second = text_of(line);
  return entry->second;
}

}  // namespace laggard::paths
