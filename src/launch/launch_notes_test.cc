#include "launch/launch_notes.h"

#include <gtest/gtest.h>

#include "launch/process/memory_file.h"

namespace laggard::launch {
namespace {

wire::LaunchNote note_of(uint32_t number) {
  wire::LaunchNote note;
  note.set_number(number);
  note.mutable_set()->set_name("tide");
  note.mutable_set()->set_ranks(4);
  return note;
}

TEST(LaunchNotes, ADeathInTheMiddleOfANoteCostsOnlyThatNote) {
  for (size_t lost_bytes = 1; lost_bytes <= note_of(2).ByteSizeLong(); ++lost_bytes) {
    const MemoryFile file;
    for (const uint32_t number : {1, 2}) LaunchNotes(file.path()).add(note_of(number));
    std::filesystem::resize_file(file.path(), file.read_from(0).size() - lost_bytes);

    LaunchNotes successor(file.path());
    ASSERT_TRUE(successor.take_over());
    successor.add(note_of(3));
    const std::vector<wire::LaunchNote> notes = successor.latest();
    ASSERT_EQ(notes.size(), 2U);
    EXPECT_EQ(notes[1].SerializeAsString(), note_of(3).SerializeAsString());
  }
}

TEST(LaunchNotes, NobodyTakesOverFromACoordinatorThatFinished) {
  const MemoryFile file;
  LaunchNotes(file.path()).finish();
  EXPECT_FALSE(LaunchNotes(file.path()).take_over());
  EXPECT_TRUE(LaunchNotes(file.path()).latest().empty());
}

}  // namespace
}  // namespace laggard::launch
