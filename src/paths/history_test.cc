#include "paths/history.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "paths/note.h"

namespace laggard::paths {
namespace {

using Kind = Naming::Earlier::Kind;

class HistoryTest : public testing::Test {
 protected:
  ~HistoryTest() override { std::filesystem::remove(note_); }

  static SharedSplit all_to(const char* name, Names& names) {
    Name& known = *names.intern({{name}});
    names.offer(known, 1);
    return std::make_shared<Split>(1, Share{names.id_of(known), 1});
  }

  const std::filesystem::path note_ = testing::TempDir() + "history" + std::to_string(getpid());
};

TEST_F(HistoryTest, ALaterAgentKeepsTheNamesOfTheTimeBeforeIt) {
  Names names;
  History history(note_, names);
  history.settle({0, 100, 200, Kind::kSpell, all_to("relax", names)});
  history.settle({0, 200, 300, Kind::kSpell, all_to("regrid", names)});
  history.forget_before(250);
  Naming naming{.regions = nullptr, .earlier = history.with({})};
  const SharedSplit present = all_to("smooth", names);
  names.describe(naming);
  history.save(naming, {.looked_ns = 1'000'000'000, .meters = {{50, 5, 10, present}}}, false);

  Names later_names;
  later_names.inherit(*naming.regions);
  History later(note_, later_names);
  later.settle({0, 150, 900, Kind::kVisit, all_to("main", later_names)});
  std::vector<std::pair<int64_t, std::string>> ends;
  for (const auto all = later.with({}); const Naming::Earlier& spell : *all)
    ends.emplace_back(spell.end_ns, later_names.with_id(spell.split->front().name).region.name);
  EXPECT_EQ(ends, (decltype(ends){{300, "regrid"}, {1'000'000'000, "smooth"}}));
  EXPECT_EQ(later.inherited().meters.at(0).visits, 5);
}

TEST_F(HistoryTest, ALaterAgentKeepsTheUndecidedPartsOfAVisit) {
  using Part = Naming::Earlier::Part;
  Names names;
  Name& pauses = *names.intern({undecided("pauses")});
  names.offer(pauses, 1);
  History history(note_, names);
  Naming::Earlier visit{0, 10, 90, Kind::kVisit,
                        std::make_shared<Split>(1, Share{names.id_of(pauses), 1})};
  visit.parts = std::make_shared<std::vector<Part>>(std::vector<Part>{{10, 20}, {70, 90}});
  Naming naming{.regions = nullptr, .earlier = history.with({visit})};
  names.describe(naming);
  history.save(naming, {.looked_ns = 1'000'000'000}, false);

  Names later_names;
  later_names.inherit(*naming.regions);
  const Naming::Earlier kept = History(note_, later_names).with({})->at(0);
  EXPECT_TRUE(later_names.with_id(kept.split->front().name).region.is_undecided());
  ASSERT_NE(kept.parts, nullptr);
  EXPECT_EQ(kept.parts->at(1).begin_ns, 70);
}

TEST_F(HistoryTest, ADamagedNoteIsNone) {
  write_note(note_, "damaged");
  Names names;
  EXPECT_TRUE(History(note_, names).with({})->empty());
}

}  // namespace
}  // namespace laggard::paths
