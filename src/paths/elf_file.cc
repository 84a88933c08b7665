#include "paths/elf_file.h"

#include <dwarf.h>
#include <elfutils/libdwfl.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <memory>
#include <span>

namespace laggard::paths {
namespace {

// A separate file of debug information would only be slow to read: the C library's is compressed.
constexpr Dwfl_Callbacks kFileAlone{
    .find_elf = nullptr,
    .find_debuginfo = [](Dwfl_Module*, void**, const char*, Dwarf_Addr, const char*, const char*,
                         GElf_Word, char**) { return -1; },
    .section_address = nullptr,
    .debuginfo_path = nullptr};

// Empty if the file does not hold them.
template <typename Entry>
std::span<const Entry> entries_at(Elf* elf, uint64_t offset, size_t bytes, Elf_Type type) {
  const Elf_Data* data = elf_getdata_rawchunk(elf, static_cast<int64_t>(offset), bytes, type);
  if (data == nullptr) return {};
  return {static_cast<const Entry*>(data->d_buf), data->d_size / sizeof(Entry)};
}

std::string soname_of(Elf* elf) {
  const std::vector<GElf_Phdr> dynamic = segments_of(elf, PT_DYNAMIC);
  if (dynamic.empty()) return {};
  const std::span entries =
      entries_at<Elf64_Dyn>(elf, dynamic[0].p_offset, dynamic[0].p_filesz, ELF_T_DYN);
  const auto names = std::ranges::find(entries, DT_STRTAB, &Elf64_Dyn::d_tag);
  const auto soname = std::ranges::find(entries, DT_SONAME, &Elf64_Dyn::d_tag);
  if (names == entries.end() || soname == entries.end()) return {};
  for (const GElf_Phdr& segment : segments_of(elf, PT_LOAD)) {
    const uint64_t place = names->d_un.d_ptr + soname->d_un.d_val - segment.p_vaddr;
    if (place >= segment.p_filesz) continue;
    const std::span text =
        entries_at<char>(elf, segment.p_offset + place,
                         std::min<uint64_t>(segment.p_filesz - place, NAME_MAX), ELF_T_BYTE);
    return {text.begin(), std::ranges::find(text, '\0')};
  }
  return {};
}

}  // namespace

std::vector<GElf_Phdr> segments_of(Elf* elf, uint32_t type) {
  std::vector<GElf_Phdr> segments;
  GElf_Phdr segment;
  for (int i = 0; gelf_getphdr(elf, i, &segment) != nullptr; ++i) {
    if (segment.p_type == type) segments.push_back(segment);
  }
  return segments;
}

std::pair<uint64_t, uint64_t> unnamed_extent(Elf* elf, uint64_t address) {
  struct Header {
    uint8_t version, frames_encoding, count_encoding, table_encoding;
    int32_t frames;
    uint32_t count;
  };
  struct Entry {
    int32_t start;
    int32_t frame;
  };
  for (const GElf_Phdr& segment : segments_of(elf, PT_GNU_EH_FRAME)) {
    const Elf_Data* data = elf_getdata_rawchunk(elf, static_cast<int64_t>(segment.p_offset),
                                                segment.p_filesz, ELF_T_WORD);
    if (data == nullptr || data->d_size < sizeof(Header)) continue;
    const auto* header = static_cast<const Header*>(data->d_buf);
    if (header->table_encoding != (DW_EH_PE_datarel | DW_EH_PE_sdata4)) continue;
    const std::span entries(reinterpret_cast<const Entry*>(header + 1),
                            (data->d_size - sizeof(Header)) / sizeof(Entry));
    const auto start = [&](const Entry& entry) { return segment.p_vaddr + entry.start; };
    const auto next = std::ranges::upper_bound(entries, address, {}, start);
    if (next != entries.begin()) {
      return {start(next[-1]), next != entries.end() ? start(*next) : address + 1};
    }
  }
  return {address, address + 1};
}

bool is_stub(Elf* elf, uint64_t address) {
  size_t names = 0;
  if (elf_getshdrstrndx(elf, &names) != 0) return false;
  GElf_Shdr header;
  for (Elf_Scn* section = nullptr; gelf_getshdr(section = elf_nextscn(elf, section), &header);) {
    const char* const name = elf_strptr(elf, names, header.sh_name);
    if (address - header.sh_addr < header.sh_size && name != nullptr &&
        std::string_view(name).starts_with(".plt"))
      return true;
  }
  return false;
}

CodeFile read_code_file(const std::string& path, int descriptor) {
  const std::unique_ptr<Dwfl, decltype(&dwfl_end)> dwfl(dwfl_begin(&kFileAlone), dwfl_end);
  const int copy = dwfl ? fcntl(descriptor, F_DUPFD_CLOEXEC, 0) : -1;
  if (copy < 0) return {path};
  Dwfl_Module* module =
      dwfl_report_elf(dwfl.get(), path.c_str(), path.c_str(), copy, 0, /*add_p_vaddr=*/true);
  if (module == nullptr) {
    close(copy);
    return {path};
  }
  dwfl_report_end(dwfl.get(), nullptr, nullptr);
  Dwarf_Addr bias = 0;
  Elf* elf = dwfl_module_getelf(module, &bias);
  CodeFile file{path, soname_of(elf)};
  if (kind_of(file) != FunctionKind::kProgram) return file;  // Its symbols would say no more.
  // An executable is the program's own, whatever it has linked statically.
  GElf_Ehdr header;
  if (gelf_getehdr(elf, &header) == nullptr || header.e_type == ET_EXEC ||
      (file.soname.empty() && !segments_of(elf, PT_INTERP).empty()))
    return file;

  const int count = dwfl_module_getsymtab(module);
  for (int number = dwfl_module_getsymtab_first_global(module); number < count; ++number) {
    GElf_Sym symbol;
    GElf_Addr address = 0;
    const char* name =
        dwfl_module_getsym_info(module, number, &symbol, &address, nullptr, nullptr, nullptr);
    if (name == nullptr || symbol.st_shndx == SHN_UNDEF) continue;
    // The linker gives each version a symbol with no address.
    if (symbol.st_shndx == SHN_ABS) {
      file.versions.emplace_back(name);
    } else if (GELF_ST_TYPE(symbol.st_info) == STT_FUNC) {
      file.functions.emplace_back(name, std::strcspn(name, "@"));
    }
  }
  return file;
}

}  // namespace laggard::paths
