#include "launch/site/open_mpi.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <boost/range/adaptor/map.hpp>
#include <climits>
#include <fstream>
#include <iterator>
#include <map>
#include <optional>
#include <regex>
#include <set>
#include <sstream>

#include "launch/process/question.h"
#include "launch/site/assignments.h"
#include "launch/site/site.h"
#include "model/error.h"
#include "model/sequences.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kList = "mca_base_env_list";
constexpr std::array kRankFileSettings = {"orte_rankfile", "rmaps_rank_file_path"};

std::string users_file() { return variable("HOME") + "/.openmpi/mca-params.conf"; }

// The words of each line of a host file or an application file that has any.
std::vector<Arguments> lines_of(const std::string& path) {
  std::vector<Arguments> lines;
  std::error_code shown_by_the_launcher;
  if (!fs::is_regular_file(path, shown_by_the_launcher)) return lines;  // A pipe is the launcher's.
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::istringstream text(line.substr(0, std::min(line.find('#'), line.find("//"))));
    const Arguments words{std::istream_iterator<std::string>(text), {}};
    if (!words.empty()) lines.push_back(words);
  }
  return lines;
}

// The program may have an --app too.
std::vector<LauncherOption>::const_iterator application_in(
    const std::vector<LauncherOption>& options) {
  const auto application = std::ranges::find(options, "app", &LauncherOption::name);
  const auto starts_program = [](const LauncherOption& option) {
    return option.is_one_of({"c", "n", "np"});
  };
  if (application == options.end() || application->is_in_doubt) return options.end();
  return std::any_of(options.begin(), application, starts_program) ? options.end() : application;
}

// As it names them: each is NAME or NAME=VALUE.
struct PassedOn {
  std::string list;
  std::string separator = ";";
  std::string tuned = {};  // By -x in a file of settings, with semicolons between them.
};

// Those of the command, as the variables that would do the same.
Variables settings_in(const std::vector<LauncherOption>& options) {
  Variables settings;
  for (const LauncherOption& option : options) {
    if (option.is_one_of({"gmca", "mca"}) && option.words.size() == 3) {
      settings["OMPI_MCA_" + option.value] = option.words.back();
    } else if (option.is_one_of({"am", "tune"})) {
      settings[fmt::format("OMPI_MCA_mca_base_{}_file_prefix",
                           option.name == "am" ? "param" : "envar")] = option.value;
    }
  }
  return settings;
}

// Where an installation keeps the site's settings. Empty if that is none of the usual places.
fs::path folder_of_settings(const fs::path& program) {
  const fs::path prefix = is_set("OPAL_PREFIX") ? fs::path(variable("OPAL_PREFIX"))
                                                : program.parent_path().parent_path();
  std::vector<fs::path> folders = {prefix / "etc"};
  if (prefix == "/usr") folders.emplace_back("/etc/openmpi");
  if (is_set("OPAL_SYSCONFDIR")) folders = {variable("OPAL_SYSCONFDIR")};
  const auto found = std::ranges::find_if(folders, [](const fs::path& folder) {
    std::error_code none;
    return fs::exists(folder / "openmpi-mca-params.conf", none);
  });
  return found != folders.end() ? *found : fs::path();
}

// Without Open MPI's word they are known only if no file has a say in them.
std::optional<PassedOn> passed_on_by_settings(const fs::path& folder, Variables settings) {
  settings.merge(environment());
  static const std::regex names_files(R"(OMPI_MCA_mca_\w*(_files?|_file_prefix))");
  const auto adds_files = [](const auto& setting) {
    return std::regex_match(setting.first, names_files);
  };
  const auto sets_list = [](const fs::path& file) {
    return std::ranges::any_of(flattened(lines_of(file)), [](const std::string& word) {
      return word.find(kList) != std::string::npos || word == "-x" || word == "--x";
    });
  };
  if (folder.empty() || std::ranges::any_of(settings, adds_files) ||
      sets_list(folder / "openmpi-mca-params.conf") ||
      sets_list(folder / "openmpi-mca-params-override.conf") || sets_list(users_file())) {
    return std::nullopt;
  }
  settings.emplace("OMPI_MCA_mca_base_env_list_delimiter", ";");
  return PassedOn{settings["OMPI_MCA_mca_base_env_list"],
                  settings["OMPI_MCA_mca_base_env_list_delimiter"]};
}

