// The TRACE argument of the commands that read, and the flags that select a part of it.
#pragma once

#include <string>

#include "cli/cluster_flags.h"
#include "query/analyst.h"
#include "query/selection.h"
#include "query/trace.h"

namespace laggard::cli {

// It must outlive parsing.
class TraceFlags {
 public:
  // Adds TRACE, which is a .lag file or with the cluster's flags a run's name, and those flags.
  // For a second trace, add an argument and pass it to open(name).
  void add_to(CLI::App& app);
  // Adds the traces that may follow TRACE, to be read with it as one campaign.
  void add_later_to(CLI::App& app);
  // Adds --steps, --ranks, --grid, --group and --regions.
  void add_selection_to(CLI::App& app);
  // Only --ranks, --grid and --group.
  void add_ranks_to(CLI::App& app);

  // Warns of any damage. Throws Error if there is no such trace.
  query::Trace open() const { return open(name()); }
  // The command goes on with what can be read, and then exits with status 1.
  static inline bool found_damage = false;
  // Another file, or another run on the same stores.
  query::Trace open(const std::string& name) const { return open(source(name)); }
  query::Trace open(std::shared_ptr<format::LogSource> source) const;
  std::shared_ptr<format::LogSource> source(const std::string& name) const;

  // `first` and the later traces, each with its part of the selection. They lie in `traces`.
  std::vector<query::Subject> open_jobs(const std::string& first,
                                        std::vector<query::Trace>& traces) const;

  // TRACE, or without it the run that the cluster's flags name.
  std::string name() const;
  bool named() const { return !name_.empty(); }
  // Whether that is a run on live stores.
  bool live() const { return live(name()); }
  bool live(const std::string& name) const;
  // What names that trace on a command line, ready to paste.
  std::string words_for(const std::string& name) const;
  const ClusterFlags& cluster() const { return cluster_; }

  // Everything, unless flags narrow it. Throws Error if they name what the trace cannot have.
  query::Selection selection(const query::Trace& trace, bool follows = false) const;
  bool selects() const {
    return !selection_.regions.empty() || !selection_.group.empty() || !selection_.steps.empty() ||
           !selection_.ranks.empty();
  }

 private:
  std::string name_;
  std::vector<std::string> later_;
  ClusterFlags cluster_;
  query::SelectionText selection_;
};

}  // namespace laggard::cli
