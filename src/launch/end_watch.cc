#include "launch/end_watch.h"

#include "launch/process/console.h"
#include "launch/site/site.h"
#include "launch/site/slurm.h"
#include "model/error.h"

namespace laggard::launch {

void EndWatch::tend(Coordinator& coordinator) {
  if (question_ && question_->is_over()) {
    if (const std::string state = question_->answer(); !state.empty())
      coordinator.on_word_of_job(slurm_state_is_ending(state));
    question_.reset();
  }
  if (question_ || !coordinator.take_warning()) return;
  if (!in_slurm_job()) return coordinator.on_word_of_job(false);
  try {
    question_.emplace(slurm_question_of_state(),
                      duration_cast<std::chrono::seconds>(kGraceAfterSigterm));
  } catch (const Error& error) {
    say("{}", error.what());
  }
}

}  // namespace laggard::launch
