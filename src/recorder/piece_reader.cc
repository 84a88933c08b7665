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
  char values[kMaxRowValues * sizeof(int64_t)];
};
thread_local Copy copied;

template <typename Value>
Value value_at(const char* values, size_t index) {
  Value value;
  std::memcpy(&value, values + index * sizeof value, sizeof value);
  return value;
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
    const uint64_t value =
        header.is_narrow() ? value_at<uint32_t>(values, i) : value_at<uint64_t>(values, i);
    const size_t region =
        header.coding == PieceHeader::kSparse ? value >> PieceHeader::kSparseShift : i;
    if (region < ns.size()) ns[region] += static_cast<int64_t>(value & kValueBits);
  }
  for (size_t i = 0; i < header.patches; ++i) {
    const auto patch = value_at<uint64_t>(values, (header.count + 1) / 2 + i);
    if (const size_t region = patch >> PieceHeader::kSparseShift; region < ns.size())
      ns[region] += static_cast<int64_t>(patch & kValueBits);
  }
}

PieceReader::PieceReader(RingHeader* ring, const RingShape& shape)
    : ring_(ring), shape_(shape), tail_(ring->tail.load()), head_(tail_), seen_tail_(tail_) {
  const uint64_t head = ring->head.load();
  follow_growth();
  if (head - tail_ > ring_bytes() || tail_ % kAlignment != 0) {
    // One of the two was hit. A search finds the oldest piece.
    const uint64_t known_head = sound_start().value_or(start_).position;
    tail_ = known_head - std::min<uint64_t>(known_head, ring_bytes());
    head_ = tail_ = tail_ / kAlignment * kAlignment;
  }
}

std::optional<PieceStart> PieceReader::sound_start() const {
  const PieceStart& live = ring_->open.start;
  if (live.checksum == start_.checksum) return start_;
  const PieceStart start = live;
  std::atomic_thread_fence(std::memory_order_acquire);
  return start.checksum == seal_of(&start, sizeof start) ? std::optional(start) : std::nullopt;
}

// Reads in the reverse of the order of writing, so that each figure covers the one before.
void PieceReader::refresh() {
  const uint32_t finished = ring_->finished.load(std::memory_order_acquire);
  const std::optional<PieceStart> start = sound_start();
  if (start && start->ns != start_.ns) open_.reset();
  if (start) start_ = *start;
  const uint64_t steps = ring_->steps.load(std::memory_order_acquire);
  uint64_t head = ring_->head.load(std::memory_order_acquire);

  follow_growth();
  follow_other_reader(head);

  const auto is_sane = [&] {
    return head >= head_ && head - tail_ <= ring_bytes() && head % kAlignment == 0;
  };
  if (!is_sane()) head = start_.position;
  if (is_sane() && head != head_) {
    head_ = head;
    open_.reset();
  }
  const uint64_t count = steps & kStepBits;
  const bool is_sound = steps == seal_steps(count);
  steps_ = std::max({steps_, start_.step, is_sound ? count : 0});
  // The count is newer than the start, so they compare only if no other piece has started since.
  const std::optional<PieceStart> start_now = start ? sound_start() : std::nullopt;
  const bool compares = start_now && start_now->checksum == start_.checksum;
  open_steps_ = compares ? steps_ - start_.step : 0;
  // Only a sound record of where it finished lets all after that count as zero.
  finished_ = finished == RingHeader::kFinished && start;
}

void PieceReader::follow_growth() {
  const uint64_t word = ring_->growth.load(std::memory_order_acquire);
  const RingGrowth growth = RingGrowth::from(word);
  if (growth.bytes > growth_.bytes && growth.sealed() == word &&
      growth.bytes <= most_growth(shape_))
    growth_ = growth;
}

// The process may have named a few more since. With still more, its sums are wrong until the next
// look.
void PieceReader::expect_regions(size_t named) {
  regions_ = std::min<size_t>(named + kNearRegions, shape_.max_regions);
}

// An agent beside this reader may free pieces, as does the successor of one that was paused. Unlike
// a stray write, it leaves the tail at a piece.
void PieceReader::follow_other_reader(uint64_t head) {
  const uint64_t tail = seen_tail_ = ring_->tail.load();
  if (tail <= tail_ || tail > head) return;
  const uint64_t own_head = std::exchange(head_, head);
  const bool is_true = !frees_ || tail == head || copy_of(tail) != nullptr;
  head_ = own_head;
  if (is_true) head_ = std::max(head_, tail_ = tail);
}

