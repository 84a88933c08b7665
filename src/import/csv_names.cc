#include "import/csv_names.h"

#include <boost/algorithm/string.hpp>

#include <algorithm>
#include <array>
#include <vector>

#include "import/csv_number.h"

namespace laggard::importer {
namespace {

// Each may be followed by a unit, and the last stands for a unit alone.
constexpr std::array<std::string_view, 11> kNamesOfTime = {
    "time",     "duration",      "dur",   "elapsed", "elapsedtime", "walltime", "runtime",
    "selftime", "exclusivetime", "value", ""};
// "min" is a unit too.
constexpr std::array<std::string_view, 7> kStatistics = {"min",     "max",    "avg", "mean",
                                                         "average", "median", "sum"};
// With "time" or a unit after them, these name the time of a whole row.
constexpr std::array<std::string_view, 5> kWholes = {"step", "iter", "iteration", "cycle", "batch"};
constexpr std::array<std::string_view, 3> kNoBreakSpaces = {"\u00a0", "\u2007", "\u202f"};
constexpr std::string_view kBetweenWords = " _-./()[]";
constexpr double kNsPerSecond = 1e9;

// What follows a time column's base name: "ms" in "Time (ms)" and in "time in ms".
std::optional<std::string> ending_of_time(const std::string& cell) {
  const std::string name = plain_name(cell);
  for (const std::string_view base : kNamesOfTime) {
    if (name.empty() || !name.starts_with(base)) continue;
    if (!base.empty() && boost::iequals(cell, std::string(base) + "s")) return "";  // A plural.
    std::string_view rest = std::string_view(name).substr(base.size());
    if (rest.starts_with("in")) rest.remove_prefix(2);
    if (name == base || ns_per_unit(rest) ||
        (!base.empty() && std::ranges::count(kStatistics, rest)))
      return std::string(rest);
  }
  return std::nullopt;
}

std::vector<std::string> words_of(const std::string& name) {
  std::vector<std::string> words(1);
  for (char before = ' '; const char letter : name) {
    // In "kernelTimeMs" each capital begins a word.
    const bool is_hump = before >= 'a' && before <= 'z' && letter >= 'A' && letter <= 'Z';
    if (is_hump || kBetweenWords.find(letter) != kBetweenWords.npos) words.emplace_back();
    words.back() += before = letter;
  }
  std::ranges::transform(words, words.begin(), plain_name);
  std::erase(words, "");
  return words;
}

// Finds a unit such as "ms" or "minutes" anywhere in the name. There is none in "flux_min",
// "second_order", "ns_solve" or "samples per sec".
std::optional<double> unit_spelled_out(const std::string& name) {
  const std::vector<std::string> words = words_of(name);
  for (const std::string& word : words) {
    if (word == "per") break;
    const bool is_plain =
        word.size() > 1 && word != "min" &&
        (&word == &words.back() || word.ends_with('s') || word.ends_with("sec")) &&
        (&word != words.data() || word != "ns");
    if (const std::optional<double> unit = ns_per_unit(word); unit && is_plain) return unit;
  }
  return std::nullopt;
}

}  // namespace

std::string with_plain_spaces(std::string_view name) {
  std::string plain(name);
  for (const std::string_view space : kNoBreakSpaces) boost::replace_all(plain, space, " ");
  return boost::trim_copy_if(plain, boost::is_any_of(" \t"));
}

std::string plain_name(std::string_view name) {
  std::string plain = boost::to_lower_copy(with_plain_spaces(name), std::locale::classic());
  std::erase_if(plain, [](unsigned char c) { return c < 0x80 && std::isalnum(c) == 0; });
  return plain;
}

bool names_the_time(const std::string& name) { return ending_of_time(name).has_value(); }

bool names_a_statistic(const std::string& name) {
  return std::ranges::count(kStatistics, ending_of_time(name).value_or("")) > 0;
}

bool has_word_total(const std::string& name) {
  return std::ranges::any_of(words_of(name), [](const std::string& word) {
    return word == "total" || word == "totaltime" || word == "overall";
  });
}

bool names_only_the_total(const std::string& name) {
  std::vector<std::string> words = words_of(name);
  if (unit_of_timer(name) && !words.empty()) words.pop_back();
  std::erase(words, "time");
  return words.size() == 1 && has_word_total(words[0]);
}

bool names_a_total(const std::string& name) {
  std::vector<std::string> words = words_of(name);
  if (!words.empty() && words[0] == "total") return true;
  const size_t all_words = words.size();
  if (unit_of_timer(name) && !words.empty()) words.pop_back();
  std::erase(words, "time");
  if (words.size() != 1) return false;
  return has_word_total(words[0]) || std::ranges::count(kStatistics, words[0]) > 0 ||
         (all_words > 1 && std::ranges::count(kWholes, words[0]) > 0);
}

bool names_a_whole_step(const std::string& name) {
  const std::vector<std::string> words = words_of(name);
  return words.size() == 1 && (words[0] == "timestep" || std::ranges::count(kWholes, words[0]) > 0);
}

std::optional<double> unit_in_name(const std::string& name) {
  if (const auto ending = ending_of_time(name)) return ns_per_unit(*ending);
  const std::string open = boost::trim_right_copy_if(name, boost::is_any_of(")]"));
  const size_t last_word = open.find_last_of(" _([/");
  const std::optional<double> last = last_word == std::string::npos
                                         ? std::nullopt
                                         : ns_per_unit(plain_name(open.substr(last_word)));
  return last ? last : unit_spelled_out(name);
}

std::optional<double> unit_of_timer(const std::string& name) {
  const std::optional<double> unit = unit_in_name(name);
  return unit > kNsPerSecond ? unit_spelled_out(name) : unit;
}

}  // namespace laggard::importer
