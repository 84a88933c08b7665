#include "launch/site/mpirun.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/range/adaptor/map.hpp>
#include <cstdlib>
#include <fstream>
#include <regex>
#include <set>
#include <sstream>

#include "launch/site/launcher_options.h"

namespace laggard::launch {
namespace {

// Options are without dashes: all these launchers take one or two.
struct Dialect {
  OptionSyntax syntax;
  Arguments naming_hosts;
  Arguments reaching_hosts;
  // One process a host, not bound to a core, and the others go on when one fails.
  Arguments once_a_host;
};

Dialect open_mpi(const Arguments& recovery) {
  return {.syntax = {.switches = {"allow-run-as-root", "display-allocation", "display-map",
                                  "enable-recovery", "merge-stderr-to-stdout", "nolocal",
                                  "noprefix", "oversubscribe", "pernode", "q", "quiet",
                                  "report-bindings", "tag-output", "timestamp-output",
                                  "use-hwthread-cpus", "v", "verbose"},
                     .with_two_values = {"gmca", "gpmixmca", "mca", "pmixmca", "prtemca"}},
          .naming_hosts = {"H", "default-hostfile", "host", "hostfile", "machinefile"},
          .reaching_hosts = {"allow-run-as-root", "gmca", "launch-agent", "mca", "nolocal",
                             "prefix", "prtemca", "x"},
          .once_a_host = join({"--map-by", "ppr:1:node", "--bind-to", "none"}, recovery)};
}

Dialect hydra() {
  return {
      .syntax = {.switches = {"disable-auto-cleanup", "envall", "envnone", "genvall", "genvnone",
                              "l", "prepend-rank", "print-all-exitcodes", "v", "verbose"},
                 .with_two_values = {"env", "genv"}},
      .naming_hosts = {"f", "host", "hostfile", "hostlist", "hosts", "machine", "machinefile"},
      .reaching_hosts = {"bootstrap", "bootstrap-exec", "iface", "launcher", "launcher-exec",
                         "localhost", "rmk"},
      .once_a_host = {"-ppn", "1", "-disable-auto-cleanup"}};
}

Dialect pals() {
  return {
      .syntax = {.switches = {"abort-on-failure", "envall", "envnone", "exclusive", "genvall",
                              "genvnone", "l", "label", "line-buffer", "no-abort-on-failure",
                              "no-transfer", "no-vni", "shared", "single-node-vni", "transfer", "v",
                              "verbose"},
                 .with_two_values = {}},
      .naming_hosts = {},
      .reaching_hosts = {},
      // Slingshot has only a few virtual networks for a node's applications, and TCP needs none.
      .once_a_host = {"--ppn", "1", "--cpu-bind", "none", "--no-abort-on-failure", "--no-transfer",
                      "--no-vni"}};
}

Dialect dialect_of(Launcher launcher) {
  if (launcher == Launcher::kHydra) return hydra();
  if (launcher == Launcher::kPals) return pals();
  if (launcher == Launcher::kPrte) return open_mpi({"--runtime-options", "recoverable"});
  return open_mpi({"--enable-recovery"});
}

bool is_one_of(const LauncherOption& option, const Arguments& names) {
  return std::ranges::count(names, option.name) > 0;
}

// Such as OMPI_MCA_orte_default_hostfile, prte_default_dash_host and I_MPI_HYDRA_HOST_FILE.
bool is_setting_for_hosts(const std::string& name) {
  return name.ends_with("te_default_hostfile") || name.ends_with("te_default_dash_host") ||
         name.ends_with("HYDRA_HOST_FILE");
}

// Those that a command names in a list or a file, or else those of the variables that PALS reads.
std::set<std::string> hosts_of_pals(const std::vector<LauncherOption>& options) {
  std::set<std::string> hosts;
  const auto add_list = [&](const std::string& list) {
    std::istringstream text(list);
    for (std::string host; std::getline(text, host, ',');) hosts.insert(host);
  };
  const auto add_file = [&](const std::string& path) {
    std::ifstream file(path);
    for (std::string host, rest; file >> host; std::getline(file, rest)) {
      if (!host.starts_with('#')) hosts.insert(host);
    }
  };
  for (const LauncherOption& option : options) {
    if (is_one_of(option, {"host", "hostlist", "hosts"})) add_list(option.value);
    if (is_one_of(option, {"f", "hostfile"})) add_file(option.value);
  }
  if (hosts.empty()) add_list(variable("PALS_HOSTLIST"));
  if (hosts.empty()) add_file(variable("PALS_HOSTFILE"));
  if (hosts.empty()) add_file(variable("PBS_NODEFILE"));
  return hosts;
}

// The sum of the programs' -n. Zero if one has none.
int count_ranks(const Arguments& command, const std::vector<LauncherOption>& options) {
  int ranks = 0;
  int programs = 0;
  for (const LauncherOption& option : options) {
    if (!is_one_of(option, {"n", "np"})) continue;
    ranks += std::atoi(option.value.c_str());
    ++programs;
  }
  return programs == std::ranges::count(command, ":") + 1 ? ranks : 0;
}

constexpr const char* kList = "mca_base_env_list";

// The variables that Open MPI is set to pass on, and what separates them.
struct PassedOn {
  std::string list;
  std::string separator = ";";
};

// The setting may be in a file of the site's, the user's or the command's, so Open MPI is asked.
PassedOn ask_open_mpi(const std::string& mpirun, const std::vector<LauncherOption>& options) {
  // It takes a quarter of a second to load its components, and these settings are not theirs.
  Arguments question = {"env", "OMPI_MCA_mca_base_component_disable_dlopen=1"};
  for (const LauncherOption& option : options) {
    if (is_one_of(option, {"gmca", "mca"}) && option.words.size() == 3) {
      question.push_back(fmt::format("OMPI_MCA_{}={}", option.value, option.words.back()));
    } else if (is_one_of(option, {"am", "tune"})) {
      question.push_back(fmt::format("OMPI_MCA_mca_base_{}_file_prefix={}",
                                     option.name == "am" ? "param" : "envar", option.value));
    }
  }
  const std::filesystem::path beside = find_program(mpirun).replace_filename("ompi_info");
  question = join(question, {find_program(beside).empty() ? "ompi_info" : beside.string(),
                             "--parsable", "--level", "9", "--param", "mca", "base"});
  PassedOn passed = {variable("OMPI_MCA_mca_base_env_list")};
  std::istringstream answer(output_of(question));
  // It quotes a value that has a colon.
  static const std::regex form(R"re(.*:mca_base_env_list(_delimiter)?:value:(?:"(.*:.*)"|(.+)))re");
  std::smatch parts;
  for (std::string line; std::getline(answer, line);) {
    if (std::regex_match(line, parts, form))
      (parts[1].matched ? passed.separator : passed.list) = parts.str(2) + parts.str(3);
  }
  return passed;
}

// Of the libraries that the command's LD_PRELOAD will have, those that `run` has put in front.
std::string without_users(const std::string& libraries) {
  return boost::erase_last_copy(libraries,
                                is_set("LD_PRELOAD") ? ':' + variable("LD_PRELOAD") : "");
}

// Open MPI passes on what -x or its list names, and refuses a command that uses both.
void pass_through_open_mpi(const std::vector<LauncherOption>& options, Arguments& command,
                           Variables& variables) {
  const auto names = boost::adaptors::keys(variables);
  const PassedOn passed = ask_open_mpi(command.front(), options);
  // Ours come first, since the last mention of a variable counts.
  const std::string ours =
      fmt::format("{}{}", fmt::join(names, passed.separator), passed.separator);
  if (const auto list = std::ranges::find(command, kList); command.end() - list > 1) {
    list[1].insert(0, ours);
  } else if (!passed.list.empty()) {
    const auto preload = variables.find("LD_PRELOAD");
    variables["OMPI_MCA_mca_base_env_list"] =
        ours + (preload == variables.end()
                    ? passed.list
                    : also_preloading(passed.list, without_users(preload->second)));
  } else {
    Arguments changed;
    for (const std::string& word : command) {
      changed.push_back(word);
      if (changed.size() > 1 && word != ":") continue;
      for (const std::string& name : names) changed = join(std::move(changed), {"-x", name});
    }
    command = std::move(changed);
  }
}

}  // namespace

Launcher kind_of_mpirun(const std::string& program) {
  const std::string version = output_of({program, "--version"});
  const auto mentions = [&](const char* text) { return boost::contains(version, text); };
  if (mentions("Open MPI") || mentions("OpenRTE")) return Launcher::kOpenMpi;
  if (mentions("HYDRA") || mentions("Intel")) return Launcher::kHydra;
  return mentions("mpiexec version ") ? Launcher::kPals : Launcher::kUnsupported;
}

Arguments second_mpirun(Launcher launcher, const Arguments& command, bool job_names_hosts,
                        const Arguments& some) {
  const Dialect dialect = dialect_of(launcher);
  const std::vector<LauncherOption> options = launcher_options(command, dialect.syntax);
  if (launcher == Launcher::kPals) {
    // It starts a single process unless it is given a count, and does not tell them the count.
    const std::set<std::string> hosts = hosts_of_pals(options);
    if (hosts.empty()) return {};
    const Arguments start = {command.front(), "-n", std::to_string(hosts.size()), "--hosts",
                             fmt::format("{}", fmt::join(hosts, ","))};
    return join(join(start, dialect.once_a_host), with_host_count(hosts.size()));
  }
  Arguments words = {command.front()};
  const bool is_narrowed = launcher != Launcher::kHydra && !some.empty();
  if (is_narrowed) words = join(words, {"--host", fmt::format("{}", fmt::join(some, ","))});
  bool has_hosts = job_names_hosts || std::ranges::any_of(environment(), is_setting_for_hosts,
                                                          &Variables::value_type::first);
  for (const LauncherOption& option : options) {
    const bool names_hosts = is_one_of(option, dialect.naming_hosts);
    if ((names_hosts && !is_narrowed) || is_one_of(option, dialect.reaching_hosts))
      words = join(words, option.words);
    has_hosts |= names_hosts || is_setting_for_hosts(option.value);
  }
  return has_hosts ? join(words, dialect.once_a_host) : Arguments();
}

void pass_through_mpirun(Launcher launcher, Arguments& command, Variables& variables) {
  const std::vector<LauncherOption> options =
      launcher_options(command, dialect_of(launcher).syntax);
  if (launcher == Launcher::kPals || launcher == Launcher::kPrte) {
    // These tell a process its rank, but not how many there are.
    const int ranks = count_ranks(command, options);
    if (ranks > 0) variables.emplace("LAGGARD_RANKS", std::to_string(ranks));
  }
  if (launcher == Launcher::kOpenMpi || launcher == Launcher::kPrte) {
    return pass_through_open_mpi(options, command, variables);
  }
  // The others pass on everything, unless they are told not to.
  const auto restricts = [](const LauncherOption& option) {
    return is_one_of(option, {"envlist", "envnone", "genvlist", "genvnone"});
  };
  if (std::ranges::none_of(options, restricts)) return;
  for (const auto& [name, value] : variables) {
    const Arguments words = launcher == Launcher::kHydra
                                ? Arguments{"-genv", name, value}
                                : Arguments{"--env", fmt::format("{}={}", name, value)};
    command.insert(command.begin() + 1, words.begin(), words.end());
  }
}

}  // namespace laggard::launch