// The settings may be in a file of the site's, the user's or the command's, so Open MPI is asked.
// Empty if they stay unknown, since ranks on this host need nothing passed on.
std::optional<PassedOn> ask_open_mpi(const Arguments& command,
                                     const std::vector<LauncherOption>& options, bool has_hosts) {
  const Variables settings = settings_in(options);
  // It takes a quarter of a second to load its components, and these settings are not theirs.
  Arguments question = {"env", "OMPI_MCA_mca_base_component_disable_dlopen=1"};
  for (const auto& [name, value] : settings) question.push_back(fmt::format("{}={}", name, value));
  const fs::path beside = find_program(command.front()).replace_filename("ompi_info");
  const fs::path info = find_program(beside).empty() ? "ompi_info" : beside;
  question =
      join(question, {info, "--parsable", "--internal", "--level", "9", "--param", "mca", "base"});
  std::optional<PassedOn> known;
  const auto can_do_without = [&] {
    known = passed_on_by_settings(folder_of_settings(find_program(info)), settings);
    return known || !(has_hosts || may_use_other_hosts(command));
  };
  const std::optional<std::string> output =
      output_if_needed(question, kLauncherAnswers, kLauncherLoads, can_do_without);
  if (!output) return known;
  std::istringstream answer(*output);
  PassedOn passed = {variable("OMPI_MCA_mca_base_env_list")};
  // It quotes a value that has a colon.
  static const std::regex form(R"re(.*:mca_base_env_list(\w*):value:(?:"(.*:.*)"|(.+)))re");
  const std::map<std::string, std::string*> places = {
      {"", &passed.list}, {"_delimiter", &passed.separator}, {"_internal", &passed.tuned}};
  std::smatch parts;
  for (std::string line; std::getline(answer, line);) {
    if (std::regex_match(line, parts, form) && places.contains(parts[1]))
      *places.at(parts[1]) = parts.str(2) + parts.str(3);
  }
  return passed;
}

// The command line would override a file of settings, so it repeats what that assigns.
Arguments exports_of(const Variables& variables, const std::string& tuned) {
  Arguments entries = split_at(tuned, ';');
  for (std::string& entry : entries) entry = also_preloading(entry, own_preloads(variables));
  Arguments words;
  for (const std::string& name : boost::adaptors::keys(variables)) {
    const auto assigned = std::ranges::find_if(
        entries, [&](const std::string& entry) { return entry.starts_with(name + '='); });
    words = join(std::move(words), {"-x", assigned != entries.end() ? *assigned : name});
  }
  return words;
}

// Nothing on the command line reaches the programs in that file.
void change_application_file(const LauncherOption& option, const Arguments& exports,
                             const std::string& preloads, const fs::path& copy,
                             Arguments& command) {
  const std::vector<Arguments> programs = lines_of(option.value);
  if (programs.empty()) return;
  std::ofstream file(copy);
  for (const Arguments& line : programs) {
    Arguments words = join({command.front()}, line);
    keep_preloads(Launcher::kOpenMpi, words, preloads);
    words.erase(words.begin());
    file << fmt::format("{}\n", fmt::join(join(exports, words), " "));
  }
  file.close();
  if (!file) throw Error("cannot write {}", copy.string());
  option.set_value(command, copy);
}

}  // namespace

