#include "import/csv_timers.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "import/csv_names.h"
#include "import/csv_number.h"
#include "import/csv_rows.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

// Files round their times to three or four digits, so a total is this close to the sum.
constexpr double kRoundingOfSums = 0.01;
// Enough to pass a few spoilt cells at the top of a timer's column.
constexpr uint64_t kRowsThatShowText = 100;
// Rounded times may be equal a few times by chance.
constexpr uint64_t kLeastRepeats = 8;
// So many steps and ranks show whether a column varies, and their first rows take little memory.
constexpr size_t kMostRowsRemembered = 256;

[[noreturn]] void doubt_timer(const CsvHeader& header, const std::string& name,
                              std::string_view why) {
  const std::string as_step =
      header.places[kStep] || header.is_chosen[kStep]
          ? ""
          : fmt::format("give --column step='{}' if it numbers the steps, ", printable(name));
  throw Error(
      "the column '{}' may not be a timer: {}; {}leave it out with --ignore-columns, keep it as a "
      "count with --count-columns, or name all timers with --timer-columns",
      printable(name), why, as_step);
}

std::vector<size_t> without_totals(const CsvHeader& header, const ReplayOptions& options) {
  std::vector<size_t> places;
  for (const size_t place : header.spare_places) {
    const std::string& name = header.cells[place];
    if (std::ranges::count(header.text_places, place) > 0) {
      options.tell(fmt::format("leaving out '{}', which holds text", printable(name)));
      continue;
    }
    if (!names_a_total(name) || header.spare_places.size() - header.text_places.size() == 1) {
      places.push_back(place);
      continue;
    }
    options.tell(fmt::format("leaving out '{}' as a total; --timer-columns says otherwise",
                             printable(name)));
  }
  return places;
}

std::optional<CsvNumber> number_at(const CsvRow& row, size_t place) {
  if (place >= row.cells.size()) return std::nullopt;
  const std::optional<CsvNumber> read = parse_csv_number(row.cells[place], '.');
  return read ? read : parse_csv_number(row.cells[place], ',');
}

// Such a column is only a total if the timers make up most of it, and no more.
void check_totals_of_parts(std::string_view text, const CsvHeader& header,
                           std::span<const size_t> timers, const ReplayOptions& options) {
  for (const size_t place : header.spare_places) {
    const std::string& name = header.cells[place];
    if (!names_the_total_of_a_part(name) || std::ranges::count(timers, place) > 0) continue;
    // Beside timers with units, a column without one is a total or another measure.
    if (!names_a_timer(name) && unit_of_timer(header.cells[timers[0]])) continue;
    const double bare_ns = ns_per_unit(options.time_unit)
                               .value_or(unit_of_timer(name).value_or(
                                   unit_of_timer(header.cells[timers[0]]).value_or(1)));
    double ns = 0, timers_ns = 0;
    for_each_csv_row(text, header.delimiter, [&](const CsvRow& row) {
      if (row.line <= header.line) return true;
      const auto ns_at = [&](size_t at) {
        return number_at(row, at).value_or(CsvNumber{}).value *
               unit_of_timer(header.cells[at]).value_or(bare_ns);
      };
      ns += ns_at(place);
      timers_ns += sum_of(timers, ns_at);
      return row.line < header.line + kRowsThatShowText;
    });
    if (ns > 0 && !is_sum(ns, timers_ns) && (timers_ns > ns || 2 * timers_ns < ns))
      doubt_timer(header, name, "it is named like a total, but is not that of the other columns");
  }
}

