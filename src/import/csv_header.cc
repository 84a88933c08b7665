#include "import/csv_header.h"

#include <boost/algorithm/string.hpp>

#include <algorithm>

#include "import/csv_number.h"
#include "import/csv_rows.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

constexpr uint64_t kLastHeaderLine = 1000;

constexpr size_t kRequiredRoles = kKind;

// The names that each role goes by, in lower case and without spaces or punctuation. Its own name
// comes first. A time column's may be followed by a unit, or be a unit alone.
const std::array<std::vector<std::string_view>, kRoles> kNames = {{
    {"step", "firststep", "timestep", "stepid", "stepnumber", "iteration", "iter", "cycle"},
    {"rank", "mpirank", "rankid", "process", "proc", "pe"},
    {"region", "regionname", "timer", "timername", "section", "phase", "function", "name"},
    {"time", "duration", "dur", "elapsed", "elapsedtime", "walltime", "runtime", "selftime",
     "exclusivetime", "value", ""},
    {"kind"},
    {"unit", "units", "timeunit"},
    {"host", "hostname", "node", "nodename", "machine"},
    {"thread", "threadid", "tid", "run", "trial", "repetition"},
}};

// Words that make a time column one figure among several. "min" is a unit too.
constexpr std::array<std::string_view, 7> kStatistics = {"min",     "max",    "avg", "mean",
                                                         "average", "median", "sum"};

std::string plain_name(std::string_view cell) {
  std::string name = boost::to_lower_copy(std::string(cell), std::locale::classic());
  boost::erase_all(name, "\u00a0");
  std::erase_if(name, [](unsigned char c) { return c < 0x80 && std::isalnum(c) == 0; });
  return name;
}

// What follows a time column's base name: "ms" in "Time (ms)" and in "time in ms".
std::optional<std::string> ending_of_time(const std::string& cell) {
  const std::string name = plain_name(cell);
  for (const std::string_view base : kNames[kTime]) {
    if (name.empty() || !name.starts_with(base)) continue;
    if (!base.empty() && boost::iequals(cell, std::string(base) + "s")) return "";  // A plural.
    std::string_view rest = std::string_view(name).substr(base.size());
    if (rest.starts_with("in")) rest.remove_prefix(2);
    if (name == base || ns_per_unit(rest) ||
        (!base.empty() && std::ranges::count(kStatistics, rest)))
      return std::string(rest);
  }
  return std::nullopt;
}

bool is_statistic(const std::string& cell) {
  return std::ranges::count(kStatistics, ending_of_time(cell).value_or("")) > 0;
}

// The unit in a time column's name, or else in its last word, as in "kernel (ms)".
std::optional<double> unit_in_name(const std::string& cell) {
  if (const auto ending = ending_of_time(cell)) return ns_per_unit(*ending);
  const std::string name = boost::trim_right_copy_if(cell, boost::is_any_of(")]"));
  const size_t last_word = name.find_last_of(" _([/");
  if (last_word == std::string::npos) return std::nullopt;
  return ns_per_unit(plain_name(name.substr(last_word)));
}

// The columns that the user named. An empty name says that there is none.
using Choices = std::array<std::optional<std::string>, kRoles>;

Choices parse_choices(const std::vector<std::string>& columns) {
  Choices choices;
  for (const std::string& choice : columns) {
    const size_t sign = choice.find('=');
    const auto role = std::ranges::find(kNames, std::string_view(choice).substr(0, sign),
                                        [](const auto& names) { return names[0]; });
    if (sign == std::string::npos || role == kNames.end()) {
      throw Error(
          "--column takes ROLE=NAME, with the role step, rank, region, time, kind, unit, host or "
          "thread, not '{}'",
          printable(choice));
    }
    choices[role - kNames.begin()] = choice.substr(sign + 1);
  }
  return choices;
}

std::vector<size_t> find_role(std::span<const std::string> cells, Role role,
                              const Choices& choices) {
  const auto chosen_for = [](const std::string& cell, const std::optional<std::string>& choice) {
    return choice && !choice->empty() && plain_name(cell) == plain_name(*choice);
  };
  const auto fits = [&](const std::string& cell) {
    if (choices[role]) return chosen_for(cell, choices[role]);
    if (std::ranges::any_of(choices, [&](const auto& other) { return chosen_for(cell, other); }))
      return false;
    if (role == kTime) return ending_of_time(cell).has_value();
    return std::ranges::count(kNames[role], plain_name(cell)) > 0;
  };
  std::vector<size_t> places;
  for (size_t place = 0; place < cells.size(); ++place) {
    if (fits(cells[place])) places.push_back(place);
  }
  return places;
}

struct Candidate {
  CsvHeader header;
  std::array<std::vector<size_t>, kRoles> places;

  size_t roles_found() const {
    return std::count_if(places.begin(), places.begin() + kRequiredRoles,
                         [](const auto& found) { return !found.empty(); });
  }
};

