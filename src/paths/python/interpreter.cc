#include "paths/python/interpreter.h"

#include <elfutils/libdwfl.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/uio.h>

#include <boost/locale/encoding_utf.hpp>
#include <cstring>
#include <map>
#include <utility>

namespace laggard::paths::python {
namespace {

// What is copied may be changing or freed, so every list and length is bounded.
constexpr int kMostFrames = 200;
constexpr int kMostThreads = 1000;
constexpr size_t kMostCodes = 20'000;
constexpr uint64_t kLongestText = 4096;
constexpr uint64_t kLongestLineTable = 1 << 20;

bool copy(int pid, uint64_t address, void* into, size_t bytes) {
  const iovec here{into, bytes};
  const iovec there{reinterpret_cast<void*>(address), bytes};  // NOLINT(performance-no-int-to-ptr)
  return process_vm_readv(pid, &here, 1, &there, 1, 0) > 0;
}

std::string_view without_folder(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// The symbols of the process's interpreter, which is its program or a libpython.
struct Exports {
  std::string root;  // The process's own, which may be a container's.
  std::map<std::string, uint64_t, std::less<>> addresses{};
  bool is_past_program = false;

  uint64_t operator[](std::string_view name) const {
    const auto found = addresses.find(name);
    return found != addresses.end() ? found->second : 0;
  }
};

int open_file(Dwfl_Module* /*module*/, void** exports, const char* name, Dwarf_Addr /*base*/,
              char** /*file_name*/, Elf** /*elf*/) {
  return open((static_cast<Exports*>(*exports)->root + name).c_str(), O_RDONLY | O_CLOEXEC);
}

int add_exports(Dwfl_Module* module, void** user, const char* name, Dwarf_Addr /*base*/,
                void* all) {
  Exports& exports = *static_cast<Exports*>(*user = all);
  const std::string_view file = without_folder(name);
  const bool is_program = !std::exchange(exports.is_past_program, true);
  if (!is_program && !file.starts_with("python") && !file.starts_with("libpython"))
    return DWARF_CB_OK;
  for (int i = dwfl_module_getsymtab(module); i-- > 0;) {
    GElf_Sym symbol;
    GElf_Addr address = 0;
    const char* text =
        dwfl_module_getsym_info(module, i, &symbol, &address, nullptr, nullptr, nullptr);
    if (text != nullptr && symbol.st_shndx != SHN_UNDEF) exports.addresses.emplace(text, address);
  }
  return DWARF_CB_OK;
}

Exports exports_of(int pid) {
  static const Dwfl_Callbacks kCallbacks{open_file, [](auto...) { return -1; }, nullptr, nullptr};
  const std::unique_ptr<Dwfl, void (*)(Dwfl*)> dwfl(dwfl_begin(&kCallbacks), dwfl_end);
  Exports exports{fmt::format("/proc/{}/root", pid)};
  dwfl_linux_proc_report(dwfl.get(), pid);
  dwfl_report_end(dwfl.get(), nullptr, nullptr);
  dwfl_getmodules(dwfl.get(), add_exports, &exports, 0);
  return exports;
}

// Before 3.11, only the functions that it has tell a version.
int minor_version(int pid, const Exports& exports) {
  if (uint64_t version = 0; copy(pid, exports["Py_Version"], &version, sizeof version)) {
    return static_cast<int>(version >> 16 & 0xff);
  }
  if (exports["Py_NewRef"] != 0) return 10;
  if (exports["PyFrame_GetBack"] != 0) return 9;
  return exports["PyCode_NewWithPosOnlyArgs"] != 0 ? 8 : 0;
}

// By a package, or by Python itself as a mark between its frames.
bool is_generated(std::string_view path) {
  return path.starts_with('<') && path != "<string>" && path != "<stdin>";
}

bool is_programs_own(std::string_view path, std::string_view name) {
  const auto has = [&](const char* part) { return path.find(part) != std::string_view::npos; };
  const bool is_installed = has("-packages/") || has("/lib/python3") || has("/lib64/python3");
  return !is_installed && (name == "<module>" || !name.ends_with('>'));
}

}  // namespace

// What cannot be read is zero.
class Interpreter::Copy {
 public:
  Copy(const Interpreter& interpreter, uint64_t address) : layout_(interpreter.layout_) {
    copy(interpreter.pid_, address, bytes_, sizeof bytes_);
  }

  template <typename Value = uint64_t>
  Value get(Field field) const {
    Value value = 0;
    if (layout_[field] <= sizeof bytes_ - sizeof value)
      std::memcpy(&value, bytes_ + layout_[field], sizeof value);
    return value;
  }

