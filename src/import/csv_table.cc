#include "import/csv_table.h"

#include <boost/algorithm/string.hpp>

#include <algorithm>
#include <array>
#include <cmath>
#include <unordered_map>

#include "import/csv_names.h"
#include "import/csv_number.h"
#include "import/csv_restarts.h"
#include "import/csv_rows.h"
#include "model/error.h"
#include "model/limits.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

// No run is longer, so a gap that is must be a mistake, and would take days to play.
constexpr double kLongestGapSteps = 1e9;
constexpr double kLongestWindowNs = 0x1p62;
constexpr uint64_t kLinesBetweenReleases = 1 << 19;  // Some tens of megabytes.

bool is_utf8(std::string_view text) {
  const std::string plain = boost::erase_all_copy(std::string(text), "\\");
  return valid_utf8(plain) == plain;
}

size_t count_lines(std::string_view text, const ReplayOptions& options) {
  size_t lines = 0;
  for (size_t at = text.find('\n'); at != std::string_view::npos; at = text.find('\n', at + 1)) {
    if (++lines % kLinesBetweenReleases == 0) options.release_pages();
  }
  return lines;
}

// One reading of the whole file, with a given decimal mark.
class Reading {
 public:
  Reading(std::string_view text, const CsvHeader& header, char mark, const ReplayOptions& options)
      : header_(header), options_(options), mark_(mark) {
    table_.header = header;
    table_.timings.reserve(count_lines(text, options) * header.times.size());
    try {
      for_each_csv_row(
          text, header.delimiter,
          [&](const CsvRow& row) {
            line_ = row.line;
            if (line_ % kLinesBetweenReleases == 0) options.release_pages();
            if (row.line < header.line) take_title(row.cells);
            if (row.line == header.line && header.has_timer_columns()) name_timers();
            if (row.line == header.line) name_counts();
            if (row.line > header.line) take(row.cells);
            return true;
          },
          header.exported() ? Blanks::kKeep : Blanks::kTrim);
    } catch (const Error& error) {
      failure_ = error.what();
    }
  }

  bool failed() const { return !failure_.empty(); }
  uint64_t line_reached() const { return line_; }
  // The first cell, such as 1.234, that the other decimal mark would read as another number.
  const std::string& first_ambiguity() const { return first_ambiguity_; }

  CsvTable finish() {
    if (failed()) throw Error("{}", failure_);
    if (table_.timings.empty())
      throw Error("there are no rows after the header on line {}", header_.line);
    check_commented_regions();
    if (header_.is_chosen[kEpoch] || !epochs_.are_timestamps()) {
      if (epochs_.count_on(table_.timings)) table_.epochs_counted_on = epochs_.size();
      table_.epoch_starts = epochs_.first_labels(table_.timings);
    }
    if (bare_line_ != 0) {
      throw Error(
          "line {}: the times under '{}' could be in any unit; end the column's name in _ns, _us, "
          "_ms or _s, or give --time-unit",
          header_.line, printable(header_.cells[header_.times[0].place]));
    }
    for (CsvTiming& timing : table_.timings) {
      if (table_.regions[timing.region].is_count()) continue;
      timing.ns = std::nearbyint(timing.ns);
      if (timing.ns <= kMaxStepNs) continue;
      const auto window = table_.windows.find(timing.label);
      if (window != table_.windows.end() && timing.ns <= kLongestWindowNs &&
          timing.ns / static_cast<double>(window->second.steps) <= kMaxStepNs)
        continue;
      throw Error(
          "line {}: {:g} seconds passes the limit of 39 hours; give the unit with --time-unit",
          +timing.line, timing.ns / 1e9);
    }
    return std::move(table_);
  }

 private:
  using Cells = std::span<const std::string_view>;

  template <typename... Args>
  [[noreturn]] void fail(fmt::format_string<Args...> text, Args&&... args) const {
    throw Error("line {}: {}", line_, fmt::format(text, std::forward<Args>(args)...));
  }

  static std::string_view cell(Cells cells, std::optional<size_t> place) {
    return place && *place < cells.size() ? cells[*place] : std::string_view();
  }
  std::string_view cell(Cells cells, Role role) const { return cell(cells, header_.places[role]); }

  std::string name_of(std::string_view text) const {
    return header_.exported() ? bytes_of_csv_text(text) : with_plain_spaces(text);
  }