// Of the first rows under each delimiter, the one that names the most of what is needed.
Candidate best_candidate(std::string_view text, const Choices& choices) {
  Candidate best;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    const auto consider = [&](const CsvRow& row) {
      Candidate candidate;
      candidate.header.delimiter = delimiter;
      candidate.header.line = row.line;
      candidate.header.cells.assign(row.cells.begin(), row.cells.end());
      for (int role = 0; role < kRoles; ++role)
        candidate.places[role] = find_role(candidate.header.cells, Role(role), choices);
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

// Where several columns fit a role, the one with the role's own name wins, and the user is told.
// Not so for the time: a column of that name often holds a timestamp.
std::optional<size_t> choose(const Candidate& found, Role role, const Choices& choices,
                             const ReplayOptions& options) {
  const CsvHeader& header = found.header;
  const std::vector<size_t>& places = found.places[role];
  const std::string_view name = kNames[role][0];
  if (places.empty() && !choices[role].value_or("").empty())
    throw Error("line {}: no column is named '{}'", header.line, printable(*choices[role]));
  if (places.empty() && role < kRequiredRoles) {
    throw Error(
        "line {}: no column is named {}; there must be step, rank, region and time, and --column "
        "{}=NAME takes another name",
        header.line, name, name);
  }
  if (places.empty()) return std::nullopt;
  if (places.size() == 1 || role == kThread) return places[0];

  std::vector<size_t> plainest = places;
  std::erase_if(plainest, [&](size_t place) {
    return role == kTime ? is_statistic(header.cells[place])
                         : plain_name(header.cells[place]) != name;
  });
  const size_t taken = plainest.empty() ? places[0] : plainest[0];
  const size_t other = plainest.size() > 1 ? plainest[1] : places[places[0] == taken ? 1 : 0];
  if (plainest.size() != 1) {
    throw Error("line {}: both '{}' and '{}' could be the {}; choose with --column {}=NAME",
                header.line, printable(header.cells[taken]), printable(header.cells[other]), name,
                name);
  }
  options.tell(fmt::format("taking the {} from '{}', not '{}'; --column {}=NAME says otherwise",
                           name, printable(header.cells[taken]), printable(header.cells[other]),
                           name));
  return taken;
}

std::optional<double> choose_unit(const CsvHeader& header, const ReplayOptions& options) {
  const std::string& name = header.cells[*header.places[kTime]];
  const std::optional<double> in_name = unit_in_name(name);
  const bool minimum_or_minutes = in_name && plain_name(name).ends_with("min");
  if (options.time_unit.empty()) {
    if (!minimum_or_minutes) return in_name;
    throw Error("line {}: '{}' could be a minimum or minutes; give --time-unit", header.line,
                printable(name));
  }
  if (in_name && !minimum_or_minutes && in_name != ns_per_unit(options.time_unit))
    options.tell(fmt::format("reading '{}' in {}, as told", printable(name), options.time_unit));
  return ns_per_unit(options.time_unit);
}

}  // namespace

CsvHeader find_csv_header(std::string_view text, const ReplayOptions& options) {
  const Choices choices = parse_choices(options.columns);
  const Candidate best = best_candidate(text, choices);
  if (best.roles_found() < 2) {
    throw Error(
        "no row names the columns step, rank, region and time, with commas, semicolons or tabs "
        "between them");
  }
  CsvHeader header = best.header;
  for (int role = 0; role < kRoles; ++role)
    header.places[role] = choose(best, Role(role), choices, options);
  header.ns_per_unit = choose_unit(header, options);

  const auto called = [&](std::string_view name) -> std::optional<size_t> {
    const auto found = std::ranges::find(header.cells, name, plain_name);
    if (found == header.cells.end()) return std::nullopt;
    return found - header.cells.begin();
  };
  header.gap = called("gap");
  if (called("firststep") == header.places[kStep]) header.steps = called("steps");
  if (header.exported()) header.finished = called("finished");
  return header;
}

bool is_other_header(const CsvHeader& header, std::span<const std::string_view> cells,
                     const ReplayOptions& options) {
  const std::vector<std::string> names(cells.begin(), cells.end());
  const Choices choices = parse_choices(options.columns);
  size_t found = 0, in_place = 0;
  for (size_t role = 0; role < kRequiredRoles; ++role) {
    const std::vector<size_t> places = find_role(names, Role(role), choices);
    found += !places.empty();
    in_place += std::ranges::count(places, header.places[role]);
  }
  // A remark may well name a column or two.
  if (found + 1 < kRequiredRoles) return false;
  const size_t time = *header.places[kTime];
  if (in_place < kRequiredRoles) return true;
  // Under a plain header, a remark that names no unit changes none.
  const std::optional<double> unit = unit_in_name(names[time]);
  return (unit || header.cells[0].starts_with('#')) && unit != unit_in_name(header.cells[time]);
}

}  // namespace laggard::importer