int64_t PieceReader::last_call_ns() const {
  const int64_t last_ticks = ring_->open.last_ticks;
  return start_.ns + start_.to_ns(ticks_since(start_, last_ticks));
}

int64_t PieceReader::deadline_ns() const {
  return start_.ns + start_.to_ns(ticks_since(start_, start_.deadline_ticks));
}

void PieceReader::close_open_piece(int64_t ns) {
  if (finished_) {
    const int64_t end_ns = last_call_ns();
    if (!open_ && start_.position == head_ && (end_ns > start_.ns || ring_->open.added_ns != 0))
      close_sound_piece(end_ns, false);
    return;
  }
  const bool is_over = ns > known_ns() && ns >= deadline_ns();
  if (!is_over && !(has_died_ && (!open_ || ns > known_ns()))) return;
  // Before the piece is read, so that no call can add to it afterwards.
  if (auto asking = OpenPiece::kAsking; !has_died_ && ring_->open.adding == asking)
    std::atomic_ref(ring_->open.adding).compare_exchange_strong(asking, OpenPiece::kRefused);
  if (start_.position == head_ && close_sound_piece(ns, has_died_)) return half_written_.reset();
  if (is_over) close_around_call(ns);
}

// What is known stays, and from the call on the process is in the region that was open.
void PieceReader::close_around_call(int64_t ns) {
  const OpenPiece open = ring_->open;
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
    piece.still_region = open.stack[open.depth].region;
    piece.coding = PieceHeader::kWide;
    open_ = {piece, std::vector<int64_t>(shape_.max_regions)};
    unknown_ = {};
  }
  PieceHeader& piece = open_->header;
  // A piece that has been published left nothing behind.
  const bool is_empty = start_.position < head_ && called_ns <= piece.begin_ns + kSameCallNs;
  if (unknown_.first_ns == INT64_MAX && !is_empty) {
    const int64_t from_ns = piece.end_ns;
    unknown_ = {from_ns, called_ns >= from_ns || has_died_ || piece.still_ns == 0
                             ? std::max(called_ns, from_ns)
                             : half_written_->since_ns};
  }
  const int64_t more_ns = ns - piece.end_ns;
  if (more_ns <= 0 || piece.still_ns + more_ns > kMaxStepNs) return;
  piece.end_ns = ns;
  piece.still_ns += more_ns;
  if (piece.still_region >= shape_.max_regions) return;
  open_->ns.resize(shape_.max_regions);
  open_->ns[piece.still_region] += more_ns;
  piece.count = std::max<uint16_t>(piece.count, piece.still_region + 1);
}

// A call that was cut short may have given a region its time before the total.
std::optional<PieceReader::Ended> PieceReader::copy_open_piece(int64_t ns, bool is_in_call) const {
  OpenPiece open = ring_->open;
  const Account* const live = part_of<Account>(ring_, RingOffsets::kAccounts);
  std::vector<Account> accounts(live, live + regions_ + 1);
  std::atomic_thread_fence(std::memory_order_acquire);
  if (open.depth > OpenPiece::kMaxDepth) return std::nullopt;
  const uint16_t region = open.stack[open.depth].region;
  if (account_of(region) >= accounts.size()) return std::nullopt;

  const int64_t busy_ticks = ticks_since(start_, open.last_ticks);
  const auto unbooked =
      static_cast<int64_t>(static_cast<uint64_t>(sum_of(accounts, &Account::ticks)) - busy_ticks);
  int64_t& open_ticks = accounts[account_of(region)].ticks;
  if (is_in_call && unbooked > 0 && unbooked <= open_ticks &&
      start_.to_ns(unbooked) <= ns - last_call_ns() + kDiedInCallNs)
    open_ticks -= unbooked;
  if (open.adding == OpenPiece::kGranted) complete_addition(open, accounts);
  if (ring_->open.start.checksum != start_.checksum || ring_->head.load() != head_ ||
      sum_of(accounts, &Account::ticks) != busy_ticks ||
      sum_of(accounts, &Account::added_ns) != open.added_ns)
    return std::nullopt;

  Ended ended{.header = {}, .ns = std::vector<int64_t>(regions_)};
  PieceHeader& piece = ended.header;
  const int64_t called_ns = start_.ns + start_.to_ns(busy_ticks);
  piece.step = start_.step;
  piece.begin_ns = start_.ns;
  piece.end_ns = std::clamp(ns, called_ns, called_ns + kMaxStepNs);
  piece.still_ns = piece.end_ns - called_ns;
  piece.still_region = region;
  piece.is_overdue = open.is_overdue != 0;
  piece.coding = PieceHeader::kWide;
  piece.begins_step = start_.begins_step != 0;
  for (uint16_t each = 0; each < regions_; ++each) {
    const Account& account = accounts[account_of(each)];
    ended.ns[each] =
        account.added_ns + start_.to_ns(account.ticks) + (each == region ? piece.still_ns : 0);
    if (ended.ns[each] != 0) piece.count = each + 1;
  }
  // The first call after the tick's end has booked the still part, and is yet to publish it.
  const int64_t late_ticks = busy_ticks - ticks_since(start_, start_.deadline_ticks);
  if (!piece.is_overdue && late_ticks > 0 && late_ticks <= open_ticks)
    piece.still_ns += start_.to_ns(late_ticks);
  if (const int64_t counted = ticks_since(start_, open.counted_ticks);
      open.counted_ticks != 0 && counted > busy_ticks)
    piece.still_ns = std::max<int64_t>(piece.still_ns - start_.to_ns(counted - busy_ticks), 0);
  return ended;
}

