// Every answer on traces of odd shapes: it comes, its words hold no nonsense, and its figures add
// up. LAGGARD_SEEDS=0-19999 tries more than the usual ones.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <boost/algorithm/string/erase.hpp>
#include <nlohmann/json.hpp>

#include <cstdlib>
#include <map>
#include <random>
#include <regex>
#include <set>

#include "analysis/diff/comparison.h"
#include "analysis/report/report.h"
#include "support/odd_trace.h"

namespace laggard::analysis {
namespace {

using Json = nlohmann::ordered_json;
using ::testing::AllOf;
using ::testing::ContainsRegex;
using ::testing::Ge;
using ::testing::Le;
using ::testing::Not;

constexpr uint64_t kShards = 8;

void expect_sense(const std::string& text) {
  EXPECT_THAT(text, Not(ContainsRegex("[ (+-](nan|inf)[ %).,]")));
}

// The most that the headline gives for the imbalance's cost, or else all that is not work.
double stated_cost_ns(const Json& report) {
  static const std::regex cost(
      R"(imbalance probably cost .*?([\d.,]+) (ns|us|ms|s|min|h)\b(?!.* (to|or) \d))");
  static const std::map<std::string, double> units = {{"ns", 1},  {"us", 1e3},   {"ms", 1e6},
                                                      {"s", 1e9}, {"min", 6e10}, {"h", 3.6e12}};
  const std::string headline = report["headline"];
  std::smatch found;
  if (!std::regex_search(headline, found, cost)) return report["wall_ns"];
  return std::stod(boost::erase_all_copy(found[1].str(), ",")) * units.at(found[2]);
}

void expect_sums(const Json& report) {
  // Figures are rounded to nanoseconds, and those in words to three digits.
  const double slack_ns = 10 + 1e-9 * report["wall_ns"].get<double>();
  const double wall_ns = report["wall_ns"];
  const double cost_ns = 1.01 * stated_cost_ns(report) + slack_ns;
  double accounted_ns = 0;
  for (const Json& part : report["account"]) {
    EXPECT_THAT(part["ns"], AllOf(Ge(0), Ge(part["least_ns"]), Le(part["most_ns"]))) << part;
    accounted_ns += part["ns"].get<double>();
  }
  EXPECT_NEAR(accounted_ns, wall_ns, slack_ns);

  double saved_ns = report["unexplained_ns"];
  double moved_ns = saved_ns;
  for (const Json& finding : report["findings"]) {
    const double ns = finding["lost_ns"];
    EXPECT_THAT(finding["least_ns"], AllOf(Ge(0), Le(ns))) << finding;
    EXPECT_THAT(finding["most_ns"], AllOf(Ge(ns), Le(wall_ns + slack_ns))) << finding;
    saved_ns += ns;
    const std::string text = finding["text"];
    if (text.find("evenly would probably save") != std::string::npos ||
        text.find("Evening it out") != std::string::npos) {
      EXPECT_LE(finding["most_ns"], cost_ns) << finding;
      moved_ns += ns;
    } else if (!finding["dealt_out_ns"].is_null()) {
      moved_ns += finding["dealt_out_ns"].get<double>();
    }
  }
  EXPECT_LE(saved_ns, wall_ns + slack_ns);
  EXPECT_LE(moved_ns, cost_ns);

  const Json& remedies = report["remedies"];
  if (remedies.is_null()) return;
  EXPECT_LE(remedies["weights_ns"].get<double>() + remedies["unsavable_ns"].get<double>(), cost_ns);
  EXPECT_LE(remedies["saved_ns"], remedies["cost_ns"].is_null() ? cost_ns : wall_ns + slack_ns);
}

// Whether no rank of the selected group ran in any of the selected steps.
bool had_all_left(const query::Trace& trace, const query::Selection& selection) {
  std::set<uint32_t> running;
  for (const uint32_t rank : query::rank_list(selection.peers(trace))) running.insert(rank);
  for (const Departure& departure : trace.departures()) {
    if (departure.step > selection.steps.first) continue;
    for (const uint32_t rank : query::rank_list(departure.ranks)) running.erase(rank);
  }
  return selection.group && running.empty();
}

void check(uint64_t seed) {
  const query::Trace trace = testing::odd_trace(seed);
  std::mt19937_64 random(seed);
  query::SelectionText text;
  if (const uint64_t steps = trace.steps(); random() % 5 == 0 && steps > 0) {
    const auto [first, last] = std::minmax({random() % steps, random() % steps});
    text.steps = fmt::format("{}-{}", first, last);
  }
  if (random() % 2 == 0 && trace.groups().size() > 1) text.group = "1";
  const query::Selection selection = query::select(trace, text);
  if (had_all_left(trace, selection)) {
    EXPECT_THAT([&] { Report(trace, selection).gap_steps(); },
                ::testing::ThrowsMessage<Error>(::testing::HasSubstr("had ended before step")));
    return;
  }
  // With no effort, a few steps stand for the others.
  const Report report(trace, selection, random() % 4 == 0 ? Effort{0, 0} : Effort{});
  const Document document = to_document(report, "t", 3);
  const std::string page = to_terminal(document, &report.timeline);
  SCOPED_TRACE(page);
  expect_sense(page);
  expect_sense(to_html(document, report));
  expect_sums(to_json(report));

  for (const Episode& episode : find_stragglers(trace, selection).episodes)
    expect_sense(to_json_line(trace, episode));

  const query::Trace other = testing::odd_trace(seed + 1);
  try {
    const Comparison comparison({trace, selection, "a"},
                                {other, query::Selection::all(other), "b"});
    expect_sense(to_terminal(to_document(comparison, 3), nullptr));
  } catch (const Error& error) {
    EXPECT_TRUE(report.series.saved_steps == 0 || report.group ||
                std::string_view(error.what()).find("damaged") != std::string_view::npos ||
                Report(other, query::Selection::all(other)).series.saved_steps == 0)
        << error.what();
  }
}

class OddTraces : public ::testing::TestWithParam<uint64_t> {};

TEST_P(OddTraces, AreAnsweredWithFiguresThatAddUp) {
  const char* chosen = std::getenv("LAGGARD_SEEDS");
  const StepRange seeds = query::parse_steps(chosen != nullptr ? chosen : "0-799");
  for (uint64_t seed = seeds.first + GetParam(); seed < seeds.end(); seed += kShards) {
    // A crash leaves no trace of its own.
    if (chosen != nullptr) fmt::print(stderr, "seed {}\n", seed);
    SCOPED_TRACE(seed);
    EXPECT_NO_THROW(check(seed));
  }
}

TEST(OddTrace, ThoseThatOnceFailedAreAnsweredToo) {
  for (const uint64_t seed : {865, 4642, 6849, 8475, 12712}) check(seed);
}

TEST(OddTrace, StepsAfterTheEndOfAGroupAreRefused) {
  for (const uint64_t seed : {5267, 10487, 12098, 15716, 16298, 16500, 19036}) check(seed);
}

INSTANTIATE_TEST_SUITE_P(Shards, OddTraces, ::testing::Range(uint64_t{0}, kShards));

}  // namespace
}  // namespace laggard::analysis
