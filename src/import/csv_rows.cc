#include "import/csv_rows.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <boost/spirit/home/x3.hpp>
#include <vector>

#include "model/error.h"

namespace laggard::importer {
namespace {

namespace x3 = boost::spirit::x3;

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMostRowBytes = size_t{1} << 20;

bool is_blank(char c) { return c == ' ' || c == '\t'; }

// RFC 4180, and as people write it: blanks may surround a cell, and a quote that neither opens nor
// closes one is text. Returns the bytes of the first row with its line end, or zero if it has none.
size_t parse_row(std::string_view text, char delimiter, std::vector<std::string>& cells) {
  const auto blanks = x3::omit[*(x3::char_(" \t") - delimiter)];
  const auto cell_end = x3::lit(delimiter) | x3::eol | x3::eoi;
  const auto closing = '"' >> blanks >> &cell_end;
  const auto quoted = '"' >> *(('"' >> x3::char_('"')) | (x3::char_ - closing)) >> closing;
  const auto bare = !x3::lit('"') >> *(x3::char_ - cell_end);
  const auto cell = x3::rule<class Cell, std::string>() = blanks >> (quoted | bare);

  cells.clear();
  const char* at = text.begin();
  if (!x3::parse(at, text.end(), cell % delimiter >> (x3::eol | x3::eoi), cells)) return 0;
  return at - text.begin();
}

// A line ends with LF, CR or both.
uint64_t count_lines(std::string_view row) {
  uint64_t lines = 1;
  for (size_t at = 0; at + 1 < row.size(); ++at) {
    lines += row[at] == '\n' || (row[at] == '\r' && row[at + 1] != '\n');
  }
  return lines;
}

}  // namespace

void for_each_csv_row(std::string_view text, char delimiter,
                      const std::function<bool(const CsvRow&)>& visit, Blanks blanks) {
  std::vector<std::string> cells;
  for (uint64_t line = 0;;) {
    // Joined files have a mark at the start of each.
    if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
    if (text.empty()) return;
    const size_t bytes = parse_row(text.substr(0, kMostRowBytes), delimiter, cells);
    if (bytes == 0 || bytes == kMostRowBytes) {
      throw Error("line {}: a quote is never closed, or the row is too long", line + 1);
    }
    line += count_lines(text.substr(0, bytes));
    text.remove_prefix(bytes);
    for (std::string& cell : cells) {
      if (blanks == Blanks::kTrim) boost::trim_if(cell, is_blank);
    }
    if (std::ranges::all_of(cells, &std::string::empty)) continue;
    if (!visit({line, cells})) return;
  }
}

}  // namespace laggard::importer
