#include "codec/decode/v2/partners.h"

#include <numeric>

namespace laggard::codec {
namespace {

std::vector<std::vector<int>> code_shifts(Channel& channel, std::span<const Phase> phases,
                                          uint32_t ranks, std::vector<std::vector<int>> shifts) {
  NumberModel count, size;
  Flag same;
  std::vector<int> before;
  shifts.resize(phases.size());
  for (size_t phase = 0; phase < phases.size(); ++phase) {
    if (!on_graph(phases[phase])) continue;
    if (!channel.bit(same, shifts[phase] == before)) {
      before = shifts[phase];
      before.resize(channel.number(count, before.size(), kMaxShifts));
      for (int& shift : before) shift = static_cast<int>(channel.signed_number(size, shift, ranks));
    }
    shifts[phase] = before;
  }
  return shifts;
}

// A rank's first partner is given by its distance, and each further one by the gap before it.
std::vector<Partnership> code_links(Channel& channel, uint32_t ranks, uint32_t eras,
                                    std::span<const Partnership> wanted) {
  NumberModel counts[2], distance[3], gap, first_era, spared_eras[2];
  std::vector<Partnership> links;
  size_t count = 0;
  for (uint32_t rank = 0; rank < ranks; ++rank) {
    const auto rest = wanted.subspan(std::min(links.size(), wanted.size()));
    const size_t own = std::ranges::upper_bound(rest, rank, {}, &Partnership::rank) - rest.begin();
    count = channel.number(counts[count > 0], own, kMaxLinksOfARank);
    int64_t partner = rank;
    for (size_t i = 0; i < count; ++i) {
      Partnership link = i < own ? rest[i] : Partnership{};
      const int64_t move = link.partner - partner;
      partner += i == 0
                     ? channel.signed_number(distance[std::min<size_t>(count, 3) - 1], move, ranks)
                     : 1 + static_cast<int64_t>(channel.number(gap, move - 1, ranks));
      if (partner < 0 || partner >= ranks) malformed("a link leaves its tile");
      link.rank = rank;
      link.partner = static_cast<uint32_t>(partner);
      link.first_era = channel.number(first_era, link.first_era, eras - 1);
      link.end_era =
          eras - channel.number(spared_eras[link.first_era > 0], eras - link.end_era, eras - 1);
      links.push_back(link);
    }
  }
  return links;
}

}  // namespace

Graph code_graph(Channel& channel, std::span<const Phase> phases, uint32_t ranks, size_t eras,
                 const Graph& wanted) {
  Graph graph;
  if (std::ranges::none_of(phases, on_graph)) return graph;
  graph.shifts = code_shifts(channel, phases, ranks, wanted.shifts);
  if (channel.bits(!wanted.links.empty(), 1) != 0) {
    graph.mutual = channel.bits(wanted.mutual, 1) != 0;
    graph.links = code_links(channel, ranks, eras, wanted.links);
  }
  Flag open[4];
  for (uint32_t rank = 0, recent = 0; rank < ranks; ++rank) {
    graph.open.push_back(channel.bit(open[recent], channel.writing() && wanted.open[rank]));
    recent = (2 * recent + graph.open.back()) % 4;
  }
  return graph;
}

void Partners::find(const Phase& phase, size_t index, const Graph& graph, size_t era,
                    uint32_t ranks) {
  places_.resize(ranks);
  open_.assign(ranks, 0);
  in_teams_ = phase.distances.empty() && !on_graph(phase);
  if (phase.waits_for_all(ranks)) {
    std::ranges::fill(places_, RankRange{});
  } else if (on_graph(phase)) {
    std::vector<Partnership> links;
    for (const Partnership& link : graph.links) {
      if (era < link.first_era || era >= link.end_era) continue;
      links.push_back(link);
      if (graph.mutual) links.push_back({link.partner, link.rank});
    }
    std::ranges::copy(graph.open, open_.begin());
    find_neighbours(graph.shifts[index], links);
  } else if (in_teams_) {
    find_teams(phase.team);
  } else {
    std::vector<int> shifts;
    for (const uint32_t distance : phase.distances) {
      shifts.insert(shifts.end(), {-static_cast<int>(distance), static_cast<int>(distance)});
      std::fill_n(open_.begin(), distance, 1);
      std::fill_n(open_.rbegin(), distance, 1);
    }
    find_neighbours(shifts, {});
  }
}

// A team that the tile's edge cuts is open.
void Partners::find_teams(RankRange team) {
  const auto ranks = static_cast<uint32_t>(places_.size());
  partners_.resize(ranks);
  std::iota(partners_.begin(), partners_.end(), 0);
  for (uint32_t first = 0, end = team.first; first < ranks; end += team.count) {
    const uint32_t count = std::min(end, ranks) - first;
    std::fill_n(&places_[first], count, RankRange{first, count});
    std::fill_n(&open_[first], count, count < team.count);
    first += count;
  }
}

void Partners::find_neighbours(std::span<const int> shifts, std::span<const Partnership> links) {
  const auto ranks = static_cast<uint32_t>(places_.size());
  std::ranges::fill(places_, RankRange{0, static_cast<uint32_t>(1 + shifts.size())});
  for (const Partnership& link : links) ++places_[link.rank].count;
  uint32_t room = 0;
  for (RankRange& place : places_) {
    place.first = room;
    room += std::exchange(place.count, 0);
  }
  partners_.resize(room);
  for (uint32_t rank = 0; rank < ranks; ++rank) {
    uint32_t* const own = &partners_[places_[rank].first];
    uint32_t count = 0;
    own[count++] = rank;
    for (const int shift : shifts) {
      if (rank + shift < ranks) own[count++] = rank + shift;
    }
    places_[rank].count = count;
  }
  for (const Partnership& link : links) {
    RankRange& place = places_[link.rank];
    partners_[place.first + place.count++] = link.partner;
  }
}

}  // namespace laggard::codec
