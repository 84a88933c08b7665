// From a function's name to its addresses, which only `run --step-at` needs.
#include <elfutils/libdwfl.h>

#include <cstring>

#include "model/sequences.h"
#include "paths/elf_file.h"
#include "paths/function_name.h"
#include "paths/program.h"

namespace laggard::paths {

std::vector<FunctionExtent> Program::extents_of(const MemoryMap& map, const std::string& name) {
  // Its symbols have this in them, which spares the others their demangling.
  std::string word = name.substr(name.find_last_of(":~") + 1);
  word = word.starts_with("operator") ? "" : word.substr(0, word.find_first_of("<(."));
  std::map<uint64_t, FunctionExtent> found;  // By their starts, since symbols have aliases.
  for (const auto& [end, mapping] : map.by_end()) {
    const uint64_t location = locate(map, mapping.start);
    Dwfl_Module* const module = location == 0 ? nullptr : dwfl_addrmodule(dwfl_, location);
    if (module == nullptr || !whole_files_[module].has_own_time()) continue;
    const auto add = [&, &code = mapping](uint64_t from, uint64_t to) {
      if (from - code.shift >= code.start && from - code.shift < code.end)
        found[from] = {from - code.shift, to - code.shift};
    };
    for (const Symbol& symbol : symbols_of(module)) {
      if (strcasestr(symbol.name, word.c_str()) == nullptr && !is_nameless(symbol.name)) continue;
      const std::string own = name_of(module, symbol);
      if (own == name || own.ends_with("::" + name) ||
          (own.find("::") != own.npos && name.ends_with("::" + own)))
        add(symbol.start, symbol.end);
    }
    if (const std::string file = whole_files_[module].name + "+0x"; name.starts_with(file)) {
      Dwarf_Addr bias = 0;
      Elf* const elf = dwfl_module_getelf(module, &bias);
      const uint64_t offset = std::strtoull(&name[file.size()], nullptr, 16);
      if (const auto [from, to] = unnamed_extent(elf, offset); from == offset)
        add(from + bias, to + bias);
    }
  }
  return mapped(found, [](const auto& of) { return of.second; });
}

}  // namespace laggard::paths
