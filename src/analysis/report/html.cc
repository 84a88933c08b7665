// Shows a report as one web page. Its charts are inline SVG that stretches to any width, and all
// text lies outside them, so that it wraps and stays legible on a phone.
#include <fmt/format.h>
#include <boost/algorithm/string/replace.hpp>

#include <algorithm>
#include <cmath>

#include "analysis/report/wording.h"
#include "analysis/wording/figures.h"
#include "model/sequences.h"

namespace laggard::analysis {
namespace {

constexpr std::string_view kHead = R"(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
:root { color-scheme: light dark; --ink: #1c2430; --soft: #5b6675; --rule: #d9dee5; --page: #fff; }
@media (prefers-color-scheme: dark) {
  :root { --ink: #e4e8ee; --soft: #9aa5b4; --rule: #38414e; --page: #14181e; }
}
.work, .mean { color: #2b86c5; } .imbalance, .worst { color: #e69f00; } .turns { color: #cc79a7; }
.communication { color: #009e73; } .held, .hung, .dead { color: #d55e00; } .undecided, .untimed, .finished, .gap { color: #8a94a3; }
body { max-width: 60rem; margin: 2rem auto; padding: 0 1rem; font: 16px/1.5 system-ui, sans-serif;
       color: var(--ink); background: var(--page); overflow-wrap: anywhere; }
h1 { font-size: 1.4rem; } h2 { font-size: 1.1rem; margin: 2rem 0 .5rem; }
p { margin: .5rem 0; } ul { padding-left: 1.2rem; } li { margin: .4rem 0; }
.damage { border-left: 4px solid #d55e00; padding-left: .6rem; font-weight: 600; }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums; }
th, td { padding: .25rem .6rem; border-bottom: 1px solid var(--rule); text-align: left;
         vertical-align: top; }
th { color: var(--soft); font-weight: 500; overflow-wrap: normal; } td { min-width: 4rem; }
.number { text-align: right; } td.number { white-space: nowrap; }
svg { display: block; width: 100%; fill: currentColor; } rect { fill: currentColor; }
svg { shape-rendering: crispEdges; border-bottom: 1px solid var(--rule); }
.scale { border-bottom: 1px solid var(--rule); }
small { display: flex; flex-wrap: wrap; gap: 0 1rem; color: var(--soft); margin-top: .25rem; }
.ends { justify-content: space-between; }
@media (max-width: 40rem) {
  thead { display: none; }
  tr { display: flex; flex-wrap: wrap; gap: 0 1rem; padding: .4rem 0;
       border-bottom: 1px solid var(--rule); }
  td { border: 0; padding: 0; min-width: 0; } td:first-child { flex-basis: 100%; font-weight: 600; }
  td.number { text-align: left; } td:empty { display: none; }
  td::before { content: attr(data-head) " "; color: var(--soft); font-weight: 400; }
}
</style>
)";

constexpr double kUnitsWide = 960;
constexpr int kAccountPixels = 28;
constexpr int kTimelinePixels = 150;
constexpr int kStripPixels = 14;
constexpr size_t kStrips = 8;
// Or the noise of a balanced run would fill the height.
constexpr double kLeastTop = 0.1;

std::string escaped(std::string text) {
  boost::replace_all(text, "&", "&amp;");
  boost::replace_all(text, "<", "&lt;");
  boost::replace_all(text, ">", "&gt;");
  return text;
}

std::string key(std::string_view style, std::string_view label) {
  return fmt::format(R"(<span><span class="{}">■</span> {}</span>)", style, label);
}

std::string picture(std::string_view label, int pixels, const std::string& boxes) {
  return fmt::format(R"(<svg viewBox="0 0 {} 1" preserveAspectRatio="none" height="{}" role="img" )"
                     R"(aria-label="{}">{}</svg>)"
                     "\n",
                     kUnitsWide, pixels, label, boxes);
}

// Its height is a share of the picture's.
std::string box(std::string_view style, double x, double width, double height,
                const std::string& tip, double opacity = 1) {
  return fmt::format(R"(<rect class="{}" x="{:.1f}" width="{:.1f}" y="{:.3f}" height="{:.3f}" )"
                     R"(opacity="{:.2f}"><title>{}</title></rect>)"
                     "\n",
                     style, x, width, 1 - height, height, opacity, escaped(tip));
}

std::string account_html(const Report& report) {
  std::string boxes;
  std::string keys;
  double x = 0;
  for (const AccountPart& part : parts_of(report)) {
    const double width = kUnitsWide * part.ns / report.series.wall_ns;
    if (!(width >= 1)) continue;
    boxes += box(part.name, x, width, 1, duration_text(part.ns));
    keys += key(part.name, part.label);
    x += width;
  }
  if (boxes.empty()) return "";
  return picture("Where the time went", kAccountPixels, boxes) + "<small>" + keys + "</small>\n";
}

std::string box_over(const Report& report, std::string_view style, const Bar& bar, double height,
                     const std::string& tip, double opacity = 1) {
  const std::string span = bar.saved_steps == bar.steps.count ? span_text(report.trace, bar.steps)
                                                              : steps_text(bar.steps);
  return box(style, kUnitsWide * bar.from, kUnitsWide * (bar.to - bar.from), height,
             span + ": " + tip, opacity);
}

std::string chart_html(const Report& report) {
  const Timeline& timeline = report.timeline;
  double top = kLeastTop;
  for (const Bar& bar : timeline.bars)
    top = std::max({top, bar.worst_over_mean, bar.work.over_mean()});
  std::string boxes;
  for (const Bar& bar : timeline.bars) {
    if (bar.saved_steps < bar.steps.count)
      boxes += box_over(report, "gap", bar, 1, "has a gap", 0.35);
    if (bar.saved_steps == 0) continue;
    const std::string tip =
        fmt::format("{} on average, {} at worst", percent_text(bar.work.over_mean()),
                    percent_text(bar.worst_over_mean));
    boxes += box_over(report, "worst", bar, bar.worst_over_mean / top, tip) +
             box_over(report, "mean", bar, bar.work.over_mean() / top, tip);
  }
  const auto end_text = [&](size_t end, uint64_t step) {
    if (timeline.ends[end] != std::to_string(step)) return timeline.ends[end];
    const bool saved =
        (end == 0 ? report.series.moments[0] : report.series.moments.back()).steps.contains(step);
    return saved ? span_text(report.trace, {step, 1}) : steps_text({step, 1});
  };
  return fmt::format(
      "<small>{}{}{}</small><small class=\"scale\">{}</small>{}"
      "<small class=\"ends\"><span>{}</span><span>{}</span></small>\n",
      key("mean", "average"), key("worst", "worst step"), key("gap", "gap"), percent_text(top),
      picture("Imbalance over time", kTimelinePixels, boxes), end_text(0, timeline.steps.first),
      end_text(1, timeline.steps.end() - 1));
}

std::string strips_html(const Report& report) {
  const auto share_lost = [](const Bar& bar, size_t column) {
    return bar.wall_ns == 0 ? 0 : bar.regions[column].imbalance_ns() / bar.wall_ns;
  };
  double top = 0;
  for (const size_t column : first_of(report.columns, kStrips)) {
    for (const Bar& bar : report.timeline.bars) top = std::max(top, share_lost(bar, column));
  }
  std::string out = "<p>Imbalance time by region: the stronger the colour, the more.</p>\n";
  for (const size_t column : first_of(report.columns, kStrips)) {
    std::string boxes;
    for (const Bar& bar : report.timeline.bars) {
      if (const double share = share_lost(bar, column); share > 0)
        boxes +=
            box_over(report, "mean", bar, 1, percent_text(share) + " of the time", share / top);
    }
    out += fmt::format("<small>{}</small>{}", escaped(region_text(report.trace, column)),
                       picture("Its imbalance over time", kStripPixels, boxes));
  }
  return out;
}

std::string table_html(const Table& table) {
  if (table.rows.empty()) return "";
  const auto row_html = [&](std::string_view tag, const std::vector<std::string>& cells) {
    std::string out = "<tr>";
    for (size_t i = 0; i < cells.size(); ++i) {
      if (table.heads[i].empty()) continue;
      const size_t indent = std::min(cells[i].find_first_not_of(' '), cells[i].size());
      out +=
          fmt::format(R"(<{0} data-head="{1}"{2}{3}>{4}</{0}>)", tag, table.heads[i],
                      table.sides[i] == '>' ? R"( class="number")" : "",
                      indent > 0 ? fmt::format(R"( style="padding-left: {}ch")", indent + 1) : "",
                      escaped(cells[i]));
    }
    return out + "</tr>\n";
  };
  std::string out = "<table>\n<thead>" + row_html("th", table.heads) + "</thead>\n";
  for (const auto& row : table.rows) out += row_html("td", row);
  return out + "</table>\n";
}

}  // namespace

std::string to_html(const Document& document, const Report& report) {
  std::string out =
      fmt::format("{0}<title>{1}</title>\n<h1>{1}</h1>\n", kHead, escaped(document.title));
  if (!list_damage(report.trace, report.series.unreadable).empty())
    out += R"(<p class="damage">This trace is damaged. The last section says what is missing.</p>)";
  out += account_html(report);
  for (const Section& section : document.sections) {
    if (!section.title.empty()) out += fmt::format("<h2>{}</h2>\n", escaped(section.title));
    if (section.timeline) out += chart_html(report) + strips_html(report);
    out += table_html(section.table);
    if (section.bullets) out += "<ul>\n";
    for (const std::string& line : section.lines)
      out += fmt::format("<{0}>{1}</{0}>\n", section.bullets ? "li" : "p", escaped(line));
    if (section.bullets) out += "</ul>\n";
  }
  return out + "</html>\n";
}

}  // namespace laggard::analysis
