// A store that believes, wrongly, that two disks were lost.
#pragma once

#include "sim/deployment.h"

namespace laggard::sim {

// At some moment of the storm, one store restarts with that belief about every run. The next votes
// then look like a fork, which some stores hear of later than others. They keep restarting on their
// sound disks, which must cost no record.
void start_false_alarm(Deployment& deployment);

}  // namespace laggard::sim
