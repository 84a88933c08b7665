#include "launch/site/mpirun.h"

#include <elf.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <cstdlib>
#include <fstream>
#include <regex>
#include <set>
#include <sstream>

#include "launch/process/question.h"
#include "launch/site/open_mpi.h"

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

// Two launchers cannot share a static port, nor a range, of which mpirun takes all. So ours takes
// any. The names of these settings begin with "oob_tcp_", and since PRRTE 4 with "prte_".
constexpr std::array kPortSettings = {"static_ipv4_ports", "static_ipv6_ports",
                                      "dynamic_ipv4_ports", "dynamic_ipv6_ports"};

bool is_port_setting(std::string_view name) {
  return std::ranges::any_of(kPortSettings, [&](const char* of) { return name.ends_with(of); });
}

Dialect open_mpi(const Arguments& recovery, const Arguments& prefixes) {
  Arguments once_a_host = join({"--map-by", "ppr:1:node", "--bind-to", "none"}, recovery);
  for (const std::string& prefix : prefixes) {
    for (const char* setting : kPortSettings)
      once_a_host = join(once_a_host, {"--mca", prefix + setting, "-1"});
  }
  return {.syntax = open_mpi_syntax(),
          .naming_hosts = {"H", "default-hostfile", "host", "hostfile", "machinefile"},
          .reaching_hosts = {"allow-run-as-root", "gmca", "launch-agent", "mca", "nolocal",
                             "prefix", "prtemca", "x"},
          .once_a_host = once_a_host};
}

Dialect hydra() {
  return {.syntax =
              {.with_one_value = split_at(
                   "bind-to binding bootstrap bootstrap-exec bootstrap-exec-args configfile demux "
                   "envlist errfile-pattern f genvexcl genvlist gpus-per-proc gtool gtoolfile "
                   "gwdir host hostfile hostlist hosts hosts-group iface launcher launcher-exec "
                   "localhost machine machinefile machinelist machines map-by membind nameserver "
                   "order-nodes outfile-pattern path prepend-pattern rmk topolib usize wdir",
                   ' '),
               .with_two_values = {"env", "genv"}},
          .naming_hosts = {"f", "host", "hostfile", "hostlist", "hosts", "machine", "machinefile",
                           "machinelist", "machines"},
          .reaching_hosts = {"bootstrap", "bootstrap-exec", "iface", "launcher", "launcher-exec",
                             "localhost", "rmk"},
          .once_a_host = {"-ppn", "1", "-disable-auto-cleanup"}};
}

Dialect pals() {
  return {
      .syntax = {.with_one_value = split_at(
                     "configfile cpu-bind env envlist f genv genvlist gpu-bind host hostfile "
                     "hostlist hosts mem-bind path pmi rankfile rlimits wdir",
                     ' ')},
      .naming_hosts = {},
      .reaching_hosts = {},
      // Slingshot has only a few virtual networks for a node's applications, and TCP needs none.
      .once_a_host = {"--ppn", "1", "--cpu-bind", "none", "--no-abort-on-failure", "--no-transfer",
                      "--no-vni"}};
}

Dialect dialect_of(Launcher launcher) {
  if (launcher == Launcher::kHydra) return hydra();
  if (launcher == Launcher::kPals) return pals();
  if (launcher == Launcher::kPrte)
    return open_mpi({"--runtime-options", "recoverable"}, {"oob_tcp_", "prte_"});
  return open_mpi({"--enable-recovery"}, {"oob_tcp_"});
}

// Whether its host file is a pipe or a descriptor, which only one process can read.
bool names_piped_hosts(const LauncherOption& option) {
  const std::string& path = option.value;
  std::error_code shown_by_the_launcher;
  return option.is_one_of({"f", "hostfile", "machine", "machinefile"}) &&
         (path == "/dev/stdin" || path.starts_with("/dev/fd/") ||
          path.starts_with("/proc/self/fd/") ||
          std::filesystem::is_fifo(path, shown_by_the_launcher));
}

