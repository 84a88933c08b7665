#include "import/csv_timers.h"

#include <algorithm>
#include <cmath>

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
// Of two columns, either would be the other's sum whenever they are alike.
constexpr size_t kLeastColumnsWithSum = 3;
// Enough to pass a few spoilt cells at the top of a timer's column.
constexpr uint64_t kRowsThatShowText = 100;

[[noreturn]] void doubt_timer(const std::string& name, std::string_view why) {
  throw Error(
      "the column '{}' may not be a timer: {}; leave it out with --ignore-columns, keep it as a "
      "count with --count-columns, or name all "
      "timers with --timer-columns",
      printable(name), why);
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

// Beside "data_time" and "advect (ms)", a bare "loss" is hardly a time.
void check_names(const std::vector<std::string>& names) {
  const auto the_time = std::ranges::find_if(names, names_the_time);
  if (the_time != names.end() && names.size() > 1) {
    doubt_timer(*the_time,
                "it could be a total, a timestamp, or the time of a region that another column "
                "names, which takes --column region=NAME");
  }
  const auto measure = std::ranges::find_if(names, names_another_measure);
  if (measure != names.end() && names.size() > 1)
    doubt_timer(*measure, "its name is that of another measure");
  const std::vector<std::string> stems = mapped(names, without_statistic);
  for (const size_t place : indexes(names.size())) {
    if (stems[place] != plain_name(names[place]) && std::ranges::count(stems, stems[place]) > 1)
      doubt_timer(names[place], "it is one of several figures of the same timer");
  }
  const auto timer = std::ranges::find_if(names, names_a_timer);
  const auto other = std::ranges::find_if_not(names, names_a_timer);
  if (timer != names.end() && other != names.end())
    doubt_timer(*other, fmt::format("it is not named as a time, as '{}' is", printable(*timer)));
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

std::vector<CsvColumnOfTimes> find_timers(const CsvHeader& header, const ReplayOptions& options) {
  const bool chosen = !options.timer_columns.empty();
  const std::vector<size_t> places =
      chosen ? chosen_places(header, options) : without_totals(header, options);
  if (places.empty()) throw Error("line {}: no column holds a timer", header.line);
  if (!chosen) check_names(mapped(places, [&](size_t place) { return header.cells[place]; }));
  return mapped(places, [&](size_t place) {
    const std::optional<double> own = unit_of_timer(header.cells[place]);
    return CsvColumnOfTimes{
        place, unit_to_use(header.cells[place], own ? own : unit_of_totals(header), options)};
  });
}

TimerCheck::TimerCheck(const CsvHeader& header)
    : columns_(mapped(header.times,
                      [&](const auto& timer) { return Column{header.cells[timer.place]}; })) {}

void TimerCheck::take_row(std::span<const Value> row) {
  const double sum = sum_of(row, [](const Value& value) { return value.ns; });
  for (const size_t place : indexes(row.size())) {
    const double ns = row[place].ns;
    Column& column = columns_[place];
    column.has_value |= ns > 0;
    column.has_fraction |= row[place].has_fraction;
    column.is_sum_of_others &= std::abs((sum - ns) - ns) <= kRoundingOfSums * ns;
  }
}

void TimerCheck::finish() const {
  const auto with_fractions = std::ranges::find_if(columns_, &Column::has_fraction);
  for (const Column& column : columns_) {
    if (!column.has_value) continue;
    if (column.is_sum_of_others && columns_.size() >= kLeastColumnsWithSum)
      doubt_timer(column.name, "it is the sum of the others in every row");
    if (with_fractions != columns_.end() && !column.has_fraction && !names_a_timer(column.name)) {
      doubt_timer(column.name, fmt::format("it has only whole numbers, unlike '{}'",
                                           printable(with_fractions->name)));
    }
  }
}

}  // namespace laggard::importer
