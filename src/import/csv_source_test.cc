#include "import/formats.h"

#include <gmock/gmock.h>

#include <random>

#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

std::vector<int64_t> all_values(const Source& source) {
  const size_t plane = source.ranks() * source.regions().size();
  std::vector<int64_t> values(source.steps() * plane, -1);
  for (uint64_t step = 0; step < source.steps(); ++step) {
    source.read(step, {0, source.ranks()}, std::span(values).subspan(step * plane, plane));
  }
  return values;
}

std::vector<int64_t> values_of(std::string_view text, const ReplayOptions& options = {}) {
  return all_values(*open_csv(text, options));
}

TEST(Csv, StepsBecomeLabelsAndAbsentRowsAreZero) {
  const auto source = open_csv(
      "step,rank,region,kind,ns\n20,1,b,work,4\n10,0,\"a,\"\"x\"\"\",Wait,1\n10,1,b,work,2\n", {});
  EXPECT_THAT(source->regions(), ElementsAre(Region{"b"}, Region{"a,\"x\"", RegionKind::kWait}));
  EXPECT_EQ(source->label(1), 20);
  EXPECT_THAT(all_values(*source), ElementsAre(0, 1, 2, 0, 0, 0, 4, 0));
}

std::vector<int64_t> all_counts(const Source& source) {
  std::vector<int64_t> all, line(source.ranks());
  for (size_t count = 0; count < source.counts.size(); ++count) {
    for (uint64_t step = 0; step < source.steps(); ++step) {
      source.read_count(count, step, {0, source.ranks()}, line);
      append(all, line);
    }
  }
  return all;
}

TEST(Csv, CountsComeFromColumnsOrFromRowsOfThatKind) {
  const ReplayOptions column = {.time_unit = "s", .count_columns = {"cells"}};
  ReplayOptions of_timers = column;
  of_timers.timer_columns = {"a", "b"};
  for (const auto& source :
       {open_csv("step,rank,cells,a,b\n5,4,70,.5,0\n5,8,,0,0\n6,8,90,0,.5\n", of_timers),
        open_csv("epoch,step,rank,region,time,cells\n0,0,4,a,.5,70\n0,0,4,b,0,70\n1,0,8,b,.5,90\n",
                 column),
        open_csv("step,rank,region,kind,value\n5,4,cells,count,30\n5,4,a,,.5\n6,8,b,,.5\n"
                 "6,8,cells,count,90\n5,4,cells,count,40\n",
                 {.time_unit = "s"})}) {
    EXPECT_THAT(source->regions(), ElementsAre(Region{"a"}, Region{"b"}));
    EXPECT_THAT(all_values(*source), ElementsAre(5e8, 0, 0, 0, 0, 0, 0, 5e8));
    EXPECT_THAT(all_counts(*source), ElementsAre(70, 0, 0, 90));
  }
  for (const auto& [rows, flaw] : {std::pair("0,0,a,.5,7\n0,0,b,.5,8\n", "lines 2 and 3"),
                                   {"0,0,a,.5,7.5\n", "not a whole number"},
                                   {"0,0,a,.5,-1\n", "not a whole number"}}) {
    const std::string text = std::string("step,rank,region,time,cells\n") + rows;
    EXPECT_THAT([&] { open_csv(text, column); }, ThrowsMessage<Error>(HasSubstr(flaw)));
  }
}

TEST(Csv, ATimersUnitMayStandAnywhereInItsName) {
  for (const auto& [name, ns] : {std::pair("forward (minutes)", 30e9),
                                 {"forward (ms/step)", 5e5},
                                 {"forwardTimeMs", 5e5},
                                 {"ms_forward", 5e5}})
    EXPECT_THAT(values_of(fmt::format("step,rank,{}\n0,0,0.5\n", name)), ElementsAre(ns)) << name;
}