  // Sorting a file moves its header down. But a table of settings may stand above it too.
  void take_title(Cells cells) const {
    const auto is_number = [&](std::optional<size_t> place) {
      return is_csv_number(cell(cells, place));
    };
    const bool has_value = is_number(header_.places[kRank]) && is_number(header_.times[0].place) &&
                           (header_.has_timer_columns() || !cell(cells, kRegion).empty());
    if (cells[0].starts_with('#') || (header_.places[kStep] && !is_number(header_.places[kStep])))
      return;
    if (has_value || (header_.exported() && !cell(cells, header_.gap).empty())) {
      fail(
          "this row reads as data, but stands above the header on line {}; move the header to the "
          "top, or delete the row",
          header_.line);
    }
  }

  // A row that starts with a spreadsheet's "#DIV/0!" is not one.
  bool is_comment(Cells cells) const {
    return cells[0].starts_with('#') && !parse_csv_number(cell(cells, kStep), mark_) &&
           !parse_csv_number(cell(cells, kRank), mark_);
  }

  // Files that are joined end to end each have a header, and NumPy writes that as a comment.
  void take_comment(Cells cells) const {
    if (!is_other_header(header_, cells, options_)) return;
    fail("this header has other columns or another unit than the one on line {}; make them alike",
         header_.line);
  }

  // Where the first column is not a number's, a row that is commented out still reads as data.
  void check_first_cell(std::string_view text) const {
    if (!text.starts_with('#') || header_.exported()) return;
    const bool is_spreadsheets = text.ends_with('!') || text.ends_with('?') || text == "#N/A";
    const bool is_checked_later =
        std::ranges::count(std::span(header_.places).first(kKind), 0U) > 0;
    if (!is_spreadsheets && !is_checked_later)
      fail("a row that begins with '{}' could be data or a comment; delete it, or its '#'",
           printable(text.substr(0, 60)));
  }

  // A region's name may begin with '#', but hardly if the rest is another's.
  void check_commented_regions() const {
    if (header_.places[kRegion] != 0 || header_.exported()) return;
    for (const CsvTiming& timing : table_.timings) {
      const std::string& name = table_.regions[timing.region].name;
      if (name.starts_with('#') &&
          columns_.contains(boost::trim_left_copy_if(name, boost::is_any_of("# \t")))) {
        throw Error("line {}: '{}' could be a region or a comment; delete the row, or its '#'",
                    +timing.line, printable(name));
      }
    }
    for (const Region& region : table_.regions) {
      if (!region.name.starts_with('#')) continue;
      options_.tell(fmt::format("taking '{}' for a region; if its rows are comments, delete them",
                                printable(region.name)));
    }
  }

  void take(Cells cells) {
    if (std::ranges::equal(cells, header_.cells)) return;
    if (is_comment(cells)) return take_comment(cells);
    check_first_cell(cells[0]);
    const Cells extra = cells.subspan(std::min(cells.size(), header_.cells.size()));
    if (!std::ranges::all_of(extra, &std::string_view::empty)) {
      fail("the row has {} cells, but the header has {}; a cell with a '{}' in it needs quotes",
           cells.size(), header_.cells.size(), header_.delimiter);
    }
    const int64_t label = header_.places[kStep]
                              ? whole(cell(cells, kStep), "step", -kLargestLabel, kLargestLabel)
                              : 0;
    const bool gap = !cell(cells, header_.gap).empty() && cell(cells, kTime).empty();
    if (gap || header_.exported()) take_window(label, cells, gap);
    if (gap) return;
    const auto rank = static_cast<uint32_t>(whole(cell(cells, kRank), "rank", 0, kMaxRanks - 1));
    if (header_.has_timer_columns()) {
      take_timers(cells, label, rank);
    } else {
      take_region(cells, label, rank);
    }
    for (size_t count = 0; const size_t place : header_.count_places)
      take_count(cells, cell(cells, place), {label, count_columns_[count++], rank, line_, 0});
    if (header_.places[kHost]) take_host(rank, cell(cells, kHost));
    for (const size_t place : header_.thread_places) take_thread(place, rank, cell(cells, place));
  }

