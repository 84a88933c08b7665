// A batch system may signal the tasks of a job's steps alone, and the coordinator is none. So when
// hosts have had SIGTERM, this asks whether that is the job's end or only a warning. Only Slurm is
// asked. Main thread only.
#pragma once

#include <optional>

#include "launch/process/question.h"
#include "launch/protocol/coordinator.h"

namespace laggard::launch {

class EndWatch {
 public:
  // It never waits for the answer.
  void tend(Coordinator& coordinator);

 private:
  std::optional<Question> question_;
};

}  // namespace laggard::launch
