// Has a question answered by a process of its own, the analyst, so that a crash or a lack of memory
// there ends no server and no user's program. It sees just the records that the asker's trace has
// taken in, and reads their bodies through the asker's source. Callable from any thread.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "query/selection.h"

namespace laggard::query {

struct Subject {
  const Trace& trace;
  Selection selection;
  std::string name = {};
};

// Runs `program`, which gets `words` for its name and arguments, and must call serve_as_analyst().
// Throws Error with the text of an exception there, and if it ends without an answer.
std::string ask_analyst(const std::string& program, std::vector<std::string> words,
                        std::string_view question, std::span<const Subject> subjects);

// Answers the one question that comes on standard input.
void serve_as_analyst(
    const std::function<std::string(std::string_view question, std::span<const Subject>)>& answer);

}  // namespace laggard::query
