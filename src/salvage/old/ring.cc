#include "salvage/old/ring.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "format/record.h"
#include "model/packed_regions.h"

namespace laggard::salvage::old {
namespace {

constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
constexpr uint64_t kLow48Bits = (uint64_t{1} << 48) - 1;
constexpr uint64_t kAlignment = 8;
// A call that read the clock before the last sign of life had so long to book its time.
constexpr int64_t kCallMarginNs = 5'000'000;
// A process that died in a recording call was there for no longer, unless it had been stopped.
constexpr int64_t kDiedInCallNs = 250'000'000;
// Two ways to convert one reading of the clock differ by less.
constexpr int64_t kSameCallNs = 1'000'000;
// A calendar that differs by more from the steady clock has been set.
constexpr int64_t kLeastJumpNs = 1'000'000'000;

template <typename Part>
std::string_view bytes_of(const Part& part) {
  return {reinterpret_cast<const char*>(&part), sizeof part};
}

uint32_t checksum_of(std::string_view bytes, uint64_t seed = 0) {
  return static_cast<uint32_t>((format::checksum(bytes) ^ seed * kGoldenRatio) >> 32);
}

// Of a record that begins with its own checksum.
uint32_t seal_of(std::string_view record, uint64_t seed = 0) {
  uint64_t first_word = 0;
  std::memcpy(&first_word, record.data(), sizeof first_word);
  return checksum_of(record.substr(sizeof first_word), seed ^ (first_word >> 32 << 32));
}

// These two wrap around, since a stray write may have left any values.
int64_t sum_of(const std::vector<int64_t>& values) {
  uint64_t sum = 0;
  for (const int64_t value : values) sum += static_cast<uint64_t>(value);
  return static_cast<int64_t>(sum);
}
int64_t minus(int64_t a, int64_t b) { return static_cast<int64_t>(static_cast<uint64_t>(a) - b); }

class Reader {
 public:
  explicit Reader(std::string_view file) : file_(file), header_(at<Header>(0)) {}

  bool has_shape(IndexEntry entry) const {
    const size_t least_table_offset = is_version_1() ? sizeof(Header) : parents_offset();
    const size_t largest_piece = piece_header_bytes() + regions() * sizeof(int64_t);
    return (is_version_1() || header_.magic == kVersion2Magic) && header_.rank == entry.rank &&
           header_.ranks == entry.ranks && entry.rank < entry.ranks && regions() <= kMostRegions &&
           header_.table_offset >= least_table_offset &&
           header_.table_offset <= header_.pieces_offset && header_.ring_bytes >= largest_piece &&
           size_t{header_.pieces_offset} + header_.ring_bytes + largest_piece == file_.size();
  }

  LooseRing read() {
    read_counters();
    read_regions();
    read_pieces();
    if (has_clock() && !finished_) close_open_piece();
    describe();
    return std::move(ring_);
  }

 private:
  template <typename Part>
  Part at(size_t offset) const {
    Part part{};
    file_.substr(std::min(offset, file_.size())).copy(reinterpret_cast<char*>(&part), sizeof part);
    return part;
  }
  std::vector<int64_t> numbers_at(size_t offset, size_t count) const {
    std::vector<int64_t> numbers(count);
    for (size_t i = 0; i < count; ++i) numbers[i] = at<int64_t>(offset + i * sizeof(int64_t));
    return numbers;
  }

  bool is_version_1() const { return header_.magic == kVersion1Magic; }
  bool has_clock() const { return state_.windows != 0; }
  size_t regions() const { return header_.max_regions; }
  size_t piece_header_bytes() const { return is_version_1() ? sizeof(Version1Row) : sizeof(Piece); }
  static size_t ticks_offset() { return sizeof(Header) + sizeof(State); }
  size_t added_offset() const { return ticks_offset() + (regions() + 1) * sizeof(int64_t); }
  size_t hashes_offset() const { return added_offset() + regions() * sizeof(int64_t); }
  size_t parents_offset() const { return hashes_offset() + regions() * 2 * sizeof(uint32_t); }
  int64_t to_ns(int64_t ticks) const {
    return static_cast<int64_t>(std::clamp(static_cast<double>(ticks) * start_.ns_a_tick, 0.0,
                                           static_cast<double>(kLongestNs)));
  }
  int64_t last_call_ns() const { return start_.ns + to_ns(minus(state_.last_ticks, start_.ticks)); }
  uint16_t open_region() const { return state_.stack[std::min(state_.depth, kMostDepth)].region; }

