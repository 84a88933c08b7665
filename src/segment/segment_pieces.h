// The pieces of one process in a segment, read a window at a time. One thread at a time.
#pragma once

#include <string>

#include "recorder/piece_source.h"
#include "segment/segment.h"

namespace laggard::segment {

class SegmentPieces final : public PieceSource {
 public:
  SegmentPieces(Segment::Shared segment, size_t process);

  const Segment& segment() const { return *segment_; }
  const stored::Process& process() const { return process_; }

  uint64_t tail() const override { return tail_; }
  const PieceStart& start() const override { return start_; }
  bool finished() const override;
  bool ends_within_step() const override { return process_.ends_within_step(); }
  std::optional<std::vector<int64_t>> merged_after_last_step() const override;
  bool has_ended() const override;
  std::optional<Piece> at(uint64_t position) override;
  bool ends_in_damage(uint64_t position) const override;
  void free_up_to(uint64_t position) override { tail_ = std::clamp(position, tail_, end_); }

  // Of the piece that this thread has read last.
  static const stored::Piece& last_read();
  // Nothing is ever lost to freeing.
  void rewind() { tail_ = first_; }
  // Gives the window's memory back.
  void rest() { std::string().swap(window_); }

 private:
  std::string_view bytes_at(uint64_t offset, uint64_t bytes);
  // The piece right at `offset`, if it passes its checksum.
  std::optional<std::string_view> read(uint64_t offset);

  const Segment::Shared segment_;
  const size_t place_;
  const stored::Process& process_;
  PieceStart start_{};
  // A position is `first_` more than an offset among the process's pieces.
  const uint64_t first_;
  const uint64_t end_;
  uint64_t tail_;
  std::string window_;
  uint64_t window_offset_ = 0;
};

}  // namespace laggard::segment
