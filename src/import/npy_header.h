// The header of a .npy file. Pure functions.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace laggard::importer {

struct Array {
  std::string type;  // Such as "u4", without the byte order.
  bool big_endian = false;
  bool fortran_order = false;
  std::string shape;      // As Python writes it.
  bool is_count = false;  // Then it has one "region", and whole numbers in place of times.
  uint64_t steps = 0;
  uint64_t ranks = 0;
  uint64_t regions = 0;
  std::string_view data;
};

// It leaves the three sizes to the caller. Throws Error if that is no plain array of numbers.
Array parse_npy(std::string_view file);

}  // namespace laggard::importer