// For any launcher but Open MPI's. A pipe that may be the program's input is left unread.
std::vector<LauncherOption> options_of(Launcher launcher, const Arguments& command) {
  std::vector<LauncherOption> options = launcher_options(command, dialect_of(launcher).syntax);
  std::erase_if(options, [](const LauncherOption& option) {
    return option.is_in_doubt && names_piped_hosts(option);
  });
  return options;
}

// Such as OMPI_MCA_orte_default_hostfile, prte_default_dash_host and I_MPI_HYDRA_HOST_FILE.
bool is_setting_for_hosts(const std::string& name) {
  return name.ends_with("te_default_hostfile") || name.ends_with("te_default_dash_host") ||
         name.ends_with("HYDRA_HOST_FILE");
}

// A range of one port has no room for a second mpiexec, which could even take it from the first.
bool is_only_port(const std::string& name, const std::string& value) {
  static const std::regex one_port(R"((\d{1,5}):\1)");
  return (name.ends_with("_PORT_RANGE") || name.ends_with("_PORTRANGE")) &&
         std::regex_match(value, one_port);
}

// For `env` before a launcher that is to place its processes itself. It gets what else the user's
// files of settings say, which variables override.
Arguments changes_to_variables(bool is_open_mpi, const std::vector<LauncherOption>& options) {
  const std::string prefix = "OMPI_MCA_";
  Arguments words;
  for (const auto& [name, value] : environment()) {
    if (is_open_mpi ? name.starts_with(prefix) && places_ranks(name.substr(prefix.size()))
                    : is_only_port(name, value))
      words = join(words, {"-u", name});
  }
  for (const auto& [name, value] : users_settings()) {
    if (is_open_mpi && names_rank_file(name)) words.push_back(prefix + name + '=');
  }
  for (const LauncherOption& option : options) {
    if (!is_open_mpi || !option.is_one_of({"am", "tune"})) continue;
    for (const auto& [name, value] : settings_in_files(option).value_or(Variables())) {
      if (!places_ranks(name) && !is_set((prefix + name).c_str()))
        words.push_back(fmt::format("{}{}={}", prefix, name, value));
    }
  }
  return words;
}

// Those that a command names in a list or a file, or else those of the variables that PALS reads.
std::set<std::string> hosts_of_pals(const std::vector<LauncherOption>& options) {
  std::set<std::string> hosts;
  const auto add_list = [&](const std::string& list) {
    for (const std::string& host : split_at(list, ',')) hosts.insert(host);
  };
  const auto add_file = [&](const std::string& path) {
    std::ifstream file(path);
    for (std::string host, rest; file >> host; std::getline(file, rest)) {
      if (!host.starts_with('#')) hosts.insert(host);
    }
  };
  for (const LauncherOption& option : options) {
    if (option.is_one_of({"host", "hostlist", "hosts"})) add_list(option.value);
    if (option.is_one_of({"f", "hostfile"})) add_file(option.value);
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
    if (!option.is_one_of({"n", "np"})) continue;
    ranks += std::atoi(option.value.c_str());
    ++programs;
  }
  return programs == std::ranges::count(command, ":") + 1 ? ranks : 0;
}

// Intel MPI takes a -host for each program.
Arguments hosts_of_hydras_programs(const std::vector<LauncherOption>& options) {
  std::set<std::string> hosts;
  for (const LauncherOption& option : options) {
    if (option.name != "host") continue;
    for (const std::string& host : split_at(option.value, ',')) hosts.insert(host);
  }
  const bool several = std::ranges::count(options, "host", &LauncherOption::name) > 1;
  return several ? Arguments(hosts.begin(), hosts.end()) : Arguments();
}

std::string contents_of(const std::filesystem::path& path) {
  std::ostringstream file;
  file << std::ifstream(path).rdbuf();
  return std::move(file).str();
}

