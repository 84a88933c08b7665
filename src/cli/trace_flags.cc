#include "cli/trace_flags.h"

#include <fmt/format.h>

#include "format/file_log.h"
#include "launch/process/shell_words.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/campaign.h"
#include "query/origins.h"
#include "store/client.h"

namespace laggard::cli {

void TraceFlags::add_to(CLI::App& app) {
  app.add_option("TRACE", name_, "A .lag file, or with --cluster or --stores a run's name");
  cluster_.add_to(app);
}

void TraceFlags::add_later_to(CLI::App& app) {
  app.add_option("LATER", later_, "The traces of later jobs, to read with it as one campaign");
}

void TraceFlags::add_selection_to(CLI::App& app) {
  add_value(app, "--steps", "RANGE", selection_.steps,
            "Only these steps or times: 7, 100-199, 100-, 90s-2min, 1:30-2:00, last:10min, or by "
            "the program's own numbers label:43200-43300");
  add_ranks_to(app);
  add_value(app, "--regions", "LIST", selection_.regions,
            "Only these regions, by name or column: ice,halo or 0-3");
}

void TraceFlags::add_ranks_to(CLI::App& app) {
  add_value(app, "--ranks", "LIST", selection_.ranks,
            "Only these ranks: 0-31,64, or with --grid 3-5x10-12");
  add_value(app, "--grid", "SHAPE", selection_.grid,
            "The ranks lie in so many rows and columns: 32x48 or 4x32x48");
  add_value(app, "--group", "NAME", selection_.group,
            "Only this group of ranks, with figures of it alone");
}

std::string TraceFlags::name() const {
  std::string name = name_.empty() && cluster_.given() ? cluster_.cluster().run : name_;
  if (name.empty()) throw Error("name a .lag file, or with --cluster or --stores a run");
  return name;
}

bool TraceFlags::live(const std::string& name) const {
  return cluster_.given() && !(name.ends_with(".lag") && std::filesystem::exists(name));
}

std::string TraceFlags::words_for(const std::string& name) const {
  const launch::Arguments words = {name.starts_with('-') ? "./" + name : name};
  return printable(launch::shell_line(live(name) ? launch::join(words, cluster_.words()) : words));
}

std::shared_ptr<format::LogSource> TraceFlags::source(const std::string& name) const {
  if (live(name)) return store::open_live_log(cluster_.cluster(), name);
  return format::open_file_log(name);
}

query::Trace TraceFlags::open(std::shared_ptr<format::LogSource> source) const {
  query::Trace trace(std::move(source));
  for (const std::string& flaw : trace.damage()) {
    fmt::print(stderr, "laggard: warning: {}\n", flaw);
    found_damage = true;
  }
  if (const std::string odd = query::odd_ranks_text(trace.origins()); !odd.empty())
    fmt::print(stderr, "laggard: {}\n", odd);
  return trace;
}

std::vector<query::Subject> TraceFlags::open_jobs(const std::string& first,
                                                  std::vector<query::Trace>& traces) const {
  std::vector names = {first};
  append(names, later_);
  for (const std::string& name : names) traces.push_back(open(name));
  if (later_.empty()) return {{traces[0], selection(traces[0]), first}};
  return query::select_in_campaign(traces, names, selection_);
}

query::Selection TraceFlags::selection(const query::Trace& trace, bool follows) const {
  query::SelectionText text = selection_;
  text.awaits_times = follows;
  return query::select(trace, text);
}

}  // namespace laggard::cli
