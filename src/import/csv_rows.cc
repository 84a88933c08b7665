#include "import/csv_rows.h"

#include <csv.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "model/error.h"

namespace laggard::importer {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMostRowBytes = size_t{1} << 20;

// Feeds libcsv a line at a time, so that no exception has to pass through it.
class RowParser {
 public:
  explicit RowParser(char delimiter) {
    csv_init(&parser_, CSV_REPALL_NL);
    csv_set_delim(&parser_, delimiter);
  }
  RowParser(const RowParser&) = delete;
  RowParser& operator=(const RowParser&) = delete;
  ~RowParser() { csv_free(&parser_); }

  // Returns whether the line ends a row, which it does unless a quote is open.
  bool take_line(std::string_view line) {
    if (std::exchange(complete_, false)) cells_.clear();
    for (const std::string_view part : {line, std::string_view("\n")}) {
      if (csv_parse(&parser_, part.data(), part.size(), on_cell, on_row, this) != part.size()) {
        throw std::bad_alloc();
      }
    }
    return complete_;
  }

  std::span<const std::string> cells() const { return cells_; }

 private:
  static void on_cell(void* bytes, size_t size, void* self) {
    std::string_view cell(static_cast<const char*>(bytes), size);
    while (!cell.empty() && cell.front() == ' ') cell.remove_prefix(1);
    while (!cell.empty() && cell.back() == ' ') cell.remove_suffix(1);
    static_cast<RowParser*>(self)->cells_.emplace_back(cell);
  }
  static void on_row(int /*terminator*/, void* self) {
    static_cast<RowParser*>(self)->complete_ = true;
  }

  csv_parser parser_{};
  std::vector<std::string> cells_;
  bool complete_ = false;
};

std::string_view take_line(std::string_view& text) {
  const auto ends_line = [](char c) { return c == '\n' || c == '\r'; };
  std::string_view line(text.begin(), std::ranges::find_if(text, ends_line));
  text.remove_prefix(line.size());
  text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<size_t>(text.size(), 1));
  // Joined files have a mark at the start of each.
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  return line;
}

}  // namespace

void for_each_csv_row(std::string_view text, char delimiter,
                      const std::function<bool(const CsvRow&)>& visit) {
  RowParser parser(delimiter);
  uint64_t first_line = 1;
  size_t row_bytes = 0;
  for (uint64_t number = 1; !text.empty(); ++number) {
    const std::string_view line = take_line(text);
    row_bytes += line.size() + 1;
    if (row_bytes > kMostRowBytes || !parser.take_line(line)) {
      if (row_bytes <= kMostRowBytes && !text.empty()) continue;
      throw Error("line {}: a quote is never closed, or the row is too long", first_line);
    }
    first_line = number + 1;
    row_bytes = 0;
    if (std::ranges::all_of(parser.cells(), &std::string::empty)) continue;
    if (!visit({number, parser.cells()})) return;
  }
}

}  // namespace laggard::importer
