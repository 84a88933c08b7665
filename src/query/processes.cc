#include "query/processes.h"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "format/budget.h"
#include "format/clock_error.h"
#include "format/manifest.h"
#include "format/process_facts.h"
#include "format/record.h"
#include "format/roll.h"
#include "model/sequences.h"

namespace laggard::query {
namespace {

Hosts hosts_of(const format::Placement& placement) {
  Hosts hosts;
  hosts.names.assign(placement.names().begin(), placement.names().end());
  for (int i = 0; i < placement.hosts_size(); ++i) {
    hosts.of_rank.insert(hosts.of_rank.end(), placement.counts(i), placement.hosts(i));
  }
  return hosts;
}

std::vector<Whereabouts> read_whereabouts(
    const google::protobuf::RepeatedPtrField<format::Whereabouts>& messages, uint32_t ranks) {
  return mapped(messages, [&](const auto& some) { return format::from_message(some, ranks); });
}

}  // namespace

std::vector<RankRange> Hosts::ranks_on(std::string_view host) const {
  std::vector<RankRange> ranks;
  for (uint32_t rank = 0; rank < of_rank.size(); ++rank) {
    if (name_of(rank) == host) ranks.push_back({rank, 1});
  }
  return merged(std::move(ranks));
}

std::string_view Hosts::name_of(uint32_t rank) const {
  return rank < of_rank.size() ? names[of_rank[rank]] : std::string_view();
}

bool is_sampled_work(std::string_view name, std::span<const Region> regions) {
  const auto region = std::ranges::find(regions, name, &Region::name);
  return region != regions.end() && region->is_sampled_work();
}

Processes::Processes(uint32_t ranks) : ranks_(ranks), groupings_(ranks), presence_(ranks) {}

void Processes::take(const format::Manifest& manifest, uint32_t version, double saved_ns) {
  const format::Block& block = manifest.block();
  const format::End& end = manifest.end();
  if (!block.placement().empty()) take_hosts(block.placement());
  take_departures(manifest);
  if (manifest.has_block() && block.first_step() > next_step_) recall_departures(manifest, version);
  next_step_ = manifest.ledger().next_step();
  for (Departure& departure : std::exchange(at_next_step_, {})) {
    if (departure.step < next_step_ || version < format::kFirstVersionWithRoll) {
      presence_.add(std::move(departure));
    } else {
      at_next_step_.push_back(std::move(departure));
    }
  }
  if (const uint32_t error_ms = manifest.ledger().clock_error_ms();
      error_ms > clock_error_ms_ && error_ms != kUnknownClockError) {
    auto all = std::make_shared<Endings>(*endings_);
    format::allow_for_clock_error(error_ms - std::exchange(clock_error_ms_, error_ms), all->deaths);
    endings_ = std::move(all);
  }
  if (block.has_endings() || end.has_endings())
    take_endings(block.has_endings() ? block.endings() : end.endings());
  // Earlier versions' groups go on saying where the absent ranks belong.
  if (saved_ns > 0)
    groupings_.take(
        manifest, saved_ns,
        version < format::kFirstVersionWithRoll ? std::vector<RankRange>() : presence_.gone());

  // Windows and tails are final, and have the same time.
  if (saved_ns > 0 || (manifest.has_end() && end.how() == format::End::FINISHED))
    hang_note_.clear();
  if (block.has_note()) hang_note_ = format::from_message(block.note(), ranks_).tails;
  for (const format::Alert& alert : block.alerts()) {
    if (format::fits(alert, ranks_)) format::merge(alerts_, alert);
  }
  if (manifest.has_block()) at_last_block_ = read_whereabouts(block.whereabouts(), ranks_);
  if (!manifest.has_end()) return;
  // A job that finished hangs no more, even if no root was there to save the hang's end.
  const int64_t end_ms = manifest.ledger().start_unix_ms() + format::elapsed_ms(manifest.ledger());
  for (format::Alert& alert : alerts_) {
    if (end.how() == format::End::FINISHED && alert.kind() == format::Alert::HANG &&
        format::is_open(alert))
      alert.set_ended_unix_ms(std::max(end_ms, alert.raised_unix_ms()));
  }
  whereabouts_ = end.how() == format::End::CLOSED ? at_last_block_
                                                  : read_whereabouts(end.whereabouts(), ranks_);
  const uint32_t ended = sum_of(whereabouts_, [](const Whereabouts& some) {
    return some.broke_off() || some.state == Whereabouts::State::kFinished ? some.count : 0;
  });
  if (ended == ranks_ && !endings().tails.empty() && endings().lost_tails.empty())
    hang_note_.clear();
}

void Processes::place_the_dead(std::span<const Region> regions) {
  uint64_t dead = 0;
  for (const Whereabouts& some : whereabouts_) dead += some.broke_off() ? some.count : 0;
  std::map<std::pair<std::string, Whereabouts::State>, std::vector<RankRange>> by_place;
  for (const Death& death : endings().deaths) {
    const auto state =
        death.status_unknown ? Whereabouts::State::kEnded : Whereabouts::State::kDead;
    append(by_place[{death.region.value_or(format::kUnknownRegion), state}], death.ranks);
    dead -= count_of(death.ranks);
  }
  if (dead != 0 ||
      std::ranges::count(whereabouts_, format::kUnknownRegion, &Whereabouts::region) == 0)
    return;
  const std::vector<Whereabouts> told = whereabouts_;
  std::erase_if(whereabouts_, std::mem_fn(&Whereabouts::broke_off));
  for (const auto& [key, ranks] : by_place) {
    const auto& [name, state] = key;
    const auto region = std::ranges::find(regions, name, &Region::name);
    const Whereabouts place{.ranks = merged(ranks),
                            .count = static_cast<uint32_t>(count_of(ranks)),
                            .state = state,
                            .region = name,
                            .wait = region != regions.end() && region->kind == RegionKind::kWait};
    // Only a leaf that heard them all knows how long they had been there.
    const auto heard = std::ranges::find_if(told, [&](const Whereabouts& some) {
      return some.state == place.state && some.region == place.region && some.count == place.count;
    });
    whereabouts_.push_back(heard != told.end() ? *heard : place);
  }
}

void Processes::mark_sampled_places(std::span<const Region> regions) {
  for (std::vector<Whereabouts>* all : {&whereabouts_, &at_last_block_}) {
    for (Whereabouts& some : *all) some.is_sampled |= is_sampled_work(some.region, regions);
  }
}

// A placement lacks the hosts of ranks whose agent had gone, which an earlier record then has.
void Processes::take_hosts(const std::string& placement) {
  if (!hosts_->names.empty() && std::ranges::count(hosts_->names, "") == 0) return;
  const Hosts more = hosts_of(format::decompress_placement(placement, ranks_));
  if (hosts_->names.empty()) {
    hosts_ = std::make_shared<Hosts>(more);
    return;
  }
  format::HostList both;
  for (uint32_t rank = 0; rank < ranks_; ++rank)
    both.add(std::string((hosts_->name_of(rank).empty() ? more : *hosts_).name_of(rank)), 1);
  hosts_ = std::make_shared<Hosts>(hosts_of(both.placement));
}

// A root that never saw the steps which lost disks took along lists their departures at their end.
void Processes::take_departures(const format::Manifest& manifest) {
  for (const format::Gap& gap : manifest.block().gaps()) {
    if (gap.cause() != format::Gap::OUT_OF_REACH) continue;
    if (gap.first_step() != out_of_reach_.end()) out_of_reach_ = {gap.first_step(), 0};
    out_of_reach_.count += gap.steps();
  }
  for (const format::Departure& listed :
       manifest.has_end() ? manifest.end().departures() : manifest.block().departures()) {
    Departure& departure = at_next_step_.emplace_back(format::from_message(listed, ranks_));
    if (departure.step == out_of_reach_.end()) departure.lost_steps = out_of_reach_.count;
  }
}

// The blocks before this one are lost. Its roll has all who have left, in them or elsewhere.
void Processes::recall_departures(const format::Manifest& manifest, uint32_t version) {
  format::Ledger ledger = manifest.ledger();
  const StepRange lost = {next_step_, manifest.block().first_step() - next_step_};
  if (version < format::kFirstVersionWithRoll) {
    // Ledgers before release 1.3 have no list, and those of 1.3 may have left ranks out.
    if ((!ledger.has_last_opened_ms() && ledger.departed().empty()) || ledger.listed_only() != 0)
      forgotten_.push_back(lost);
    // No block had listed these yet.
    for (auto& tile : *ledger.mutable_departed()) tile.clear_just_finished();
    ledger.clear_leaving();
    format::upgrade(ledger, ranks_);
  }
  std::vector<RankRange> listed;
  for (const Departure& departure : at_next_step_) append(listed, departure.ranks);
  listed = merged(std::move(listed));
  for (const ProcessState how : kWaysToEnd) {
    at_next_step_.push_back({without(format::gone_ranks(ledger.roll(), how, ranks_), listed),
                             lost.end(), how, lost.count});
  }
}

void Processes::take_endings(const format::Endings& endings) {
  auto all = std::make_shared<Endings>(*endings_);
  Endings more = format::from_message(endings, ranks_);
  format::allow_for_clock_error(clock_error_ms_, more.deaths);
  all->add(more);
  endings_ = std::move(all);
}

}  // namespace laggard::query
