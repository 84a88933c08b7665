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

}  // namespace

std::string function_name(std::string_view symbol) {
  // Such as "step.constprop.0", "step._omp_fn.1" and "step@@VERSION".
  std::string plain(symbol.substr(0, symbol.find_first_of(".@", 1)));
  constexpr std::string_view kModuleMark = "_MOD_";  // gfortran's
  if (const size_t mark = plain.find(kModuleMark); plain.starts_with("__") && mark != plain.npos) {
    return plain.substr(2, mark - 2) + "::" + plain.substr(mark + kModuleMark.size());
  }
  if (!plain.starts_with("_Z")) return plain;
  const std::vector<std::string> scopes = scopes_of(boost::core::demangle(plain.c_str()));
  if (scopes.back().empty()) return plain;
  return scopes.size() == 1 ? scopes.back() : scopes.end()[-2] + "::" + scopes.back();
}

}  // namespace laggard::paths
