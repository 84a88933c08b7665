// Where each version of CPython keeps what leads to its frames, on 64-bit machines. Plain data.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace laggard::paths::python {

inline constexpr int kOldestMinor = 8;
inline constexpr int kNewestMinor = 15;

enum Field : uint8_t {
  kFirstInterpreter,  // In _PyRuntime. The main one follows.
  kFirstThread,       // In an interpreter.
  kNextThread,        // In a thread.
  kThreadsNumber,     // Before 3.11, its pthread_t.
  kThreadsFrame,
  kCaller,  // In a frame.
  kCode,
  kInstruction,
  kType,  // In any object.
  kFile,  // In code.
  kName,
  kFirstLine,
  kLineTable,
  kInstructions,
  kByteCount,  // In bytes.
  kBytes,
  kTextState,  // In a string.
  kAsciiText,
  kTextLength,
  kFields,
};

struct Layout {
  int minor = 0;
  bool is_free_threaded = false;
  std::array<uint64_t, kFields> offsets{};

  uint64_t operator[](Field field) const { return offsets[field]; }
};

// From 3.13 on, _PyRuntime begins with a table of offsets, which fits in so many words.
using RuntimeStart = std::array<uint64_t, 128>;

// Empty for a version that is not known.
std::optional<Layout> layout_of(int minor, const RuntimeStart& runtime);

// The line of the instruction that lies `offset` bytes into some code, less the code's first line.
int line_of(int minor, std::string_view line_table, int64_t offset);

}  // namespace laggard::paths::python
