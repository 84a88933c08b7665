#include "launch/site/site.h"
#include "launch/process/question.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <iterator>
#include <sstream>

#include "launch/process/memory_file.h"
#include "launch/site/slurm.h"

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;

Arguments words(const std::string& line) {
  std::istringstream stream(line);
  return {std::istream_iterator<std::string>(stream), {}};
}

std::string each_host(Launcher launcher, const std::string& command) {
  return shell_line(once_on_each_host(launcher, words(command)));
}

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
  EXPECT_THAT(shell_line(parts.back()),
              testing::AllOf(testing::StartsWith("mpirun --host n96,n97,n98,n99 --map-by"),
                             testing::EndsWith("env LAGGARD_HOST_COUNT=100")));
  EXPECT_TRUE(once_on_parts_of_hosts(Launcher::kOpenMpi, words("mpirun " + options)).empty());
}

TEST(Site, ReadsALaunchersVersionHoweverLong) {
  EXPECT_EQ(output_of({"head", "-c", "100000", "/dev/zero"}).size(), 100'000U);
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
  EXPECT_THAT(shell_line(once_on_each_host(Launcher::kPals, command)),
              testing::AllOf(testing::StartsWith("mpiexec -n 2 --hosts a,b --ppn 1"),
                             testing::EndsWith("env LAGGARD_HOST_COUNT=2")));
  Variables variables;
  pass_to_ranks(Launcher::kPals, command, variables, {});
  EXPECT_THAT(shell_line(command), testing::StartsWith("mpiexec --env LAGGARD_RANKS=5 --hosts"));
}

TEST(Site, AddsToWhatSrunExportsAndLeavesTheProgramsOptionsAlone) {
  const auto passed = [](const std::string& line) {
    Variables variables = {{"A", "1"}, {"B", "2"}};
    Arguments command = words(line);
    pass_through_srun(true, command, variables);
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
      testing::StartsWith("mpirun --host a,b,c,d --map-by"));
  EXPECT_THAT(each_host(Launcher::kOpenMpi, "mpirun --app " + programs.path().string()),
              testing::StartsWith("mpirun -H e:2 -H f --map-by"));
  EXPECT_THAT(each_host(Launcher::kHydra, "mpiexec -host a ./ocean : -host b ./ice"),
              testing::StartsWith("mpiexec -hosts a,b -ppn 1"));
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
