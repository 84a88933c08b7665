// Turns a linker's symbol into the name that its developer would use. A pure function.
#pragma once

#include <string>
#include <string_view>

namespace laggard::paths {

// Keeps a function's name and its class, namespace or module. Drops outer namespaces, arguments,
// template arguments, and the marks of a compiler's copies: all of them are one function to a
// reader.
std::string function_name(std::string_view symbol);
// Whether it is a lambda, a parallel region or a copy, which begins at a line of its own.
bool is_part_of_function(std::string_view symbol);

// Whether clang has made it of an OpenMP directive, and whether it then does not say where that is,
// as ".omp_outlined..3" does not.
bool is_outlined(std::string_view symbol);
bool is_nameless(std::string_view symbol);

}  // namespace laggard::paths
