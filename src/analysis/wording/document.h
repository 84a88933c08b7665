// A report's words and tables, apart from how they are shown, so that the terminal and the web page
// say the same. All text is already printable. Plain data and pure functions.
#pragma once

#include <string>
#include <vector>

#include "analysis/series/timeline.h"

namespace laggard::analysis {

struct Table {
  std::vector<std::string> heads;
  std::string sides;  // '<' or '>' for each column.
  std::vector<std::vector<std::string>> rows = {};
};

// A line that begins so is a command, which is never wrapped, so that it can be pasted.
inline constexpr std::string_view kCommandMark = "Next: ";

struct Section {
  std::string title;
  std::vector<std::string> lines = {};
  Table table = {};
  int spare = 0;  // On a full screen, the highest is left out first. Zero never is.
  bool bullets = false;
  bool timeline = false;  // The imbalance over time is drawn here.
};

struct Document {
  std::string title;
  std::vector<Section> sections;
};

std::string to_terminal(const Table& table);
// Leaves out spare sections until the rest fit a screen, and says how to get more.
Document fit_to_screen(Document document, const Timeline& timeline);
// Without its timeline.
std::string to_terminal(const Section& section);
// `timeline` may be null if no section has one.
std::string to_terminal(const Document& document, const Timeline* timeline);

}  // namespace laggard::analysis