// Returns whether it is sound. One that has had a call since `ns` stays open while its process
// runs.
bool PieceReader::close_sound_piece(int64_t ns, bool is_in_call) {
  std::optional<Ended> ended = copy_open_piece(ns, is_in_call);
  if (!ended) return false;
  if (ended->header.end_ns > ns && !has_died_) return true;
  open_ = std::move(ended);
  unknown_ = {};
  return true;
}

std::vector<int64_t> PieceReader::peek_at_open_piece(int64_t ns) const {
  if (start_.position != head_) return {};
  return copy_open_piece(ns, /*is_in_call=*/true).value_or(Ended{}).ns;
}

std::optional<std::vector<int64_t>> PieceReader::merged_after_last_step() const {
  if (shape_.table_offset < RingOffsets(shape_.max_regions).table) return std::nullopt;
  const auto* const live = part_of<AfterStep>(ring_, RingOffsets(shape_.max_regions).after_step);
  const AfterStep after = *live;
  if (after.regions > shape_.max_regions || after.steps != steps_ || steps_ == 0)
    return std::nullopt;
  std::vector<int64_t> ns(after.bytes() / sizeof(int64_t));
  std::memcpy(ns.data(), live, after.bytes());
  if (after.checksum != seal_of(ns.data(), after.bytes())) return std::nullopt;
  ns.erase(ns.begin(), ns.end() - after.regions);
  if (after.is_open != 0) {
    if (!open_ || open_->header.step >= steps_ || unknown_.first_ns != INT64_MAX)
      return std::nullopt;
    ns.resize(std::max<size_t>(ns.size(), open_->header.count));
    for (size_t region = 0; region < open_->header.count; ++region) ns[region] += open_->ns[region];
  }
  if (std::ranges::any_of(ns, [](int64_t value) { return value < 0; })) return std::nullopt;
  return ns;
}

std::optional<Piece> PieceReader::at(uint64_t position) {
  uint64_t place = position == damage_begin_ ? std::max(position, damage_end_) : position;
  const PieceHeader* header = nullptr;
  while (place < head_ && (header = copy_of(place)) == nullptr) place += kAlignment;
  if (place != position) std::tie(damage_begin_, damage_end_) = std::pair(position, place);
  std::optional<Piece> piece;
  if (header != nullptr) {
    piece = Piece{*header, copied.values, place + header->bytes()};
  } else if (open_) {
    piece = Piece{open_->header, reinterpret_cast<const char*>(open_->ns.data()), UINT64_MAX};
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

const char* PieceReader::place_of(uint64_t position) const {
  return part_of<char>(ring_, shape_.pieces_offset + (position + growth_.shift) % ring_bytes());
}

const PieceHeader* PieceReader::copy_of(uint64_t position) const {
  if (position >= head_) return nullptr;
  const char* const place = place_of(position);
  PieceHeader& header = copied.header;
  std::memcpy(&header, place, sizeof header);
  const size_t bytes = header.bytes();
  if (header.count > shape_.max_regions || bytes > piece_bytes(header.count, true) ||
      bytes > head_ - position)
    return nullptr;
  std::memcpy(copied.values, place + sizeof header, bytes - sizeof header);
  return header.checksum == seal_of(&copied, bytes, position) ? &header : nullptr;
}

void PieceReader::free_up_to(uint64_t position) {
  frees_ = true;
  tail_ = std::clamp(position, tail_, head_);
  // This process may have been paused since it looked, while another freed more.
  if (uint64_t seen = seen_tail_; seen != tail_ && ring_->tail.compare_exchange_strong(seen, tail_))
    seen_tail_ = tail_;
}

}  // namespace laggard