  // Programs that run side by side may each number their ranks from 0, and share no region.
  void take_thread(size_t place, uint32_t rank, std::string_view text) {
    const std::string& name = header_.cells[place];
    const auto [found, is_new] = threads_.try_emplace(place);
    Threads& seen = found->second;
    if (is_new)
      seen = {std::string(text),
              is_among(name, {"component", "participant", "executable", "program"})};
    if (seen.first != text) table_.several_threads = name;
    if (!seen.are_programs || text.empty()) return;
    const std::string& own = seen.of_rank.try_emplace(rank, text).first->second;
    if (own == text) return;
    fail(
        "the column '{}' varies for rank {}, from '{}' to '{}', so that may be two processes; "
        "number them apart, or add them all up with --column thread=",
        printable(name), rank, printable(own), printable(text));
  }

  void add(Cells cells, const CsvTiming& timing) {
    table_.timings.push_back(timing);
    if (header_.places[kEpoch] && !header_.exported()) epochs_.take(cell(cells, kEpoch));
  }

  void take_region(Cells cells, int64_t label, uint32_t rank) {
    if (boost::iequals(cell(cells, kKind), "count", std::locale::classic()))
      return take_count(cells, cell(cells, kTime),
                        {label, find_count(cell(cells, kRegion)), rank, line_, 0});
    if (const std::string_view died = cell(cells, header_.died); died == "unknown") {
      table_.dead_ranks[rank] = ProcessState::kEnded;
    } else if (is_marked(died)) {
      table_.dead_ranks[rank] = ProcessState::kDied;
    }
    const uint32_t column = region(cell(cells, kRegion), cell(cells, kKind));
    add(cells, {label, column, rank, line_, time(cells, header_.times[0])});
    const std::string_view ran = cell(cells, header_.ran_steps);
    if (is_marked(cell(cells, header_.finished))) {
      table_.timings.back().ns = 0;  // Whatever it was decoded as.
    } else if (!ran.empty() && !is_word_for_no(ran)) {
      label += whole(ran, "ran_steps", 1, static_cast<double>(last_window_->second.steps - 1));
    } else {
      return;
    }
    int64_t& first = table_.finishing_labels.try_emplace(rank, label).first->second;
    first = std::min(first, label);
  }

  void take_count(Cells cells, std::string_view text, CsvTiming row) {
    if (text.empty() || is_word_for_no(text)) return;
    row.ns = static_cast<double>(whole(text, "count", 0, kMaxStepNs));
    add(cells, row);
  }

  void name_counts() {
    for (const size_t place : header_.count_places) {
      const std::string& name = header_.cells[place];
      if (counts_.contains(name_of(name))) fail("two columns are called '{}'", printable(name));
      count_columns_.push_back(find_count(name));
    }
  }

  uint32_t find_count(std::string_view text) {
    const auto [found, added] = counts_.try_emplace(name_of(text), table_.regions.size());
    if (counts_.size() > kMaxCounts) fail("there are more than {} counts", kMaxCounts);
    if (added) add_column({found->first, RegionKind::kCount}, std::nullopt);
    return found->second;
  }

  void add_column(Region region, std::optional<std::string> spelling) {
    table_.regions.push_back(std::move(region));
    has_stated_kind_.push_back(false);
    spellings_.push_back(std::move(spelling));
  }

  void name_timers() {
    for (const CsvColumnOfTimes& timer : header_.times) {
      const std::string& name = header_.cells[timer.place];
      if (columns_.contains(name_of(name))) fail("two columns are called '{}'", printable(name));
      find_region(name);
    }
  }

  // A pivoted table has an empty cell, or "NA", for a timer that a rank did not enter.
  void take_timers(Cells cells, int64_t label, uint32_t rank) {
    for (uint32_t column = 0; column < header_.times.size(); ++column) {
      const CsvColumnOfTimes& timer = header_.times[column];
      const std::string& name = header_.cells[timer.place];
      if (timer.place >= cells.size()) fail("the row ends before the column '{}'", printable(name));
      const std::string_view text = cells[timer.place];
      add(cells, {label, column, rank, line_,
                  text.empty() || is_word_for_no(text) ? 0 : time(cells, timer)});
    }
  }

