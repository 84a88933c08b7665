// Writes a selection's values in other tools' formats, piece by piece and in bounded memory.
// docs/exports.md describes them. Callable from any thread.
#pragma once

#include <functional>
#include <string_view>

#include "format/new_file.h"
#include "query/selection.h"
#include "query/trace.h"

namespace laggard::query {

// Takes the file's bytes in order, from one thread at a time.
using Output = std::function<void(std::string_view)>;

void export_npy(const Trace& trace, const Selection& selection, const Output& output);
// The same bytes, sooner: each tile is decoded once and written straight to its places.
void export_npy_file(const Trace& trace, const Selection& selection, const format::NewFile& file);
// `with_times` adds to each value its window's cut, beginning and length.
void export_csv(const Trace& trace, const Selection& selection, const Output& output,
                bool with_times = false);
void export_json_lines(const Trace& trace, const Selection& selection, const Output& output,
                       bool with_times = false);
// These three have each of the trace's counts in place of the selected regions.
void export_counts_npy(const Trace& trace, const Selection& selection, const Output& output);
void export_counts_csv(const Trace& trace, const Selection& selection, const Output& output,
                       bool with_times);
void export_counts_json_lines(const Trace& trace, const Selection& selection, const Output& output,
                              bool with_times);
// Throws Error, before any output, if the selection is more than Perfetto can load.
void export_perfetto(const Trace& trace, const Selection& selection, const Output& output);

}  // namespace laggard::query
