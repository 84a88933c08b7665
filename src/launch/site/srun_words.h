// Finds srun's own --export among its words, and never the program's. That depends on which options
// take the word after them, which each release of Slurm and each plug-in changes, so srun is asked.
// See journal/launchers-words.md. It needs only the C library, since the MPI library uses it too.
#pragma once

#include <algorithm>
#include <cstring>
#include <string_view>

namespace laggard::launch {

// Asks the srun `program` about `option`, such as -ln or --nodes, by running it with no command.
// False unless it says that the option lacks a value.
bool srun_wants_value(const char* program, const char* option);

// Of --export, or of any beginning of that name, which srun takes too.
inline bool is_export_option(const char* word) {
  constexpr std::string_view kExport = "--export";
  const std::string_view name(word, std::strcspn(word, "="));
  return name.size() >= sizeof "--exp" - 1 && kExport.starts_with(name);
}

// Goes through srun's words, and asks it no more than the words in question need.
class SrunWords {
 public:
  SrunWords(const char* program, const char* const* words) : program_(program), words_(words) {}

  // Whether that word is srun's, and no program's. `index` must not fall from call to call.
  bool is_sruns(int index) {
    for (; next_ <= index; ++next_) role_ = role_of_next();
    return role_ != Role::kProgram;
  }

 private:
  enum class Role : char { kOption, kOtherOfSrun, kProgram };

  Role role_of_next() const {
    const std::string_view word = words_[next_];
    // The next component of a heterogeneous step has options again.
    if (word == ":") return Role::kOtherOfSrun;
    if (role_ == Role::kProgram || word == "--") return Role::kProgram;
    if (word.starts_with("--") && word.find('=') != word.npos) return Role::kOtherOfSrun;
    if (word.starts_with('-')) return Role::kOption;
    const char* const before = words_[next_ - 1];
    const bool is_value =
        role_ == Role::kOption && (is_export_option(before) || srun_wants_value(program_, before));
    return is_value ? Role::kOtherOfSrun : Role::kProgram;
  }

  const char* program_;
  const char* const* words_;
  int next_ = 1;
  Role role_ = Role::kOtherOfSrun;  // Of the word before `next_`.
};

// Calls `take(index, list)` for each of srun's --export, with the word in which its list begins.
// srun is asked only on the way to a list that `matters(list)`.
void for_each_export(const char* program, int count, const char* const* words, const auto& matters,
                     const auto& take) {
  SrunWords srun(program, words);
  for (int index = 1; index < count; ++index) {
    if (!is_export_option(words[index])) continue;
    const char* const sign = std::strchr(words[index], '=');
    const int place = sign != nullptr ? index : index + 1;
    if (place == count) return;
    const char* const list = sign != nullptr ? sign + 1 : words[place];
    if (matters(list) && srun.is_sruns(index)) take(place, list);
  }
}

}  // namespace laggard::launch
