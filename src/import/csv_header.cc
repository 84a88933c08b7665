#include "import/csv_header.h"

#include <algorithm>

#include "import/csv_names.h"
#include "import/csv_number.h"
#include "import/csv_rows.h"
#include "import/csv_timers.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

constexpr uint64_t kLastHeaderLine = 1000;

// Step, rank, region and time, by which the header is told from titles.
constexpr size_t kMainRoles = kKind;

// The names that each role goes by, in lower case and without spaces or punctuation. Its own name
// comes first. names_the_time() knows the time's other names.
const std::array<std::vector<std::string_view>, kRoles> kNames = {{
    {"step", "firststep", "timestep", "stepid", "stepnumber", "globalstep", "iteration", "iter",
     "cycle"},
    {"rank", "mpirank", "rankid", "process", "proc", "pe"},
    {"region", "regionname", "timer", "timername", "section", "phase", "function", "name"},
    {"time"},
    {"kind"},
    {"unit", "units", "timeunit"},
    {"host", "hostname", "node", "nodename", "machine"},
    {"thread", "threadid", "tid", "run", "trial", "repetition", "component", "participant",
     "executable", "program"},
    {"epoch", "epochid", "epochnumber"},
}};

// The columns that the user named. An empty name says that there is none.
struct Choices : std::array<std::optional<std::string>, kRoles> {
  std::vector<std::string> without_role;  // The timers, the counts, and those to ignore.
};

Choices parse_choices(const ReplayOptions& options) {
  Choices choices;
  choices.without_role = flattened<std::string>(
      {options.timer_columns, options.ignored_columns, options.count_columns});
  for (const std::string& name : options.count_columns) {
    if (is_among(name, options.timer_columns))
      throw Error("the column '{}' cannot be both a timer and a count", printable(name));
  }
  if (!options.timer_columns.empty()) choices[kRegion] = choices[kTime] = "";
  for (const std::string& choice : options.columns) {
    const size_t sign = choice.find('=');
    const auto role = std::ranges::find(kNames, std::string_view(choice).substr(0, sign),
                                        [](const auto& names) { return names[0]; });
    if (sign == std::string::npos || role == kNames.end()) {
      throw Error(
          "--column takes ROLE=NAME, with the role step, rank, region, time, kind, unit, host, "
          "thread or epoch, not '{}'",
          printable(choice));
    }
    choices[role - kNames.begin()] = choice.substr(sign + 1);
  }
  if (!options.timer_columns.empty() && (choices[kRegion] != "" || choices[kTime] != ""))
    throw Error("--timer-columns gives both the regions and their times, so --column cannot");
  return choices;
}

std::vector<size_t> find_role(std::span<const std::string> cells, Role role,
                              const Choices& choices) {
  const auto chosen_for = [](const std::string& cell, const std::optional<std::string>& choice) {
    return choice && !choice->empty() && plain_name(cell) == plain_name(*choice);
  };
  const auto fits = [&](const std::string& cell) {
    if (choices[role]) return chosen_for(cell, choices[role]);
    if (is_among(cell, choices.without_role)) return false;
    if (std::ranges::any_of(choices, [&](const auto& other) { return chosen_for(cell, other); }))
      return false;
    if (role == kTime) return names_the_time(cell);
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
    return std::count_if(places.begin(), places.begin() + kMainRoles,
                         [](const auto& found) { return !found.empty(); });
  }
  // A title that lists a few names has fewer cells than the header below it.
  std::pair<size_t, size_t> rating() const {
    return {roles_found(), header.cells.size() - std::ranges::count(header.cells, "")};
  }
};

// A file with a column for each timer may name only the rank, and so may a title: "Rank,4".
bool could_be_header(const Candidate& row) {
  const std::vector<std::string>& cells = row.header.cells;
  if (row.roles_found() > 1) return true;
  return !row.places[kRank].empty() && std::ssize(cells) - std::ranges::count(cells, "") > 1 &&
         std::ranges::none_of(cells, is_csv_number);
}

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
      if (could_be_header(candidate) && candidate.rating() > best.rating())
        best = std::move(candidate);
      return best.roles_found() < kMainRoles && row.line < kLastHeaderLine;
    };
    try {
      for_each_csv_row(text, delimiter, consider);
    } catch (const Error&) {
      continue;  // Quotes that are right for one delimiter seem unclosed to another.
    }
    if (best.roles_found() == kMainRoles) break;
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
  if (places.empty() && (role == kRank || role == kTime)) {
    throw Error("line {}: no column is named {}; --column {}=NAME takes another name{}",
                header.line, name, name,
                role == kTime ? ", and --column region= reads a column for each timer" : "");
  }
  if (places.empty()) return std::nullopt;
  if (places.size() == 1 || role == kThread) return places[0];

  std::vector<size_t> plainest = places;
  std::erase_if(plainest, [&](size_t place) {
    return role == kTime ? names_a_statistic(header.cells[place])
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
  if (minimum_or_minutes && options.time_unit.empty()) {
    throw Error("line {}: '{}' could be a minimum or minutes; give --time-unit", header.line,
                printable(name));
  }
  return unit_to_use(name, minimum_or_minutes ? std::nullopt : in_name, options);
}

void find_exported_columns(CsvHeader& header) {
  const auto called = [&](std::string_view name) -> std::optional<size_t> {
    const auto found = std::ranges::find(header.cells, name, plain_name);
    if (found == header.cells.end()) return std::nullopt;
    return found - header.cells.begin();
  };
  header.gap = called("gap");
  if (header.places[kStep] && called("firststep") == header.places[kStep])
    header.steps = called("steps");
  if (!header.exported()) return;
  header.finished = called("finished");
  header.died = called("died");
  header.ran_steps = called("ransteps");
  header.cut = called("cut");
  header.wall = called("wallns");
}

// A second name of a role is spare too, but pandas' nameless index is not.
std::vector<size_t> find_spare_places(const CsvHeader& header, const ReplayOptions& options) {
  return filtered(indexes(header.cells.size()), [&](size_t place) {
    const std::string& cell = header.cells[place];
    return !plain_name(cell).empty() && !cell.starts_with("Unnamed: ") &&
           std::ranges::count(header.places, place) == 0 &&
           !is_among(cell, options.ignored_columns) && !is_among(cell, options.count_columns);
  });
}

}  // namespace

