// What Open MPI's launchers need beyond the others: their settings and their files. Main thread
// only.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "launch/process/process.h"
#include "launch/site/launcher_options.h"

namespace laggard::launch {

const OptionSyntax& open_mpi_syntax();

// Those of the command, and of the programs in its application file.
std::vector<LauncherOption> open_mpi_options(const Arguments& command);

// Those of its lists and host files, each once, in their order. Empty if some are only counted.
Arguments named_hosts(const std::vector<LauncherOption>& options);

// All hosts of a command whose programs name their own, some in host files, since one program may
// have only one such file. Likewise those of an application file, which no command line may hold.
// Empty for any other command.
Arguments hosts_of_several_programs(const std::vector<LauncherOption>& options);

// Whether that setting places or binds ranks in a way that Open MPI refuses beside --map-by.
bool places_ranks(const std::string& setting);
// Empty without one, or if it only counts among other hosts.
Arguments hosts_of_rank_file(const std::vector<LauncherOption>& options);

// It may leave a changed copy of the command's application file in `folder`.
void pass_through_open_mpi(Arguments& command, Variables& variables,
                           const std::filesystem::path& file, bool has_hosts);

// Those of --tune or --am, by their names. Null if Open MPI must search for a file.
std::optional<Variables> settings_in_files(const LauncherOption& option);
bool names_rank_file(const std::string& setting);
// Those of the user's own file, which every mpirun reads.
Variables users_settings();

}  // namespace laggard::launch
