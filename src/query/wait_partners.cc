#include "query/wait_partners.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "model/sequences.h"
#include "query/stored_traffic.h"

namespace laggard::query {
namespace {

// What all ranks have said of one wait.
class Said {
 public:
  explicit Said(uint32_t ranks) : lists_(ranks), firsts_(ranks) {
    std::iota(firsts_.begin(), firsts_.end(), 0);
  }

  void add(uint32_t rank, const format::Partners& partners) {
    is_unknown_ |= partners.unknown() || partners.teams_size() > 1;
    everyone_ |= partners.everyone();
    for (const format::Partners::Team& team : partners.teams()) {
      const auto [known, is_new] =
          lowest_.try_emplace({team.first(), team.last(), team.size()}, rank);
      is_unknown_ |= firsts_[rank] != rank && firsts_[rank] != known->second;
      firsts_[rank] = known->second;
    }
    for (const int32_t offset : partners.offsets()) {
      is_unknown_ |= rank + offset >= lists_.size();
      lists_[rank].push_back(rank + offset);
    }
  }
  void replace(uint32_t rank, const format::Partners& partners) {
    lists_[rank].clear();
    everyone_ = false;
    add(rank, partners);
  }

  // Empty if they are not known, or are both teams and single ranks.
  std::optional<WaitPartners> partners() const {
    WaitPartners all;
    for (const std::vector<uint32_t>& list : lists_) {
      append(all.others, std::set(list.begin(), list.end()));
      all.ends.push_back(all.others.size());
    }
    if (everyone_) return WaitPartners{.everyone = true};
    if (is_unknown_ || (!lowest_.empty() && !all.others.empty())) return std::nullopt;
    return lowest_.empty() ? all : WaitPartners{.firsts = firsts_};
  }

 private:
  bool is_unknown_ = false;
  bool everyone_ = false;
  std::vector<std::vector<uint32_t>> lists_;
  std::vector<uint32_t> firsts_;
  std::map<std::tuple<uint32_t, uint32_t, uint32_t>, uint32_t> lowest_;
};

// A call in a wait of the program's own has no region, and is called "MPI_Waitall in halo".
std::optional<size_t> wait_of(const Trace& trace, const format::CallTable::Site& site) {
  const std::string_view name = site.name();
  std::optional<size_t> column = trace.column_of(name);
  const size_t mark = name.find(kInCaller);
  if (!column && !site.is_stated() && mark != name.npos)
    column = trace.column_of(name.substr(mark + std::string_view(kInCaller).size()));
  return column && trace.regions()[*column].kind == RegionKind::kWait ? column : std::nullopt;
}

// A call that only sends says whom it is for, but a wait that also receives is for its sources.
bool only_sends(std::string_view site) {
  const std::string_view call = site.substr(0, site.find(' '));
  return call.ends_with("send") || call == "MPI_Send";
}

// Of one wait: by the place of the first step in which it holds, and by rank.
using Changes = std::map<size_t, std::map<uint32_t, format::Partners>>;

}  // namespace

std::map<size_t, PartnersInTime> read_partners(const Trace& trace, std::span<const uint64_t> steps,
                                               size_t most_sets) {
  enum Source : uint8_t { kStated, kReceiving, kSending };  // The first of them counts.
  std::map<std::pair<size_t, Source>, Said> said;
  size_t known_ranks = 0;
  for_each_call_table(trace, {{0, trace.ranks()}}, [&](const CallTable& table) {
    if (table.stored.is_summed()) return;
    known_ranks += std::ranges::count(table.is_wanted, true);
    for (const format::CallTable::Site& site : table.stored.sites()) {
      const std::optional<size_t> column = wait_of(trace, site);
      if (!column) continue;
      const Source source = site.is_stated()          ? kStated
                            : only_sends(site.name()) ? kSending
                                                      : kReceiving;
      Said& wait = said.try_emplace({*column, source}, trace.ranks()).first->second;
      for (int entry = 0; entry < site.codes_size(); ++entry) {
        const format::Partners* partners = table.partners_of(site, entry);
        if (partners != nullptr && table.is_wanted[entry]) wait.add(table.ranks[entry], *partners);
      }
    }
  });
  if (known_ranks < trace.ranks()) return {};

  std::map<size_t, Changes> changes;
  for_each_statement(trace, [&](const Statement& of) {
    const std::optional<size_t> column = trace.column_of(of.region);
    const size_t place =
        of.serial == 0 ? 0 : std::ranges::lower_bound(steps, of.step) - steps.begin();
    if (column && place < steps.size()) changes[*column][place][of.rank] = of.partners;
  });

  std::map<size_t, PartnersInTime> all;
  std::optional<size_t> last;
  for (auto& [key, wait] : said) {
    const size_t column = key.first;
    if (std::exchange(last, column) == column) continue;
    Changes& own = changes[column];
    own[0];
    PartnersInTime in_time;
    for (auto change = own.begin(); change != own.end() && in_time.sets.size() <= most_sets;) {
      for (const auto& [rank, partners] : change->second) wait.replace(rank, partners);
      const std::optional<WaitPartners> now = wait.partners();
      if (!now) break;
      const size_t set = std::ranges::find(in_time.sets, *now) - in_time.sets.begin();
      if (set == in_time.sets.size()) in_time.sets.push_back(*now);
      in_time.set_at.resize(++change == own.end() ? steps.size() : change->first, set);
    }
    if (in_time.set_at.size() == steps.size() && in_time.sets.size() <= most_sets)
      all[column] = std::move(in_time);
  }
  return all;
}

}  // namespace laggard::query