  // A recorder of release 1.1 read the calendar anew each time.
  int64_t without_jump(int64_t unix_ns, int64_t ring_ns) const {
    const int64_t steady_ns =
        minus(header_.opened_unix_ns, minus(start_.drift_ns + start_.opened_ns, ring_ns));
    const uint64_t jump_ns = minus(std::max(unix_ns, steady_ns), std::min(unix_ns, steady_ns));
    const bool has_jumped = header_.opened_unix_ns != 0 && start_.opened_ns != 0 &&
                            std::cmp_greater(jump_ns, start_.drift_ns + kLeastJumpNs);
    return has_jumped ? steady_ns : unix_ns;
  }

  // A counter that makes no sense is worked out from the others.
  void read_counters() {
    if (!is_version_1()) state_ = at<State>(sizeof(Header));
    const bool has_start = state_.start.checksum == seal_of(bytes_of(state_.start));
    if (has_start) start_ = state_.start;
    start_.unix_ns = without_jump(start_.unix_ns, start_.ns);
    finished_ = is_version_1() ? header_.finished == 1 : header_.finished == kFinished && has_start;
    const uint64_t count = header_.steps & kLow48Bits;
    const uint64_t check = is_version_1() ? 0 : count * kGoldenRatio & ~kLow48Bits;
    steps_ = std::max(start_.step, header_.steps == (count | check) ? count : 0);

    tail_ = header_.tail;
    head_ = header_.head;
    const auto are_sane = [&] {
      return head_ - tail_ <= header_.ring_bytes && (head_ | tail_) % kAlignment == 0;
    };
    if (!are_sane() && !is_version_1()) head_ = start_.position;
    head_ -= head_ % kAlignment;
    if (!are_sane()) tail_ = head_ - std::min<uint64_t>(head_, header_.ring_bytes / 8 * 8);

    alive_ns_ = start_.ns - start_.drift_ns;
    if (!has_clock() || state_.base_checksum != (checksum_of(bytes_of(state_.base_ns)) | 1)) return;
    ring_.contents.base_ns = state_.base_ns;
    if (state_.alive_ns > alive_ns_ && minus(state_.alive_ns, alive_ns_) < kLongestNs)
      alive_ns_ = state_.alive_ns;
  }

  // The table is a kind, a length and a name for each. Those after a damaged one stay unknown.
  void read_regions() {
    std::string_view table =
        file_.substr(header_.table_offset,
                     std::min(header_.table_bytes, header_.pieces_offset - header_.table_offset));
    std::vector<Region> all;
    while (table.size() > 2 && all.size() < regions()) {
      const auto kind = static_cast<uint8_t>(table[0]), bytes = static_cast<uint8_t>(table[1]);
      const std::string_view name = table.substr(2, bytes);
      uint32_t hash = 0;
      for (const char letter : name) hash = hash * 33 + static_cast<uint8_t>(letter);
      if (bytes == 0 || name.size() < bytes || kind > 1 ||
          (!is_version_1() && hash != at<uint32_t>(hashes_offset() + 8 * all.size())))
        break;
      all.push_back({std::string(name), kind == 1 ? RegionKind::kWait : RegionKind::kWork});
      ring_.facts.pace.has_waits |= kind == 1;
      table.remove_prefix(2 + bytes);
    }
    for (size_t region = 0; !is_version_1() && region < all.size(); ++region) {
      const auto noted = at<uint16_t>(parents_offset() + region * sizeof(uint16_t));
      if (noted != 0) ring_.facts.pace.entered |= uint64_t{1} << checksum_of(all[region].name) % 64;
      if (noted >= 2 && noted - 2U < all.size()) all[region].parent = all[noted - 2].name;
      all[region].at_top = noted == 1;
    }
    known_regions_ = all.size();
    ring_.regions = pack_regions(all);
  }

  // Returns the bytes of the sound piece right at `position`, or zero.
  uint64_t read_piece(uint64_t position, LoosePiece& loose) const {
    const size_t offset = header_.pieces_offset + position % header_.ring_bytes;
    Piece piece = at<Piece>(offset);
    if (is_version_1()) {
      const auto row = at<Version1Row>(offset);
      if (row.step > header_.steps || (row.value_bytes != 4 && row.value_bytes != 8)) return 0;
      piece = {0,
               row.unbalanced,
               row.step,
               row.label,
               row.end_unix_ns,
               0,
               0,
               0,
               UINT16_MAX,
               row.regions,
               row.value_bytes == 4 ? Piece::kNarrow : Piece::kWide,
               0,
               1,
               1};
    }
    const size_t width = piece.coding == Piece::kNarrow ? sizeof(uint32_t) : sizeof(uint64_t);
    const size_t bytes = piece_header_bytes() + (piece.count * width + 7) / 8 * 8;
    if (piece.count > regions() || bytes > head_ - position ||
        (!is_version_1() && piece.checksum != seal_of(file_.substr(offset, bytes), position)))
      return 0;
    loose = {.step = piece.step,
             .label = piece.label,
             .end_unix_ns = piece.end_ns != 0 ? without_jump(piece.end_unix_ns, piece.end_ns)
                                              : piece.end_unix_ns,
             .begin_ns = piece.begin_ns,
             .end_ns = piece.end_ns,
             .still_ns = piece.still_ns,
             .still_region = piece.still_region,
             .lack = static_cast<Lack>(piece.lack),
             .begins_step = piece.begins_step != 0,
             .ends_step = piece.ends_step != 0,
             .unbalanced = piece.unbalanced};
    for (size_t i = 0; i < piece.count; ++i) {
      const size_t place = offset + piece_header_bytes() + i * width;
      const uint64_t value = width == sizeof(uint32_t) ? at<uint32_t>(place) : at<uint64_t>(place);
      const size_t region = piece.coding == Piece::kSparse ? value >> 48 : i;
      if (region >= regions()) return 0;
      loose.ns.resize(std::max(loose.ns.size(), region + 1));
      loose.ns[region] += static_cast<int64_t>(value & kLow48Bits);
    }
    return bytes;
  }

