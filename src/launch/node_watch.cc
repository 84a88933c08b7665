#include "launch/node_watch.h"

#include <iterator>
#include <set>
#include <sstream>

#include "launch/process/console.h"
#include "launch/site/site.h"
#include "launch/site/slurm.h"
#include "model/error.h"
#include "tree/wire/gone.h"

namespace laggard::launch {
namespace {

// Slurm's controller serves all jobs, and by default misses a node only after five minutes.
constexpr std::chrono::seconds kBetweenQuestions(10);

}  // namespace

void NodeWatch::tend(Coordinator& coordinator, net::Time now) {
  if (question_ && question_->is_over()) {
    std::istringstream answer(question_->answer());
    const std::set<std::string> lost(std::istream_iterator<std::string>(answer), {});
    for (const std::string& host : coordinator.hosts_with_unsaved_rows()) {
      if (lost.contains(host) || lost.contains(host.substr(0, host.find('.'))))
        coordinator.on_word_of_host(tree::word_of_gone(host, {}, /*ago=*/net::Time::zero()));
    }
    question_.reset();
  }
  if (question_ || now < next_question_at_ || !coordinator.misses_ranks() || !in_slurm_job())
    return;
  next_question_at_ = now + kBetweenQuestions;
  try {
    question_.emplace(slurm_question_of_lost_nodes(), kBetweenQuestions);
  } catch (const Error& error) {
    say("{}", error.what());
  }
}

}  // namespace laggard::launch
