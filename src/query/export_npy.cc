#include <fmt/format.h>

#include "query/counts.h"
#include "query/export.h"
#include "query/values.h"

namespace laggard::query {
namespace {

// Version 1.0 of NumPy's format, padded so that the values start at a multiple of 64 bytes.
std::string npy_header(const Trace& trace, const Selection& selection, size_t columns) {
  constexpr size_t kTextBytes = 128 - 10;
  const std::string text =
      fmt::format("{{'descr': '<f8', 'fortran_order': False, 'shape': ({}, {}, {}), }}",
                  trace.windows(selection.steps).size(), selection.rank_count(), columns);
  return std::string{'\x93', 'N', 'U', 'M', 'P', 'Y', 1, 0, kTextBytes, 0} +
         fmt::format("{:<{}}\n", text, kTextBytes - 1);
}

}  // namespace

void export_npy(const Trace& trace, const Selection& selection, const Output& output) {
  output(npy_header(trace, selection, selection.columns.size()));
  for_each_portion(trace, selection, /*with_errors=*/false,
                   [&](const Portion& portion) { output(bytes_of(portion.ns)); });
}

void export_counts_npy(const Trace& trace, const Selection& selection, const Output& output) {
  output(npy_header(trace, selection, trace.counts().size()));
  for_each_portion_of_counts(trace, selection,
                             [&](const Portion& portion) { output(bytes_of(portion.ns)); });
}

void export_npy_file(const Trace& trace, const Selection& selection, const format::NewFile& file) {
  const std::string header = npy_header(trace, selection, selection.columns.size());
  file.write_at(0, header);
  for_each_run(trace, selection, [&](size_t first, std::span<const double> ns) {
    file.write_at(header.size() + first * sizeof(double), bytes_of(ns));
  });
}

}  // namespace laggard::query
