#include "paths/program.h"

#include <dwarf.h>
#include <elfutils/libdwfl.h>
#include <fmt/format.h>
#include <gelf.h>

#include <algorithm>
#include <utility>

#include "model/error.h"
#include "paths/function_name.h"

namespace laggard::paths {
namespace {

// Each library gets its own place in the Dwfl, this far from the next, and clear of any stack.
constexpr uint64_t kFileSpacing = uint64_t{1} << 33;
constexpr uint64_t kAddressMask = (uint64_t{1} << 48) - 1;  // Arm may sign a return address.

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

constexpr std::string_view kRuntimeLibraries[] = {
    "ld-",       "libc.so", "libc-",    "libc++",     "libgcc_s",  "libgfortran", "libgomp",
    "libifcore", "libimf",  "libintlc", "libiomp",    "libirc",    "liblaggard",  "libm.so",
    "libm-",     "libmvec", "libomp",   "libpthread", "libstdc++", "libsvml"};

constexpr std::string_view kMathematicalLibraries[] = {
    "libarmpl",     "libblas",   "libblis", "libessl", "libfftw",     "libflame",
    "libflexiblas", "liblapack", "libmkl",  "libnvpl", "libopenblas", "libsci_"};

// Debug information comes from this machine alone: a server could keep the agent waiting.
constexpr Dwfl_Callbacks kLocalFiles{.find_elf = nullptr,
                                     .find_debuginfo = dwfl_build_id_find_debuginfo,
                                     .section_address = nullptr,
                                     .debuginfo_path = nullptr};

std::string base_name(const char* path) { return std::filesystem::path(path).filename(); }

std::vector<GElf_Phdr> segments_of(Elf* elf, uint32_t type) {
  std::vector<GElf_Phdr> segments;
  GElf_Phdr segment;
  for (int i = 0; gelf_getphdr(elf, i, &segment) != nullptr; ++i) {
    if (segment.p_type == type) segments.push_back(segment);
  }
  return segments;
}

// Even a stripped file lists where its functions start, for unwinding. Gives the extent of the one
// around `address`, or that byte alone.
std::pair<uint64_t, uint64_t> unnamed_extent(Elf* elf, uint64_t address) {
  struct Header {
    uint8_t version, frames_encoding, count_encoding, table_encoding;
    int32_t frames;
    uint32_t count;
  };
  struct Entry {
    int32_t start;
    int32_t frame;
  };
  for (const GElf_Phdr& segment : segments_of(elf, PT_GNU_EH_FRAME)) {
    const Elf_Data* data = elf_getdata_rawchunk(elf, static_cast<int64_t>(segment.p_offset),
                                                segment.p_filesz, ELF_T_WORD);
    if (data == nullptr || data->d_size < sizeof(Header)) continue;
    const auto* header = static_cast<const Header*>(data->d_buf);
    if (header->table_encoding != (DW_EH_PE_datarel | DW_EH_PE_sdata4)) continue;
    const std::span entries(reinterpret_cast<const Entry*>(header + 1),
                            (data->d_size - sizeof(Header)) / sizeof(Entry));
    const auto start = [&](const Entry& entry) { return segment.p_vaddr + entry.start; };
    const auto next = std::ranges::upper_bound(entries, address, {}, start);
    if (next != entries.begin()) {
      return {start(next[-1]), next != entries.end() ? start(*next) : address + 1};
    }
  }
  return {address, address + 1};
}

}  // namespace

struct Program::File {
  Dwarf_Addr bias = 0;
  std::vector<GElf_Phdr> segments;  // None if it cannot be read.
};

// What elfutils' callbacks work on. It sees every address of code as a location in the Dwfl.
struct Program::Unwinding {
  static bool read_word(Dwfl* /*dwfl*/, Dwarf_Addr address, Dwarf_Word* value, void* self) {
    auto& state = *static_cast<Unwinding*>(self);
    const uint64_t word = (address - state.registers.sp) / sizeof(uint64_t);
    if (word >= state.stack.size()) {
      state.path.missing_word = std::min(state.path.missing_word, word);
      return false;
    }
    const uint64_t location = state.program->locate(*state.map, state.stack[word] & kAddressMask);
    *value = location != 0 ? location : state.stack[word];
    if (location != 0) state.reads.push_back({word, location});
    return true;
  }