const OptionSyntax& open_mpi_syntax() {
  static const OptionSyntax syntax = {
      .with_one_value = split_at(
          "H add-host add-hostfile am app bind-to cartofile cf cpu-list cpu-set debugger "
          "default-hostfile display forward-signals hnp host hostfile launch-agent machinefile "
          "map-by ompi-server output output-filename path personality ppr prefix preload-files "
          "rank-by rankfile report-events report-pid report-uri rf runtime-options stdin tune wd "
          "wdir with-ft x xml-file xterm",
          ' '),
      .with_two_values = {"gmca", "gomca", "gpmixmca", "mca", "omca", "pmixmca", "prtemca"}};
  return syntax;
}

std::vector<LauncherOption> open_mpi_options(const Arguments& command) {
  std::vector<LauncherOption> options = launcher_options(command, open_mpi_syntax());
  const auto application = application_in(options);
  if (application == options.end()) return options;
  const auto names_hosts = [](const LauncherOption& option) {
    return option.is_one_of({"H", "host", "hostfile", "machinefile"});
  };
  const bool command_names_hosts = std::ranges::any_of(options, names_hosts);
  size_t program = 0;
  for (const Arguments& words : lines_of(application->value)) {
    auto own = filtered(launcher_options(join({""}, words), open_mpi_syntax()), names_hosts);
    // Open MPI 4 ignores the command's hosts, and starts such a program on this one.
    if (own.empty() && command_names_hosts)
      own = launcher_options({"", "-H", "localhost"}, open_mpi_syntax());
    ++program;
    for (const LauncherOption& option : own) options.emplace_back(option).program = program;
  }
  return options;
}

Arguments named_hosts(const std::vector<LauncherOption>& options) {
  std::map<size_t, Arguments> listed, in_files;  // By program. A list chooses among a file's.
  for (const LauncherOption& option : options) {
    if (option.is_one_of({"H", "host"})) {
      // As in +n0, which means nothing without its file.
      if (option.value.find('+') != std::string::npos) return {};
      for (const std::string& host : split_at(option.value, ','))
        listed[option.program].push_back(host.substr(0, host.find(':')));
    } else if (option.is_one_of({"hostfile", "machinefile"})) {
      for (const Arguments& words : lines_of(option.value)) {
        if (!words.front().starts_with('^')) in_files[option.program].push_back(words.front());
      }
    }
  }
  listed.merge(in_files);
  std::set<std::string> seen;
  Arguments hosts;
  for (const auto& [program, names] : listed) {
    for (const std::string& name : names) {
      if (seen.insert(name).second) hosts.push_back(name);
    }
  }
  return hosts;
}

Arguments hosts_of_several_programs(const std::vector<LauncherOption>& options) {
  size_t files = 0;
  std::set<size_t> programs;
  for (const LauncherOption& option : options) {
    const bool is_file = option.is_one_of({"hostfile", "machinefile"});
    files += is_file ? 1 : 0;
    if (is_file ? !lines_of(option.value).empty() : option.is_one_of({"H", "host"}))
      programs.insert(option.program);
  }
  const bool are_in_application_file =
      std::ranges::count(options, "app", &LauncherOption::name) > 0 && !programs.contains(0);
  const bool are_plain = files == 0 ? !are_in_application_file : files == 1 && programs.size() == 1;
  return are_plain ? Arguments() : named_hosts(options);
}

// Lines are like `NAME = VALUE`, or hold options like `--mca NAME VALUE`.
std::optional<Variables> settings_in_files(const LauncherOption& option) {
  static const std::regex assignment(R"(\s*(\w+)\s*=\s*(.*\S)\s*)");
  static const std::regex flag(R"re(--?mca\s+(\w+)\s+(?:"([^"]*)"|'([^']*)'|(\S+)))re");
  Variables settings;
  for (const std::string& path : split_at(option.value, ',')) {
    if (std::error_code absent; !fs::is_regular_file(path, absent)) {
      if (path.starts_with('/')) continue;  // A pipe is the launcher's.
      return std::nullopt;
    }
    Variables own;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      line = line.substr(0, std::min<size_t>(line.find('#'), PATH_MAX));
      if (std::smatch parts; std::regex_match(line, parts, assignment)) own[parts[1]] = parts[2];
      for (std::sregex_iterator found(line.begin(), line.end(), flag), end; found != end; ++found)
        own[found->str(1)] = found->str(2) + found->str(3) + found->str(4);
    }
    settings.merge(own);  // The first file counts.
  }
  return settings;
}

