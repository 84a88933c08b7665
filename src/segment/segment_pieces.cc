#include "segment/segment_pieces.h"

#include <algorithm>
#include <cstring>

#include "model/error.h"
#include "model/life.h"
#include "segment/layout.h"
#include "segment/possible_times.h"

namespace laggard::segment {
namespace {

// A block's pieces of a hundred regions.
constexpr uint64_t kWindowBytes = 32 << 10;
// A value takes ten bytes at the most, and all other fields less than the rest.
constexpr uint64_t kMostPieceBytes = uint64_t{10} * kMaxRowValues + 256;

thread_local stored::Piece parsed;

Piece to_piece(const stored::Piece& stored) {
  Piece piece;
  piece.header.unbalanced = stored.unbalanced();
  piece.header.step = stored.step();
  piece.header.label = stored.label();
  piece.header.end_unix_ns = stored.end_unix_ns();
  piece.header.begin_ns = stored.begin_ns();
  piece.header.end_ns = stored.begin_ns() + stored.length_ns();
  piece.header.still_ns = stored.still_ns();
  piece.header.still_region = stored.has_still_region() ? stored.still_region() : kNoRegion;
  piece.header.count = static_cast<uint16_t>(stored.ns_size());
  piece.header.coding = PieceHeader::kWide;
  piece.header.lack = static_cast<Lack>(stored.lack());
  piece.header.begins_step = stored.begins_step();
  piece.header.ends_step = stored.ends_step();
  piece.header.is_overdue = stored.is_overdue();
  piece.values = reinterpret_cast<const char*>(stored.ns().data());
  piece.after_damage = stored.after_damage();
  if (stored.has_unknown_first_ns())
    piece.unknown = {stored.unknown_first_ns(), stored.unknown_last_ns()};
  return piece;
}

}  // namespace

SegmentPieces::SegmentPieces(Segment::Shared segment, size_t process)
    : segment_(std::move(segment)),
      place_(process),
      process_(segment_->head().processes(static_cast<int>(process))),
      first_(process_.has_freed_pieces() ? 1 : 0),
      end_(first_ + process_.piece_bytes()),
      tail_(first_) {
  start_.step = process_.own_steps();
  start_.ns = process_.end_ns();
  start_.unix_ns = process_.end_unix_ns();
  start_.opened_ns = process_.opened_ns();
}

bool SegmentPieces::finished() const {
  return process_.life().state() == static_cast<uint32_t>(ProcessState::kFinished);
}

std::optional<std::vector<int64_t>> SegmentPieces::merged_after_last_step() const {
  const auto& ns = process_.merged_after_last_step().ns();
  const auto is_in_range = [](int64_t value) { return value >= 0 && value <= kMaxStepNs; };
  if (!process_.has_merged_after_last_step() || !std::ranges::all_of(ns, is_in_range))
    return std::nullopt;
  return std::vector(ns.begin(), ns.end());
}

bool SegmentPieces::has_ended() const {
  return process_.life().state() != static_cast<uint32_t>(ProcessState::kRunning);
}

const stored::Piece& SegmentPieces::last_read() { return parsed; }

std::optional<Piece> SegmentPieces::at(uint64_t position) {
  for (uint64_t place = position; place < end_; ++place) {
    const std::optional<std::string_view> bytes = read(place - first_);
    if (!bytes && place == position && segment_->was_sound(place_))
      throw Error("{} could be read at first, and then no more; try again", segment_->name());
    if (!bytes || !parsed.ParseFromArray(bytes->data(), static_cast<int>(bytes->size())) ||
        std::cmp_greater(parsed.ns_size(), kMaxRowValues) || !is_possible(parsed, process_))
      continue;
    Piece piece = to_piece(parsed);
    piece.end_position = place + sizeof(PieceFrame) + bytes->size();
    piece.after_damage |= place != position;
    return piece;
  }
  return std::nullopt;
}

bool SegmentPieces::ends_in_damage(uint64_t position) const {
  return position < end_ || process_.ends_in_damage();
}

std::string_view SegmentPieces::bytes_at(uint64_t offset, uint64_t bytes) {
  if (offset < window_offset_ || offset + bytes > window_offset_ + window_.size()) {
    window_ = segment_->read_pieces(place_, offset, std::max(bytes, kWindowBytes));
    window_offset_ = offset;
  }
  return std::string_view(window_).substr(offset - window_offset_, bytes);
}

std::optional<std::string_view> SegmentPieces::read(uint64_t offset) {
  PieceFrame frame{};
  if (offset + sizeof frame > process_.piece_bytes()) return std::nullopt;
  bytes_at(offset, sizeof frame).copy(reinterpret_cast<char*>(&frame), sizeof frame);
  const uint64_t bytes = sizeof frame + frame.bytes;
  if (frame.bytes > kMostPieceBytes || offset + bytes > process_.piece_bytes()) return std::nullopt;
  std::string_view piece = bytes_at(offset, bytes);
  if (piece.size() < bytes) return std::nullopt;
  piece.remove_prefix(sizeof frame);
  if (frame.checksum != checksum_of_piece(piece, offset)) return std::nullopt;
  return piece;
}

}  // namespace laggard::segment