  static bool set_registers(Dwfl_Thread* thread, void* self) {
    const auto& state = *static_cast<Unwinding*>(self);
    dwfl_thread_state_register_pc(thread, state.registers.pc);
    return dwfl_thread_state_registers(thread, kStackRegister, 1, &state.registers.sp) &&
           dwfl_thread_state_registers(thread, kFrameRegister, 1, &state.registers.fp);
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
    const auto read = std::ranges::find(reads, location, &Return::location);
    if (read == reads.end()) return DWARF_CB_ABORT;
    state.path.returns.push_back(*read);
    return state.path.returns.size() < kMaxFrames ? DWARF_CB_OK : DWARF_CB_ABORT;
  }

  static constexpr Dwfl_Thread_Callbacks kCallbacks{next_thread,   get_thread, read_word,
                                                    set_registers, nullptr,    nullptr};

  Program* program = nullptr;
  const MemoryMap* map = nullptr;
  Registers registers{};
  std::span<const uint64_t> stack{};
  bool past_first_frame = false;
  std::vector<Return> reads{};
  Path path{};
};

Program::Program() : dwfl_(dwfl_begin(&kLocalFiles)), unwinding_(std::make_unique<Unwinding>()) {
  if (dwfl_ == nullptr) throw Error("cannot start elfutils: {}", dwfl_errmsg(-1));
}

Program::~Program() { dwfl_end(dwfl_); }

const Program::File& Program::open(const std::string& path) {
  std::unique_ptr<File>& file = files_[path];
  if (file) return *file;
  file = std::make_unique<File>();
  dwfl_report_begin_add(dwfl_);
  Dwfl_Module* module = dwfl_report_elf(dwfl_, base_name(path.c_str()).c_str(), path.c_str(), -1,
                                        files_.size() * kFileSpacing, /*add_p_vaddr=*/true);
  dwfl_report_end(dwfl_, nullptr, nullptr);
  if (Elf* elf = dwfl_module_getelf(module, &file->bias)) {
    file->segments = segments_of(elf, PT_LOAD);
    if (dwfl_pid(dwfl_) < 0) dwfl_attach_state(dwfl_, elf, 1, &Unwinding::kCallbacks, &*unwinding_);
  }
  return *file;
}

uint64_t Program::locate(const MemoryMap& map, uint64_t address) {
  const MemoryMap::Mapping* mapping = map.find(address);
  if (mapping == nullptr || mapping->file.empty()) return 0;
  const File& file = open(mapping->file);
  const uint64_t offset = address - mapping->start + mapping->file_offset;
  for (const GElf_Phdr& segment : file.segments) {
    const uint64_t within = offset - segment.p_offset;
    if (within < segment.p_filesz) return file.bias + segment.p_vaddr + within;
  }
  return 0;
}

std::vector<ReturnAddress> Program::unwind(const MemoryMap& map, const Registers& registers,
                                           std::span<const uint64_t> stack) {
  const uint64_t location = locate(map, registers.pc);
  if (location == 0) return {};
  std::deque<Path>& paths = paths_[&function_at(map, registers.pc)];
  for (const Path& path : paths) {
    if (auto callers = follow(path, map, stack)) return *std::move(callers);
  }

  *unwinding_ = {this, &map, {location, registers.sp, registers.fp}, stack};
  dwfl_getthread_frames(dwfl_, 1, Unwinding::on_frame, &*unwinding_);
  if (unwinding_->path.returns.size() >= kShortestKeptPath) {
    if (paths.size() == kPathsOfFunction) paths.pop_back();
    paths.push_front(unwinding_->path);
  }
  return follow(unwinding_->path, map, stack).value_or(std::vector<ReturnAddress>{});
}

std::optional<std::vector<ReturnAddress>> Program::follow(const Path& path, const MemoryMap& map,
                                                          std::span<const uint64_t> stack) {
  if (path.missing_word < stack.size()) return {};
  std::vector<ReturnAddress> callers;
  for (const auto& [word, location] : path.returns) {
    if (word >= stack.size() || locate(map, stack[word] & kAddressMask) != location) return {};
    callers.push_back({stack[word] & kAddressMask, word & UINT16_MAX});
  }
  return callers;
}

const Function& Program::function_at(const MemoryMap& map, uint64_t address) {
  static const Function unknown{
      .name = "unknown code", .source = "", .kind = FunctionKind::kRuntime};
  const uint64_t location = locate(map, address);
  const auto known = functions_by_end_.upper_bound(location);
  if (known != functions_by_end_.end() && known->second.start <= location) {
    return known->second.function;
  }
  Dwfl_Module* module = location == 0 ? nullptr : dwfl_addrmodule(dwfl_, location);
  if (module == nullptr) return unknown;

  const std::string_view file =
      dwfl_module_info(module, nullptr, nullptr, nullptr, nullptr, nullptr, nullptr, nullptr);
  Function function{.name = "", .source = "", .file = module};
  const auto is_file = [&](std::string_view library) { return file.starts_with(library); };
  if (std::ranges::any_of(kRuntimeLibraries, is_file)) function.kind = FunctionKind::kRuntime;
  if (std::ranges::any_of(kMathematicalLibraries, is_file))
    function.kind = FunctionKind::kMathematics;
  // Nothing is named after a run-time library, whose symbols may lie in a large compressed file.
  const Symbols::Symbol* symbol =
      function.kind == FunctionKind::kRuntime
          ? nullptr
          : symbols_.try_emplace(module, module).first->second.find(location);
  function.has_symbol = symbol != nullptr;
  uint64_t start = 0;
  uint64_t end = 0;
  if (function.has_symbol) {
    function.name = function_name(symbol->name);
    if (function.name == "_start") function.kind = FunctionKind::kRuntime;
    start = symbol->start;
    end = symbol->end;
  } else {
    Dwarf_Addr bias = 0;
    Elf* elf = dwfl_module_getelf(module, &bias);
    std::tie(start, end) = unnamed_extent(elf, location - bias);
    function.name = fmt::format("{}+{:#x}", file, start);
    start += bias;
    end += bias;
  }
  // The inner names of such a library mean nothing to its users.
  const bool is_public = function.has_symbol && symbol->is_public;
  if (function.kind == FunctionKind::kMathematics && !is_public)
    function.name = file.substr(0, file.find('.'));
  if (function.kind == FunctionKind::kProgram) function.source = source_of(start);
  return functions_by_end_.try_emplace(end, Extent{start, function}).first->second.function;
}

const Function& Program::inlined_at(const MemoryMap& map, uint64_t address) {
  const uint64_t location = locate(map, address);
  const auto [entry, is_new] = inlined_.try_emplace(location, function_at(map, address));
  Function& function = entry->second;
  Dwarf_Addr bias = 0;
  Dwarf_Die* unit = is_new ? dwfl_addrdie(dwfl_, location, &bias) : nullptr;
  if (unit == nullptr) return function;

  // Goes down through the scopes that hold the address, to the first that is an inlined call.
  Dwarf_Die scope;
  for (int end = dwarf_child(unit, &scope); end == 0;) {
    if (dwarf_haspc(&scope, location - bias) != 1) {
      end = dwarf_siblingof(&scope, &scope);
    } else if (dwarf_tag(&scope) != DW_TAG_inlined_subroutine) {
      end = dwarf_child(&scope, &scope);
    } else {
      Dwarf_Attribute attribute;
      const char* name =
          dwarf_formstring(dwarf_attr_integrate(&scope, DW_AT_linkage_name, &attribute));
      if (name == nullptr) name = dwarf_diename(&scope);
      const char* file = dwarf_decl_file(&scope);
      if (int line = 0; name != nullptr && file != nullptr && dwarf_decl_line(&scope, &line) == 0 &&
                        function.source.starts_with(base_name(file) + ":")) {
        function.name = function_name(name);
        function.source = fmt::format("{}:{}", base_name(file), line);
      }
      break;
    }
  }
  return function;
}

std::string Program::source_at(const MemoryMap& map, uint64_t address) {
  return source_of(locate(map, address));
}

std::string Program::source_of(uint64_t location) const {
  int line = 0;
  const char* file =
      dwfl_lineinfo(dwfl_getsrc(dwfl_, location), nullptr, &line, nullptr, nullptr, nullptr);
  return file == nullptr ? "" : fmt::format("{}:{}", base_name(file), line);
}

}  // namespace laggard::paths