Variables users_settings() {
  LauncherOption file;
  file.value = users_file();
  return settings_in_files(file).value_or(Variables());
}

bool names_rank_file(const std::string& setting) {
  return std::ranges::count(kRankFileSettings, setting) > 0;
}

bool places_ranks(const std::string& setting) {
  static const std::regex names(
      "rmaps|rmaps_(base|ppr)_pattern|rmaps_base_by(core|node|slot)|"
      "hwloc_base_(bind_to_core|bind_to_socket|cpu_list|cpu_set|slot_list)");
  return names_rank_file(setting) || std::regex_match(setting, names);
}

// Its lines are like `rank 0=HOST slot=1`.
Arguments hosts_of_rank_file(const std::vector<LauncherOption>& options) {
  Variables settings = settings_in(options);
  settings.merge(environment());
  for (const LauncherOption& option : options) {
    if (!option.is_one_of({"am", "tune"})) continue;
    for (const auto& [name, value] : settings_in_files(option).value_or(Variables()))
      settings.emplace("OMPI_MCA_" + name, value);
  }
  for (const auto& [name, value] : users_settings()) settings.emplace("OMPI_MCA_" + name, value);
  std::string path;
  for (const std::string name : kRankFileSettings) {
    if (settings.contains("OMPI_MCA_" + name)) path = settings["OMPI_MCA_" + name];
  }
  for (const LauncherOption& option : options) {
    if (option.is_one_of({"rankfile", "rf"})) path = option.value;
  }
  static const std::regex form(R"(rank ?\d+ ?= ?([^\s+]\S*).*)");
  std::set<std::string> hosts;
  for (const Arguments& words : lines_of(path)) {
    const std::string line = fmt::format("{}", fmt::join(words, " "));
    if (std::smatch parts; std::regex_match(line, parts, form)) hosts.insert(parts[1]);
  }
  return {hosts.begin(), hosts.end()};
}

// Open MPI passes on what -x or its list names, and refuses a command that uses both.
void pass_through_open_mpi(Arguments& command, Variables& variables, const fs::path& file,
                           bool has_hosts) {
  const std::vector<LauncherOption> options = launcher_options(command, open_mpi_syntax());
  const std::optional<PassedOn> told = ask_open_mpi(command, options, has_hosts);
  if (!told) return;
  const PassedOn& passed = *told;
  const std::string preloads = own_preloads(variables);
  // Ours come first, since the last mention of a variable counts.
  const std::string ours = fmt::format(
      "{}{}", fmt::join(boost::adaptors::keys(variables), passed.separator), passed.separator);
  Arguments exports;
  const auto option = std::ranges::find_if(options, [](const LauncherOption& some) {
    return some.value == kList && some.words.size() == 3;
  });
  if (option != options.end()) {
    if (option->is_in_doubt) return;  // An -x beside that list would keep the job from starting.
    std::string& list = command[option->first_word + 2];
    list = ours + list + (list.ends_with("LD_PRELOAD=") ? preloads : "");
  } else if (!passed.list.empty()) {
    variables["OMPI_MCA_mca_base_env_list"] =
        ours + also_preloading(passed.list, preloads) +
        (passed.list.ends_with("LD_PRELOAD=") ? preloads : "");
  } else {
    exports = exports_of(variables, passed.tuned);
  }
  const auto application = application_in(options);
  if (application != options.end())
    return change_application_file(*application, exports, preloads, file, command);
  Arguments changed;
  for (const std::string& word : command) {
    changed.push_back(word);
    if (changed.size() == 1 || word == ":") changed = join(std::move(changed), exports);
  }
  command = std::move(changed);
}

}  // namespace laggard::launch
