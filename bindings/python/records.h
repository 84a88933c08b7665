// Arrays of records, as NumPy reads them. A pure function.
#pragma once

#include <string>

namespace laggard::query {

template <typename Record>
void append(std::string& records, const Record& record) {
  records.append(reinterpret_cast<const char*>(&record), sizeof record);
}

}  // namespace laggard::query
