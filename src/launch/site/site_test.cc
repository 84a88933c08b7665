#include "launch/site/site.h"
#include "launch/process/question.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <iterator>
#include <regex>
#include <sstream>

#include "launch/process/memory_file.h"
#include "launch/site/assignments.h"
#include "launch/site/mpirun.h"
#include "launch/site/slurm.h"

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;

Arguments words(const std::string& line) {
  std::istringstream stream(line);
  return {std::istream_iterator<std::string>(stream), {}};
}

// With the lines of its host file in brackets.
std::string line_of(const HostLauncher& launcher) {
  return boost::replace_all_copy(fmt::format("{}", fmt::join(launcher.words, " ")),
                                 HostLauncher::kHostFile,
                                 fmt::format("[{}]", fmt::join(launcher.hosts, " ")));
}

std::string each_host(Launcher launcher, const std::string& command) {
  return line_of(once_on_each_host(launcher, words(command)));
}

// Like srun, it reads its options with getopt.
class StandInForSrun {
 public:
  StandInForSrun() {
    std::ofstream(path)
        << "#!/bin/sh\n"
           "getopt -o lN:n:J: -l job-name:,exact,unbuffered,wait:,wait-for-children "
           "-- \"$@\"\n";
    std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  }
  ~StandInForSrun() { std::filesystem::remove(path); }

  const std::string path = fmt::format("{}srun-{}", testing::TempDir(), getpid());
};

TEST(Site, KeepsOnlyTheOptionsThatChooseAndReachHosts) {
  EXPECT_THAT(each_host(Launcher::kOpenMpi,
                        "mpirun -np 8 --oversubscribe --map-by core --hostfile h --mca a b ./app"),
              testing::StartsWith("mpirun --hostfile h --mca a b --map-by ppr:1:node"));
  EXPECT_THAT(
      each_host(Launcher::kHydra, "mpiexec -genv A 1 -l -hosts=a,b -ppn 4 -iface ib0 ./app"),
      testing::StartsWith("mpiexec -hosts=a,b -iface ib0 -ppn 1"));
}

TEST(Site, DealsTheHostsOfAnMpirunThatStartsOnlyThoseItUsesToFewLaunchers) {
  std::string hosts;
  for (int host = 0; host < 100; ++host) hosts += fmt::format("n{} slots=2\n", host);
  const MemoryFile file(hosts);
  const std::string options = fmt::format("--hostfile {} ./app", file.path().string());
  const auto parts = once_on_parts_of_hosts(Launcher::kOpenMpi, words("mpirun --novm " + options));
  ASSERT_EQ(parts.size(), 25U);
  EXPECT_THAT(line_of(parts.back()),
              testing::AllOf(testing::StartsWith("mpirun --hostfile [n96 n97 n98 n99] --map-by"),
                             testing::EndsWith("env LAGGARD_HOST_COUNT=100")));
  EXPECT_TRUE(once_on_parts_of_hosts(Launcher::kOpenMpi, words("mpirun " + options)).empty());
}

