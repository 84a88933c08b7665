#include "paths/symbols.h"

#include <elfutils/libdwfl.h>

#include <algorithm>

namespace laggard::paths {

// Of several names for one function, the first with the strongest binding stays.
Symbols::Symbols(Dwfl_Module* module) {
  std::vector<Symbol> weak;
  std::vector<Symbol> local;
  for (int number = 0, count = dwfl_module_getsymtab(module); number < count; ++number) {
    GElf_Sym symbol;
    GElf_Addr start = 0;
    const char* name =
        dwfl_module_getsym_info(module, number, &symbol, &start, nullptr, nullptr, nullptr);
    if (name == nullptr || *name == '\0' || symbol.st_size == 0 || symbol.st_shndx == SHN_UNDEF) {
      continue;
    }
    const int type = GELF_ST_TYPE(symbol.st_info);
    if (type == STT_OBJECT || type == STT_TLS) continue;
    const int binding = GELF_ST_BIND(symbol.st_info);
    std::vector<Symbol>& kind = binding == STB_LOCAL  ? local
                                : binding == STB_WEAK ? weak
                                                      : symbols_;
    kind.push_back({start, start + symbol.st_size, name, binding != STB_LOCAL});
  }
  symbols_.insert(symbols_.end(), weak.begin(), weak.end());
  symbols_.insert(symbols_.end(), local.begin(), local.end());
  std::ranges::stable_sort(symbols_, {}, &Symbol::start);
  const auto same_start = [](const Symbol& a, const Symbol& b) { return a.start == b.start; };
  symbols_.erase(std::unique(symbols_.begin(), symbols_.end(), same_start), symbols_.end());
}

const Symbols::Symbol* Symbols::find(uint64_t location) const {
  const auto next = std::ranges::upper_bound(symbols_, location, {}, &Symbol::start);
  return next != symbols_.begin() && location < next[-1].end ? &next[-1] : nullptr;
}

}  // namespace laggard::paths
