// Shows a document as plain text, 100 columns wide.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "analysis/wording/document.h"
#include "analysis/wording/figures.h"

namespace laggard::analysis {
namespace {

constexpr size_t kWidth = 100;
constexpr ptrdiff_t kScreenLines = 36;
constexpr size_t kBars = 60;
// A column of names is never squeezed below this.
constexpr size_t kLeastNameWidth = 24;

size_t width_of(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; });
}

// The middle gives way, since long names differ at both ends.
std::string shortened(std::string_view text, size_t width) {
  if (width_of(text) <= width) return std::string(text);
  const auto start_of = [&](size_t character) {
    size_t byte = 0;
    while (width_of(text.substr(0, byte + 1)) <= character) ++byte;
    return byte;
  };
  const size_t tail = (width - 1) / 3;
  return fmt::format("{}…{}", text.substr(0, start_of(width - 1 - tail)),
                     text.substr(start_of(width_of(text) - tail)));
}

std::string wrapped(std::string_view text, std::string_view first_indent) {
  std::string out(first_indent);
  size_t column = first_indent.size();
  while (!text.empty()) {
    const std::string_view word = text.substr(0, text.find(' '));
    text.remove_prefix(std::min(word.size() + 1, text.size()));
    if (column > first_indent.size()) {
      const bool fits = column + 1 + width_of(word) <= kWidth;
      out += fits ? " " : fmt::format("\n{:{}}", "", first_indent.size());
      column = fits ? column + 1 : first_indent.size();
    }
    out += word;
    column += width_of(word);
  }
  return out + "\n";
}

// One for each few of the timeline's bars. One that touches a gap is marked below, so that none
// goes unseen.
std::string bars_text(const Timeline& timeline) {
  constexpr std::string_view kHeights[] = {"▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};
  const size_t count = std::min<uint64_t>(timeline.steps.count, kBars);
  std::vector<Load> bars(count);
  std::string gaps(count, ' ');
  for (const Bar& period : timeline.bars) {
    // A sliver of the next one is an error of rounding.
    const double sliver = (period.to - period.from) / kWidth;
    const size_t first = std::min<size_t>((period.from + sliver) * count, count - 1);
    for (size_t i = first; i <= std::min<size_t>((period.to - sliver) * count, count - 1); ++i) {
      bars[i] += period.work;
      if (period.saved_steps < period.steps.count) gaps[i] = 'x';
    }
  }
  double top = 0.1;  // Or the noise of a balanced run would fill the height.
  for (const Load& bar : bars) top = std::max(top, bar.over_mean());
  std::string line;
  for (const Load& bar : bars)
    line += bar.max_ns > 0 ? kHeights[std::lround(std::max(bar.over_mean(), 0.0) / top * 7)] : " ";
  const std::string start = fmt::format("  {} ", timeline.ends[0]);
  line = fmt::format("{}{} {}  (█ {})\n", start, line, timeline.ends[1], percent_text(top));
  if (gaps.find('x') == std::string::npos) return line;
  return fmt::format("{}{:{}}{}  (x gap)\n", line, "", start.size(), gaps);
}

}  // namespace

std::string to_terminal(const Table& table) {
  if (table.rows.empty()) return "";
  std::vector<size_t> widths(table.heads.size());
  std::vector<std::vector<std::string>> rows = table.rows;
  rows.insert(rows.begin(), table.heads);
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], width_of(row[i]));
  }
  for (size_t all = std::accumulate(widths.begin(), widths.end(), 2 * widths.size()); all > kWidth;
       --all) {
    size_t& widest = *std::ranges::max_element(widths);
    widest -= widest > kLeastNameWidth ? 1 : 0;
  }
  std::string out;
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) {
      if (widths[i] == 0) continue;
      const std::string cell = shortened(row[i], widths[i]);
      const std::string padding(widths[i] - width_of(cell), ' ');
      out += "  " + (table.sides[i] == '<' ? cell + padding : padding + cell);
    }
    out.erase(out.find_last_not_of(' ') + 1);
    out += '\n';
  }
  return out;
}

Document fit_to_screen(Document document, const Timeline& timeline) {
  const std::string more = "--top N gives the longer report.";
  document.sections.push_back({"", {more}});
  while (std::ranges::count(to_terminal(document, &timeline), '\n') > kScreenLines) {
    const auto spare = std::ranges::max_element(document.sections, {}, &Section::spare);
    if (spare->spare == 0) break;
    document.sections.erase(spare);
    document.sections.back().lines = {"Some tables did not fit the screen. " + more};
  }
  return document;
}

std::string to_terminal(const Section& section) {
  const std::string_view indent = section.bullets ? "  - " : section.title.empty() ? "" : "  ";
  std::string out = to_terminal(section.table);
  for (const std::string& line : section.lines)
    out += line.starts_with(kCommandMark) ? line + "\n" : wrapped(line, indent);
  return out;
}

std::string to_terminal(const Document& document, const Timeline* timeline) {
  std::string out = document.title + "\n";
  for (const Section& section : document.sections) {
    if (!section.title.empty()) out += "\n" + section.title + "\n";
    if (section.timeline) out += bars_text(*timeline);
    out += to_terminal(section);
  }
  return out;
}

}  // namespace laggard::analysis