  void read_pieces() {
    Unsaved& contents = ring_.contents;
    for (uint64_t position = tail_; position < head_;) {
      LoosePiece piece;
      const uint64_t bytes = read_piece(position, piece);
      piece.after_damage = std::exchange(contents.ends_in_damage, bytes == 0);
      // Without a checksum, nothing tells where the next row begins.
      if (bytes == 0 && is_version_1()) return;
      if (bytes > 0) add(std::move(piece), position);
      position += std::max(bytes, kAlignment);
    }
  }

  void add(LoosePiece piece, uint64_t position) {
    piece.tick_level = finished_ ? 0 : start_.tick_level;
    for (uint32_t level = piece.tick_level; level < kLevels; ++level) {
      const uint64_t level_head = state_.level_heads[level];
      if (level_head > position && level_head - position <= header_.ring_bytes)
        piece.tick_level = level;
    }
    piece.is_too_fast =
        start_.hasty_head > position || (start_.in_haste != 0 && steps_ > start_.step);
    ring_.contents.pieces.push_back(std::move(piece));
  }

  // A dead process stayed in its open region until its last sign of life.
  void close_open_piece() {
    if (state_.depth > kMostDepth || start_.ns == 0) return;
    const int64_t until_ns = alive_ns_ + start_.drift_ns - kCallMarginNs;
    std::optional<LoosePiece> piece =
        start_.position == head_ ? sound_piece(until_ns) : std::nullopt;
    if (!piece) piece = piece_around_call(until_ns);
    if (!piece) return;
    piece->still_region = open_region();
    if (open_region() < regions()) piece->ns[open_region()] += piece->still_ns;
    while (!piece->ns.empty() && piece->ns.back() == 0) piece->ns.pop_back();
    piece->end_unix_ns = start_.unix_ns + (piece->end_ns - start_.ns);
    piece->after_damage = std::exchange(ring_.contents.ends_in_damage, false);
    end_ns_ = piece->end_ns;
    add(*std::move(piece), head_);
  }

  // A call that was cut short may have given a region its time before the total, or begun to
  // convert ticks. A time that it was adding counts if it got there.
  std::optional<LoosePiece> sound_piece(int64_t until_ns) const {
    if (open_region() > regions()) return std::nullopt;
    std::vector<int64_t> ticks = numbers_at(ticks_offset(), regions() + 1);
    std::vector<int64_t> values = numbers_at(added_offset(), regions());
    const int64_t busy_ticks = minus(state_.last_ticks, start_.ticks);
    const int64_t unbooked = minus(sum_of(ticks), busy_ticks);
    if (unbooked > 0 && unbooked <= ticks[open_region()] &&
        to_ns(unbooked) <= until_ns - last_call_ns() + kDiedInCallNs)
      ticks[open_region()] -= unbooked;
    for (size_t region = 0; state_.added_ns == 0 && region < regions(); ++region) {
      const int64_t timed_ns = to_ns(ticks[region]);
      if (state_.is_adding == 0 && values[region] > timed_ns - kSameCallNs &&
          values[region] < timed_ns + kSameCallNs)
        values[region] = 0;
    }
    const bool adds_up = state_.is_adding == 0 ? sum_of(values) == state_.added_ns
                                               : sum_of(values) >= state_.added_ns;
    if (sum_of(ticks) != busy_ticks || !adds_up) return std::nullopt;
    for (size_t region = 0; region < regions(); ++region) values[region] += to_ns(ticks[region]);
    const int64_t end_ns = std::max(until_ns, last_call_ns());
    return LoosePiece{.step = start_.step,
                      .begin_ns = start_.ns,
                      .end_ns = end_ns,
                      .still_ns = end_ns - last_call_ns(),
                      .begins_step = start_.pieces_since_step == 0,
                      .ns = std::move(values)};
  }

