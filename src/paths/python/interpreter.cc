#include "paths/python/interpreter.h"

#include <fmt/format.h>

#include <boost/locale/encoding_utf.hpp>
#include <cctype>
#include <cstring>

#include "paths/note.h"

namespace laggard::paths::python {
namespace {

// What is copied may be changing or freed, so every list and length is bounded.
constexpr int kMostFrames = 200;
constexpr int kMostThreads = 1000;
constexpr size_t kMostCodes = 20'000;
constexpr uint64_t kLongestText = 4096;
constexpr uint64_t kLongestLineTable = 1 << 20;
constexpr uint64_t kLongestSource = 1 << 20;

// Where a pthread_t's record has the thread's number, as glibc's _thread_db_pthread_tid tells.
#ifdef __x86_64__
constexpr uint64_t kNumberInPthread = 720;
#else
constexpr uint64_t kNumberInPthread = 208;
#endif

// By a package, or by Python itself as a mark between its frames.
bool is_generated(std::string_view path) {
  return path.starts_with('<') && path != "<string>" && path != "<stdin>";
}

bool is_programs_own(std::string_view path, std::string_view name) {
  const auto has = [&](const char* part) { return path.find(part) != std::string_view::npos; };
  const bool is_installed = has("-packages/") || has("/lib/python3") || has("/lib64/python3");
  // What starts an installed program is a script of a few lines, such as bin/model.
  const bool is_starter = has("bin/") && !path.ends_with(".py");
  return !is_installed && (name == "<module>" ? !is_starter : !name.ends_with('>'));
}

std::string package_of(std::string_view path) {
  constexpr std::string_view kFolder = "-packages/";
  const size_t folder = path.rfind(kFolder);
  if (folder == path.npos) return {};
  path.remove_prefix(folder + kFolder.size());
  return std::string(path.substr(0, path.find('/')));
}

// As in "mpi4py" or "MPI.COMM_WORLD", but not in "compile" or a comment.
bool mentions_mpi(std::string_view text) {
  const auto is_letter = [&](size_t at) {
    return at < text.size() && std::isalpha(static_cast<unsigned char>(text[at])) != 0;
  };
  for (const std::string_view word : {"mpi", "MPI"}) {
    for (size_t at = text.find(word); at != text.npos; at = text.find(word, at + 1)) {
      const size_t mark = text.find_last_of("#\n", at);
      const bool is_in_comment = mark != text.npos && text[mark] == '#';
      if (!is_letter(at - 1) && !is_letter(at + word.size()) && !is_in_comment) return true;
    }
  }
  return false;
}

}  // namespace

// What cannot be read is zero.
class Interpreter::Copy {
 public:
  Copy(const Interpreter& interpreter, uint64_t address) : layout_(interpreter.layout_) {
    interpreter.map_.copy_memory(address, bytes_, sizeof bytes_);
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

std::unique_ptr<Interpreter> Interpreter::find(const MemoryMap& map, Program& program) {
  const auto symbol = [&](const char* name) { return program.address_of(map, name); };
  // Before 3.11, only the functions that it has tell a version.
  int minor = symbol("PyCode_NewWithPosOnlyArgs") != 0 ? 8 : 0;
  if (symbol("PyFrame_GetBack") != 0) minor = symbol("Py_NewRef") != 0 ? 10 : 9;
  if (uint64_t version = 0; map.copy_memory(symbol("Py_Version"), &version, sizeof version) > 0)
    minor = static_cast<int>(version >> 16 & 0xff);
  RuntimeStart runtime{};
  const bool is_read = map.copy_memory(symbol("_PyRuntime"), &runtime, sizeof runtime) > 0;
  const std::optional<Layout> layout = layout_of(minor, runtime);
  if (!is_read || !layout) return nullptr;
  return std::unique_ptr<Interpreter>(
      new Interpreter(map, *layout, symbol("_PyRuntime"), symbol("PyCode_Type")));
}

uint64_t Interpreter::word_at(uint64_t address) const {
  uint64_t word = 0;
  map_.copy_memory(address, &word, sizeof word);
  return word;
}

uint64_t Interpreter::innermost_frame(int thread) const {
  const uint64_t main = word_at(runtime_ + layout_[kFirstInterpreter] + sizeof(uint64_t));
  uint64_t next = word_at(main + layout_[kFirstThread]);
  for (int count = 0; next != 0 && count < kMostThreads; ++count) {
    const Copy state(*this, next);
    next = state.get(kNextThread);
    const uint64_t own = state.get(kThreadsNumber);
    // The main thread is the last. One that is just starting has its starter's pthread_t.
    const bool is_it = layout_.minor >= 11 ? static_cast<int>(own) == thread
                       : thread == map_.pid()
                           ? next == 0
                           : static_cast<int>(word_at(own + kNumberInPthread)) == thread;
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
  map_.copy_memory(start, packed.data(), packed.size());
  std::u32string letters(length, 0);
  for (size_t i = 0; i < length; ++i) std::memcpy(&letters[i], &packed[i * width], width);
  return boost::locale::conv::utf_to_utf<char>(letters);
}

std::string Interpreter::bytes_at(uint64_t address) const {
  std::string bytes(std::min(word_at(address + layout_[kByteCount]), kLongestLineTable), 0);
  map_.copy_memory(address + layout_[kBytes], bytes.data(), bytes.size());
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
    const std::string file = path.substr(path.rfind('/') + 1);
    code = {.identity = identity,
            .frame = {name == "<module>" ? file : name, file, first_line},
            .is_own = is_programs_own(path, name),
            .may_be_driver = name == "<module>" || name == "main",
            .path = path,
            .package = name.ends_with('>') && name != "<module>" ? "" : package_of(path),
            .line_table = bytes_at(object.get(kLineTable))};
  }
  return &code;
}

bool Interpreter::uses_mpi(const Code& code) {
  if (code.package.empty() || code.package == "mpi4py") return false;
  const auto [known, is_new] = uses_mpi_.try_emplace(code.path);
  if (is_new) {
    const std::string path = fmt::format("/proc/{}/{}/{}", map_.pid(),
                                         code.path.starts_with('/') ? "root" : "cwd", code.path);
    std::error_code irregular;  // Then it has the largest size.
    known->second = std::filesystem::file_size(path, irregular) < kLongestSource &&
                    mentions_mpi(read_note(path));
  }
  return known->second;
}

std::optional<Frame> Interpreter::own_frame(int thread) {
  if (codes_.size() > kMostCodes) codes_.clear();
  if (uses_mpi_.size() > kMostCodes) uses_mpi_.clear();
  std::vector<std::pair<const Code*, int64_t>> stack;  // With each one's offset, up to an own one.
  uint64_t next = innermost_frame(thread);
  for (int count = 0; next != 0 && count < kMostFrames; ++count) {
    const Copy frame(*this, next);
    next = frame.get(kCaller);
    const uint64_t address = frame.get(kCode) & ~uint64_t{3};  // The low bits are a tag.
    const Code* code = code_at(address);
    if (code == nullptr) continue;
    const auto offset =
        layout_.minor >= 11
            ? static_cast<int64_t>(frame.get(kInstruction) - address - layout_[kInstructions])
            : int64_t{frame.get<int32_t>(kInstruction)} * (layout_.minor == 10 ? 2 : 1);
    stack.emplace_back(code, offset);
    if (code->is_own) break;
  }
  if (stack.empty()) return {};

  const Code& outermost = *stack.back().first;
  auto chosen = outermost.is_own ? stack.end() - 1 : stack.begin();
  if (!outermost.is_own || outermost.may_be_driver) {
    const auto program = std::find_if(stack.rbegin(), stack.rend(),
                                      [&](const auto& of) { return uses_mpi(*of.first); });
    if (program != stack.rend()) {
      chosen = std::ranges::find(stack, program->first->package,
                                 [](const auto& of) { return of.first->package; });
    }
  }
  Frame found = chosen->first->frame;
  found.line = found.first_line + line_of(layout_.minor, chosen->first->line_table, chosen->second);
  return found;
}

}  // namespace laggard::paths::python
