#include "launch/process/question.h"

#include "model/error.h"

namespace laggard::launch {

Question::Question(const Arguments& command, std::chrono::seconds patience)
    : process_(Process::fork_detached(
          [limited = join({"timeout", "-s", "KILL", std::to_string(patience.count())}, command)] {
            execute(limited[0], limited);
          },
          -1, output_.path())) {}

std::string output_of(const Arguments& command, std::chrono::seconds patience) {
  try {
    return Question(command, patience).answer();
  } catch (const Error&) {
    return {};
  }
}

}  // namespace laggard::launch
