#include "recorder/piece_reader.h"

#include <algorithm>
#include <cstring>
#include <tuple>
#include <utility>

#include "recorder/library/warm_up.h"

namespace laggard {
namespace {

constexpr size_t kAlignment = 8;
// A process that is in one recording call for so long has been stopped there. Until then its ticks
// wait, so that a short stop costs none. Of one that has died, only a long stay is worth a gap.
constexpr int64_t kStoppedInCallNs = 3'000'000'000;
constexpr int64_t kDiedInCallNs = 250'000'000;
// Two ways to convert one reading of the clock differ by less.
constexpr int64_t kSameCallNs = 1'000'000;

struct alignas(64) Copy {
  PieceHeader header;
  char values[kMaxProcessRegions * sizeof(int64_t)];
};
thread_local Copy copied;

// Each piece of version 1 is a whole step, with this header and no checksum.
struct Version1Row {
  uint64_t step;
  int64_t label;
  int64_t end_unix_ns;
  uint16_t regions;
  uint16_t value_bytes;
  uint32_t unbalanced;
};
static_assert(sizeof(Version1Row) == kVersion1HeaderBytes);

template <typename Value>
Value value_at(const char* values, size_t index) {
  Value value;
  std::memcpy(&value, values + index * sizeof value, sizeof value);
  return value;
}

int64_t to_ns(int64_t ticks, const PieceStart& start) {
  constexpr auto kLongest = static_cast<double>(kMaxStepNs);
  return static_cast<int64_t>(
      std::clamp(static_cast<double>(ticks) * start.ns_a_tick, 0.0, kLongest));
}

int64_t ticks_since(const PieceStart& start, int64_t ticks) {
  return static_cast<int64_t>(static_cast<uint64_t>(ticks) - start.ticks);
}

}  // namespace

size_t Piece::regions() const {
  if (header.coding != PieceHeader::kSparse || header.count == 0) return header.count;
  return (value_at<uint64_t>(values, header.count - 1) >> PieceHeader::kSparseShift) + 1;
}

void Piece::add_to(std::span<int64_t> ns) const {
  constexpr uint64_t kValueBits = (uint64_t{1} << PieceHeader::kSparseShift) - 1;
  for (size_t i = 0; i < header.count; ++i) {
    const uint64_t value = header.coding == PieceHeader::kNarrow ? value_at<uint32_t>(values, i)
                                                                 : value_at<uint64_t>(values, i);
    const size_t region =
        header.coding == PieceHeader::kSparse ? value >> PieceHeader::kSparseShift : i;
    if (region < ns.size()) ns[region] += static_cast<int64_t>(value & kValueBits);
  }
}

PieceReader::PieceReader(RingHeader* ring, const RingShape& shape)
    : ring_(ring), shape_(shape), tail_(ring->tail.load()), head_(tail_), seen_tail_(tail_) {
  const uint64_t head = ring->head.load();
  if (head - tail_ > shape.ring_bytes || tail_ % kAlignment != 0) {
    // One of the two was hit. A search finds the oldest piece.
    const uint64_t known_head = is_version_1() ? head : sound_start().value_or(start_).position;
    tail_ = known_head - std::min<uint64_t>(known_head, shape.ring_bytes);
    head_ = tail_ = tail_ / kAlignment * kAlignment;
  }
}

std::optional<PieceStart> PieceReader::sound_start() const {
  const PieceStart& live = part_of<RingState>(ring_, sizeof(RingHeader))->open.start;
  if (live.checksum == start_.checksum) return start_;
  const PieceStart start = live;
  std::atomic_thread_fence(std::memory_order_acquire);
  return start.checksum == seal_of(&start, sizeof start) ? std::optional(start) : std::nullopt;
}

// Reads in the reverse of the order of writing, so that each figure covers the one before.
void PieceReader::refresh() {
  const uint32_t finished = ring_->finished.load(std::memory_order_acquire);
  const std::optional<PieceStart> start = is_version_1() ? std::nullopt : sound_start();
  if (start && start->ns != start_.ns) open_.reset();
  if (start) {
    start_ = *start;
    start_.unix_ns = without_jump(start_.unix_ns, start_.ns);
  }
  const uint64_t steps = ring_->steps.load(std::memory_order_acquire);
  uint64_t head = ring_->head.load(std::memory_order_acquire);

  follow_other_reader(head);

  const auto is_sane = [&] {
    return head >= head_ && head - tail_ <= shape_.ring_bytes && head % kAlignment == 0;
  };
  if (!is_sane()) head = start_.position;
  if (is_sane() && head != head_) {
    head_ = head;
    open_.reset();
  }
  const uint64_t count = steps & kStepBits;
  const bool is_sound = steps == (is_version_1() ? count : seal_steps(count));
  steps_ = std::max({steps_, start_.step, is_sound ? count : 0});
  // The count is newer than the start, so they compare only if no other piece has started since.
  const std::optional<PieceStart> start_now = start ? sound_start() : std::nullopt;
  const bool compares = start_now && start_now->checksum == start_.checksum;
  open_steps_ = compares ? steps_ - start_.step : 0;
  // Only a sound record of where it finished lets all after that count as zero.
  finished_ = is_version_1() ? finished == 1 : finished == RingHeader::kFinished && start;
}

// An agent beside this reader may free pieces, as does the successor of one that was paused. Unlike
// a stray write, it leaves the tail at a piece.
void PieceReader::follow_other_reader(uint64_t head) {
  const uint64_t tail = seen_tail_ = ring_->tail.load();
  if (tail <= tail_ || tail > head) return;
  const uint64_t own_head = std::exchange(head_, head);
  const bool is_true = !frees_ || tail == head || copy_of(tail) != nullptr ||
                       (is_version_1() && head - tail_ > shape_.ring_bytes);
  head_ = own_head;
  if (is_true) head_ = std::max(head_, tail_ = tail);
}

int64_t PieceReader::last_call_ns() const {
  const int64_t last_ticks = part_of<RingState>(ring_, sizeof(RingHeader))->open.last_ticks;
  return start_.ns + to_ns(ticks_since(start_, last_ticks), start_);
}

int64_t PieceReader::deadline_ns() const {
  return start_.ns + to_ns(ticks_since(start_, start_.deadline_ticks), start_);
}

void PieceReader::close_open_piece(int64_t ns) {
  if (finished_) {
    const int64_t end_ns = last_call_ns();
    if (!open_ && start_.position == head_ && end_ns > start_.ns) close_sound_piece(end_ns, false);
    return;
  }
  const bool is_over = ns > known_ns() && ns >= deadline_ns();
  if (!is_over && !(has_died_ && (!open_ || ns > known_ns()))) return;
  if (start_.position == head_ && close_sound_piece(ns, has_died_)) return half_written_.reset();
  if (is_over) close_around_call(ns);
}

// What is known stays, and from the call on the process is in the region that was open.
void PieceReader::close_around_call(int64_t ns) {
  const OpenPiece open = part_of<RingState>(ring_, sizeof(RingHeader))->open;
  if (!half_written_ || half_written_->head != head_ ||
      half_written_->last_ticks != open.last_ticks) {
    half_written_ = {head_, open.last_ticks, ns};
  }
  const int64_t called_ns = std::min(last_call_ns(), half_written_->since_ns);
  const bool stays = has_died_ ? ns - called_ns >= kDiedInCallNs
                               : ns - half_written_->since_ns >= kStoppedInCallNs;
  if (!stays || open.depth > OpenPiece::kMaxDepth || ring_->head.load() != head_) return;
  if (start_.position == head_ && close_sound_piece(ns, /*is_in_call=*/true)) return;

  if (!open_) {
    PieceHeader piece{};
    piece.step = start_.step;
    piece.end_ns = start_.ns;
    // The call may have published a piece, and not yet started the next.
    for (auto last = at(std::max(start_.position, tail_)); last; last = at(last->end_position)) {
      piece.step = last->header.step + last->header.ends_step;
      piece.end_ns = last->header.end_ns;
    }
    piece.begin_ns = piece.end_ns;
    piece.still_region = std::min(open.stack[open.depth].region, shape_.max_regions);
    piece.coding = PieceHeader::kWide;
    open_ = piece;
    open_ns_.assign(shape_.max_regions, 0);
    unknown_ = {};
  }
  // A piece that has been published left nothing behind.
  const bool is_empty = start_.position < head_ && called_ns <= open_->begin_ns + kSameCallNs &&
                        (open.is_adding == 0 || has_died_);
  if (unknown_.first_ns == INT64_MAX && !is_empty) {
    const int64_t from_ns = open_->end_ns;
    unknown_ = {from_ns, called_ns >= from_ns || has_died_ || open_->still_ns == 0
                             ? std::max(called_ns, from_ns)
                             : half_written_->since_ns};
  }
  const int64_t more_ns = ns - open_->end_ns;
  if (more_ns <= 0 || open_->still_ns + more_ns > kMaxStepNs) return;
  open_->end_ns = ns;
  open_->still_ns += more_ns;
  if (open_->still_region == shape_.max_regions) return;
  open_ns_[open_->still_region] += more_ns;
  open_->count = std::max<uint16_t>(open_->count, open_->still_region + 1);
}

// A call that was cut short may have given a region its time before the total, or begun to convert
// ticks. A time that it was adding counts if it got there, unless the call may yet go on.
bool PieceReader::close_sound_piece(int64_t ns, bool is_in_call) {
  const RingOffsets offsets(shape_.max_regions);
  const OpenPiece& live = part_of<RingState>(ring_, offsets.state)->open;
  const OpenPiece open = live;
  const int64_t* live_ticks = part_of<int64_t>(ring_, offsets.ticks);
  const int64_t* live_ns = part_of<int64_t>(ring_, offsets.ns);
  std::vector<int64_t> ticks(live_ticks, live_ticks + shape_.max_regions + 1);
  std::vector<int64_t> values(live_ns, live_ns + shape_.max_regions);
  std::atomic_thread_fence(std::memory_order_acquire);
  if (open.depth > OpenPiece::kMaxDepth || open.stack[open.depth].region > shape_.max_regions)
    return false;

  const int64_t busy_ticks = ticks_since(start_, open.last_ticks);
  const auto unbooked = static_cast<int64_t>(static_cast<uint64_t>(sum_of(ticks)) - busy_ticks);
  int64_t& open_ticks = ticks[open.stack[open.depth].region];
  if (is_in_call && unbooked > 0 && unbooked <= open_ticks &&
      to_ns(unbooked, start_) <= ns - last_call_ns() + kDiedInCallNs)
    open_ticks -= unbooked;
  for (size_t region = 0; is_in_call && open.added_ns == 0 && region < values.size(); ++region) {
    const int64_t timed_ns = to_ns(ticks[region], start_);
    if (open.is_adding == 0 && values[region] > timed_ns - kSameCallNs &&
        values[region] < timed_ns + kSameCallNs)
      values[region] = 0;
  }
  const bool adds_up = open.is_adding == 0 ? sum_of(values) == open.added_ns
                                           : has_died_ && sum_of(values) >= open.added_ns;
  const bool is_sound = live.start.checksum == start_.checksum && ring_->head.load() == head_ &&
                        sum_of(ticks) == busy_ticks && adds_up;
  // The last look at one that has died may have been long before its last call.
  if (has_died_) ns = std::max(ns, start_.ns + to_ns(busy_ticks, start_));
  const int64_t still_ns = ns - start_.ns - to_ns(busy_ticks, start_);
  if (!is_sound || still_ns < 0 || still_ns > kMaxStepNs) return is_sound;

  PieceHeader piece{};
  piece.step = start_.step;
  piece.begin_ns = start_.ns;
  piece.end_ns = ns;
  piece.still_ns = still_ns;
  piece.still_region = open.stack[open.depth].region;
  piece.coding = PieceHeader::kWide;
  piece.begins_step = start_.pieces_since_step == 0;
  for (uint16_t region = 0; region < shape_.max_regions; ++region) {
    values[region] += to_ns(ticks[region], start_) + (region == piece.still_region ? still_ns : 0);
    if (values[region] != 0) piece.count = region + 1;
  }
  open_ = piece;
  open_ns_ = std::move(values);
  unknown_ = {};
  return true;
}

std::optional<Piece> PieceReader::at(uint64_t position) {
  uint64_t place = position == damage_begin_ ? std::max(position, damage_end_) : position;
  std::optional<Piece> piece(std::in_place);
  while (place < head_ && !(is_version_1() ? read_version_1(place, *piece) : read(place, *piece))) {
    // Without a checksum, nothing tells where the next row begins.
    place = is_version_1() ? head_ : place + kAlignment;
  }
  if (place != position) std::tie(damage_begin_, damage_end_) = std::pair(position, place);
  if (place >= head_) piece.reset();
  if (!piece && open_) {
    piece = Piece{*open_, reinterpret_cast<const char*>(open_ns_.data()), UINT64_MAX};
    piece->unknown = unknown_;
  }
  if (piece) piece->after_damage = place != position;
  return piece;
}

void PieceReader::prefetch(uint64_t position, uint64_t bytes) const {
  constexpr size_t kRestOfLine = 63;  // A piece begins anywhere in its first cache line.
  if (position < head_)
    warm_up(place_of(position), std::min(bytes, head_ - position) + kRestOfLine);
}

// A recorder of release 1.1 reads the calendar anew each time, and that may have been set since.
int64_t PieceReader::without_jump(int64_t unix_ns, int64_t ring_ns) const {
  constexpr int64_t kLeastJumpNs = 1'000'000'000;
  const auto steady_ns = static_cast<int64_t>(static_cast<uint64_t>(shape_.opened_unix_ns) +
                                              ring_ns - start_.drift_ns - start_.opened_ns);
  const bool is_known = shape_.opened_unix_ns != 0 && start_.opened_ns != 0;
  const uint64_t jump_ns =
      static_cast<uint64_t>(std::max(unix_ns, steady_ns)) - std::min(unix_ns, steady_ns);
  return is_known && jump_ns > static_cast<uint64_t>(start_.drift_ns) + kLeastJumpNs ? steady_ns
                                                                                     : unix_ns;
}

const char* PieceReader::place_of(uint64_t position) const {
  return part_of<char>(ring_, shape_.pieces_offset + position % shape_.ring_bytes);
}

const PieceHeader* PieceReader::copy_of(uint64_t position) const {
  if (position >= head_ || is_version_1()) return nullptr;
  const char* const place = place_of(position);
  PieceHeader& header = copied.header;
  std::memcpy(&header, place, sizeof header);
  const size_t bytes = header.bytes();
  if (header.count > shape_.max_regions || bytes > head_ - position) return nullptr;
  std::memcpy(copied.values, place + sizeof header, bytes - sizeof header);
  if (header.checksum != seal_of(&copied, bytes, position)) return nullptr;
  if (header.end_ns != 0) header.end_unix_ns = without_jump(header.end_unix_ns, header.end_ns);
  return &header;
}

bool PieceReader::read(uint64_t position, Piece& piece) const {
  const PieceHeader* const header = copy_of(position);
  if (header != nullptr) piece = {*header, copied.values, position + header->bytes()};
  return header != nullptr;
}

bool PieceReader::read_version_1(uint64_t position, Piece& piece) const {
  Version1Row row{};
  std::memcpy(&row, place_of(position), sizeof row);
  piece.header.unbalanced = row.unbalanced;
  piece.header.step = row.step;
  piece.header.label = row.label;
  piece.header.end_unix_ns = row.end_unix_ns;
  piece.header.count = row.regions;
  piece.header.coding = row.value_bytes == 4 ? PieceHeader::kNarrow : PieceHeader::kWide;
  piece.header.begins_step = piece.header.ends_step = 1;
  const size_t value_bytes = piece.header.bytes() - sizeof piece.header;
  piece.end_position = position + sizeof row + value_bytes;
  if (row.step > ring_->steps.load() || row.regions > shape_.max_regions ||
      (row.value_bytes != 4 && row.value_bytes != 8) || piece.end_position > head_) {
    return false;
  }
  std::memcpy(copied.values, place_of(position) + sizeof row, value_bytes);
  piece.values = copied.values;
  return true;
}

void PieceReader::free_up_to(uint64_t position) {
  frees_ = true;
  tail_ = std::clamp(position, tail_, head_);
  // This process may have been paused since it looked, while another freed more.
  if (uint64_t seen = seen_tail_; seen != tail_ && ring_->tail.compare_exchange_strong(seen, tail_))
    seen_tail_ = tail_;
}

}  // namespace laggard
