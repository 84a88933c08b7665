// Reads an ELF file through its segments, since strippers and Spindle remove the sections.
// Any thread, for a file of its own.
#pragma once

#include <gelf.h>

#include <utility>
#include <vector>

#include "paths/file_kind.h"

namespace laggard::paths {

std::vector<GElf_Phdr> segments_of(Elf* elf, uint32_t type);

// Even a stripped file lists where its functions start, for unwinding. Gives the extent of the one
// around `address`, or that byte alone.
std::pair<uint64_t, uint64_t> unnamed_extent(Elf* elf, uint64_t address);

// The linker's stubs on the way to a library have no symbols, even in a file that is not stripped.
// Only sections tell them from a stripped function, so without those this is false.
bool is_stub(Elf* elf, uint64_t address);

// What the open file says of itself. `path` is the process's name for it.
CodeFile read_code_file(const std::string& path, int descriptor);

}  // namespace laggard::paths