TEST(Csv, NoUnitIsAssumed) {
  for (const char* name :
       {"second_order", "ns_solve", "mix_h", "a (min)", "a_millis", "duration"}) {
    const std::string text = fmt::format("step,rank,{}\n0,0,0.5\n", name);
    EXPECT_THAT([&] { open_csv(text, {}); },
                ThrowsMessage<Error>(HasSubstr(fmt::format("'{}' could be in any unit", name))));
    EXPECT_THAT(values_of(text, {.time_unit = "ms"}), ElementsAre(500'000));
  }
}

TEST(Csv, FilesAsPeopleSaveThemGiveTheSameValues) {
  for (const char* text : {
           "step,rank,region,time_s\n1000,0,a,0.25\n1000,1,a,1234.5",
           "\xEF\xBB\xBF\"Step\",\"Rank\",\"Region\",\"Time "
           "(s)\"\r\n1000,0,a,.25\r\n1000,1,a,1234.5\r\n",
           "sep=;\rRun "
           "7\r\r;;;\rstep;rank;region;seconds\r1.000;0;a;0,25\r;;;\r1.000;1;a;1.234,5\r",
           "# step rank region time\niteration\tMPI "
           "rank\ttimer\ttime_ms\n1000\t0\ta\t250\n1000\t1\ta\t1 234 500\n",
           ",time_s,host,region,rank,step,\n0,2.5D-01,x,a,0.0,1000.0,\n1,\"1,234.50\",x, a "
           ",1.0,1000.0,\n",
           "step,rank,region,ns\n1000,0,a,250000000\nstep,rank,region,ns\n1000,1,a,"
           "1234500000000\n",
           "# step,rank,region,s\n1000,0,a,0.25\n#Step,Rank,Region,time_s\n1000,1,a,1234.5\n",
           "\"Fine\" mesh\nstep,rank,region,s,note\n# a, \"b\n1000,0,a,0.25,\"c\" "
           "d\n1000,1,\"a\",1234.5,\"e\nf\"",
           "step,rank,region,s\n# step,rank,region,duration\n1000,0,a,0.25\n1000,1,a,1234.5\n",
           "step|rank|region|time\n1000|0|a|250 ms\n# note\n1000|1|a|1234.5s\n",
           "step,rank,region,value,unit\n1000,0,a,250000,us\n1000,1,a,1234.5,s\n",
           "first_step,rank,region,ns,error_ns,gap\n1000,0,a,25e7,5,\n1000,1,a,12345e8,0,\n",
       }) {
    SCOPED_TRACE(text);
    const auto source = open_csv(text, {});
    EXPECT_THAT(source->regions(), ElementsAre(Region{"a"}));
    EXPECT_EQ(source->label(0), 1000);
    EXPECT_THAT(all_values(*source), ElementsAre(250'000'000, 1'234'500'000'000));
  }
}

TEST(Csv, OptionsSettleWhatTheFileLeavesOpen) {
  const char* text = "step;rank;region;time\n0;0;a;1.234\n";
  EXPECT_THAT(values_of(text, {.time_unit = "ms", .decimal_mark = "point"}),
              ElementsAre(1'234'000));
  EXPECT_THAT(values_of(text, {.time_unit = "us", .decimal_mark = "comma"}),
              ElementsAre(1'234'000));
  EXPECT_THAT(values_of("step,rank,region,s\n0,0,a,1.234\n"), ElementsAre(1'234'000'000));
}

// The source, and all that was said about it.
std::pair<std::unique_ptr<Source>, std::string> open_and_listen(std::string_view text,
                                                                ReplayOptions options = {}) {
  std::string said;
  options.tell = [&](const std::string& sentence) { said += sentence + '\n'; };
  auto source = open_csv(text, options);
  return {std::move(source), said};
}

TEST(Csv, TheUserChoosesAmongColumns) {
  const char* two = "step,rank,region,time,duration_ms\n0,0,a,1700.25,0.5\n";
  EXPECT_THAT(values_of(two, {.columns = {"time=duration_ms"}}), ElementsAre(500'000));
  EXPECT_THAT(values_of("it,task,what,Kernel [us]\n0,0,a,3\n",
                        {.columns = {"step=it", "rank=task", "region=what", "time=Kernel [us]"}}),
              ElementsAre(3'000));
  EXPECT_THAT(values_of("step,rank,region,time_min\n0,0,a,2\n", {.time_unit = "min"}),
              ElementsAre(120'000'000'000));
  EXPECT_THAT(open_and_listen("step,iter,rank,region,ns,time_max\n0,5,0,a,1,9\n").second,
              AllOf(HasSubstr("from 'step', not 'iter'"), HasSubstr("from 'ns', not 'time_max'")));
  EXPECT_THROW(open_csv(two, {.columns = {"time=absent"}}), Error);
}

TEST(Csv, CallsAreAddedUpAndHolesInTheRanksClosed) {
  const auto [source, said] =
      open_and_listen("step,rank,region,ns\n0,8,a,5\n0,4,a,1\n0,8,a,6\n0,8,a,5\n");
  EXPECT_THAT(all_values(*source), ElementsAre(1, 16));
  EXPECT_THAT(said, AllOf(HasSubstr("lines 2 and 4"), HasSubstr("rank 4 is 0, 8 is 1")));
}

TEST(Csv, HostsComeFromAColumnThatIsTheSameForEachRank) {
  const std::string rows = "step,rank,node,region,ns\n0,1,b,x,1\n0,2,a,x,1\n0,5,b,x,1\n";
  const auto source = open_csv(rows, {});
  EXPECT_THAT(source->hosts.names, ElementsAre("b", "a"));
  EXPECT_THAT(source->hosts.of_rank, ElementsAre(0, 1, 0));
  for (const char* more : {"1,1,a,x,1\n", "0,7,,x,1\n", "0,7,../a,x,1\n"}) {
    const auto [doubtful, said] = open_and_listen(rows + more);
    EXPECT_TRUE(doubtful->hosts.names.empty()) << more;
    EXPECT_THAT(said, HasSubstr("no hosts are taken"));
  }
}

TEST(Csv, ExportedWindowsAndGapsKeepTheirSteps) {
  const auto [source, said] = open_and_listen(
      "first_step,steps,rank,region,ns,gap\n10,3,0,a,10,\n13,2,,,,budget\n15,1,0,a,7,\n");
  EXPECT_THAT(all_values(*source), ElementsAre(3, 3, 4, 0, 0, 7));
  EXPECT_EQ(source->label(4), 14);
  EXPECT_TRUE(source->has_step(2) && !source->has_step(3) && !source->has_step(4));
  EXPECT_THAT(said, HasSubstr("even share"));
}

TEST(Csv, OnlyAMarkMakesARankFinish) {
  const auto steps_with = [](std::string_view cell) {
    const std::string text = fmt::format(
        "first_step,steps,rank,region,ns,finished\n0,1,0,a,1,\n0,1,1,a,1,\n1,1,0,a,1,\n1,1,1,a,0,{}"
        "\n",
        cell);
    return open_csv(text, {})->steps_of(1);
  };
  for (const char* yes : {"1", "1.0", "TRUE"}) EXPECT_EQ(steps_with(yes), 1) << yes;
  for (const char* no : {"", "0", "0.0", "NA", "nan", "False"}) EXPECT_EQ(steps_with(no), 2) << no;
  EXPECT_THAT([&] { steps_with("soon"); }, ThrowsMessage<Error>(HasSubstr("line 5: 'soon'")));
}

TEST(Csv, ExportedNamesComeBack) {
  const std::vector<Region> regions = {{"x"},   {"x "},   {" x"},    {"=1"},
                                       {"'=1"}, {"\x1b"}, {"\\x1b"}, {"\xff"}};
  std::string text = "first_step,steps,rank,region,ns\n";
  for (const Region& region : regions)
    text += fmt::format("0,1,0,\"{}\",1\n", csv_text(region.name));
  EXPECT_EQ(open_csv(text, {})->regions(), regions);
}

std::vector<std::string> names_of(const Source& source) {
  return mapped(source.regions(), [](const Region& region) { return region.name; });
}

void expect_refusals(const std::vector<std::pair<std::string, std::string>>& cases,
                     const ReplayOptions& options = {}) {
  for (const auto& [text, complaint] : cases) {
    const auto open = [&options, &file = text] { open_csv(file, options); };
    EXPECT_THAT(open, ThrowsMessage<Error>(HasSubstr(complaint))) << text;
  }
}

TEST(Csv, AColumnForEachTimerIsRead) {
  const ReplayOptions listed = {.timer_columns = {"a", "b"}};
  const ReplayOptions in_seconds = {.time_unit = "s", .timer_columns = {"a", "b"}};
  for (const auto& [text, options] : std::vector<std::pair<const char*, ReplayOptions>>{
           {"Rank,a,b,Total (s)\n    0, 1.000E-03, 2.000E-03, 3.0E-03\n1, 3.000E-03,0.0,3.0E-03\n",
            {}},
           {"Rank,4\nrank,a,b,Total T_USED (ms)\n0,1.0,2.0,3\n1,3.0,,3\n", {}},
           {"rank,a,b,all_ms\n0,1,2,3\n1,3,0,3\n", {.total = "all_ms"}},
           {"rank,a,note,b,step_ms\n0,1,,2,3\n1,3,checked,0,3\n", {}},
           {",step,host,b,rank,a\n0,7,n1,0.002,0,0.001\n1,7,n1,NA,1,0.003\n", in_seconds},
           {"# rank;a;b;step_time\n0;0,001;0,002;0,5\n# rank;a;b;step_time\n1;0,003;0;0,5\n",
            in_seconds},
           {"rank,a,b,unit\n0,1,2,ms\n1,3000,0,us\n", listed},
       }) {
    SCOPED_TRACE(text);
    const auto source = open_csv(text, options);
    const bool swapped = names_of(*source)[0] == "b";
    EXPECT_THAT(names_of(*source), ::testing::UnorderedElementsAre("a", "b"));
    EXPECT_EQ(all_values(*source),
              swapped ? (std::vector<int64_t>{2'000'000, 1'000'000, 0, 3'000'000})
                      : (std::vector<int64_t>{1'000'000, 2'000'000, 3'000'000, 0}));
  }
  EXPECT_THAT(
      values_of("step,rank,a_ms,b (us)\n0,0,1,2\n1,0,3,4\n", {.timer_columns = {"a_ms", "b (us)"}}),
      ElementsAre(1'000'000, 2'000, 3'000'000, 4'000));
  EXPECT_THAT(values_of("step,rank,time_ns\n0,0,5\n"), ElementsAre(5));
}

TEST(Csv, ColumnsThatNothingProvesToBeTimersAreNamed) {
  expect_refusals({
      {"rank,wall_s,cpu_s\n0,1.0,0.6\n", "'wall_s', 'cpu_s' hold numbers"},
      {"rank,iter_ms,data_ms\n0,500,20\n", "--total NAME"},
      {"rank,dt_s,a_s,b_s\n0,0.5,0.1,0.2\n", "--timer-columns"},
      {"rank,a,b,cells\n0,0.5,0.25,4096\n", "'a', 'b', 'cells'"},
      {"rank,a,b,all\n0,0.5,0.25,0.75\n1,0.1,0.2,0.3\n", "'a', 'b', 'all'"},
      {"rank,a,b,total_s\n0,0.5,0.25,0.75\n1,0.1,0.2,0.9\n", "'a', 'b', 'total_s'"},
      {"rank,a,b,lr,total_s\n0,0.5,0.25,0.001,0.75\n", "'a', 'b', 'lr', 'total_s'"},
      {"rank,run,a\n0,0.5,0.25\n", "'run', 'a'"},
      {"step,rank,code,time\n0,0,7,1.5\n", "--column region=NAME"},
      {"rank,what,ms\n0,halo,0.5\n0,mix,0.5\n", "--column region='what'"},
  });
  expect_refusals(
      {
          {"rank,a,b,a\n0,0.5,0.25,1\n", "two columns are called 'a'"},
          {"rank,a,b\n0,0.5 ms,0.25\n", "only some timers have a unit"},
          {"rank,a,b\n0,0.5,0.25\n1,0.5", "line 3: the row ends before the column 'b'"},
          {"rank,a,b\n0,0.5,0.25\n# rank,b,a\n1,0.5,0.25\n", "line 3: this header"},
          {"0,0.5,0.25\nrank,a,b\n1,0.5,0.25\n", "line 1: this row reads as data"},
      },
      {.timer_columns = {"a", "b"}});
  const char* text = "rank,a,cells,phase\n0,0.5,3,0.25\n";
  EXPECT_THAT(values_of(text, {.time_unit = "s", .ignored_columns = {"cells", "phase"}}),
              ElementsAre(500'000'000));
  EXPECT_THAT(values_of(text, {.time_unit = "s", .timer_columns = {"phase", "cells"}}),
              ElementsAre(3'000'000'000, 250'000'000));
  EXPECT_THROW(open_csv(text, {.time_unit = "s", .timer_columns = {"absent"}}), Error);
  ReplayOptions both = {.time_unit = "s", .timer_columns = {"a", "cells"}};
  both.count_columns = {"cells"};
  EXPECT_THROW(open_csv(text, both), Error);
}

TEST(Csv, ATotalKeepsTheTimeThatNoOtherTimerHas) {
  const char* columns = "rank,whole,data\n0,10,3\n1,10,8\n";
  const char* rows = "rank,region,time\n0,data,3\n0,whole,10\n1,whole,10\n1,data,8\n";
  for (const char* text : {columns, rows}) {
    const auto source = open_csv(text, {.time_unit = "ns", .total = "whole"});
    EXPECT_THAT(source->regions(), ElementsAre(Region{"data"}, undecided_region("whole")));
    EXPECT_THAT(all_values(*source), ElementsAre(3, 7, 8, 2));
    EXPECT_EQ(open_csv(text, {.work_regions = {"whole"}, .time_unit = "ns", .total = "whole"})
                  ->regions()[1],
              Region{"whole"});
    expect_refusals({{text, "the other timers pass"}}, {.time_unit = "ns", .total = "data"});
    expect_refusals({{text, "is named 'absent'"}}, {.time_unit = "ns", .total = "absent"});
  }
}

TEST(Csv, LongerTicksAreCutToTheLengthOfTheShortest) {
  const std::string header = "first_step,steps,rank,region,ns,gap,cut,wall_ns,finished\n";
  const std::string rows =
      "0,1,0,a,4,,clock,10,\n1,1,0,a,4,,clock,10,\n2,1,0,a,8,,clock,20,\n"
      "3,1,0,a,16,,clock,40,\n4,1,0,a,2,,clock,5,\n2,1,1,a,8,,clock,20,\n3,1,1,a,0,,clock,40,1\n";
  const auto source = open_csv(header + rows, {});
  EXPECT_THAT(all_values(*source),
              ElementsAre(4, 0, 4, 0, 4, 4, 4, 4, 4, 0, 4, 0, 4, 0, 4, 0, 2, 0));
  EXPECT_EQ(source->steps_of(1), 4);
  expect_refusals(
      {{header + "0,1,0,a,4,,steps,10,\n1,1,0,a,4,,clock,10,\n", "from step 1 with --steps"}});
}

// Four ranks in twelve steps, with two timers that vary as measured ones do, and a third column.
std::string beside_timers(std::string_view header, double (*third)(int step, int rank),
                          int steps_of_pass = 12) {
  std::string text = fmt::format("{}\n", header);
  for (int row = 0; row < 48; ++row) {
    text += fmt::format("{},{},0.1{},0.2{},{}\n", row / 4 % steps_of_pass, row % 4, row * 7 % 53,
                        row * 11 % 59, third(row / 4, row % 4));
  }
  return text;
}

double measured(int step, int rank) { return 0.5 + 0.01 * step + 0.001 * rank; }

TEST(Csv, RunningTotalsOfAnExcerptBeginAtItsSecondStep) {
  const auto values = [](int first_ns, int stride) {
    std::string text = "step,rank,region,ns\n";
    for (int row = 0; row < 10; ++row)
      text += fmt::format("{},0,a,{}\n", 1000 + stride * row, first_ns + 5 * row);
    return values_of(text, {.times = "running"});
  };
  EXPECT_THAT(values(5000, 1), ::testing::AllOf(::testing::SizeIs(9), ::testing::Each(5)));
  // A restart with a set-up, and a whole log that has only every thousandth step.
  EXPECT_EQ(values(100, 1).front(), 100);
  EXPECT_EQ(values(100, 1000).front(), 100);
}

TEST(Csv, RunningTotalsAreRefusedUntilTheUserSaysWhatTheyAre) {
  std::string text = "step,rank,region,ns\n";
  for (int step = 0; step < 10; ++step) text += fmt::format("{},0,a,{}\n", step, 5 * step + 5);
  std::string brief = "step,rank,region,ns\n";
  for (int row = 0; row < 8; ++row)
    brief += fmt::format("{0},{1},a,{2}\n{0},{1},b,{2}\n", row / 4, row % 4, row / 4 + 1);
  expect_refusals({{text, "the region 'a' in the column 'ns' only ever rises"},
                   {brief, "the region 'a' in the column 'ns' only ever rises"}});
  expect_refusals({{beside_timers("step,rank,a,b,stamp",
                                  [](int step, int rank) { return 900.5 + step + 0.01 * rank; }),
                    "the column 'stamp' only ever rises"}},
                  {.time_unit = "s", .timer_columns = {"a", "b", "stamp"}});
  EXPECT_THAT(values_of(text, {.times = "running"}), ::testing::Each(5));
  EXPECT_THAT(values_of(brief, {.times = "running"}), ::testing::Each(1));
  EXPECT_EQ(values_of(text, {.times = "own"}).back(), 50);
  text += "10,0,a,1\n";
  EXPECT_EQ(open_and_listen(text).second, "");
  EXPECT_THAT([&] { open_csv(text, {.times = "running"}); },
              ThrowsMessage<Error>(HasSubstr("line 12: the region 'a'")));
}

// Timers that all follow their rank's load. With `parts`, the first is the sum of those.
std::string noisy_timers(uint64_t seed, int rows, size_t timers, const std::vector<size_t>& parts,
                         double own_ms = 0) {
  std::mt19937_64 random(seed);
  const auto draw = [&] { return static_cast<double>(random() % 10'000) / 10'000; };
  const auto usual = mapped(indexes(timers), [&](size_t) { return 1 + 30 * draw(); });
  const double noise = seed % 2 == 0 ? 0.004 : 0.2;
  std::string text = "step,rank,region,ms\n";
  for (int row = 0; row < rows; ++row) {
    auto ms = mapped(usual, [&](double of) { return of * (1 + row % 4) * (1 + noise * draw()); });
    if (!parts.empty()) ms[0] = own_ms + sum_of(parts, [&](size_t of) { return ms[of]; });
    for (const size_t timer : indexes(timers))
      text += fmt::format("{},{},t{},{:.4f}\n", row / 8, row % 8, timer, ms[timer]);
  }
  return text;
}

TEST(Csv, ASubtotalIsNamedAndAChanceSumIsNot) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    expect_refusals(
        {{noisy_timers(seed, 8, 12, {2, 5, 6}), "'t0' in the column 'ms' may be a total"},
         {noisy_timers(seed, 160, 40, {3, 17, 18, 25, 39}),
          "sum of 't3', 't17', 't18', 't25', 't39'"}});
    for (const int rows : {4, 8, 160})
      EXPECT_NO_THROW(open_csv(noisy_timers(seed, rows, 40, {}), {})) << seed;
  }
}

TEST(Csv, ATimerThatEnclosesOthersIsNamed) {
  for (uint64_t seed = 1; seed < 40; seed += 2) {
    expect_refusals({{noisy_timers(seed, 160, 12, {2, 5, 6}, 4), "'t2', 't5', 't6';"}});
  }
}

TEST(Csv, ASteadyTimerDoesNotEncloseWorkAndItsWait) {
  std::mt19937_64 random(1);
  const auto draw = [&] { return static_cast<double>(random() % 10'000) / 10'000; };
  std::string text = "step,rank,region,ms\n";
  for (int step = 0; step < 200; ++step) {
    const double load = 1 + step / 100.0, slowest = 10 + 0.5 * draw();
    for (int rank = 0; rank < 8; ++rank) {
      const double work = 6 + 4 * draw();
      text +=
          fmt::format("{0},{1},work,{2:.4f}\n{0},{1},wait,{3:.4f}\n{0},{1},steady,{4:.4f}\n", step,
                      rank, load * work, load * (slowest - work), load * (12 + 0.1 * draw()));
    }
  }
  EXPECT_NO_THROW(open_csv(text, {}));
}

TEST(Csv, ARepeatedCountIsAddedUpOnlyIfItsNumbersOrTheUserSaySo) {
  const auto cells_of = [](const std::string& rows, const std::string& how) {
    std::vector<int64_t> line(2);
    open_csv("step,rank,region,ms,cells\n" + rows,
             {.count_columns = {"cells"}, .repeated_counts = how})
        ->read_count(0, 0, {0, 2}, line);
    return line;
  };
  const std::string blocks = "0,0,a,1,8\n0,0,b,1,8\n0,0,a,1,3\n0,0,b,1,3\n0,1,a,1,8\n0,1,b,1,\n";
  EXPECT_THAT(cells_of(blocks, ""), ElementsAre(11, 8));
  EXPECT_THAT([&] { cells_of(blocks, "once"); }, ThrowsMessage<Error>(HasSubstr("under 'cells'")));
  const std::string alike = "0,0,a,1,8\n0,0,a,1,8\n0,1,a,1,5\n";
  EXPECT_THAT([&] { cells_of(alike, ""); },
              ThrowsMessage<Error>(HasSubstr("'cells'; give --repeated-counts")));
  EXPECT_THAT(cells_of(alike, "once"), ElementsAre(8, 5));
  EXPECT_THAT(cells_of(alike, "add"), ElementsAre(16, 5));
  EXPECT_THAT([&] { cells_of(alike + "0,0,b,1,8\n", "add"); },
              ThrowsMessage<Error>(HasSubstr("their regions have different")));
}

TEST(Csv, AnExportOfVeryManyRegionsKeepsAllItsTime) {
  std::string text = "first_step,steps,rank,region,kind,ns\n";
  for (int region = 0; region < 9000; ++region) text += fmt::format("0,1,0,r{},work,5\n", region);
  const std::vector<int64_t> values = values_of(text);
  EXPECT_EQ(sum_of(values, [](int64_t ns) { return ns; }), 5 * 9000);
}

TEST(Csv, ComponentsThatEachNumberTheirRanksAreNotMerged) {
  expect_refusals({{"step,rank,Component,region,ms\n0,0,ice,solve,1\n0,0,ocean,solve,2\n",
                    "the column 'Component' varies"}});
}

TEST(Csv, RowsOfTotalsAreNotReadAsTimes) {
  const auto with_region = [](std::string_view name, int ns, int next_ns) {
    return fmt::format("rank,region,ns\n0,{0},{1}\n0,a,1\n0,b,2\n1,{0},{2}\n1,a,5\n1,b,4\n", name,
                       ns, next_ns);
  };
  const auto [source, said] = open_and_listen(with_region("Total", 3, 9));
  EXPECT_THAT(names_of(*source), ElementsAre("a", "b"));
  EXPECT_THAT(all_values(*source), ElementsAre(1, 2, 5, 4));
  EXPECT_THAT(said, HasSubstr("leaving out 'Total'"));
  EXPECT_THAT(values_of(with_region("Total", 3, 10)), ElementsAre(0, 1, 2, 1, 5, 4));
  const std::vector<std::pair<std::string, std::string>> doubtful = {
      {with_region("all", 3, 9), "line 2: the region 'all' in the column 'ns' may be a total"},
      {with_region("step_time", 4, 10), "'step_time'"},
      {with_region("step", 4, 10), "the region 'step' in the column 'ns' may be a total"},
      {with_region("total_energy", 1, 1), "'total_energy'"},
      {with_region("total_energy", 30, 30), "'total_energy'"},
      {"step,rank,ns\n0,0,4\n0,1,2\n1,0,1\n1,1,7\n-1,0,5\n-1,1,9\n", "line 6: step -1 may be"},
      {"rank,region,ns\n0,a,4\n0,b,2\n1,a,1\n1,b,7\n2,a,5\n2,b,9\n", "line 6: rank 2 may be"}};
  expect_refusals(doubtful);
  EXPECT_EQ(values_of(with_region("step_time", 30, 30)).size(), 6);
  EXPECT_EQ(values_of(with_region("step", 2, 2)).size(), 6);
  for (const auto& of : doubtful) EXPECT_EQ(values_of(of.first, {.no_totals = true}).size(), 6);
}

TEST(Csv, OnlyACounterIsProposedAsTheStepOrEpoch) {
  expect_refusals(
      {
          {beside_timers("step,rank,a,b,c", measured, 6), "add a column 'epoch'"},
          {beside_timers("batch,rank,a,b,c", measured), "--column step='batch'"},
          {"rank,a,b\n0,11,21\n1,12,22\n0,13,23\n1,14,24\n", "add a column 'step'"},
      },
      {.time_unit = "s", .timer_columns = {"a", "b"}});
}

TEST(Csv, TotalsAreOneStep) {
  const auto [source, said] = open_and_listen("rank,region,ns\n0,a,1\n1,a,2\n");
  EXPECT_THAT(all_values(*source), ElementsAre(1, 2));
  EXPECT_THAT(said, HasSubstr("one step"));
  const char* text = "it,rank,region,ns\n0,0,a,1\n1,0,a,2\n";
  expect_refusals({{text, "--column step='it'"}});
  EXPECT_THAT(values_of(text, {.columns = {"step="}}), ElementsAre(3));
}

// Two passes of four steps, whose times are 1 to 8. `first` is the cell of the first pass.
std::string two_passes(std::string_view column, std::string_view first, std::string_view second) {
  std::string text = fmt::format("clock,{},step,rank,region,ns\n", column);
  for (int row = 0; row < 8; ++row)
    text += fmt::format("{},{},{},0,a,{}\n", row, row < 4 ? first : second, row % 4, row + 1);
  return text;
}

TEST(Csv, StepsCountOnThroughEpochs) {
  const auto [source, said] = open_and_listen(two_passes("Epoch", "9", "10"));
  EXPECT_THAT(all_values(*source), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
  EXPECT_EQ(source->label(7), 7);
  EXPECT_THAT(said, HasSubstr("'Epoch'"));
  EXPECT_THAT(values_of(two_passes("epoch", "10", "9")), ElementsAre(5, 6, 7, 8, 1, 2, 3, 4));
  EXPECT_EQ(open_csv("epoch,step,rank,region,ns\n0.5,10,0,a,1\n1.0,20,0,a,1\n", {})->label(1), 20);
  EXPECT_THAT(values_of("epoch,step,rank,region,ns\n1700000000,0,0,a,1\n1700000001,0,1,a,2\n"),
              ElementsAre(1, 2));
}

TEST(Csv, StepsThatStartAgainAreNotAddedUpUnasked) {
  const std::string text = two_passes("shot", "b", "a");
  expect_refusals({{text, "--column epoch='shot'"},
                   {"step,rank,region,ns\n0,0,a,1\n1,0,a,1\n2,0,a,1\n3,0,a,1\n2,0,a,1\n",
                    "the column 'step' starts again"}});
  EXPECT_THAT(values_of(text, {.columns = {"epoch=shot"}}), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
  EXPECT_THAT(values_of(text, {.columns = {"epoch="}}), ElementsAre(6, 8, 10, 12));
  EXPECT_THAT(values_of("step,rank,region,ns\n1,0,a,1\n0,0,a,2\n1,0,a,3\n0,0,a,4\n"),
              ElementsAre(6, 4));
}

TEST(Csv, MpiCallsAreWaitsUnlessSomeoneSaysOtherwise) {
  const char* text =
      "rank,region,kind,ns\n0,MPI_Wait,,1\n0,MPI_Pack,work,1\n0,mpi_send,,1\n0,impi,,1\n";
  const auto kinds = [&](const ReplayOptions& options) {
    return mapped(open_csv(text, options)->regions(),
                  [](const Region& of) { return of.kind == RegionKind::kWait; });
  };
  EXPECT_THAT(kinds({}), ElementsAre(true, false, true, false));
  EXPECT_THAT(kinds({.wait_regions = {"impi"}, .work_regions = {"mpi_send"}}),
              ElementsAre(true, false, false, true));
  EXPECT_THROW(kinds({.wait_regions = {"impi"}, .work_regions = {"3"}}), Error);
}

TEST(Csv, ANoBreakSpaceIsASpace) {
  const auto source = open_csv(
      "step,rank,region,ns\n0,0,sea "
      "ice,1\n0,1,sea\u00a0ice,2\n0,\u00a02,sea\u202fice\u00a0,3\u00a0\n",
      {});
  EXPECT_THAT(names_of(*source), ElementsAre("sea ice"));
  EXPECT_THAT(all_values(*source), ElementsAre(1, 2, 3));
}

TEST(Csv, FlawsAndAmbiguitiesAreNamed) {
  const std::string header = "step,rank,region,time\n";
  expect_refusals({
      {header, "no rows"},
      {header + "#DIV/0!,0,a,0.5\n", "line 2: the step"},
      {header + "0,0,a,0.5\n0,1,a,-0.5\n", "line 3: the time '-0.5' is negative"},
      {header + "0,0,a,NaN\n", "line 2: the time 'NaN' is not a number"},
      {header + "0,0,a,0.5\n0,1,a", "line 3: the time is missing"},
      {header + "0,0,a,0,5\n", "line 2: the row has 5 cells"},
      {header + "0,0,\"a,0.5\n0,1,a,0.5\n", "line 2: a quote is never closed"},
      {"step,rank,region,s,note\n0,0,a,1,\"b\n0,1,\"a\",1,\n", "line 2: a quote is never closed"},
      {header + "0,0.5,a,0.5\n", "line 2: the rank '0.5' is not a whole number"},
      {"step,rank,thread,region,s\n0,0,0,a,1\n0,0,1,a,1\n", "the column 'thread' varies"},
      {"step,rank,region,time,duration_ms\n", "both 'time' and 'duration_ms'"},
      {"step,rank,region,time_min,time_max,time_avg\n", "--column time=NAME"},
      {"step,rank,region,Time (min)\n0,0,a,1.5\n", "a minimum or minutes"},
      {"first_step,steps,rank,region,ns\n0,4,0,a,1\n2,1,0,a,1\n", "inside the window"},
      {"first_step,steps,rank,region,ns\n0,4,0,a,1\n0,2,1,a,1\n", "another length"},
      {header + "0,0,a,12\n", "any unit"},
      {header + "0,0,a,1200.0\n", "any unit"},
      {header + "0,0,a,1.5\n", "any unit"},
      {"# step,rank,region,s\n0,0,a,1\n# step,rank,region,ms\n", "line 3: this header"},
      {"# step,rank,region,s\n0,0,a,1\n# rank,step,region,s\n", "line 3: this header"},
      {"region,step,rank,s\na,0,0,1\n# a,0,1,1\n", "line 3: '# a' could be a region"},
      {"host,step,rank,region,s\nn1,0,0,a,1\n#n1,0,1,a,1\n", "line 3: a row that begins"},
      {header + "0,0,a,12 ms\n0,1,a,0.5\n", "line 3 has none"},
      {header + "0,0,a,200000.5 s\n", "39 hours"},
      {header + "0,0,caf\xe9,0.5\n", "not UTF-8"},
      {header + "0,0,a,\"1,234\"\n", "--decimal-mark"},
      {"step;rank;region;time\n0;0;a;0,5\n0;1;a;0.5\n", "line 3"},
      {"step,rank,region,time_ms,time_s\n", "both 'time_ms' and 'time_s'"},
      {"0,0,a,0.5\n", "no row names the columns"},
      {std::string("\xff\xfes\0t\0", 6), "UTF-8"},
  });
}

}  // namespace
}  // namespace laggard::importer
