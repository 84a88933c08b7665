// The parts of site.h for the launchers that are called mpirun or mpiexec. Main thread only.
#pragma once

#include <list>
#include <string>

#include "launch/process/memory_file.h"
#include "launch/site/launcher_options.h"
#include "launch/site/site.h"

namespace laggard::launch {

OptionSyntax syntax_of_mpirun(Launcher launcher);

// kUnsupported if it is none that Laggard knows. One that is slow to say is known by its file, or
// else is kOther if it has no other hosts.
Launcher kind_of_mpirun(const Arguments& command, bool has_hosts);

// The launcher of `command` once more, with its options for choosing and reaching hosts, and one
// process on each. Empty if neither it, nor its variables, nor the job name any hosts. Open MPI
// goes only to `some`, if any are given.
HostLauncher second_mpirun(Launcher launcher, const Arguments& command, bool job_names_hosts,
                           const Arguments& some = {});

// Two launchers must read the host file. If that is a pipe or a descriptor, `command` gets a copy.
void copy_piped_hosts(Launcher launcher, Arguments& command, std::list<MemoryFile>& copies);

void pass_through_mpirun(Launcher launcher, Arguments& command, Variables& variables,
                         const std::filesystem::path& file, bool has_hosts);

}  // namespace laggard::launch
