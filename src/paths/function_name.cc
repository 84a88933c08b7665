#include "paths/function_name.h"

#include <algorithm>
#include <boost/core/demangle.hpp>
#include <vector>

namespace laggard::paths {
namespace {

// The parts between "::", up to the argument list, without what is in brackets or a return type.
std::vector<std::string> scopes_of(std::string_view text) {
  constexpr std::string_view kAnonymous = "(anonymous namespace)::";
  constexpr std::string_view kOperator = "operator";
  std::vector<std::string> scopes(1);
  int depth = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    const std::string_view rest = text.substr(i);
    if (rest.starts_with(kAnonymous)) {
      i += kAnonymous.size() - 1;
    } else if (rest[0] == '<' || rest[0] == '[' || (rest[0] == '(' && depth > 0)) {
      ++depth;
    } else if (depth > 0) {
      depth -= rest[0] == '>' || rest[0] == ']' || rest[0] == ')';
    } else if (rest[0] == '(') {
      break;
    } else if (scopes.back().empty() && rest.starts_with(kOperator)) {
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
  const std::vector<std::string> scopes = scopes_of(boost::core::demangle(plain.c_str()));
  if (scopes.back().empty()) return plain;
  return scopes.size() == 1 ? scopes.back() : scopes.end()[-2] + "::" + scopes.back();
}

}  // namespace laggard::paths
