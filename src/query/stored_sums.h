// Sums over a whole trace that take long to work out, and are therefore kept beside its file. They
// take at most 1% as much room as the trace. Callable from any thread.
#pragma once

#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

#include "model/error.h"
#include "query/trace.h"

namespace laggard::query {

// Empty unless they were stored for just these records.
std::optional<std::string> load_sums(const Trace& trace, std::string_view name);
// Returns why they could not be stored, or nothing. That costs the next reader only time.
std::string store_sums(const Trace& trace, std::string_view name, std::string_view bytes);

inline uint64_t room_for_sums(const Trace& trace) { return trace.stored_bytes() / 100; }

// Turns plain data and vectors of it into bytes, or back, as they lie in memory. A type with other
// members has a `transfer(archive, value)` that names them, and serves both ways.
class Archive {
 public:
  Archive() = default;
  // For reading.
  explicit Archive(std::string bytes) : bytes_(std::move(bytes)), reads_(true) {}

  const std::string& bytes() const { return bytes_; }

  // Throws Error if the bytes run out.
  template <typename... Values>
  void operator()(Values&... values) {
    (add(values), ...);
  }

 private:
  template <typename Value>
  void add(Value& value) {
    if constexpr (requires { transfer(*this, value); }) {
      transfer(*this, value);
    } else if constexpr (std::is_trivially_copyable_v<Value>) {
      copy(&value, sizeof value);
    } else if constexpr (requires { value.has_value(); }) {
      bool has_value = value.has_value();
      add(has_value);
      if (has_value) add(value ? *value : value.emplace());
    } else {
      uint64_t size = value.size();
      add(size);
      if (reads_) value.resize(checked(size));
      if constexpr (std::is_trivially_copyable_v<typename Value::value_type>) {
        if (size > 0) copy(value.data(), size * sizeof *value.data());
      } else {
        for (auto& item : value) add(item);
      }
    }
  }

  uint64_t checked(uint64_t count) const {
    if (count > bytes_.size() - read_) throw Error("the stored sums are cut short");
    return count;
  }

  void copy(void* value, size_t count) {
    if (!reads_) return static_cast<void>(bytes_.append(static_cast<const char*>(value), count));
    std::memcpy(value, &bytes_[read_], checked(count));
    read_ += count;
  }

  std::string bytes_;
  size_t read_ = 0;
  bool reads_ = false;
};

template <typename Sums>
std::optional<Sums> load(const Trace& trace, std::string_view name) {
  std::optional<std::string> bytes = load_sums(trace, name);
  if (!bytes) return std::nullopt;
  Sums sums;
  Archive (*std::move(bytes))(sums);
  return sums;
}

template <typename Sums>
std::string store(const Trace& trace, std::string_view name, Sums& sums) {
  Archive archive;
  archive(sums);
  return store_sums(trace, name, archive.bytes());
}

}  // namespace laggard::query
