// What the name of a CSV file's column says about it. Pure functions.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace laggard::importer {

// Without blanks at its ends, and with plain spaces for the no-break ones that spreadsheets and web
// pages put in, so that names which look alike are alike.
std::string with_plain_spaces(std::string_view name);
// In lower case, and without spaces or punctuation.
std::string plain_name(std::string_view name);

// Such as "time", "Duration (ms)", "time_max" or "seconds".
bool names_the_time(const std::string& name);
// Such as "time_max", which is one figure among several.
bool names_a_statistic(const std::string& name);
// Such as "Total (s)", "step_time" or "mean", which is made from the other columns.
bool names_a_total(const std::string& name);
// Such as "step", "Iteration" or "timestep", which may enclose the other regions.
bool names_a_whole_step(const std::string& name);
// Such as "Total (s)" or "overall".
bool has_word_total(const std::string& name);
// Those too, but not "total_energy".
bool names_only_the_total(const std::string& name);

// The nanoseconds in the unit of "time_ms", "kernel (ms/step)" or "kernelTimeMs".
std::optional<double> unit_in_name(const std::string& name);
// The same for one timer among many, where "mix_h" and "flux_min" are hardly hours and minutes.
std::optional<double> unit_of_timer(const std::string& name);

}  // namespace laggard::importer