  // An export has 1 or nothing there, and tools that it passes through spell both their own way.
  bool is_marked(std::string_view text) const {
    if (text.empty()) return false;
    const std::optional<CsvNumber> read = parse_csv_number(text, mark_);
    if (read && (read->value == 0 || read->value == 1)) return read->value == 1;
    const bool is_true = boost::iequals(text, "true", std::locale::classic());
    if (!is_true && !is_word_for_no(text))
      fail("'{}' under finished or died is neither 1 nor empty", printable(text.substr(0, 60)));
    return is_true;
  }

  void take_window(int64_t label, Cells cells, bool gap) {
    CsvWindow window = {.gap = gap};
    if (header_.exported())
      window.steps = whole(cell(cells, header_.steps), "number of steps", 1, kLongestGapSteps);
    if (last_window_ == nullptr || last_window_->first != label) {
      const std::string_view wall = cell(cells, header_.wall);
      window.is_of_ticks = cell(cells, header_.cut) == "clock";
      if (!wall.empty() && !is_word_for_no(wall))
        window.wall_ns = static_cast<double>(whole(wall, "wall_ns", 0, kLongestWindowNs));
      last_window_ = &*table_.windows.try_emplace(label, window).first;
    }
    if (last_window_->second.steps != window.steps || last_window_->second.gap != gap)
      fail("an earlier row gives another length or state for the window at step {}", label);
  }

  // A column called "node" may hold those of a mesh or a call tree, so a flaw only rules it out.
  void take_host(uint32_t rank, std::string_view text) {
    if (rank == last_host_.first && text == last_host_.second) return;
    last_host_.first = rank;
    last_host_.second = text;
    const std::string name = name_of(text);
    if (name.empty() || !table_.doubt_on_hosts.empty()) return;
    try {
      const uint32_t host = table_.hosts.place_of(name);
      const uint32_t first = table_.host_of_rank.try_emplace(rank, host).first->second;
      table_.has_rank_on_two_hosts = first != host;
      if (first != host)
        throw Error("rank {} is on both '{}' and '{}'", rank, table_.hosts.names()[first], name);
    } catch (const Error& error) {
      table_.doubt_on_hosts = fmt::format("line {}: {}", line_, error.what());
    }
  }

  CsvNumber number(std::string_view text, std::string_view role) {
    if (const auto plain = parse_digits(text)) return {static_cast<double>(*plain), {}};
    if (text.empty()) fail("the {} is missing", role);
    const std::optional<CsvNumber> read = parse_csv_number(text, mark_);
    if (!read) fail("the {} '{}' is not a number", role, printable(text.substr(0, 60)));
    if (first_ambiguity_.empty() &&
        std::ranges::any_of(text, [](char c) { return c == '.' || c == ','; }) &&
        parse_csv_number(text, mark_ == '.' ? ',' : '.')) {
      first_ambiguity_ = fmt::format("line {}: '{}'", line_, printable(text));
    }
    return *read;
  }

  int64_t whole(std::string_view text, std::string_view role, double least, double most) {
    if (const auto plain = parse_digits(text); plain && *plain >= least && *plain <= most)
      return *plain;
    const CsvNumber read = number(text, role);
    if (!read.unit.empty() || read.value != std::floor(read.value) || read.value < least ||
        read.value > most) {
      fail("the {} '{}' is not a whole number from {:.0f} to {:.0f}", role, printable(text), least,
           most);
    }
    return static_cast<int64_t>(read.value);
  }

  // In nanoseconds if the unit is known, and else as it stands.
  double time(Cells cells, const CsvColumnOfTimes& column) {
    const std::string_view text = cell(cells, column.place);
    const CsvNumber read = number(text, "time");
    if (read.value < 0) fail("the time '{}' is negative", printable(text));
    const std::string_view unit = read.unit.empty() ? cell(cells, kUnit) : read.unit;
    const std::optional<double> unit_ns = unit.empty() ? column.ns_per_unit : ns_per_unit(unit);
    if (!unit.empty() && !unit_ns) fail("the unit '{}' is not ns, us, ms or s", printable(unit));
    if (read.value == 0) return 0;
    (unit_ns ? unit_line_ : bare_line_) = line_;
    if (unit_line_ == bare_line_)
      fail("only some timers have a unit; name one for '{}' and each other, or give --time-unit",
           printable(header_.cells[column.place]));
    if (unit_line_ != 0 && bare_line_ != 0) {
      fail("the time on line {} has a unit, but that on line {} has none", unit_line_, bare_line_);
    }
    return read.value * unit_ns.value_or(1);
  }

