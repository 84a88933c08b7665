#include "import/csv_names.h"

#include <boost/algorithm/string.hpp>

#include <algorithm>
#include <array>
#include <vector>

#include "import/csv_number.h"
#include "model/sequences.h"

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
// As the last word of a name, these say that a column may hold no region's time.
constexpr std::string_view kOtherMeasures[] = {
    "bytes",       "kb",    "mb",          "gb",       "tb",         "kib",        "mib",
    "gib",         "mem",   "memory",      "rss",      "percent",    "pct",        "util",
    "utilization", "hz",    "mhz",         "ghz",      "watts",      "flops",      "gflops",
    "tflops",      "rate",  "throughput",  "loss",     "lr",         "acc",        "accuracy",
    "pid",         "id",    "index",       "rank",     "size",       "count",      "calls",
    "timestamp",   "std",   "stddev",      "stdev",    "total",      "norm",       "residual",
    "error",       "err",   "rmse",        "mse",      "ppl",        "perplexity", "entropy",
    "reward",      "score", "ratio",       "fraction", "efficiency", "mfu",        "bandwidth",
    "speed",       "temp",  "temperature", "power",    "usage",      "cfl",        "variance",
    "freq"};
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

bool names_a_timer(const std::string& name) {
  return unit_of_timer(name) || std::ranges::count(words_of(name), "time") > 0;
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
  if (unit_of_timer(name) && !words.empty()) words.pop_back();
  std::erase(words, "time");
  if (words.size() != 1) return false;
  return has_word_total(words[0]) || std::ranges::count(kStatistics, words[0]) > 0 ||
         (names_a_timer(name) && std::ranges::count(kWholes, words[0]) > 0);
}

bool names_the_total_of_a_part(const std::string& name) {
  const auto is_general = [](const std::string& word) {
    return has_word_total(word) || names_the_time(word) || names_the_time(word + "time") ||
           word == "in" || word == "per" || std::ranges::count(kWholes, word) > 0;
  };
  return has_word_total(name) && !std::ranges::all_of(words_of(name), is_general);
}

bool title_names_a_unit(std::string title) {
  for (const char mark : {'=', ':', '#'}) std::ranges::replace(title, mark, ' ');
  // Such as "Simulated 24 hours".
  if (unit_of_timer(title) > kNsPerSecond && std::ranges::any_of(title, boost::is_digit()))
    return false;
  return unit_of_timer(title).value_or(kNsPerSecond) != kNsPerSecond ||
         plain_name(title).ends_with("unitmin") || title.ends_with(" in min");
}

bool names_a_whole_step(const std::string& name) {
  const std::vector<std::string> words = words_of(name);
  return words.size() == 1 && (words[0] == "timestep" || std::ranges::count(kWholes, words[0]) > 0);
}

bool names_another_measure(const std::string& name) {
  const std::vector<std::string> words = words_of(name);
  const bool is_rate =
      words.size() > 1 && words[words.size() - 2] == "per" && ns_per_unit(words.back());
  return is_rate || name.find('%') != name.npos ||
         (!words.empty() && !boost::istarts_with(name, "MPI_") &&
          std::ranges::count(kOtherMeasures, words.back()) > 0);
}

bool names_a_time_step(const std::string& name) {
  std::vector<std::string> words = words_of(name);
  std::erase_if(words, [](const std::string& word) { return ns_per_unit(word).has_value(); });
  const std::string stem = boost::join(words, "");
  return stem == "dt" || stem == "deltat" || stem == "timestep" || stem == "stepsize";
}

std::string remark_in(const std::string& name) {
  const size_t open = std::min(name.find(" ("), name.find(" ["));
  return open == name.npos ? "" : plain_name(name.substr(open));
}

std::string without_statistic(const std::string& name) {
  std::vector<std::string> words = words_of(name);
  std::erase_if(words,
                [](const std::string& word) { return std::ranges::count(kStatistics, word) > 0; });
  return boost::join(words, "");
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

std::string possible_unit(const std::vector<std::string>& names) {
  if (std::string remark = remark_in(names[0]); !remark.empty()) return remark;
  if (names.size() == 1) return "";
  const std::vector<std::vector<std::string>> words = mapped(names, words_of);
  if (std::ranges::any_of(words, [](const auto& of) { return of.size() < 2; })) return "";
  for (const std::string& word : words[0]) {
    const auto has_it = [&](const auto& of) { return std::ranges::count(of, word) > 0; };
    const auto ends_in_it = [&](const auto& of) { return of.back() == word; };
    if (ns_per_unit(word).value_or(kNsPerSecond) != kNsPerSecond &&
        std::ranges::all_of(words, has_it))
      return word;
    if (!names_the_time(word) && std::ranges::all_of(words, ends_in_it)) return word;
  }
  return "";
}

}  // namespace laggard::importer
