#include "import/csv_source.h"

#include <gmock/gmock.h>

#include "model/error.h"

namespace laggard::importer {
namespace {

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

TEST(Csv, FilesAsPeopleSaveThemGiveTheSameValues) {
  for (const char* text : {
           "step,rank,region,time\n1000,0,a,0.25\n1000,1,a,1234.5",
           "\xEF\xBB\xBF\"Step\",\"Rank\",\"Region\",\"Time "
           "(s)\"\r\n1000,0,a,.25\r\n1000,1,a,1234.5\r\n",
           "sep=;\rRun 7\r\r;;;\rstep;rank;region;time\r1.000;0;a;0,25\r;;;\r1.000;1;a;1.234,5\r",
           "# step rank region time\niteration\tMPI "
           "rank\ttimer\ttime_ms\n1000\t0\ta\t250\n1000\t1\ta\t1 234 500\n",
           ",time,host,region,rank,step,\n0,2.5D-01,x,a,0.0,1000.0,\n1,\"1,234.50\",x, a "
           ",1.0,1000.0,\n",
           "step,rank,region,time\n1000,0,a,250000000\nstep,rank,region,time\n1000,1,a,"
           "1234500000000\n",
           "step|rank|region|time\n1000|0|a|250 ms\n# note\n1000|1|a|1234.5s\n",
           "step,rank,region,value,unit\n1000,0,a,250000,us\n1000,1,a,1234.5,s\n",
           "first_step,rank,region,ns,error_ns,gap\n7,,,,,budget\n1000,0,a,25e7,5,\n1000,1,a,"
           "12345e8,0,\n",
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
  EXPECT_THAT(values_of(text, {{}, {}, "ms", "point"}), ElementsAre(1'234'000));
  EXPECT_THAT(values_of(text, {{}, {}, "us", "comma"}), ElementsAre(1'234'000));
  EXPECT_THAT(values_of("step,rank,region,time\n0,0,a,1.234\n"), ElementsAre(1'234'000'000));
}

TEST(Csv, FlawsAndAmbiguitiesAreNamed) {
  const std::string header = "step,rank,region,time\n";
  for (const auto& [text, complaint] : std::vector<std::pair<std::string, std::string>>{
           {header, "no rows"},
           {header + "#DIV/0!,0,a,0.5\n", "line 2: the step"},
           {header + "0,0,a,0.5\n0,1,a,-0.5\n", "line 3: the time '-0.5' is negative"},
           {header + "0,0,a,NaN\n", "line 2: the time 'NaN' is not a number"},
           {header + "0,0,a,0.5\n0,1,a", "line 3: the time is missing"},
           {header + "0,0,a,0,5\n", "line 2: the row has 5 cells"},
           {header + "0,0,\"a,0.5\n0,1,a,0.5\n", "line 2: a quote is never closed"},
           {header + "0,0.5,a,0.5\n", "line 2: the rank '0.5' is not a whole number"},
           {header + "0,0,a,0.5\n1,0,a,1\n0,0,a,0.5\n", "lines 2 and 4 both"},
           {header + "0,1,a,0.5\n", "rank 0 has no rows"},
           {header + "0,0,a,12\n", "any unit"},
           {header + "0,0,a,1200.0\n", "any unit"},
           {header + "0,0,a,12 ms\n0,1,a,0.5\n", "line 3 has none"},
           {header + "0,0,a,200000.5\n", "39 hours"},
           {header + "0,0,caf\xe9,0.5\n", "not UTF-8"},
           {header + "0,0,a,\"1,234\"\n", "--decimal-mark"},
           {"step;rank;region;time\n0;0;a;0,5\n0;1;a;0.5\n", "line 3"},
           {"step,rank,time\n0,0,1\n", "no column is named region"},
           {"step,rank,region,time_ms,time_s\n", "both 'time_ms' and 'time_s'"},
           {"0,0,a,0.5\n", "no row names the columns"},
           {std::string("\xff\xfes\0t\0", 6), "UTF-8"},
       }) {
    EXPECT_THAT([&file = text] { open_csv(file, {}); }, ThrowsMessage<Error>(HasSubstr(complaint)))
        << text;
  }
}

}  // namespace
}  // namespace laggard::importer