  uint32_t region(std::string_view text, std::string_view kind) {
    // Most files go through their regions in turn.
    const uint32_t next = last_region_ + 1 < spellings_.size() ? last_region_ + 1 : 0;
    last_region_ = next < spellings_.size() && text == spellings_[next] ? next : find_region(text);
    if (kind.empty()) return last_region_;
    // One row's "wait" goes before another's "work", and either before what the name suggests.
    RegionKind& known = table_.regions[last_region_].kind;
    if (boost::istarts_with(kind, "wait", std::locale::classic())) {
      known = RegionKind::kWait;
      has_stated_kind_[last_region_] = true;
    } else if (boost::iequals(kind, "undecided", std::locale::classic())) {
      table_.regions[last_region_] = undecided_region(table_.regions[last_region_].name);
      has_stated_kind_[last_region_] = true;
    } else if (!has_stated_kind_[last_region_] &&
               boost::iequals(kind, "work", std::locale::classic())) {
      known = RegionKind::kWork;
      has_stated_kind_[last_region_] = true;
    }
    return last_region_;
  }

  uint32_t find_region(std::string_view text) {
    const auto [found, added] = columns_.try_emplace(name_of(text), table_.regions.size());
    if (added) {
      const std::string& name = found->first;
      if (name.empty()) fail("the region is missing");
      if (!header_.exported() && !is_utf8(name))
        fail("the region '{}' is not UTF-8; save the file as UTF-8", printable(name));
      const size_t most = header_.exported() ? kMostExportedColumns - kMaxCounts : kMaxRegions;
      if (columns_.size() > most) fail("there are more than {} regions", most);
      add_column({name, kind_by_name(name)}, std::string(text));
    }
    return found->second;
  }

  const CsvHeader& header_;
  const ReplayOptions& options_;
  const char mark_;
  CsvTable table_;
  Epochs epochs_;
  std::vector<bool> has_stated_kind_;  // For each region.
  std::unordered_map<std::string, uint32_t> columns_;
  std::unordered_map<std::string, uint32_t> counts_;
  std::vector<uint32_t> count_columns_;                // For each of the header's count_places.
  std::vector<std::optional<std::string>> spellings_;  // Of each region, in its first cell.
  // What the row before had, which saves looking it up.
  uint32_t last_region_ = 0;
  const std::pair<const int64_t, CsvWindow>* last_window_ = nullptr;
  std::pair<uint32_t, std::string> last_host_;  // Its rank and cell.
  uint64_t line_ = 0;
  struct Threads {
    std::string first;
    bool are_programs = false;
    std::unordered_map<uint32_t, std::string> of_rank = {};
  };
  std::map<size_t, Threads> threads_;  // By place.
  std::string failure_;
  std::string first_ambiguity_;
  uint64_t unit_line_ = 0;  // The last line whose time has a unit,
  uint64_t bare_line_ = 0;  // and the last whose time has none.
};

}  // namespace

CsvTable read_csv_table(std::string_view text, const ReplayOptions& options) {
  if (text.substr(0, 4096).find('\0') != std::string_view::npos) {
    throw Error("this is neither a .npy array nor UTF-8 text; save a table as \"CSV UTF-8\"");
  }
  const CsvHeader header = find_csv_header(text, options);
  if (!options.decimal_mark.empty()) {
    return Reading(text, header, options.decimal_mark == "comma" ? ',' : '.', options).finish();
  }

  // One cell such as 0.5 or 12,25 settles the decimal mark for the whole file. If none does, 1.234
  // is still plain in a file whose commas separate cells.
  Reading point(text, header, '.', options);
  const std::string& doubt = point.first_ambiguity();
  const bool plain =
      doubt.empty() || (header.delimiter == ',' && doubt.find(',') == std::string::npos);
  if (!point.failed() && plain) return point.finish();
  Reading comma(text, header, ',', options);
  if (!point.failed() && !comma.failed()) {
    throw Error("{} could have a fraction or thousands; give --decimal-mark point or comma", doubt);
  }
  const bool by_comma =
      point.failed() && (!comma.failed() || comma.line_reached() > point.line_reached());
  return (by_comma ? comma : point).finish();
}

}  // namespace laggard::importer
