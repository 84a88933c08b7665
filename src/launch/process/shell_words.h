// Commands as lists of words. Pure functions.
#pragma once

#include <string>
#include <vector>

namespace laggard::launch {

using Arguments = std::vector<std::string>;

Arguments join(Arguments first, const Arguments& second);

// The parts between the separators, but for empty ones.
Arguments split_at(const std::string& text, char separator);

// A word that stays as it is whether or not a shell reads it, with %20 for a space, and its text.
std::string without_quotes(const std::string& text);
std::string from_word_without_quotes(const std::string& word);

// Quoted so that a user can paste it into a shell.
std::string shell_line(const Arguments& words);

}  // namespace laggard::launch