bool is_among(const std::string& cell, const std::vector<std::string>& names) {
  return std::ranges::count(names, plain_name(cell), plain_name) > 0;
}

std::optional<double> unit_to_use(const std::string& cell, std::optional<double> in_header,
                                  const ReplayOptions& options) {
  if (options.time_unit.empty()) return in_header;
  if (in_header && in_header != ns_per_unit(options.time_unit))
    options.tell(fmt::format("reading '{}' in {}, as told", printable(cell), options.time_unit));
  return ns_per_unit(options.time_unit);
}

CsvHeader find_csv_header(std::string_view text, const ReplayOptions& options) {
  const Choices choices = parse_choices(options);
  const Candidate best = best_candidate(text, choices);
  if (best.roles_found() == 0) {
    throw Error(
        "no row names the columns, with commas, semicolons or tabs between them; there must be one "
        "for the rank, and either region and time or a column for each timer");
  }
  CsvHeader header = best.header;
  for (const std::string& name : choices.without_role) {
    if (!is_among(name, header.cells))
      throw Error("line {}: no column is named '{}'", header.line, printable(name));
  }
  for (int role = 0; role < kRoles; ++role) {
    header.is_chosen[role] = choices[role].has_value();
    if (role != kTime || !header.has_timer_columns())
      header.places[role] = choose(best, Role(role), choices, options);
  }
  const auto is_timer = [&](Role role, size_t place) {
    return header.has_timer_columns() && !choices[role] && options.timer_columns.empty() &&
           may_hold_times(text, header, place);
  };
  for (const Role role : {kHost, kThread}) {
    if (std::optional<size_t>& place = header.places[role]; place && is_timer(role, *place))
      place.reset();
  }
  header.thread_places =
      filtered(best.places[kThread], [&](size_t place) { return !is_timer(kThread, place); });
  header.count_places = filtered(indexes(header.cells.size()), [&](size_t place) {
    return is_among(header.cells[place], options.count_columns);
  });
  header.spare_places = find_spare_places(header, options);
  if (header.has_timer_columns()) {
    if (!choices[kTime].value_or("").empty())
      throw Error(
          "line {}: no column is named region; --column region=NAME takes another name, "
          "and --timer-columns reads a column for each timer",
          header.line);
    header.text_places = find_text_places(text, header);
    find_timers(text, options, header);
    return header;
  }
  header.times = {{*header.places[kTime], choose_unit(header, options)}};
  find_exported_columns(header);
  return header;
}

bool is_other_header(const CsvHeader& header, std::span<const std::string_view> cells,
                     const ReplayOptions& options) {
  const std::vector<std::string> names(cells.begin(), cells.end());
  const Choices choices = parse_choices(options);
  if (header.has_timer_columns()) {
    // A header's unit is part of its timers' names.
    return names.size() > 1 && !find_role(names, kRank, choices).empty() &&
           !std::ranges::equal(names, header.cells, {}, plain_name, plain_name);
  }
  size_t found = 0, in_place = 0;
  for (size_t role = 0; role < kMainRoles; ++role) {
    const std::vector<size_t> places = find_role(names, Role(role), choices);
    found += !places.empty();
    in_place +=
        header.places[role] ? std::ranges::count(places, header.places[role]) : places.empty();
  }
  // A remark may well name a column or two.
  if (found + 1 < kMainRoles) return false;
  const size_t time = *header.places[kTime];
  if (in_place < kMainRoles) return true;
  // Under a plain header, a remark that names no unit changes none.
  const std::optional<double> unit = unit_in_name(names[time]);
  return (unit || header.cells[0].starts_with('#')) && unit != unit_in_name(header.cells[time]);
}

}  // namespace laggard::importer
