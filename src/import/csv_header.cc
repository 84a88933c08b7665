#include "import/csv_header.h"

#include <boost/algorithm/string.hpp>

#include <algorithm>
#include <array>

#include "import/csv_number.h"
#include "import/csv_rows.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

constexpr uint64_t kLastHeaderLine = 1000;

enum Role { kStep, kRank, kRegion, kTime, kKind, kUnit, kGap, kRoles };
constexpr size_t kRequiredRoles = kKind;

// The names that each role goes by, in lower case and without spaces or punctuation. Its own name
// comes first, and wins over the others. A time column may also be named by its unit alone.
const std::array<std::vector<std::string_view>, kRoles> kNames = {{
    {"step", "firststep", "timestep", "stepid", "stepnumber", "iteration", "iter", "cycle"},
    {"rank", "mpirank", "rankid", "process", "proc", "pe"},
    {"region", "regionname", "timer", "timername", "section", "phase", "function", "name"},
    {"time", "duration", "elapsed", "elapsedtime", "walltime", "runtime", "value", ""},
    {"kind"},
    {"unit", "units", "timeunit"},
    {"gap"},
}};

std::string plain_name(std::string_view cell) {
  std::string name = boost::to_lower_copy(std::string(cell), std::locale::classic());
  boost::erase_all(name, "\u00a0");
  std::erase_if(name, [](unsigned char c) { return c < 0x80 && std::isalnum(c) == 0; });
  return name;
}

// What follows `base` in a time column's name: "ms" in "Time (ms)" and in "time in ms".
std::optional<double> unit_after(std::string_view name, std::string_view base) {
  if (!name.starts_with(base)) return std::nullopt;
  name.remove_prefix(base.size());
  if (name.starts_with("in")) name.remove_prefix(2);
  return ns_per_unit(name);
}

struct Match {
  size_t cell;
  std::optional<double> ns_per_unit;
};

// The cells that have the role's own name or, failing that, one of its others.
std::vector<Match> find_role(std::span<const std::string> cells, Role role) {
  std::vector<Match> matches;
  for (const std::string_view& base : kNames[role]) {
    for (size_t cell = 0; cell < cells.size(); ++cell) {
      const std::string name = plain_name(cells[cell]);
      const bool plural = !base.empty() && boost::iequals(cells[cell], std::string(base) + "s");
      const auto unit = role == kTime && !plural ? unit_after(name, base) : std::nullopt;
      if (unit || (!base.empty() && name == base) || (plural && role == kTime))
        matches.push_back({cell, unit});
    }
    if (&base == kNames[role].data() && !matches.empty()) break;
  }
  return matches;
}

struct Candidate {
  CsvHeader header;
  std::array<std::vector<Match>, kRoles> matches;

  size_t roles_found() const {
    return std::count_if(matches.begin(), matches.begin() + kRequiredRoles,
                         [](const auto& found) { return !found.empty(); });
  }
};

// Of the first rows under each delimiter, the one that names the most of what is needed.
Candidate best_candidate(std::string_view text) {
  Candidate best;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    const auto consider = [&](const CsvRow& row) {
      Candidate candidate;
      candidate.header.delimiter = delimiter;
      candidate.header.line = row.line;
      candidate.header.cells.assign(row.cells.begin(), row.cells.end());
      for (int role = 0; role < kRoles; ++role)
        candidate.matches[role] = find_role(row.cells, Role(role));
      if (candidate.roles_found() > best.roles_found()) best = std::move(candidate);
      return best.roles_found() < kRequiredRoles && row.line < kLastHeaderLine;
    };
    try {
      for_each_csv_row(text, delimiter, consider);
    } catch (const Error&) {
      continue;  // Quotes that are right for one delimiter seem unclosed to another.
    }
    if (best.roles_found() == kRequiredRoles) break;
  }
  return best;
}

}  // namespace

CsvHeader find_csv_header(std::string_view text) {
  const Candidate best = best_candidate(text);
  if (best.roles_found() < 2) {
    throw Error(
        "no row names the columns step, rank, region and time, with commas, semicolons or tabs "
        "between them");
  }
  CsvHeader header = best.header;
  const auto only = [&](Role role) {
    const std::vector<Match>& found = best.matches[role];
    if (found.empty()) {
      throw Error(
          "line {}: no column is named {}; there must be step, rank, region and time, with a row "
          "for each time",
          header.line, kNames[role][0]);
    }
    if (found.size() > 1) {
      throw Error("line {}: both '{}' and '{}' could be the {}; rename one", header.line,
                  printable(header.cells[found[0].cell]), printable(header.cells[found[1].cell]),
                  kNames[role][0]);
    }
    return found[0].cell;
  };
  header.step = only(kStep);
  header.rank = only(kRank);
  header.region = only(kRegion);
  header.time = only(kTime);
  header.ns_per_unit = best.matches[kTime][0].ns_per_unit;
  if (!best.matches[kKind].empty()) header.kind = only(kKind);
  if (!best.matches[kUnit].empty()) header.unit = only(kUnit);
  if (!best.matches[kGap].empty()) header.gap = only(kGap);
  return header;
}

}  // namespace laggard::importer