// Beside "data_time" and "advect (ms)", a bare "loss" is hardly a time.
void check_names(const CsvHeader& header, const std::vector<std::string>& names) {
  const auto the_time = std::ranges::find_if(names, names_the_time);
  if (the_time != names.end() && names.size() > 1) {
    doubt_timer(header, *the_time,
                "it could be a total, a timestamp, or the time of a region that another column "
                "names, which takes --column region=NAME");
  }
  const auto measure = std::ranges::find_if(names, names_another_measure);
  if (measure != names.end() && names.size() > 1)
    doubt_timer(header, *measure, "its name is that of another measure");
  for (const std::string& name : names) {
    const std::string remark = remark_in(name);
    if (!remark.empty() && !unit_of_timer(name) &&
        std::ranges::count(names, remark, remark_in) < std::ssize(names))
      doubt_timer(header, name, "what stands in its brackets may be another unit");
  }
  const std::vector<std::string> stems = mapped(names, without_statistic);
  for (const size_t place : indexes(names.size())) {
    if (stems[place] != plain_name(names[place]) && std::ranges::count(stems, stems[place]) > 1)
      doubt_timer(header, names[place], "it is one of several figures of the same timer");
  }
  const auto timer = std::ranges::find_if(names, names_a_timer);
  const auto other = std::ranges::find_if_not(names, names_a_timer);
  if (timer == names.end() || other == names.end()) return;
  // The odd one out is doubted: among "forward" and "backward", that is "sim_time".
  if (2 * std::ranges::count_if(names, names_a_timer) < std::ssize(names) &&
      !unit_of_timer(*timer)) {
    doubt_timer(
        header, *timer,
        fmt::format("it is named as a time, and most, such as '{}', are not", printable(*other)));
  }
  doubt_timer(header, *other,
              fmt::format("it is not named as a time, as '{}' is", printable(*timer)));
}

// "advect, halo, Total (ms)" names the unit once for all.
std::optional<double> unit_of_totals(const CsvHeader& header) {
  for (const size_t place : header.spare_places) {
    const std::string& name = header.cells[place];
    if (names_a_total(name) && unit_of_timer(name)) return unit_of_timer(name);
  }
  return std::nullopt;
}

std::vector<size_t> chosen_places(const CsvHeader& header, const ReplayOptions& options) {
  return filtered(indexes(header.cells.size()), [&](size_t place) {
    return is_among(header.cells[place], options.timer_columns);
  });
}

}  // namespace

bool is_sum(double ns, double others_ns) {
  return std::abs(others_ns - ns) <= kRoundingOfSums * ns;
}

bool holds_times(std::string_view text, const CsvHeader& header, size_t place) {
  if (std::ranges::any_of(header.cells, [](const std::string& cell) {
        return unit_of_timer(cell) && !names_a_total(cell);
      }))
    return false;  // It would have a unit too.
  bool has_time = false;
  std::set<double> numbers;
  for_each_csv_row(text, header.delimiter, [&](const CsvRow& row) {
    if (row.line <= header.line) return true;
    const std::optional<CsvNumber> read = number_at(row, place);
    if (read && (read->unit.empty() || ns_per_unit(read->unit))) {
      has_time |= !read->unit.empty() || read->value != std::floor(read->value);
      numbers.insert(read->value);
    }
    return row.line < header.line + kRowsThatShowText;
  });
  const std::string& name = header.cells[place];
  if (!has_time && numbers.size() > 1 && is_among(name, {"run", "program"})) {
    throw Error(
        "line {}: the column '{}' may be a timer, or may number the runs; leave it out with "
        "--ignore-columns, or name all timers with --timer-columns",
        header.line, printable(name));
  }
  return has_time;
}

std::vector<size_t> find_text_places(std::string_view text, const CsvHeader& header) {
  std::vector<bool> has_text(header.cells.size());
  std::vector<bool> has_number(header.cells.size());
  for_each_csv_row(text, header.delimiter, [&](const CsvRow& row) {
    if (row.line <= header.line || row.cells[0].starts_with('#')) return true;
    for (const size_t place : indexes(std::min(row.cells.size(), header.cells.size()))) {
      const std::string_view cell = row.cells[place];
      if (is_csv_number(cell)) has_number[place] = true;
      if (!cell.empty() && !is_word_for_no(cell) && cell != header.cells[place])
        has_text[place] = true;
    }
    return row.line < header.line + kRowsThatShowText;
  });
  return filtered(header.spare_places,
                  [&](size_t place) { return has_text[place] && !has_number[place]; });
}

