#include "paths/function_name.h"

#include <algorithm>
#include <boost/core/demangle.hpp>
#include <cctype>
#include <vector>

namespace laggard::paths {
namespace {

constexpr std::string_view kOperator = "operator";
constexpr std::string_view kSignsWithAngles[] = {"<=>", "<<", ">>", "->", "<", ">", ""};

// A symbol that ends with its name is that of a variable. So the shortest start that can be read
// lacks the types of the arguments and the result, which may hold any expression.
std::string demangled_name(std::string symbol) {
  while (symbol.starts_with("_ZZ")) symbol.erase(2, 1);  // Its function's name comes first.
  const bool is_nested = symbol.starts_with("_ZN");
  for (size_t last = 2; last < symbol.size(); ++last) {
    if (is_nested && symbol[last] != 'E') continue;
    const boost::core::scoped_demangled_name name(symbol.substr(0, last + 1).c_str());
    if (name.get() == nullptr) continue;
    std::string_view text = name.get();
    for (const std::string_view qualifier : {" &&", " &", " restrict", " volatile", " const"})
      text.remove_suffix(text.ends_with(qualifier) ? qualifier.size() : 0);
    return std::string(text);
  }
  return {};
}

bool starts_with_operator(std::string_view text) {
  const auto is_in_word = [](unsigned char letter) {
    return std::isalnum(letter) || letter == '_';
  };
  return text.starts_with(kOperator) && text.size() > kOperator.size() &&
         !is_in_word(text[kOperator.size()]);
}

// The parts between "::", without what is in brackets, or words such as "thunk to" before them.
std::vector<std::string> scopes_of(std::string_view text) {
  constexpr std::string_view kAnonymous = "(anonymous namespace)::";
  std::vector<std::string> scopes(1);
  std::string open;  // The brackets that have not been closed.
  for (size_t i = 0; i < text.size(); ++i) {
    const std::string_view rest = text.substr(i);
    if (rest.starts_with(kAnonymous)) {
      i += kAnonymous.size() - 1;
    } else if (!open.empty() && starts_with_operator(rest)) {
      const std::string_view sign = rest.substr(kOperator.size());
      const auto is_there = [&](std::string_view known) { return sign.starts_with(known); };
      i += kOperator.size() - 1 + std::ranges::find_if(kSignsWithAngles, is_there)->size();
    } else if (rest[0] == '[' || (rest[0] == '(' && !open.empty())) {
      open += rest[0] == '[' ? ']' : ')';
    } else if (rest[0] == '<' && (open.empty() || (open.back() == '>' && text[i - 1] != ')'))) {
      open += '>';
    } else if (!open.empty()) {
      if (rest[0] == open.back()) open.pop_back();
    } else if (rest[0] == '(') {
      break;
    } else if (scopes.back().empty() && starts_with_operator(rest)) {
      const std::string_view name = rest.substr(0, rest.find('(', kOperator.size() + 1));
      const size_t shortest = name.find_first_not_of('<', kOperator.size());
      scopes.back() = name.substr(0, std::min(name.find('<', shortest), name.find(" <")));
      break;
    } else if (rest[0] == ' ') {
      scopes.assign(1, "");
    } else if (rest.starts_with("::")) {
      scopes.emplace_back();
      ++i;
    } else {
      scopes.back() += rest[0];
    }
  }
  return scopes;
}

// Such as those of "step.constprop.0", "step._omp_fn.1" and "step@@VERSION".
std::string_view without_ending(std::string_view symbol) {
  return symbol.substr(0, symbol.find_first_of(".@", 1));
}

}  // namespace

bool is_part_of_function(std::string_view symbol) {
  return symbol.starts_with("_ZZ") || without_ending(symbol).size() < symbol.size();
}

bool is_nameless(std::string_view symbol) { return symbol.starts_with(".omp"); }

bool is_outlined(std::string_view symbol) { return symbol.find(".omp") != symbol.npos; }

std::string function_name(std::string_view symbol) {
  // gfortran's, as in "__ocean_MOD_step" or, in a submodule, "__ocean.impl_MOD_step".
  constexpr std::string_view kModuleMark = "_MOD_";
  if (const size_t mark = symbol.find(kModuleMark);
      symbol.starts_with("__") && mark != symbol.npos) {
    return std::string(without_ending(symbol.substr(2, mark - 2))) +
           "::" + std::string(without_ending(symbol.substr(mark + kModuleMark.size())));
  }
  std::string plain(without_ending(symbol));
  if (!plain.starts_with("_Z")) return plain;
  const std::vector<std::string> scopes = scopes_of(demangled_name(plain));
  if (scopes.back().empty()) return plain;
  return scopes.size() == 1 ? scopes.back() : scopes.end()[-2] + "::" + scopes.back();
}

}  // namespace laggard::paths