TEST(Site, ReadsALaunchersVersionHoweverLong) {
  EXPECT_EQ(output_of({"head", "-c", "100000", "/dev/zero"}).size(), 100'000U);
}

TEST(Site, KnowsEveryOptionThatNamesHydrasHosts) {
  for (const std::string option : {"-machines", "-machinelist", "-hostlist"}) {
    EXPECT_THAT(each_host(Launcher::kHydra, "mpiexec " + option + " a,b -n 2 ./app"),
                testing::StartsWith("mpiexec " + option + " a,b -ppn 1"));
  }
}

TEST(Site, LeavesPrrtesPortsToTheJobUnderTheirOldAndNewNames) {
  for (const std::string name : {"oob_tcp_static_ipv4_ports", "prte_static_ipv4_ports"}) {
    EXPECT_THAT(each_host(Launcher::kPrte, "prterun --prtemca " + name + " 50123 -H a ./app"),
                testing::AllOf(testing::Not(testing::HasSubstr("50123")),
                               testing::HasSubstr(name + " -1")));
  }
}

TEST(Site, IgnoresTheProgramsOwnOptions) {
  EXPECT_EQ(each_host(Launcher::kHydra, "mpiexec -n 4 ./app -f input"), "");
  EXPECT_EQ(each_host(Launcher::kOpenMpi, "mpirun -n 4 --oversubscribe ./app -H 3"), "");
  EXPECT_EQ(each_host(Launcher::kOpenMpi, "mpirun --mca"), "");
}

TEST(Site, FindsTheHostsOfEveryProgramOfACoupledRun) {
  EXPECT_THAT(each_host(Launcher::kOpenMpi, "mpirun -H a ./ocean -H 3 : -H b,c ./ice"),
              testing::StartsWith("mpirun -H a -H b,c --map-by"));
}

TEST(Site, PassesVariablesToEveryProgramOfOpenMpi) {
  Variables variables = {{"LAGGARD_RINGS", "r"}};
  Arguments command = words("mpirun -n 2 ./ocean : ./ice");
  pass_to_ranks(Launcher::kOpenMpi, command, variables, {});
  EXPECT_EQ(shell_line(command), "mpirun -x LAGGARD_RINGS -n 2 ./ocean : -x LAGGARD_RINGS ./ice");
}

TEST(Site, NoticesHostsThatASettingNames) {
  EXPECT_THAT(each_host(Launcher::kOpenMpi, "mpirun --prtemca prte_default_hostfile h ./app"),
              testing::StartsWith("mpirun --prtemca prte_default_hostfile h --map-by"));
}

TEST(Site, CountsHostsAndRanksForPals) {
  Arguments command = words("mpiexec --hosts b,a,b --envnone -n 2 ./ocean -n 9 : -n 3 ./ice");
  EXPECT_THAT(line_of(once_on_each_host(Launcher::kPals, command)),
              testing::AllOf(
                  testing::StartsWith("env -u PALS_HOSTLIST mpiexec -n 2 --hostfile [a b] --ppn 1"),
                  testing::EndsWith("env LAGGARD_HOST_COUNT=2")));
  Variables variables;
  pass_to_ranks(Launcher::kPals, command, variables, {});
  EXPECT_THAT(shell_line(command), testing::StartsWith("mpiexec --env LAGGARD_RANKS=5 --hosts"));
}

TEST(Site, AddsToWhatSrunExportsAndLeavesTheProgramsOptionsAlone) {
  const StandInForSrun srun;
  const auto passed = [&](const std::string& line) {
    Variables variables = {{"A", "1"}, {"B", "2"}};
    Arguments command = words(line);
    command[0] = srun.path;
    pass_through_srun(true, command, variables);
    command[0] = "srun";
    return shell_line(command);
  };
  EXPECT_EQ(passed("srun -N3 -l --export=NONE app"), "srun -N3 -l --export=A,B app");
  EXPECT_EQ(passed("srun -n 2 --export X=1 app"), "srun -n 2 --export A,B,X=1 app");
  EXPECT_EQ(passed("srun --export=X,none,Y=1 app"), "srun --export=A,B,X app");
  EXPECT_EQ(passed("srun --export=X=1,all app"), "srun --export=X=1,all app");
  EXPECT_EQ(passed("srun --export=ALL,X=1 app"), "srun --export=ALL,X=1 app");
  EXPECT_EQ(passed("srun -n2 app --export=csv"), "srun -n2 app --export=csv");
  EXPECT_EQ(passed("srun --exact app --export=csv"), "srun --exact app --export=csv");
  EXPECT_EQ(passed("srun --exp=X=1 app"), "srun --exp=A,B,X=1 app");
  EXPECT_EQ(passed("srun --unbuf app --export=csv"), "srun --unbuf app --export=csv");
  EXPECT_EQ(passed("srun --wait-for-children app --export csv"),
            "srun --wait-for-children app --export csv");
  EXPECT_EQ(passed("srun --wait 5 -lJ sh --export=X app"),
            "srun --wait 5 -lJ sh --export=A,B,X app");
  EXPECT_EQ(passed("srun -- app --export=csv"), "srun -- app --export=csv");
  EXPECT_EQ(passed("srun -l app --export=csv : -n 2 --export=X ice --export"),
            "srun -l app --export=csv : -n 2 --export=A,B,X ice --export");
}

TEST(Site, ChangesNoWordThatMayBeTheProgramsIfSrunDoesNotAnswer) {
  Variables variables = {{"A", "1"}};
  Arguments command = words("/no/srun --export=X -n 2 --export=Y app");
  pass_through_srun(true, command, variables);
  EXPECT_EQ(shell_line(command), "/no/srun --export=A,X -n 2 --export=Y app");
}

TEST(Site, LeavesTheProgramsPipeAloneAfterAnUnknownSwitch) {
  const MemoryFile pipe("a\n");
  for (const Launcher launcher : {Launcher::kHydra, Launcher::kPals}) {
    const std::string line = "mpiexec --new-switch sh -f " + pipe.path().string();
    Arguments command = words(line);
    std::list<MemoryFile> copies;
    copy_piped_hosts(launcher, command, copies);
    EXPECT_EQ(shell_line(command), line);
    EXPECT_EQ(each_host(launcher, line), "");
  }
}

// A capital P stands for LD_PRELOAD, and `ours` for our libraries.
std::string preloading(Launcher launcher, const std::string& line) {
  const StandInForSrun srun;
  Arguments command = words(boost::replace_all_copy(line, "P", "LD_PRELOAD"));
  const std::string first = command[0];
  if (launcher == Launcher::kSrun) command[0] = srun.path;
  keep_preloads(launcher, command, "ours");
  command[0] = first;
  return std::regex_replace(shell_line(command), std::regex("LD_PRELOAD"), "P");
}

TEST(Site, PutsOurLibrariesInTheAssignmentsOfLaunchersAndEnvOnly) {
  using enum Launcher;
  const std::vector<std::pair<Launcher, std::string>> results = {
      {kOpenMpi, "mpirun --bind-to core -x P=ours:a app -x P=b : --new 4 -x P=ours:c ice P=d"},
      {kOpenMpi, "mpirun --oversubscribe env -u A B=1 P=ours:a app env P=b"},
      {kHydra, "mpiexec -wdir sh -genv P ours:a -env P=ours:b app -genv P c"},
      {kPals, "mpiexec --cpu-bind depth --env P=ours:a app --env P=b"},
      {kSrun, "srun -J env --export=P=ours:a env P=ours:b app --export=P=c"},
      {kSrun, "srun -J env --exact app P=a"},
      {kFlux, "flux run -n 4 --env=P=ours:a app --env=P=b"},
      {kUnsupported, "jsrun -n 4 -E P=ours:a app -E P=b"},
      {kOther, "/usr/bin/env P=ours:a env P=ours:b make P=c"},
      {kOther, "env -Smake P=a"},
      {kOther, "grep env P=a"}};
  for (const auto& [launcher, result] : results)
    EXPECT_EQ(preloading(launcher, boost::replace_all_copy(result, "ours:", "")), result);
}

TEST(Site, NoUnknownSwitchChangesAProgramsArgumentsWhereverTheProgramIs) {
  const MemoryFile file("-n 1 ice\n"), copy;
  const std::string path = file.path();
  for (const Launcher launcher : {Launcher::kOpenMpi, Launcher::kHydra, Launcher::kPals}) {
    for (const std::string program : {"sh", "/only/on/other/hosts", "on_their_path"}) {
      for (const Arguments& arguments : {Arguments{"--app", path, "-f", path, "-x", "LD_PRELOAD=a"},
                                         Arguments{"--mca", "mca_base_env_list", "A"}}) {
        const Arguments own = join({program}, arguments);
        Arguments command = join({"mpiexec", "--new-switch"}, own);
        Variables variables = {{"LD_PRELOAD", "ours"}};
        std::list<MemoryFile> copies;
        copy_piped_hosts(launcher, command, copies);
        keep_preloads(launcher, command, "ours");
        pass_to_ranks(launcher, command, variables, copy.path());
        EXPECT_THAT(shell_line(command), testing::EndsWith(" --new-switch " + shell_line(own)));
      }
    }
  }
}

TEST(Site, ReadsHostsAfterAnUnknownOptionWithAValue) {
  EXPECT_THAT(each_host(Launcher::kOpenMpi, "mpirun --new-option some:value --newer / -H a ./app"),
              testing::StartsWith("mpirun -H a --map-by"));
}

TEST(Site, NoOptionThatOpenMpiCallsASwitchIsListedWithAValue) {
  std::istringstream help(output_of({"mpirun.openmpi", "--allow-run-as-root", "--help", "all"}));
  const std::regex form(R"( {0,3}(-\S+)( <arg0>)?.*)");
  int switches = 0;
  for (std::string line; std::getline(help, line);) {
    std::smatch parts;
    if (!std::regex_match(line, parts, form) || parts[2].matched) continue;
    for (const std::string& name : split_at(parts.str(1), '|')) {
      EXPECT_FALSE(launchers_words({"", name, "app"}, syntax_of_mpirun(Launcher::kOpenMpi))[2])
          << name;
      ++switches;
    }
  }
  if (switches == 0) GTEST_SKIP() << "this needs Open MPI 4";
}

TEST(Site, NoWordGrowsWithTheHosts) {
  constexpr size_t kHosts = 12'288;
  Arguments hosts;
  std::string list, ranks, programs, each_with_one = "mpiexec";
  for (size_t index = 0; index < kHosts; ++index) {
    const std::string& host =
        hosts.emplace_back(fmt::format("x{:05}c2s4b0n0.hsn.cm.cluster.example.org", index));
    list += host + '\n';
    ranks += fmt::format("rank {}={} slot=0\n", index, host);
    programs += fmt::format("-H {} ./app\n", host);
    each_with_one += fmt::format("{} -host {} ./app", index > 0 ? " :" : "", host);
  }
  const MemoryFile host_file(list), rank_file(ranks), application_file(programs);
  const std::string file = host_file.path();
  const auto check = [&](Launcher launcher, const std::string& command,
                         const Arguments& some = {}) {
    const HostLauncher second = once_on_each_host(launcher, words(command), some);
    EXPECT_TRUE(second.hosts == hosts) << command.substr(0, 60);
    EXPECT_LT(shell_line(second.words).size(), 500U) << command.substr(0, 60);
  };
  check(Launcher::kPals, "mpiexec --hostfile " + file + " ./app");
  check(Launcher::kHydra, each_with_one);
  for (const Launcher launcher : {Launcher::kOpenMpi, Launcher::kPrte}) {
    check(launcher, "mpirun --rankfile " + rank_file.path().string() + " ./app");
    check(launcher, "mpirun --app " + application_file.path().string());
    check(launcher, fmt::format("mpirun --hostfile {0} ./ocean : --hostfile {0} ./ice", file));
    check(launcher, "mpirun --hostfile " + file + " ./app", /*some=*/hosts);
  }
}

TEST(Site, LetsSrunsOptionAssignAVariableOfOurs) {
  Variables variables = {{"A", "1"}, {"B", "2"}};
  Arguments command = words("srun --export=ALL,A=3 app");
  pass_through_srun(true, command, variables);
  EXPECT_EQ(variables, (Variables{{"B", "2"}}));
}

TEST(Site, JoinsTheHostsOfProgramsThatEachNameTheirOwn) {
  const MemoryFile ocean("a slots=2\n# none\nb\n"), ice("b\nc\n"),
      programs("-H e:2 ./ocean\n-H f ./ice\n");
  EXPECT_THAT(
      each_host(Launcher::kOpenMpi,
                fmt::format("mpirun --hostfile {} ./ocean : --hostfile {} ./ice : -H d:4 ./air",
                            ocean.path().string(), ice.path().string())),
      testing::StartsWith("mpirun --hostfile [a b c d] --map-by"));
  EXPECT_THAT(each_host(Launcher::kOpenMpi, "mpirun --app " + programs.path().string()),
              testing::StartsWith("mpirun --hostfile [e f] --map-by"));
  EXPECT_THAT(each_host(Launcher::kHydra, "mpiexec -host a ./ocean : -host b ./ice"),
              testing::StartsWith("mpiexec -f [a b] -ppn 1"));
}

TEST(ShellWords, WritesAnyTextWithoutQuotes) {
  const std::string text = "/my runs/100%/$é'";
  EXPECT_EQ(without_quotes(text), "/my%20runs/100%25/%24%c3%a9%27");
  EXPECT_EQ(from_word_without_quotes(without_quotes(text)), text);
}

TEST(Site, ReadsSlurmsTimes) {
  EXPECT_EQ(parse_slurm_time("0:59\n"), 59s);
  EXPECT_EQ(parse_slurm_time("11:59:08\n"), 11h + 59min + 8s);
  EXPECT_EQ(parse_slurm_time("2-00:00:01\n"), 48h + 1s);
  EXPECT_EQ(parse_slurm_time("UNLIMITED\n"), std::nullopt);
  EXPECT_EQ(parse_slurm_time(""), std::nullopt);
}

TEST(ShellWords, QuotesWhatAShellWouldActOn) {
  EXPECT_EQ(shell_line({"a/b.lag", "", "it's $x"}), R"(a/b.lag '' 'it'\''s $x')");
}

}  // namespace
}  // namespace laggard::launch
