// A batch system that has taken a node from the job has ended the job's processes there, or counts
// them as ended. So while hosts are missed, this asks which nodes the job has lost. Only Slurm is
// asked. Main thread only.
#pragma once

#include <optional>

#include "launch/process/question.h"
#include "launch/protocol/coordinator.h"

namespace laggard::launch {

class NodeWatch {
 public:
  // It never waits for the answer.
  void tend(Coordinator& coordinator, net::Time now);

 private:
  std::optional<Question> question_;
  net::Time next_question_at_ = net::kAtOnce;
};

}  // namespace laggard::launch
