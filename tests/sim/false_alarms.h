// A store that believes, wrongly, that two disks were lost.
#pragma once

#include "sim/deployment.h"

namespace laggard::sim {

// Until then, no store hears from another of a loss or a fork.
void keep_losses_quiet(World& world, Time until);

// At some moment of the storm, one store restarts with that belief about every run. The next votes
// then look like a fork, which some stores hear of later than others. They keep restarting on their
// sound disks, and none may set its log aside.
void start_false_alarm(Deployment& deployment);

}  // namespace laggard::sim
