#include "query/stored_sums.h"

#include <fmt/format.h>

#include "format/side_file.h"

namespace laggard::query {
namespace {

// The last record's checksum covers those of all others. Each release has its own rules and
// layouts, so it makes the sums anew.
std::optional<format::SideFile> side_file_of(const Trace& trace) {
  std::filesystem::path file = format::file_of(*trace.source());
  if (file.empty()) return std::nullopt;
  const std::string key = fmt::format("{} {} {} {}", LAGGARD_VERSION, sizeof(void*),
                                      trace.heads().size(), trace.heads().back()->header.self);
  return format::SideFile(std::move(file), format::checksum(key));
}

}  // namespace

std::optional<std::string> load_sums(const Trace& trace, std::string_view name) {
  const std::optional<format::SideFile> file = side_file_of(trace);
  return file ? file->read(name) : std::nullopt;
}

std::string store_sums(const Trace& trace, std::string_view name, std::string_view bytes) try {
  const std::optional<format::SideFile> file = side_file_of(trace);
  if (!file) return "only a trace in a file has a place for them";
  file->write(name, bytes, room_for_sums(trace));
  return "";
} catch (const Error& error) {
  return error.what();
}

}  // namespace laggard::query
