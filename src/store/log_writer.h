// What a root needs of its run's log: the stores while the run is live, or a file in salvage. One
// thread.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "format/record.h"

namespace laggard::store {

class LogWriter {
 public:
  // Unique to this writer's term, and above that of every earlier one.
  virtual uint64_t epoch() const = 0;
  virtual const std::optional<format::RecordHead>& first_saved() const = 0;
  virtual const std::optional<format::RecordHead>& last_saved() const = 0;
  // One record at a time. It is saved once appending() turns false.
  virtual void append(std::string_view manifest, std::string body, bool last) = 0;
  virtual bool appending() const = 0;

 protected:
  ~LogWriter() = default;
};

}  // namespace laggard::store
