// Under one name, the order of a rank's processes tells which launch each is of. But without MPI, a
// rank whose process fails before it records goes on alone, and is then a turn ahead of the others.
// At first it looks like a rank with arguments of its own. The next turn's commands hint at it.
// Pure functions.
#pragma once

#include "launch/launch.pb.h"

namespace laggard::launch {

using Commands = google::protobuf::RepeatedPtrField<wire::Command>;

void add_command(Commands& commands, const wire::Command& more);
void add_commands(Commands& commands, const Commands& more);

// Most ranks had one command, and some another.
bool has_odd_ranks(const Commands& turn);

enum class Lead {
  kNone,
  kOthersFollowed,  // The usual ranks have gone on to the odd ranks' command,
  kShown,           // and the odd ranks to a further one.
};
Lead lead_of_odd_ranks(const Commands& turn, const Commands& next);

}  // namespace laggard::launch
