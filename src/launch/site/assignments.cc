#include "launch/site/assignments.h"

#include <regex>

#include "launch/process/console.h"
#include "launch/site/mpirun.h"
#include "launch/site/srun_words.h"
#include "model/sequences.h"

namespace laggard::launch {
namespace {

std::vector<bool> words_of(Launcher launcher, const Arguments& command) {
  if (is_mpirun(launcher)) return launchers_words(command, syntax_of_mpirun(launcher));
  if (launcher == Launcher::kUnsupported) return launchers_words(command, {});
  std::vector<bool> own = {launcher != Launcher::kOther};
  if (launcher == Launcher::kFlux) {  // Its options follow a word such as `run`.
    for (const bool is_own : launchers_words({command.begin() + 1, command.end()}, {}))
      own.push_back(is_own);
  } else if (launcher == Launcher::kSrun) {
    const std::vector<const char*> words = mapped(command, &std::string::c_str);
    SrunWords srun(words[0], words.data());
    for (int word = 1; word < std::ssize(words); ++word) own.push_back(srun.is_sruns(word));
  }
  own.resize(command.size());
  return own;
}

// Where a program is `env`, its options and assignments come before the real one.
void add_words_of_env(const Arguments& command, std::vector<bool>& own) {
  const Arguments with_value = {"-C", "-u", "--chdir", "--unset"};
  bool is_in_env = false;
  for (size_t index = 0; index < command.size(); ++index) {
    const std::string& word = command[index];
    const bool goes_on =
        is_in_env && (word.starts_with('-') || word.find('=') != std::string::npos ||
                      std::ranges::count(with_value, command[index - 1]) > 0);
    const bool is_program = !own[index] && (index == 0 || own[index - 1]);
    is_in_env = goes_on || (is_program && (word == "env" || word.ends_with("/bin/env")));
    if (is_in_env) own[index] = true;
    // That option's value holds the program.
    if (word.starts_with("-S") || word.starts_with("--split")) is_in_env = false;
  }
}

// For the value in `-genv NAME VALUE`, that name and a sign. Otherwise empty.
std::string name_before(const Arguments& command, size_t word) {
  const bool is_value = word > 1 && (command[word - 2] == "-genv" || command[word - 2] == "-env") &&
                        command[word - 1].find('=') == std::string::npos;
  return is_value ? command[word - 1] + '=' : "";
}

}  // namespace

Reassigned change_assignments(Launcher launcher, Arguments& command,
                              const std::function<std::string(const std::string&)>& changed) {
  std::map<size_t, std::string> wanted;
  for (size_t word = 1; word < command.size(); ++word) {
    const std::string assignment = name_before(command, word) + command[word];
    if (std::string other = changed(assignment); other != assignment)
      wanted[word] = std::move(other);
  }
  if (wanted.empty()) return {};

  Arguments start = command;  // srun is asked about no later word.
  start.resize(wanted.rbegin()->first + 1);
  std::vector<bool> may_change = words_of(launcher, start);
  add_words_of_env(start, may_change);
  Reassigned result;
  for (const auto& [word, assignment] : wanted) {
    (may_change[word] ? result.made : result.withheld).push_back(assignment);
    if (may_change[word]) command[word] = assignment.substr(name_before(start, word).size());
  }
  return result;
}

std::string own_preloads(const Variables& variables) {
  const auto all = variables.find("LD_PRELOAD");
  if (all == variables.end()) return {};
  // The MPI library and the recorder.
  return all->second.substr(0, all->second.find(':', all->second.find(':') + 1));
}

std::string also_preloading(const std::string& word, const std::string& libraries) {
  static const std::regex assignment(R"(\bLD_PRELOAD=(?=\S)|^LD_PRELOAD=$)");
  return libraries.empty() ? word : std::regex_replace(word, assignment, "$&" + libraries + ':');
}

void keep_preloads(Launcher launcher, Arguments& command, const std::string& libraries) {
  const auto changed = [&](const std::string& word) { return also_preloading(word, libraries); };
  const auto drops_ours = [](const std::string& word) {
    return word.find("$LD_PRELOAD") == std::string::npos;
  };
  if (std::ranges::any_of(change_assignments(launcher, command, changed).withheld, drops_ours)) {
    say("a word that assigns LD_PRELOAD may be the program's own, so it stays as it is; if MPI "
        "calls then go untimed, set that variable before `laggard run` instead");
  }
}

}  // namespace laggard::launch
