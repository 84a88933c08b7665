// The coordinator's notes on its launches. They lie in a file in memory that outlasts it, so that a
// successor can take over and `laggard run` can say how to complete a trace. One thread.
#pragma once

#include <filesystem>
#include <vector>

#include "launch/launch.pb.h"
#include "recorder/library/descriptor.h"

namespace laggard::launch {

class LaunchNotes {
 public:
  // Throws Error if `file` cannot be opened.
  explicit LaunchNotes(const std::filesystem::path& file);

  // Of each launch, in order.
  std::vector<wire::LaunchNote> latest() const;
  // Empty until a coordinator has added it.
  wire::Job job() const;

  // The rest is for a coordinator. This waits until no other is alive, and returns false if one of
  // them has finished.
  bool take_over();
  // Warns the user if it fails.
  void add(const wire::LaunchNote& note);
  void finish() { add({}); }

 private:
  struct Contents;

  Contents read() const;
  void drop_torn_note();

  const Descriptor file_;
};

}  // namespace laggard::launch
