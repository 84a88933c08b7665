// The parts of site.h that are Slurm's. Main thread only, inside a Slurm job.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "launch/process/process.h"

namespace laggard::launch {

// A step with one task on every node of the job, beside the application's steps.
Arguments slurm_side_step();
// The same for the nodes that the job still has, and that start a task within `patience`.
Arguments later_slurm_side_step(std::chrono::seconds patience);
// Whether the batch script around this process had that variable from whoever submitted it.
bool came_with_slurm_job(const std::string& name);

// In a task of that step, the switches above this host. Empty unless Slurm knows the topology.
std::string slurm_rack();

// Adds `variables` to what srun exports, where the job or the command has restricted that.
void pass_through_srun(bool command_is_srun, Arguments& command, Variables& variables);

// A command that prints the job's state.
Arguments slurm_question_of_state();
// One that prints the nodes which the job had at its start, and has no longer though it still runs.
Arguments slurm_question_of_lost_nodes();
bool slurm_state_is_ending(const std::string& state);
std::optional<std::chrono::seconds> slurm_time_left();
// Reads [[days-]hours:]minutes:seconds.
std::optional<std::chrono::seconds> parse_slurm_time(const std::string& text);

}  // namespace laggard::launch
