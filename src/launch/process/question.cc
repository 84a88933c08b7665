#include "launch/process/question.h"

#include <csignal>
#include <thread>

#include "model/error.h"

namespace laggard::launch {

Question::Question(const Arguments& command, std::chrono::seconds patience)
    : process_(Process::fork_detached(
          [limited = join({"timeout", "-s", "KILL", std::to_string(patience.count())}, command)] {
            execute(limited[0], limited);
          },
          -1, output_.path())) {}

Question::~Question() {
  if (!is_over()) killpg(process_.id(), SIGKILL);
}

std::string output_of(const Arguments& command, std::chrono::seconds patience) {
  return output_if_needed(command, {}, patience, [] { return false; }).value_or("");
}

std::optional<std::string> output_if_needed(const Arguments& command, std::chrono::seconds first,
                                            std::chrono::seconds patience,
                                            const std::function<bool()>& can_do_without) {
  using Clock = std::chrono::steady_clock;
  try {
    Question question(command, patience);
    for (const auto until = Clock::now() + first; !question.is_over() && Clock::now() < until;)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    if (!question.is_over() && can_do_without()) return std::nullopt;
    return question.answer();
  } catch (const Error&) {
    return "";
  }
}

}  // namespace laggard::launch
