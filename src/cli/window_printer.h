// What `windows` and `slowest` share: printing something for each selected window in order, and
// with --follow going on as a live run saves more.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "cli/trace_flags.h"

namespace laggard::cli {

// A single gap, or saved windows of one block.
struct Batch {
  const query::Trace& trace;
  const query::Selection& selection;
  std::span<const query::Window> windows;
};

// It must outlive parsing.
class WindowPrinter {
 public:
  // Adds TRACE, the selection's flags, --json and --follow.
  void add_to(CLI::App& app);
  bool json() const { return json_; }

  // Prints `heading` unless --json is given, then the text of each batch. `to_text` is called from
  // several threads at once. No step is printed twice: a gap that grows continues as a new one.
  void print(std::string_view heading, const std::function<std::string(const Batch&)>& to_text);

 private:
  void await_names(query::Trace& trace) const;
  void print_new(const query::Trace& trace, const query::Selection& selection,
                 const std::function<std::string(const Batch&)>& to_text);

  TraceFlags flags_;
  bool json_ = false;
  bool follow_ = false;
  uint64_t printed_steps_ = 0;
};

// When these steps began, since the run's start, or "-".
std::string begin_text(const query::Trace& trace, StepRange steps);
// "gap: a process died (ranks 4-7)"
std::string gap_text(const query::Gap& gap);

}  // namespace laggard::cli