Launcher kind_of_executable(const std::string& bytes) {
  const auto has = [&](const char* text) { return bytes.find(text) != std::string::npos; };
  if (!bytes.starts_with(ELFMAG)) return Launcher::kUnsupported;
  if (has("libopen-pal.so") || has("PRTE_MCA_schizo_proxy")) return Launcher::kOpenMpi;
  return has("HYDRA") ? Launcher::kHydra : Launcher::kUnsupported;
}

// Only of a script that uses its arguments once, in `exec PROGRAM ... "$@"`. If it may change the
// PATH, the program must not depend on that.
Launcher kind_of_wrapper(const std::string& script) {
  constexpr size_t kLongest = 8192;  // The library's matcher recurses for each character.
  static const std::regex arguments(R"(\$\{?[@*])");
  static const std::regex start(R"(\bexec +(/[-+./\w]+|[-+.\w]+) [^\n;&|]*"\$@")");
  static const std::regex may_change_path(
      R"(\b(PATH|eval|ml|module|source|spack|conda)\b|[\s;&|]\.\s)");
  std::smatch program;
  if (script.size() > kLongest ||
      std::distance(std::sregex_iterator(script.begin(), script.end(), arguments), {}) != 1 ||
      !std::regex_search(script, program, start) ||
      (!program.str(1).starts_with('/') && std::regex_search(script, may_change_path))) {
    return Launcher::kUnsupported;
  }
  return kind_of_executable(contents_of(find_program(program.str(1))));
}

// The command's own start reads that file too.
Launcher kind_of_file(const std::filesystem::path& path) {
  const std::string bytes = contents_of(path);
  return bytes.starts_with("#!") ? kind_of_wrapper(bytes) : kind_of_executable(bytes);
}

}  // namespace

OptionSyntax syntax_of_mpirun(Launcher launcher) { return dialect_of(launcher).syntax; }

Launcher kind_of_mpirun(const Arguments& command, bool has_hosts) {
  Launcher by_file = Launcher::kUnsupported;
  const auto can_do_without = [&] {
    by_file = kind_of_file(find_program(command.front()));
    return by_file != Launcher::kUnsupported || !(has_hosts || may_use_other_hosts(command));
  };
  const std::optional<std::string> version = output_if_needed(
      {command.front(), "--version"}, kLauncherAnswers, kLauncherLoads, can_do_without);
  if (!version) return by_file == Launcher::kUnsupported ? Launcher::kOther : by_file;
  const auto mentions = [&](const char* text) { return boost::contains(*version, text); };
  if (mentions("Open MPI") || mentions("OpenRTE")) return Launcher::kOpenMpi;
  if (mentions("HYDRA") || mentions("Intel")) return Launcher::kHydra;
  return mentions("mpiexec version ") ? Launcher::kPals : Launcher::kUnsupported;
}