 private:
  const Layout& layout_;
  char bytes_[256] = {};
};

std::unique_ptr<Interpreter> Interpreter::find(int pid, std::string& why_not) {
  const Exports exports = exports_of(pid);
  RuntimeStart runtime{};
  if (!copy(pid, exports["_PyRuntime"], &runtime, sizeof runtime) && errno != EFAULT) {
    why_not =
        "the kernel does not let the agent read Python's memory; set kernel.yama.ptrace_scope "
        "to 0, or give a container SYS_PTRACE";
    return nullptr;
  }
  const std::optional<Layout> layout = layout_of(minor_version(pid, exports), runtime);
  if (!layout || exports["_PyRuntime"] == 0) {
    why_not = fmt::format("only the functions of CPython 3.{} to 3.{} can be read", kOldestMinor,
                          kNewestMinor);
    return nullptr;
  }
  return std::unique_ptr<Interpreter>(
      new Interpreter(pid, *layout, exports["_PyRuntime"], exports["PyCode_Type"]));
}

uint64_t Interpreter::word_at(uint64_t address) const {
  uint64_t word = 0;
  copy(pid_, address, &word, sizeof word);
  return word;
}

uint64_t Interpreter::innermost_frame(int thread) const {
  const uint64_t main = word_at(runtime_ + layout_[kFirstInterpreter] + sizeof(uint64_t));
  uint64_t next = word_at(main + layout_[kFirstThread]);
  for (int count = 0; next != 0 && count < kMostThreads; ++count) {
    const Copy state(*this, next);
    next = state.get(kNextThread);
    const bool is_it = layout_.minor >= 11 ? state.get<int32_t>(kThreadsNumber) == thread
                                           : thread == pid_ && next == 0;
    if (!is_it) continue;
    // These two versions point to the frame from a record on the machine's stack.
    if (layout_.minor == 11) return word_at(state.get(kThreadsFrame) + sizeof(uint64_t));
    return layout_.minor == 12 ? word_at(state.get(kThreadsFrame)) : state.get(kThreadsFrame);
  }
  return 0;
}

std::string Interpreter::text_at(uint64_t address) const {
  const Copy text(*this, address);
  // The bits for the width of a letter, for "compact" and for "ASCII" follow those for "interned".
  const uint32_t state =
      text.get<uint32_t>(kTextState) >> (layout_.is_free_threaded && layout_.minor >= 14 ? 8 : 2);
  const uint64_t length = text.get(kTextLength);
  if ((state & 8) == 0 || length > kLongestText) return {};
  const uint64_t after_ascii = layout_.minor >= 12 ? 16 : 24;
  const uint64_t start = address + layout_[kAsciiText] + ((state & 16) != 0 ? 0 : after_ascii);
  const uint32_t width = state & 7;
  if (width > sizeof(char32_t)) return {};
  std::string packed(length * width, 0);
  copy(pid_, start, packed.data(), packed.size());
  std::u32string letters(length, 0);
  for (size_t i = 0; i < length; ++i) std::memcpy(&letters[i], &packed[i * width], width);
  return boost::locale::conv::utf_to_utf<char>(letters);
}

std::string Interpreter::bytes_at(uint64_t address) const {
  std::string bytes(std::min(word_at(address + layout_[kByteCount]), kLongestLineTable), 0);
  copy(pid_, address + layout_[kBytes], bytes.data(), bytes.size());
  return bytes;
}

const Interpreter::Code* Interpreter::code_at(uint64_t address) {
  const Copy object(*this, address);
  if (object.get(kType) != code_type_) return nullptr;
  const std::array identity{object.get(kName), object.get(kFile), object.get(kLineTable)};
  const int first_line = object.get<int32_t>(kFirstLine);
  Code& code = codes_[address];
  if (code.identity != identity || code.frame.first_line != first_line) {
    const std::string name = text_at(object.get(kName));
    const std::string path = text_at(object.get(kFile));
    if (name.empty() || is_generated(path)) return nullptr;
    const std::string file(without_folder(path));
    code = {.identity = identity,
            .frame = {name == "<module>" ? file : name, file, first_line},
            .is_own = is_programs_own(path, name),
            .line_table = bytes_at(object.get(kLineTable))};
  }
  return &code;
}

std::optional<Frame> Interpreter::own_frame(int thread) {
  if (codes_.size() > kMostCodes) codes_.clear();
  std::optional<Frame> found;
  uint64_t next = innermost_frame(thread);
  for (int count = 0; next != 0 && count < kMostFrames; ++count) {
    const Copy frame(*this, next);
    next = frame.get(kCaller);
    const uint64_t address = frame.get(kCode) & ~uint64_t{3};  // The low bits are a tag.
    const Code* code = code_at(address);
    if (code == nullptr || (found && !code->is_own)) continue;
    const auto offset =
        layout_.minor >= 11
            ? static_cast<int64_t>(frame.get(kInstruction) - address - layout_[kInstructions])
            : int64_t{frame.get<int32_t>(kInstruction)} * (layout_.minor == 10 ? 2 : 1);
    found = code->frame;
    found->line = found->first_line + line_of(layout_.minor, code->line_table, offset);
    if (code->is_own) break;
  }
  return found;
}

}  // namespace laggard::paths::python