std::vector<CsvColumnOfTimes> find_timers(std::string_view text, const CsvHeader& header,
                                          const ReplayOptions& options) {
  const bool chosen = !options.timer_columns.empty();
  const std::vector<size_t> places =
      chosen ? chosen_places(header, options) : without_totals(header, options);
  if (places.empty()) throw Error("line {}: no column holds a timer", header.line);
  if (!chosen) check_totals_of_parts(text, header, places, options);
  if (!chosen)
    check_names(header, mapped(places, [&](size_t place) { return header.cells[place]; }));
  return mapped(places, [&](size_t place) {
    const std::optional<double> own = unit_of_timer(header.cells[place]);
    return CsvColumnOfTimes{
        place, unit_to_use(header.cells[place], own ? own : unit_of_totals(header), options)};
  });
}

void check_names_lack_unit(const CsvHeader& header) {
  const std::string word = possible_unit(
      mapped(header.times, [&](const auto& timer) { return header.cells[timer.place]; }));
  if (word.empty()) return;
  throw Error("line {}: the '{}' in a name such as '{}' could be a unit; give --time-unit",
              header.line, printable(word), printable(header.cells[header.times[0].place]));
}

TimerCheck::TimerCheck(const CsvHeader& header)
    : header_(header), columns_(mapped(header.times, [&](const auto& timer) {
        return Column{header.cells[timer.place]};
      })) {}

template <typename Key>
void TimerCheck::compare(std::map<Key, std::vector<Value>>& first_rows, const Key& key,
                         std::span<const Value> row, Repeats Column::*repeats) {
  const auto first = first_rows.find(key);
  if (first == first_rows.end()) {
    if (first_rows.size() < kMostRowsRemembered) first_rows[key].assign(row.begin(), row.end());
    return;
  }
  for (const size_t place : indexes(row.size())) {
    Repeats& seen = columns_[place].*repeats;
    const bool is_equal = row[place].ns == first->second[place].ns;
    seen.differs |= !is_equal;
    seen.equal += is_equal && row[place].ns > 0 ? 1 : 0;
  }
}

void TimerCheck::take_row(std::string_view epoch, int64_t step, uint32_t rank,
                          std::span<const Value> row) {
  compare(first_row_of_step_, {std::string(epoch), step}, row, &Column::in_step);
  compare(first_row_of_rank_, rank, row, &Column::of_rank);
  const double sum = sum_of(row, [](const Value& value) { return value.ns; });
  for (const size_t place : indexes(row.size())) {
    const double ns = row[place].ns;
    Column& column = columns_[place];
    column.sum_ns += ns;
    column.has_fraction |= row[place].has_fraction;
    column.is_sum_of_others &= is_sum(ns, sum - ns);
  }
}

// What a clock measured differs from rank to rank, and from step to step. A time step, a residual
// or a process's id does not, whatever it is called.
void TimerCheck::check_varies(const Column& column) const {
  const auto is_fixed = [](const Repeats& of) { return !of.differs && of.equal >= kLeastRepeats; };
  const auto measured = std::ranges::find_if(columns_, [&](const Column& other) {
    return other.in_step.differs && !is_fixed(other.of_rank);
  });
  // A very brief timer may be rounded to the same figure everywhere.
  const bool is_brief = column.sum_ns <= kRoundingOfSums * sum_of(columns_, [](const Column& of) {
                                           return of.sum_ns;
                                         });
  if (measured == columns_.end() || is_brief) return;
  // A unit speaks for a timer, but the model's time step has one too.
  if (unit_of_timer(column.name) && !names_a_time_step(column.name)) return;
  if (!is_fixed(column.in_step) && !is_fixed(column.of_rank)) return;
  doubt_timer(header_, column.name,
              fmt::format("it never differs between {}, unlike '{}'",
                          is_fixed(column.in_step) ? "the ranks of a step" : "the steps of a rank",
                          printable(measured->name)));
}

void TimerCheck::finish() const {
  const auto with_fractions = std::ranges::find_if(columns_, &Column::has_fraction);
  for (const Column& column : columns_) {
    if (column.sum_ns == 0) continue;
    if (column.is_sum_of_others && columns_.size() >= kLeastMembersWithSum)
      doubt_timer(header_, column.name, "it is the sum of the others in every row");
    if (with_fractions != columns_.end() && !column.has_fraction && !names_a_timer(column.name)) {
      doubt_timer(
          header_, column.name,
          fmt::format("it has only whole numbers, unlike '{}'", printable(with_fractions->name)));
    }
    check_varies(column);
  }
}

}  // namespace laggard::importer
