#include "paths/named_pieces.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "model/schedule.h"

namespace laggard::paths {
namespace {

// A still part with several names is cut into ticks, which get longer beyond so many.
constexpr int64_t kMostTicksOfStillPart = 1000;

class PieceNamer {
 public:
  PieceNamer(const Translator& translator, int64_t unix_ahead_ns, int64_t base_ns)
      : translator_(translator), unix_ahead_ns_(unix_ahead_ns), base_ns_(base_ns) {}

  void name(LoosePiece piece, std::vector<LoosePiece>& named) const {
    const uint16_t meter = std::exchange(piece.still_region, kNoRegion);
    const int64_t still_from_ns = piece.end_ns - piece.still_ns;
    const bool has_still_part = meter < piece.ns.size() && piece.still_ns > 0;
    if (has_still_part) piece.ns[meter] = std::max<int64_t>(piece.ns[meter] - piece.still_ns, 0);
    piece.ns = translated(piece, piece.ns, piece.begin_ns, still_from_ns);
    if (!has_still_part) return named.push_back(std::move(piece));

    const std::vector<int64_t> still = still_values(piece, meter, still_from_ns, piece.end_ns);
    const auto whole = std::ranges::find(still, piece.still_ns);
    if (whole == still.end() || std::reduce(still.begin(), still.end()) != piece.still_ns)
      return cut_into_ticks(piece, meter, named);
    piece.still_region = static_cast<uint16_t>(whole - still.begin());
    piece.ns[piece.still_region] += piece.still_ns;
    named.push_back(std::move(piece));
  }

 private:
  // A still part can only lie in one region, so one with several names becomes busy pieces.
  void cut_into_ticks(const LoosePiece& piece, uint16_t meter,
                      std::vector<LoosePiece>& named) const {
    LoosePiece part = piece;
    while (part.tick_level < kUsualTickLevel &&
           piece.still_ns / tick_ns_at(part.tick_level) > kMostTicksOfStillPart)
      ++part.tick_level;
    part.still_ns = 0;
    part.end_ns = piece.end_ns - piece.still_ns;
    for (;;) {
      part.end_unix_ns = piece.end_unix_ns - (piece.end_ns - part.end_ns);
      part.ends_step = piece.ends_step && part.end_ns == piece.end_ns;
      named.push_back(part);
      if (part.end_ns == piece.end_ns) return;
      part.begins_step = part.after_damage = false;
      part.unbalanced = 0;
      part.begin_ns = part.end_ns;
      part.end_ns =
          std::min(piece.end_ns, tick_end(part.begin_ns + base_ns_, part.tick_level) - base_ns_);
      part.ns = still_values(piece, meter, part.begin_ns, part.end_ns);
    }
  }

  std::vector<int64_t> still_values(const LoosePiece& piece, uint16_t meter, int64_t begin_ns,
                                    int64_t end_ns) const {
    std::vector<int64_t> ns(meter + 1);
    ns[meter] = end_ns - begin_ns;
    return translated(piece, ns, begin_ns, end_ns);
  }

  // `ns` are the meters' times in that part of the piece.
  std::vector<int64_t> translated(const LoosePiece& piece, const std::vector<int64_t>& ns,
                                  int64_t begin_ns, int64_t end_ns) const {
    const int64_t ahead_ns = piece.end_unix_ns - unix_ahead_ns_ - piece.end_ns;
    return translator_.translate(ns, begin_ns + ahead_ns, end_ns + ahead_ns);
  }

  const Translator& translator_;
  const int64_t unix_ahead_ns_;
  const int64_t base_ns_;
};

}  // namespace

void name_pieces(const Translator& translator, int64_t unix_ahead_ns, Unsaved& unsaved) {
  const PieceNamer namer(translator, unix_ahead_ns, unsaved.base_ns.value_or(0));
  if (auto& ns = unsaved.merged_after_last_step) {
    const auto next = std::ranges::find(unsaved.pieces, unsaved.own_steps, &LoosePiece::step);
    const int64_t later_ns = next == unsaved.pieces.end() ? 0 : unsaved.end_ns - next->begin_ns;
    const int64_t end_ns = unsaved.end_unix_ns - unix_ahead_ns - later_ns;
    ns = translator.translate(*ns, end_ns - std::reduce(ns->begin(), ns->end()), end_ns);
  }
  for (LoosePiece& piece : std::exchange(unsaved.pieces, {}))
    namer.name(std::move(piece), unsaved.pieces);
  for (size_t later = unsaved.pieces.size(); later-- > 1;) {
    uint32_t& level = unsaved.pieces[later - 1].tick_level;
    level = std::max(level, unsaved.pieces[later].tick_level);
  }
}

}  // namespace laggard::paths
