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
// Such as "data_time" or "advect (ms)".
bool names_a_timer(const std::string& name);
// Such as "Total (s)", "step_time" or "mean", which is made from the other columns.
bool names_a_total(const std::string& name);
// Such as "total_comm_s", which may be all of one timer. Not so "total wall time".
bool names_the_total_of_a_part(const std::string& name);
// Whether a title such as "Timings in minutes" or "# unit=ms" has another unit than seconds.
bool title_names_a_unit(std::string title);
// Such as "step", "Iteration" or "timestep", which may enclose the other regions.
bool names_a_whole_step(const std::string& name);
// Such as "dt_s" or "Time step (ms)", which may be the model's own time.
bool names_a_time_step(const std::string& name);
// Such as "Total (s)" or "overall".
bool has_word_total(const std::string& name);
// Those too, but not "total_energy".
bool names_only_the_total(const std::string& name);
// Such as "mem (MB)", "loss", "pid" or "forward_std", which holds numbers but is no region's time.
bool names_another_measure(const std::string& name);
// The "w" of "power [W]", or else "". A function's "solve(int)" has no such remark.
std::string remark_in(const std::string& name);
// The plain name of what "forward_max" is a figure of.
std::string without_statistic(const std::string& name);

// The nanoseconds in the unit of "time_ms", "kernel (ms/step)" or "kernelTimeMs".
std::optional<double> unit_in_name(const std::string& name);
// The same for one timer among many, where "mix_h" and "flux_min" are hardly hours and minutes.
std::optional<double> unit_of_timer(const std::string& name);
// What stands where these timers' unit would, or else "": the "cycles" of "solve (cycles)", or of
// "solve_cycles" beside "halo_cycles".
std::string possible_unit(const std::vector<std::string>& names);

}  // namespace laggard::importer
