#include "launch/site/slurm.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <cstdlib>
#include <fstream>
#include <regex>
#include <sstream>

#include "launch/process/question.h"
#include "launch/site/assignments.h"
#include "launch/site/launcher_options.h"
#include "launch/site/site.h"
#include "launch/site/srun_words.h"
#include "model/error.h"
#include "model/sequences.h"

namespace laggard::launch {
namespace {

// srun reads some eighty variables as options, and sbatch sets them for the application's steps:
// tasks, cores, GPUs, bindings. The side step keeps only those that lead to the cluster and the
// job.
constexpr std::array kKeptPrefixes = {"SLURM_CLUSTER", "SLURM_CONF",  "SLURM_HET_SIZE",
                                      "SLURM_JOB_",    "SLURM_JWT",   "SLURM_NODE_ALIASES",
                                      "SLURM_SACK",    "SLURM_SPANK", "SLURM_WORKING_CLUSTER"};

Arguments without_options_from_environment() {
  Arguments words = {"env"};
  for (const auto& entry : environment()) {
    const std::string& name = entry.first;
    const auto leads = [&](const char* prefix) { return name.starts_with(prefix); };
    // The hosts would take the size of the launch that submitted the job for their own number.
    const bool is_size = name == "OMPI_COMM_WORLD_SIZE" || name == "PMI_SIZE";
    if ((leads("SLURM_") || leads("SRUN_") || is_size) &&
        std::ranges::none_of(kKeptPrefixes, leads)) {
      words.push_back("--unset=" + name);
    }
  }
  return words;
}

Arguments one_task_a_node(const std::string& count_variable) {
  const std::string nodes = variable(count_variable.c_str());
  if (nodes.empty()) throw Error("SLURM_JOB_ID is set, but {} is not", count_variable);
  return {"--nodes=" + nodes, "--ntasks=" + nodes, "--ntasks-per-node=1",
          // It takes no core, memory or GPU from the application, and may run on any of its cores.
          "--overlap", "--whole", "--mem=0", "--gres=none", "--cpu-bind=none",
          // Slingshot has only a few virtual networks for a node's steps, and TCP needs none.
          "--network=no_vni",
          // The other hosts go on when one fails.
          "--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--job-name=laggard", "--mpi=none",
          "--input=none", "--export=ALL"};
}

struct Component {
  std::string suffix;  // Of the job's number, in squeue's lines.
  Arguments options;
};

std::vector<Component> components_of_job() {
  const int count = std::atoi(variable("SLURM_HET_SIZE").c_str());
  if (count < 2) return {{"", one_task_a_node("SLURM_JOB_NUM_NODES")}};
  return mapped(indexes(count), [](size_t index) {
    return Component{fmt::format("+{}", index),
                     join({fmt::format("--het-group={}", index)},
                          one_task_a_node(fmt::format("SLURM_JOB_NUM_NODES_HET_GROUP_{}", index)))};
  });
}

// srun's own, of those whose list `matters`. Each is as if its list were a word of its own.
std::vector<LauncherOption> export_options(const Arguments& command, const auto& matters) {
  const std::vector<const char*> words = mapped(command, &std::string::c_str);
  std::vector<LauncherOption> options;
  for_each_export(words[0], std::ssize(words), words.data(), matters,
                  [&](int index, const char* list) {
                    options.push_back({.name = "export",
                                       .value = list,
                                       .first_word = static_cast<size_t>(index),
                                       .words = {command[index]}});
                  });
  return options;
}

// Of a value of --export. srun reads no further than NONE, in any case of letters.
Arguments exports_in(const std::string& exported) {
  static const std::regex form(R"((?:[^,"']|"[^"]*"?|'[^']*'?)+)");  // Quotes may hold commas.
  Arguments entries(std::sregex_token_iterator(exported.begin(), exported.end(), form), {});
  const auto is_none = [](const std::string& entry) {
    return boost::iequals(entry, "NONE") || boost::iequals(entry, "NIL");
  };
  entries.erase(std::ranges::find_if(entries, is_none), entries.end());
  return entries;
}

bool exports_all(const Arguments& entries) {
  return std::ranges::any_of(entries,
                             [](const std::string& entry) { return boost::iequals(entry, "ALL"); });
}

// Ours come first, since the last mention of a variable counts. The ranks do not get the libraries
// that the user preloads into srun alone.
std::string also_exporting(const std::string& exported, const Variables& variables) {
  const Arguments entries = exports_in(exported);
  if (exports_all(entries)) return exported;
  Arguments ours;
  for (const auto& [name, value] : variables) {
    const bool has_users = name == "LD_PRELOAD" && is_set("LD_PRELOAD");
    ours.push_back(has_users ? "LD_PRELOAD=" + own_preloads(variables) : name);
  }
  return fmt::format("{}", fmt::join(join(ours, entries), ","));
}

// With ALL, srun's environment overrides what the option assigns. So ours must not be in there.
void leave_to_option(const std::string& exported, Variables& variables) {
  const Arguments entries = exports_in(exported);
  for (const std::string& entry : entries) {
    const std::string name = entry.substr(0, entry.find('='));
    if (exports_all(entries) && name != entry && !is_set(name.c_str())) variables.erase(name);
  }
}

// A heterogeneous step's components share srun's environment, so once ours has left that, each
// needs it in its option. One without any takes that of the component before it.
void preload_by_options(const std::string& preloads, const Variables& variables,
                        Arguments& command) {
  const std::string assignment = ",LD_PRELOAD=" + preloads;
  bool first_has_option = false;
  const size_t first_colon = std::ranges::find(command, ":") - command.begin();
  for (const LauncherOption& option : export_options(command, [](const char*) { return true; })) {
    first_has_option |= option.first_word < first_colon;
    if (!boost::contains(option.value, "LD_PRELOAD="))
      option.set_value(command, option.value + assignment);
  }
  if (first_has_option) return;
  std::string exported = "ALL";
  for (const char* name : {"SLURM_EXPORT_ENV", "SRUN_EXPORT_ENV"}) {
    if (variables.contains(name)) exported = variables.at(name);
  }
  command.insert(command.begin() + 1, fmt::format("--export={}{}", exported, assignment));
}

// `field` is one of squeue's formats. squeue reads its own variables as filters.
Arguments question_about_job(const std::string& field) {
  Arguments words = {"env"};
  for (const auto& [name, value] : environment()) {
    if (name.starts_with("SQUEUE_")) words.push_back("--unset=" + name);
  }
  // One job of an array has the number of the whole array. In any other job, the array's variables
  // may be those of the task that submitted it.
  std::string job = variable("SLURM_JOB_ID");
  if (job == variable("SLURM_ARRAY_JOB_ID")) job += '_' + variable("SLURM_ARRAY_TASK_ID");
  return join(words, {"squeue", "--noheader", "--format=" + field, "--jobs", job});
}

}  // namespace

// Each component runs the command that follows the last one.
Arguments slurm_side_step() {
  Arguments words = join(without_options_from_environment(), {"srun"});
  for (const Component& component : components_of_job()) {
    if (words.back() != "srun") words.emplace_back(":");
    append(words, component.options);
  }
  return words;
}

// A step that asks for more nodes than are left waits for ever, and one with a dead node is killed
// on all. A range of nodes crashes the controller of Slurm 22.05. Of two options, srun takes the
// last. A component of which no node answers is left out, unless all are like that.
Arguments later_slurm_side_step(std::chrono::seconds patience) {
  constexpr const char* kForEach = R"sh(count=$(timeout 5 {0} | sed -n 's/.*{4}=//p')
options="{2} ${{count:+--nodes=$count --ntasks=$count}}"
all="${{all:+$all : }}$options"
nodes=$(timeout -s KILL {3} {1} $options \
  sh -c 'echo laggard-node=$SLURMD_NODENAME' | sed -n s/^laggard-node=//p)
count=$(echo "$nodes" | wc -l)
options="$options --nodes=$count --ntasks=$count --nodelist=$(echo "$nodes" | paste -sd,)"
[ -z "$nodes" ] || living="${{living:+$living : }}$options"
)sh";
  const std::string srun = shell_line(join(without_options_from_environment(), {"srun"}));
  std::string script = "all= living=\n";
  for (const Component& component : components_of_job()) {
    script += fmt::format(kForEach, shell_line(question_about_job("%i=%D")), srun,
                          fmt::join(component.options, " "), patience.count(), component.suffix);
  }
  return {"sh", "-c", fmt::format(R"({}exec {} ${{living:-$all}} "$@")", script, srun), "sh"};
}

// Slurm runs its own copy of the script, under this name.
bool came_with_slurm_job(const std::string& name) {
  const auto words_of_task = [](const char* part) {
    std::ostringstream text;
    text << '\0'
         << std::ifstream(fmt::format("/proc/{}/{}", variable("SLURM_TASK_PID"), part)).rdbuf();
    return text.str();
  };
  return boost::contains(words_of_task("cmdline"), "/slurm_script") &&
         boost::contains(words_of_task("environ"), '\0' + name + '=');
}

// The address is the switches from the top down and then the node, with periods between. A node's
// name may have periods too, so the pattern tells how many of the parts are switches.
std::string slurm_rack() {
  Arguments parts;
  boost::split(parts, variable("SLURM_TOPOLOGY_ADDR"), [](char one) { return one == '.'; });
  const size_t switches = std::ranges::count(variable("SLURM_TOPOLOGY_ADDR_PATTERN"), '.');
  return fmt::format("{}", fmt::join(first_of(parts, switches), "."));
}

void pass_through_srun(bool command_is_srun, Arguments& command, Variables& variables) {
  const Variables ours = variables;
  for (const char* name : {"SLURM_EXPORT_ENV", "SRUN_EXPORT_ENV"}) {
    if (is_set(name))
      variables[name] = also_exporting(also_preloading(variable(name), own_preloads(ours)), ours);
  }
  if (!command_is_srun) return;
  const auto concerns_ours = [&](const std::string& list) {
    return !exports_all(exports_in(list)) || std::ranges::any_of(ours, [&](const auto& entry) {
      return boost::contains(list, entry.first + '=');
    });
  };
  for (const LauncherOption& option : export_options(command, concerns_ours)) {
    const bool clears_preload = option.value.ends_with("LD_PRELOAD=");
    option.set_value(
        command, also_exporting(option.value + (clears_preload ? own_preloads(ours) : ""), ours));
    leave_to_option(option.value, variables);
  }
  if (ours.contains("LD_PRELOAD") && !variables.contains("LD_PRELOAD"))
    preload_by_options(own_preloads(ours), variables, command);
}

Arguments slurm_question_of_state() { return question_about_job("%T"); }

Arguments slurm_question_of_lost_nodes() {
  constexpr const char* kScript = R"sh(set -e
nodes=$({} | sed -n 's/^RUNNING=//p' | paste -sd,)
[ -n "$nodes" ]
left=$(scontrol show hostnames "$nodes")
[ -n "$left" ]
scontrol show hostnames "$SLURM_JOB_NODELIST" | grep -vxF "$left")sh";
  return {"sh", "-c", fmt::format(kScript, shell_line(question_about_job("%T=%N")))};
}

// A time limit, scancel and preemption all make it that before they send SIGTERM.
bool slurm_state_is_ending(const std::string& state) { return state.starts_with("COMPLETING"); }

std::optional<std::chrono::seconds> slurm_time_left() {
  return parse_slurm_time(output_of(question_about_job("%L")));
}

std::optional<std::chrono::seconds> parse_slurm_time(const std::string& text) {
  static const std::regex form(R"(^(?:(?:(\d{1,4})-)?(\d{1,2}):)?(\d{1,2}):(\d\d)\s)");
  std::smatch parts;
  if (!std::regex_search(text, parts, form)) return std::nullopt;
  const auto part = [&](int index) { return parts[index].matched ? std::stoi(parts[index]) : 0; };
  return std::chrono::days(part(1)) + std::chrono::hours(part(2)) + std::chrono::minutes(part(3)) +
         std::chrono::seconds(part(4));
}

}  // namespace laggard::launch
