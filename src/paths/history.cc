#include "paths/history.h"

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>

#include "paths/note.h"

namespace laggard::paths {
namespace {

using Json = nlohmann::json;
using Earlier = Naming::Earlier;

// Only a long outage fills this. Its oldest rows then get later names.
constexpr size_t kMostKept = 4096;
// Writing an entry takes about a thousandth of this.
constexpr int64_t kRestOfEntryNs = 2'000'000;

void insert(Earlier earlier, std::vector<Earlier>& all) {
  const auto place = std::ranges::upper_bound(all, earlier.end_ns, {}, &Earlier::end_ns);
  all.insert(place, std::move(earlier));
}

// Items as they lie in memory. A note has hundreds, at every look.
template <typename Item>
Json as_binary(const std::vector<Item>& items) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(items.data());
  return Json::binary({bytes, bytes + items.size() * sizeof(Item)});
}

template <typename Item>
std::vector<Item> from_binary(const Json& binary) {
  std::vector<Item> items(binary.get_binary().size() / sizeof(Item));
  if (items.empty()) throw std::out_of_range("an empty list");
  std::memcpy(items.data(), binary.get_binary().data(), items.size() * sizeof(Item));
  return items;
}

// With regions for names.
Json saved(Split split, const Naming& naming) {
  for (Share& share : split) share.name = (*naming.region_of_name)[share.name];
  return as_binary(split);
}

SharedSplit loaded(const Json& shares, Names& names) {
  Split split = from_binary<Share>(shares);
  for (Share& share : split) share.name = names.id_of(names.region_numbered(share.name));
  return std::make_shared<Split>(std::move(split));
}

}  // namespace

History::History(std::filesystem::path note, Names& names) : note_(std::move(note)) {
  try {
    const Json all = Json::from_cbor(read_note(note_));
    inherited_ = {all.at(0), all.at(1), all.at(2)};
    for (const Json& old : all.at(3)) {
      Earlier earlier{old.at(0),
                      old.at(1),
                      old.at(2),
                      old.at(3),
                      loaded(old.at(4), names),
                      old.at(5),
                      std::make_shared<std::vector<uint8_t>>(old.at(6).get_binary())};
      if (old.size() > 7)
        earlier.parts =
            std::make_shared<std::vector<Earlier::Part>>(from_binary<Earlier::Part>(old.at(7)));
      insert(std::move(earlier), settled_);
    }
    for (const Json& meter : all.at(4)) {
      const SharedSplit split = loaded(meter.at(3), names);
      insert({static_cast<uint16_t>(inherited_.meters.size()), INT64_MIN, inherited_.looked_ns,
              Earlier::Kind::kSpell, split},
             settled_);
      inherited_.meters.push_back({meter.at(0), meter.at(1), meter.at(2), split});
    }
  } catch (const std::exception&) {  // There is none, or it is damaged.
    inherited_ = {};
    settled_.clear();
  }
}

void History::bridge(uint16_t meter, SharedSplit split, int64_t now_ns) {
  insert({meter, inherited_.looked_ns, now_ns, Earlier::Kind::kSpell, std::move(split)}, settled_);
  bridged_ns_ = now_ns;
}

// What an earlier agent has named stays as it is.
void History::add(Earlier earlier, std::vector<Earlier>& all) const {
  const bool is_bridged =
      earlier.kind == Earlier::Kind::kSpell && earlier.meter < inherited_.meters.size();
  earlier.begin_ns = std::max(earlier.begin_ns, is_bridged ? bridged_ns_ : inherited_.looked_ns);
  if (earlier.begin_ns < earlier.end_ns) insert(std::move(earlier), all);
}

void History::settle(Earlier earlier) {
  add(std::move(earlier), settled_);
  if (settled_.size() > kMostKept) settled_.erase(settled_.begin());
}

void History::learn_meter(uint16_t meter) {
  for (Earlier& part : settled_) {
    if (part.meter == kUnknownMeter && part.end_ns > inherited_.looked_ns) part.meter = meter;
  }
}

void History::forget_before(int64_t at_ns) {
  settled_.erase(settled_.begin(), std::ranges::lower_bound(settled_, at_ns, {}, &Earlier::end_ns));
}

std::shared_ptr<const std::vector<Earlier>> History::with(
    const std::vector<Earlier>& unsettled) const {
  auto all = std::make_shared<std::vector<Earlier>>(settled_);
  for (const Earlier& earlier : unsettled) add(earlier, *all);
  return all;
}

void History::save(const Naming& naming, const Progress& progress, bool is_last) {
  const auto entries = static_cast<int64_t>(naming.earlier->size());
  if (!is_last && progress.looked_ns - saved_ns_ < entries * kRestOfEntryNs) return;
  saved_ns_ = progress.looked_ns;
  Json earlier = Json::array();
  for (const auto& [meter, begin_ns, end_ns, kind, split, slot_ns, slots, parts] :
       *naming.earlier) {
    earlier.push_back({meter, begin_ns, end_ns, kind, saved(*split, naming), slot_ns,
                       Json::binary(slots ? *slots : std::vector<uint8_t>{})});
    if (parts) earlier.back().push_back(as_binary(*parts));
  }
  Json meters = Json::array();
  for (const auto& [ns, visits, visit_ns, split] : progress.meters)
    meters.push_back({ns, visits, visit_ns, saved(*split, naming)});
  std::string bytes;
  Json::to_cbor({is_last ? INT64_MAX : progress.looked_ns, progress.credited_ns,
                 progress.visits_logged, std::move(earlier), std::move(meters)},
                bytes);
  write_note(note_, bytes);
}

}  // namespace laggard::paths
