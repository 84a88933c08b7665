#include "import/csv_rows.h"

#include <algorithm>
#include <deque>
#include <vector>

#include "model/error.h"

namespace laggard::importer {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr size_t kMostRowBytes = size_t{1} << 20;

bool is_blank(char c) { return c == ' ' || c == '\t'; }

std::string_view trimmed(std::string_view cell) {
  while (!cell.empty() && is_blank(cell.front())) cell.remove_prefix(1);
  while (!cell.empty() && is_blank(cell.back())) cell.remove_suffix(1);
  return cell;
}

// RFC 4180, and as people write it: blanks may surround a cell, and a quote that neither opens nor
// closes one is text. A line ends with LF, CR or both. Only a cell that is well quoted, in a row
// that is no comment, may go on over a line's end: a stray quote would otherwise swallow the rows
// after it.
class RowParser {
 public:
  explicit RowParser(char delimiter) : delimiter_(delimiter) {}

  // Returns the bytes of the first row with its line end, or zero if a quote is never closed.
  size_t parse(std::string_view text) {
    end_ = text.data() + text.size();
    cells.clear();
    if (!rewritten_.empty()) rewritten_.clear();
    const char* at = text.data();
    const char* const first = past_blanks(at);
    in_comment_ = first != end_ && *first == '#';
    for (;; ++at) {
      at = past_blanks(at);
      at = at != end_ && *at == '"' ? take_quoted(at + 1) : take_bare(at);
      if (at == nullptr) return 0;
      if (at == end_ || *at != delimiter_) break;
    }
    ++line;
    if (at != end_ && *at == '\r') ++at;
    if (at != end_ && *at == '\n') ++at;
    return at - text.data();
  }

  std::vector<std::string_view> cells;
  uint64_t line = 0;  // Where the last row ended.

 private:
  bool ends_cell(const char* at) const {
    return at == end_ || *at == delimiter_ || *at == '\n' || *at == '\r';
  }
  const char* past_blanks(const char* at) const {
    while (at != end_ && is_blank(*at) && *at != delimiter_) ++at;
    return at;
  }

  // These two return the cell's end.
  const char* take_bare(const char* first) {
    const char* at = first;
    while (!ends_cell(at)) ++at;
    cells.emplace_back(first, at);
    return at;
  }
  const char* take_quoted(const char* first) {
    const char* const opening = first - 1;
    const uint64_t first_line = line;
    bool has_stray_quote = false;
    std::string* text = nullptr;  // Only if there are doubled quotes: all before `first`.
    for (const char* at = first; at != end_; ++at) {
      const char next = at + 1 == end_ ? '\0' : at[1];
      if ((*at == '\n' || *at == '\r') && (has_stray_quote || in_comment_))
        return take_bare(opening);
      line += *at == '\n' || (*at == '\r' && next != '\n');
      if (*at != '"') continue;
      if (next == '"') {
        if (text == nullptr) text = &rewritten_.emplace_back();
        text->append(first, ++at);
        first = at + 1;
      } else if (const char* after = past_blanks(at + 1); ends_cell(after)) {
        cells.push_back(text ? text->append(first, at) : std::string_view(first, at));
        return after;
      } else if (line != first_line) {
        return nullptr;
      } else {
        has_stray_quote = true;
      }
    }
    return has_stray_quote || in_comment_ ? take_bare(opening) : nullptr;
  }

  char delimiter_;
  const char* end_ = nullptr;
  bool in_comment_ = false;
  std::deque<std::string> rewritten_;
};

}  // namespace

void for_each_csv_row(std::string_view text, char delimiter,
                      const std::function<bool(const CsvRow&)>& visit, Blanks blanks) {
  for (RowParser parser(delimiter);;) {
    // Joined files have a mark at the start of each.
    if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
    if (text.empty()) return;
    const uint64_t first_line = parser.line + 1;
    const size_t bytes = parser.parse(text.substr(0, kMostRowBytes));
    if (bytes == 0 || bytes == kMostRowBytes) {
      throw Error("line {}: a quote is never closed, or the row is too long", first_line);
    }
    text.remove_prefix(bytes);
    if (blanks == Blanks::kTrim)
      std::ranges::transform(parser.cells, parser.cells.begin(), trimmed);
    if (std::ranges::all_of(parser.cells, &std::string_view::empty)) continue;
    if (!visit({parser.line, parser.cells})) return;
  }
}

}  // namespace laggard::importer
