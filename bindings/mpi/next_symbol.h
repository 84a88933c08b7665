// Finds the function that a wrapper stands in front of. Any thread.
#pragma once

#include <atomic>

namespace laggard::mpi {

// What the program itself means by `name`, also in libraries that it loaded privately, as Python
// does. Null if there is none.
void* find_symbol(const char* name);

// The definition of `name` after this library's. Null if there is none.
void* find_next_symbol(const char* name);
bool is_in_this_library(void* address);

// The definition after this library's. That is MPI's own, or another tool's, which keeps working.
class NextSymbol {
 public:
  explicit constexpr NextSymbol(const char* name) : name_(name) {}

  template <typename... Arguments>
  int operator()(Arguments... arguments) {
    if (!is_found()) [[unlikely]]
      address_ = find();
    return call_found(arguments...);
  }

  bool is_found() const { return address_.load(std::memory_order_relaxed) != nullptr; }
  template <typename... Arguments>
  int call_found(Arguments... arguments) const {
    void* address = address_.load(std::memory_order_relaxed);
    return reinterpret_cast<int (*)(Arguments...)>(address)(arguments...);
  }

  // Finding a symbol takes the loader's lock and allocates. This does it ahead of time for each
  // one declared with LAGGARD_NEXT_SYMBOL that the MPI library of `known` defines.
  static void find_all(const NextSymbol& known);

 private:
  void* find() const;

  const char* name_;
  std::atomic<void*> address_ = nullptr;
};

// The linker lays these side by side, so a process that never calls MPI runs no code for them.
#define LAGGARD_NEXT_SYMBOL(variable, name) \
  [[gnu::section("laggard_symbols"), gnu::used]] static constinit NextSymbol variable(name)

}  // namespace laggard::mpi
