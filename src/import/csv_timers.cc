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
constexpr size_t kColumnsShown = 40;

std::optional<CsvNumber> number_at(const CsvRow& row, size_t place) {
  if (place >= row.cells.size()) return std::nullopt;
  const std::optional<CsvNumber> read = parse_csv_number(row.cells[place], '.');
  return read ? read : parse_csv_number(row.cells[place], ',');
}

void for_first_rows(std::string_view text, const CsvHeader& header, const auto& visit) {
  for_each_csv_row(text, header.delimiter, [&](const CsvRow& row) {
    if (row.line > header.line && !row.cells[0].starts_with('#')) visit(row);
    return row.line < header.line + kRowsThatShowText;
  });
}

// "advect, halo, Total (ms)" names the unit once for all.
std::optional<double> unit_of(const CsvHeader& header, size_t place, std::optional<size_t> total) {
  const std::optional<double> own = unit_of_timer(header.cells[place]);
  return own || !total ? own : unit_of_timer(header.cells[*total]);
}

// Whether the parts add up to the total in each row, and would do so less well without any one.
bool make_up(std::string_view text, const CsvHeader& header, std::span<const size_t> parts,
             size_t total) {
  const double bare_ns = unit_of(header, parts[0], total).value_or(1);
  bool add_up = true;
  double total_ns = 0, error_ns = 0;
  std::vector<double> errors_without_ns(parts.size());
  for_first_rows(text, header, [&](const CsvRow& row) {
    const auto ns_at = [&](size_t place) {
      const CsvNumber read = number_at(row, place).value_or(CsvNumber{});
      return read.value *
             ns_per_unit(read.unit).value_or(unit_of(header, place, total).value_or(bare_ns));
    };
    const double ns = ns_at(total), rest_ns = ns - sum_of(parts, ns_at);
    add_up &= is_sum(ns, ns - rest_ns);
    total_ns += ns;
    error_ns += std::abs(rest_ns);
    for (const size_t part : indexes(parts.size()))
      errors_without_ns[part] += std::abs(rest_ns + ns_at(parts[part]));
  });
  return add_up && total_ns > 0 && std::ranges::min(errors_without_ns) >= error_ns;
}

[[noreturn]] void ask_for_timers(const CsvHeader& header, std::span<const size_t> places) {
  const std::vector<std::string> names =
      mapped(places, [&](size_t place) { return header.cells[place]; });
  const bool lacks_step = !header.places[kStep] && !header.is_chosen[kStep];
  throw Error(
      "line {}: the columns '{}'{} hold numbers, but nothing shows which of them are timers, or "
      "whether one holds another's time. List the timers that do not overlap with --timer-columns, "
      "and give --total NAME for one that is the whole step{}{}",
      header.line, fmt::join(mapped(first_of(names, kColumnsShown), printable), "', '"),
      names.size() > kColumnsShown ? " and others" : "",
      lacks_step ? ". If one numbers the steps, give --column step=NAME" : "",
      std::ranges::any_of(names, names_the_time)
          ? ". If one numbers the regions, give --column region=NAME"
          : "");
}

}  // namespace

bool is_sum(double ns, double others_ns) {
  return std::abs(others_ns - ns) <= kRoundingOfSums * ns;
}

bool may_hold_times(std::string_view text, const CsvHeader& header, size_t place) {
  if (std::ranges::any_of(header.cells, [](const std::string& cell) {
        return unit_of_timer(cell) && !names_a_total(cell);
      }))
    return false;  // It would have a unit too.
  bool has_time = false;
  std::set<double> numbers;
  for_first_rows(text, header, [&](const CsvRow& row) {
    const std::optional<CsvNumber> read = number_at(row, place);
    if (!read || !(read->unit.empty() || ns_per_unit(read->unit))) return;
    has_time |= !read->unit.empty() || read->value != std::floor(read->value);
    numbers.insert(read->value);
  });
  return has_time || (numbers.size() > 1 && is_among(header.cells[place], {"run", "program"}));
}

std::vector<size_t> find_text_places(std::string_view text, const CsvHeader& header) {
  std::vector<bool> has_text(header.cells.size());
  std::vector<bool> has_number(header.cells.size());
  for_first_rows(text, header, [&](const CsvRow& row) {
    for (const size_t place : indexes(std::min(row.cells.size(), header.cells.size()))) {
      const std::string_view cell = row.cells[place];
      if (is_csv_number(cell)) has_number[place] = true;
      if (!cell.empty() && !is_word_for_no(cell) && cell != header.cells[place])
        has_text[place] = true;
    }
  });
  return filtered(header.spare_places,
                  [&](size_t place) { return has_text[place] && !has_number[place]; });
}

void find_timers(std::string_view text, const ReplayOptions& options, CsvHeader& header) {
  const auto called = [&](const std::vector<std::string>& names) {
    return filtered(indexes(header.cells.size()),
                    [&](size_t place) { return is_among(header.cells[place], names); });
  };
  const bool are_listed = !options.timer_columns.empty();
  std::vector<size_t> places = are_listed ? called(options.timer_columns) : header.spare_places;
  for (const size_t place : header.text_places) {
    if (!are_listed && std::erase(places, place) > 0)
      options.tell(
          fmt::format("leaving out '{}', which holds text", printable(header.cells[place])));
  }
  std::optional<size_t> total;
  if (!options.total.empty()) {
    const std::vector<size_t> found = called({options.total});
    if (found.empty())
      throw Error("line {}: no column is named '{}'", header.line, printable(options.total));
    std::erase(places, total.emplace(found[0]));
  }
  if (places.empty()) throw Error("line {}: no column holds a timer", header.line);

  if (!are_listed && places.size() > 1) {
    const auto is_total_of_others = [&](size_t place) {
      return (names_a_total(header.cells[place]) || names_the_time(header.cells[place])) &&
             make_up(text, header, filtered(places, [&](size_t of) { return of != place; }), place);
    };
    const auto found = total ? places.end() : std::ranges::find_if(places, is_total_of_others);
    if (found != places.end()) {
      std::erase(places, total.emplace(*found));
    } else if (!total || !make_up(text, header, places, *total)) {
      ask_for_timers(header, places);
    }
  }

  header.times = mapped(places, [&](size_t place) {
    return CsvColumnOfTimes{
        place, unit_to_use(header.cells[place], unit_of(header, place, total), options)};
  });
  if (!total) return;
  const std::string& name = header.cells[*total];
  const std::optional<double> unit = unit_to_use(name, unit_of_timer(name), options);
  header.times.push_back({*total, unit ? unit : header.times[0].ns_per_unit});
  header.ends_with_total = true;
}

}  // namespace laggard::importer