HostLauncher second_mpirun(Launcher launcher, const Arguments& command, bool job_names_hosts,
                           const Arguments& some) {
  const Dialect dialect = dialect_of(launcher);
  const bool is_open_mpi = launcher == Launcher::kOpenMpi || launcher == Launcher::kPrte;
  const std::vector<LauncherOption> options =
      is_open_mpi ? open_mpi_options(command) : options_of(launcher, command);
  if (launcher == Launcher::kPals) {
    // It starts a single process unless it is given a count, and does not tell them the count.
    const std::set<std::string> hosts = hosts_of_pals(options);
    if (hosts.empty()) return {};
    const Arguments start = {"env",
                             "-u",
                             "PALS_HOSTLIST",
                             command.front(),
                             "-n",
                             std::to_string(hosts.size()),
                             "--hostfile",
                             HostLauncher::kHostFile};
    return {join(join(start, dialect.once_a_host), with_host_count(hosts.size())),
            {hosts.begin(), hosts.end()}};
  }
  const Arguments changes = changes_to_variables(is_open_mpi, options);
  Arguments words = join(changes.empty() ? changes : join({"env"}, changes), {command.front()});
  Arguments listed = !is_open_mpi   ? hosts_of_hydras_programs(options)
                     : some.empty() ? hosts_of_several_programs(options)
                                    : some;
  const auto names_hosts = [&](const LauncherOption& option) {
    return option.is_one_of(dialect.naming_hosts);
  };
  if (listed.empty() && is_open_mpi && std::ranges::none_of(options, names_hosts))
    listed = hosts_of_rank_file(options);
  if (!listed.empty())
    words = join(words, {is_open_mpi ? "--hostfile" : "-f", HostLauncher::kHostFile});
  bool has_hosts =
      job_names_hosts || !listed.empty() ||
      std::ranges::any_of(environment(), is_setting_for_hosts, &Variables::value_type::first);
  for (const std::string& change : changes)
    has_hosts |= is_setting_for_hosts(change.substr(0, change.find('=')));
  for (const LauncherOption& option : options) {
    // Open MPI looks for such a file in folders of its own.
    if (is_open_mpi && option.is_one_of({"am", "tune"}) && !settings_in_files(option))
      words = join(words, option.words);
    if (option.is_one_of({"gmca", "mca", "prtemca"}) &&
        (is_port_setting(option.value) || places_ranks(option.value)))
      continue;
    if ((names_hosts(option) && listed.empty()) || option.is_one_of(dialect.reaching_hosts))
      words = join(std::move(words), option.words);
    has_hosts |= names_hosts(option) || is_setting_for_hosts(option.value);
  }
  return has_hosts ? HostLauncher{join(words, dialect.once_a_host), listed} : HostLauncher();
}

// Open MPI takes no such file.
void copy_piped_hosts(Launcher launcher, Arguments& command, std::list<MemoryFile>& copies) {
  if (launcher != Launcher::kHydra && launcher != Launcher::kPals) return;
  for (const LauncherOption& option : options_of(launcher, command)) {
    if (!names_piped_hosts(option)) continue;
    // It is made first, since the pipe can be read only once.
    MemoryFile& copy = copies.emplace_back();
    const std::filesystem::path name = copy.path_for_others();
    const std::ifstream file(option.value);
    if (!file) continue;
    std::ostringstream hosts;
    hosts << file.rdbuf();
    copy.write(0, hosts.view());
    option.set_value(command, name);
  }
}

void pass_through_mpirun(Launcher launcher, Arguments& command, Variables& variables,
                         const std::filesystem::path& file, bool has_hosts) {
  const std::vector<LauncherOption> options =
      launcher_options(command, dialect_of(launcher).syntax);
  if (launcher == Launcher::kPals || launcher == Launcher::kPrte) {
    // These tell a process its rank, but not how many there are.
    const int ranks = count_ranks(command, options);
    if (ranks > 0) variables.emplace("LAGGARD_RANKS", std::to_string(ranks));
  }
  if (launcher == Launcher::kOpenMpi || launcher == Launcher::kPrte) {
    return pass_through_open_mpi(command, variables, file, has_hosts);
  }
  // The others pass on everything, unless they are told not to.
  const auto restricts = [](const LauncherOption& option) {
    return option.is_one_of({"envlist", "envnone", "genvlist", "genvnone"});
  };
  const bool is_bare = launcher == Launcher::kHydra && variable("HYDRA_ENV") == "none";
  if (!is_bare && std::ranges::none_of(options, restricts)) return;
  for (const auto& [name, value] : variables) {
    const Arguments words = launcher == Launcher::kHydra
                                ? Arguments{"-genv", name, value}
                                : Arguments{"--env", fmt::format("{}={}", name, value)};
    command.insert(command.begin() + 1, words.begin(), words.end());
  }
}

}  // namespace laggard::launch
