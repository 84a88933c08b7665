#include "paths/debug_info.h"

#include <dwarf.h>

#include "paths/function_name.h"

namespace laggard::paths {
namespace {

// Not dwarf_decl_file, which until elfutils 0.189 refuses DWARF 5's file 0.
DebugInfo::Line line_of(Dwarf_Die& entry, unsigned file_attribute, unsigned line_attribute) {
  Dwarf_Attribute attribute;
  Dwarf_Word line = 0;
  Dwarf_Word file = 0;
  Dwarf_Die unit;
  Dwarf_Files* files = nullptr;
  if (dwarf_formudata(dwarf_attr_integrate(&entry, line_attribute, &attribute), &line) != 0 ||
      dwarf_formudata(dwarf_attr_integrate(&entry, file_attribute, &attribute), &file) != 0)
    return {};
  dwarf_getsrcfiles(
      dwarf_cu_die(attribute.cu, &unit, nullptr, nullptr, nullptr, nullptr, nullptr, nullptr),
      &files, nullptr);
  const char* name = dwarf_filesrc(files, file, nullptr, nullptr);
  return {name != nullptr ? name : "", static_cast<int>(line)};
}

DebugInfo::Definition definition_of(Dwarf_Die& entry) {
  Dwarf_Attribute attribute;
  const char* name = dwarf_formstring(dwarf_attr_integrate(&entry, DW_AT_linkage_name, &attribute));
  if (name == nullptr) name = dwarf_diename(&entry);
  return {name != nullptr ? name : "", line_of(entry, DW_AT_decl_file, DW_AT_decl_line)};
}

std::vector<Dwarf_Die> functions_of(Dwarf_Die& unit) {
  std::vector<Dwarf_Die> functions;
  const auto add = +[](Dwarf_Die* function, void* all) -> int {
    static_cast<std::vector<Dwarf_Die>*>(all)->push_back(*function);
    return DWARF_CB_OK;
  };
  dwarf_getfuncs(&unit, add, &functions, 0);
  return functions;
}

}  // namespace

// A linker puts the code that it has dropped at address 0.
void DebugInfo::add(Dwarf_Die& entry, Dwarf_Addr bias, Extents& extents) {
  Dwarf_Addr base = 0;
  Dwarf_Addr start = 0;
  Dwarf_Addr end = 0;
  for (ptrdiff_t next = 0; (next = dwarf_ranges(&entry, next, &base, &start, &end)) > 0;) {
    if (start > 0 && start < end)
      extents.try_emplace(end + bias, Extent{start + bias, entry, bias});
  }
}

DebugInfo::Extent* DebugInfo::find(uint64_t location, Extents& extents) {
  const auto found = extents.upper_bound(location);
  return found != extents.end() && found->second.start <= location ? &found->second : nullptr;
}

// Not dwfl_addrdie, which until elfutils 0.191 needs an index that clang does not write.
DebugInfo::Extent* DebugInfo::unit_at(uint64_t location) {
  if (Dwfl_Module* module = dwfl_addrmodule(dwfl_, location);
      module != nullptr && read_.insert(module).second) {
    Dwarf_Addr bias = 0;
    for (Dwarf_Die* unit = nullptr; (unit = dwfl_module_nextcu(module, unit, &bias)) != nullptr;)
      add(*unit, bias, units_);
  }
  return find(location, units_);
}

DebugInfo::Extent* DebugInfo::function_at(uint64_t location) {
  if (Extent* unit = unit_at(location); unit != nullptr && read_.insert(unit->entry.addr).second) {
    for (Dwarf_Die& function : functions_of(unit->entry)) add(function, unit->bias, functions_);
  }
  return find(location, functions_);
}

// Line 0 is that of code which the compiler has merged from several.
DebugInfo::Line DebugInfo::line_at(uint64_t location) {
  Extent* unit = unit_at(location);
  if (unit == nullptr) return {};
  Dwarf_Line* line = dwarf_getsrc_die(&unit->entry, location - unit->bias);
  const char* file = dwarf_linesrc(line, nullptr, nullptr);
  int number = 0;
  dwarf_lineno(line, &number);
  return file != nullptr && number > 0 ? Line{file, number} : Line{};
}

std::vector<DebugInfo::InlinedCall> DebugInfo::inlined_calls(uint64_t location) {
  Extent* function = function_at(location);
  if (function == nullptr) return {};
  std::vector<InlinedCall> calls;
  Dwarf_Die scope;
  for (int end = dwarf_child(&function->entry, &scope); end == 0;) {
    const bool holds_it = dwarf_haspc(&scope, location - function->bias) == 1;
    if (holds_it && dwarf_tag(&scope) == DW_TAG_inlined_subroutine)
      calls.push_back({definition_of(scope), line_of(scope, DW_AT_call_file, DW_AT_call_line)});
    end = holds_it ? dwarf_child(&scope, &scope) : dwarf_siblingof(&scope, &scope);
  }
  return calls;
}

// It is the last that begins above it in its file.
std::optional<DebugInfo::Definition> DebugInfo::origin_of_outlined(uint64_t location) {
  Extent* outlined = function_at(location);
  Extent* unit = unit_at(location);
  if (outlined == nullptr || unit == nullptr) return {};
  const Line directive = definition_of(outlined->entry).line;
  std::optional<Definition> origin;
  for (Dwarf_Die& function : functions_of(unit->entry)) {
    Definition other = definition_of(function);
    if (!other.symbol.empty() && !is_outlined(other.symbol) && other.line.file == directive.file &&
        other.line.number <= directive.number &&
        other.line.number > (origin ? origin->line.number : 0))
      origin = std::move(other);
  }
  return origin;
}

}  // namespace laggard::paths
