// A log that goes on outside the stores, in a file or in memory. One thread.
#pragma once

#include <functional>
#include <utility>

#include "store/log_writer.h"

namespace laggard::store {

class ContinuedLog final : public LogWriter {
 public:
  // `write` gets each record that is appended.
  explicit ContinuedLog(std::function<void(std::string_view)> write = {}, uint64_t epoch = 1)
      : write_(std::move(write)), epoch_(epoch) {}

  // For each record that the log has already, or at least its first and its last.
  void note(format::RecordHead head) {
    if (head.header.index == 0) first_ = head;
    last_ = std::move(head);
  }
  // In place of a first record that is damaged.
  void note_first(format::RecordHead head) { first_ = std::move(head); }

  uint64_t epoch() const override { return epoch_; }
  const std::optional<format::RecordHead>& first_saved() const override { return first_; }
  const std::optional<format::RecordHead>& last_saved() const override { return last_; }
  bool appending() const override { return false; }
  void append(std::string_view manifest, std::string body, bool last) override {
    const auto previous = last_ ? std::optional(last_->header) : std::nullopt;
    const std::string record = format::make_record(previous, manifest, body, last);
    write_(record);
    note({format::read_header(record).value(), std::string(manifest)});
  }

 private:
  std::function<void(std::string_view)> write_;
  uint64_t epoch_;
  std::optional<format::RecordHead> first_;
  std::optional<format::RecordHead> last_;
};

}  // namespace laggard::store