  // If it stood in a call for long, only the time up to that call is unknown.
  std::optional<LoosePiece> piece_around_call(int64_t until_ns) const {
    if (until_ns - last_call_ns() < kDiedInCallNs) return std::nullopt;
    LoosePiece piece{.step = start_.step, .begin_ns = start_.ns, .end_ns = until_ns};
    const bool has_published = start_.position < head_ && !ring_.contents.pieces.empty();
    if (has_published) {
      const LoosePiece& last = ring_.contents.pieces.back();
      piece.step = last.step + (last.ends_step ? 1 : 0);
      piece.begin_ns = last.end_ns;
    }
    if (until_ns <= piece.begin_ns) return std::nullopt;
    piece.still_ns = until_ns - piece.begin_ns;
    piece.ns.resize(regions());
    if (!has_published || last_call_ns() > piece.begin_ns + kSameCallNs) {
      piece.unknown_first_ns = piece.begin_ns;
      piece.unknown_last_ns = std::max(last_call_ns(), piece.begin_ns);
    }
    return piece;
  }

  void describe() {
    Unsaved& contents = ring_.contents;
    contents.has_freed = tail_ > 0;
    contents.released_steps = header_.released;
    contents.own_steps = steps_;
    contents.opened_ns = start_.opened_ns;
    contents.end_ns = end_ns_.value_or(start_.ns);
    contents.end_unix_ns = start_.unix_ns + (contents.end_ns - start_.ns);
    ring_.executable.assign(state_.executable, strnlen(state_.executable, 63));
    ring_.group.assign(state_.group, strnlen(state_.group, 63));

    RingStatus& facts = ring_.facts;
    facts.rank = header_.rank;
    facts.ranks = header_.ranks;
    facts.state = finished_ ? ProcessState::kFinished : ProcessState::kDied;
    const uint32_t step_bytes =
        has_clock() ? std::min(state_.step_bytes, header_.ring_bytes) : header_.ring_bytes;
    facts.capacity_rows = std::max(step_bytes, (header_.ring_bytes - step_bytes) / 2) /
                          (piece_header_bytes() + (known_regions_ + 1) / 2 * 8);
    facts.patient = header_.patient != 0;
    facts.opened_unix_ns = header_.opened_unix_ns;
    facts.unix_ahead_ns = start_.unix_ns - (start_.ns - start_.drift_ns);
    const int64_t seen_ns = finished_ ? start_.ns : alive_ns_ + start_.drift_ns;
    facts.lived_ns = seen_ns - start_.drift_ns - start_.opened_ns;
    facts.ending = {.lived_ns = facts.lived_ns,
                    .doubt_ns = finished_ ? std::optional<int64_t>(0) : std::nullopt};
    // Rows that were handed in say nothing of where a process is.
    if (!is_version_1() && !finished_ && (has_clock() || steps_ == start_.step)) {
      if (open_region() < known_regions_) facts.open_region = open_region();
      facts.open_for_ns = std::max<int64_t>(seen_ns - last_call_ns(), 0);
    }
    if (has_clock()) describe_pace(seen_ns, facts.pace);
  }

  void describe_pace(int64_t seen_ns, Pace& pace) const {
    const int64_t base_ns = ring_.contents.base_ns.value_or(0);
    pace.windows = state_.windows == 2 ? Windows::kClock : Windows::kAuto;
    pace.first_step_patience_ns = state_.first_step_seconds * int64_t{1'000'000'000};
    pace.drift_ns = start_.drift_ns;
    pace.last_step_end_ns = start_.last_step_end_ns + base_ns;
    pace.last_call_ns = std::min(last_call_ns(), seen_ns) + base_ns;
    pace.known_ns = seen_ns + base_ns;
    pace.steps = finished_ ? start_.marked_steps : steps_;
    pace.lengths.usual_ns = start_.usual_step_ns;
    pace.lengths.longest_ns = start_.longest_step_ns;
  }

  State state_{};  // All zero in version 1, like the next.
  Start start_{};
  const std::string_view file_;
  const Header header_;
  bool finished_ = false;
  uint64_t steps_ = 0;
  uint64_t tail_ = 0;
  uint64_t head_ = 0;
  int64_t alive_ns_ = 0;           // On the process's monotonic clock.
  std::optional<int64_t> end_ns_;  // Of the open piece, once it is closed.
  size_t known_regions_ = 0;
  LooseRing ring_;
};

}  // namespace

std::optional<LooseRing> read_ring(std::string_view file, IndexEntry entry) {
  Reader reader(file);
  return reader.has_shape(entry) ? std::optional(reader.read()) : std::nullopt;
}

}  // namespace laggard::salvage::old
