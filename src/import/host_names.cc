#include "import/host_names.h"

#include <fstream>
#include <sstream>

#include "import/csv_rows.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

constexpr size_t kMostNameBytes = 255;

}  // namespace

uint32_t HostNames::place_of(std::string_view name) {
  const auto [found, added] = places_.try_emplace(std::string(name), names_.size());
  if (!added) return found->second;
  // It also names the folder of that host's rings.
  if (name.size() > kMostNameBytes || name == "." || name == ".." ||
      name.find('/') != std::string_view::npos || printable(name) != name) {
    throw Error("'{}' is not a host's name: up to {} bytes of UTF-8 text without a slash",
                printable(name.substr(0, kMostNameBytes)), kMostNameBytes);
  }
  names_.emplace_back(name);
  return found->second;
}

query::Hosts read_host_file(const std::filesystem::path& path, uint32_t ranks) {
  try {
    const std::ifstream file(path);
    if (!file) throw Error("it cannot be read");
    std::ostringstream text;
    text << file.rdbuf();
    HostNames names;
    std::vector<uint32_t> of_rank;
    for_each_csv_row(text.view(), ',', [&](const CsvRow& row) {
      const std::string_view name = row.cells[0];
      if (name.starts_with('#')) return true;
      if (row.cells.size() > 1 || name.find_first_of(" \t") != std::string::npos)
        throw Error("line {} must hold one rank's host and nothing else", row.line);
      of_rank.push_back(names.place_of(name));
      return true;
    });
    if (of_rank.size() != ranks)
      throw Error("it has {} lines, but needs one for each of {} ranks", of_rank.size(), ranks);
    return {names.names(), std::move(of_rank)};
  } catch (const Error& error) {
    throw Error("--host-file {}: {}", path.string(), error.what());
  }
}

}  // namespace laggard::importer
