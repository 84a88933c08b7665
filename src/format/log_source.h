// The saved records of one run, wherever they lie: in a .lag file or on live stores.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "format/record.h"
#include "model/error.h"

namespace laggard::format {

// The stores are out of reach. Unlike damage, that says nothing of the record, and may pass.
class Unanswered : public Error {
 public:
  using Error::Error;
};

// Its methods may be called from several threads at once, and throw Error if they cannot answer.
class LogSource {
 public:
  virtual ~LogSource() = default;

  // The checked heads of all saved records from index `first` on. Later calls never return fewer.
  virtual std::vector<RecordHead> heads(uint64_t first) = 0;
  // Part of a saved record's body. `expected` is that part's checksum, from the manifest: a source
  // with several copies tries another before it gives up.
  virtual std::string read_body(uint64_t index, uint64_t offset, uint64_t bytes,
                                uint64_t expected) = 0;
  // One sentence for each flaw that heads() has stepped over. Only a file can have any, and then
  // its heads may skip an index.
  virtual std::vector<std::string> damage() { return {}; }
};

}  // namespace laggard::format
