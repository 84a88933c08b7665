// The functions that one file names, in the order of their addresses. elfutils would search the
// whole table for each address, which takes 0.3 ms in a large library. One thread at a time.
#pragma once

#include <cstdint>
#include <vector>

struct Dwfl_Module;

namespace laggard::paths {

class Symbols {
 public:
  struct Symbol {
    uint64_t start;
    uint64_t end;
    const char* name;  // It lasts as long as the module.
    bool is_public;
  };

  explicit Symbols(Dwfl_Module* module);

  // Null if the function around that location has no name.
  const Symbol* find(uint64_t location) const;

 private:
  std::vector<Symbol> symbols_;
};

}  // namespace laggard::paths
