// How the coordinator sorts the hosts' ring sets into launches, and hands those on to a successor.
#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "format/record.h"
#include "launch/protocol/coordinator.h"
#include "launch/protocol/evidence.h"
#include "model/limits.h"

namespace laggard::launch {
namespace {

// Only launches of one kind can take each other's processes.
using Kind = std::tuple<std::string, uint32_t, uint32_t, uint32_t>;
Kind kind_of(const wire::RingSet& set) {
  return {set.name(), set.port(), set.depth(), set.ranks()};
}

void keep_if_shared(std::optional<std::string>& shared, const std::string& own) {
  shared = shared.value_or(own) == own ? own : "";
}

}  // namespace

// A new foreman may tell of fewer hosts than the last, so a crew's count is the most that it has
// had.
void Coordinator::count_rings(const std::string& name) {
  std::map<uint32_t, std::vector<const Crew::Part*>> by_launch;
  for (const Crew::Part& part : crews_.at(name).parts) {
    if (part.owner != 0) by_launch[part.owner].push_back(&part);
  }
  for (const auto& [number, parts] : by_launch) {
    Launch& launch = launches_[number - 1];
    Member& member = launch.members[name];
    member.sets = mapped(parts, &Crew::Part::set);
    member.told.reset();
    for (const Crew::Part* part : parts) {
      member.told |= part->seats;
      member.safe |= part->safe;
      if (part->set.has_twins()) launch.set.set_has_twins(true);
    }
    member.seats |= member.told;
    const uint32_t rings = sum_of(member.sets, &wire::RingSet::rings);
    if (rings <= member.rings) continue;
    if (std::ranges::any_of(member.sets, &wire::RingSet::is_of_world))
      launch.set.set_is_of_world(true);
    launch.set.set_rings(launch.set.rings() + rings - std::exchange(member.rings, rings));
    launch.grew_at = io_.now();
    if (launch.supervisor && launch.set.rings() == launch.set.ranks()) call_roll();  // It is whole.
  }
}

// The earliest comes first.
std::vector<Coordinator::Stray> Coordinator::strays() const {
  std::vector<Stray> found;
  for (const auto& [name, crew] : crews_.all()) {
    const size_t crews_first = found.size();
    for (size_t index = 0; index < crew.parts.size(); ++index) {
      const Crew::Part& part = crew.parts[index];
      if (part.owner != 0 || part.set.ranks() == 0 || part.set.ranks() > kMaxRanks) continue;
      if (stands_in() && part.set.is_settled()) continue;
      net::Time began_at(part.set.began_ns());
      // A host's folders are in order, whatever its calendar.
      for (const Stray& earlier : std::span(found).subspan(crews_first)) {
        if ((crew.parts[earlier.part].seats & part.seats).any())
          began_at = std::max(began_at, earlier.began_at);
      }
      found.push_back({began_at, name, index});
    }
  }
  std::ranges::stable_sort(found, {}, &Stray::began_at);
  return found;
}

const Crew::Part& Coordinator::part_of(const Stray& stray) const {
  return crews_.at(stray.crew).parts[stray.part];
}

// Ring sets are placed in the order of their starts, and not as they are heard of. So each waits
// until every host has looked since for earlier ones.
bool Coordinator::place_strays() {
  if (!hosts_have_joined()) return false;
  net::Time known_until = net::Time::max();
  for (const auto& [name, crew] : crews_.all()) {
    if (crew.seats.any() && crews_.silence_of(crew) < kRollCall)
      known_until =
          std::min(known_until, crews_.is_gathering(crew) ? net::kAtOnce : crew.looked_at);
  }
  for (const Stray& stray : strays()) {
    if (stray.began_at > known_until) {
      for (const auto& [name, crew] : crews_.all()) {
        if (crew.looked_at < stray.began_at && !crew.asked_at) give_orders(name, true);
      }
      return false;
    }
    const auto may_go_on = [&](const Launch& launch) {
      return io_.now() - stray.began_at < kRingsAppear && may_be_of_next_round(launch, stray);
    };
    if (awaits_look_up(stray) || std::ranges::any_of(launches_, may_go_on)) return false;
    Crew& crew = crews_.at(stray.crew);
    Crew::Part& part = crew.parts[stray.part];
    part.owner = owner_for(stray);
    crew.shares[part.ring_set][part.owner] |= part.seats;
    launches_[part.owner - 1].remembered.reset();
    count_rings(stray.crew);
    give_orders(stray.crew);
  }
  return true;
}

bool Coordinator::awaits_look_up(const Stray& stray) {
  const wire::RingSet& set = part_of(stray).set;
  bool awaits = false;
  for (const Launch& launch : launches_) {
    if (set.master().empty() || kind_of(launch.set) != kind_of(set)) continue;
    for (const auto& [crew, member] : launch.members) {
      for (const wire::RingSet& its : member.sets) awaits |= masters_.awaits_look_up(its, set);
    }
  }
  looking_up_since_ = awaits ? std::optional(looking_up_since_.value_or(io_.now())) : std::nullopt;
  return awaits && io_.now() - *looking_up_since_ < kNameServerAnswers;
}

bool Coordinator::is_named(const wire::RingSet& set) const {
  return !set.name().empty() && !options_.environment.contains(format::checksum(set.name()));
}

// Several ranks ran one command and ended, and then the stray began with another. It may be a late
// rank with arguments of its own, or one whose last round failed before it recorded.
bool Coordinator::may_be_of_next_round(const Launch& launch, const Stray& stray) const {
  const wire::RingSet& set = part_of(stray).set;
  if (!launch.takes_rings() || launch.set.rings() < 2 || kind_of(launch.set) != kind_of(set) ||
      set.command().empty())
    return false;
  const Span span = span_of(launch);
  const std::string command = span.command.value_or("");
  return !command.empty() && command != set.command() && !runs(launch) &&
         span.alive_at < stray.began_at + kClocksAgree;
}

// Whether some host of the launch has gone on to the stray's command.
bool Coordinator::has_gone_on_to(const Launch& launch, const Stray& stray) const {
  const wire::RingSet& set = part_of(stray).set;
  return std::ranges::any_of(launch.members, [&](const auto& entry) {
    return std::ranges::any_of(crews_.at(entry.first).parts, [&](const Crew::Part& part) {
      return (part.seats & entry.second.seats).any() && part.set.command() == set.command() &&
             kind_of(part.set) == kind_of(set);
    });
  });
}

// Without a name, a launch that lacks some rings is over once its processes are, as for a recorder.
bool Coordinator::may_take(const Launch& launch, const Stray& stray) const {
  const wire::RingSet& set = part_of(stray).set;
  if (kind_of(launch.set) != kind_of(set) || !launch.takes_rings()) return false;
  for (const auto& [crew, member] : launch.members) {
    if (crew == stray.crew && (member.seats & part_of(stray).seats).any()) return false;
    for (const wire::RingSet& its : member.sets) {
      if (are_of_different_launches(its, set, masters_)) return false;
    }
  }
  if (runs(launch)) return true;
  if (may_be_of_next_round(launch, stray) && has_gone_on_to(launch, stray)) return false;
  // All of an MPI's processes are alive when one begins, so those were a wrapper's tools.
  if (set.is_of_world() && !launch.set.is_of_world()) return false;
  const Span span = span_of(launch);
  return is_named(set) || stray.began_at <= std::max(span.alive_at, span.grew_at + kRingsAppear);
}

// Its host was silent while later launches got their numbers.
void Coordinator::tell_of_late_number(const Stray& stray) {
  const auto later = std::ranges::find_if(launches_, [&](const Launch& launch) {
    const net::Time began_at = span_of(launch).began_at;
    return began_at != net::Time::max() && began_at > stray.began_at + kProbe;
  });
  if (later == launches_.end()) return;
  platform_.say(fmt::format("launch {} began before launch {}, but was heard of later",
                            launches_.size() + 1, later - launches_.begin() + 1));
}

// Two launches may have the same name and size, but the first has all its rings before the second.
uint32_t Coordinator::owner_for(const Stray& stray) {
  const wire::RingSet& set = part_of(stray).set;
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    if (may_take(launches_[number - 1], stray)) return number;
  }
  tell_of_late_number(stray);
  Launch& launch = launches_.emplace_back();
  launch.set = set;
  launch.set.clear_rings();
  if (!is_traceable(launches_.size())) {
    platform_.say("a further launch goes untraced, because the given aggregators serve one run");
  } else {
    over_ = false;
  }
  return launches_.size();
}

// Where one has all hosts of the other, each host has seen whether they ran side by side. Nor can
// two launches have changed hosts if each has only one.
bool Coordinator::may_have_changed_hosts(const Launch& one, const Launch& other) {
  const auto is_within = [](const Launch& inner, const Launch& outer) {
    return std::ranges::all_of(inner.members, [&](const auto& entry) {
      const auto found = outer.members.find(entry.first);
      return found != outer.members.end() && includes(found->second.seats, entry.second.seats);
    });
  };
  const auto has_one_host = [](const Launch& launch) {
    return launch.members.size() == 1 && launch.members.begin()->second.seats.count() == 1;
  };
  return !is_within(one, other) && !is_within(other, one) &&
         !(has_one_host(one) && has_one_host(other));
}

// A host that no muster tells of may have any process still running.
bool Coordinator::runs(const Launch& launch) const {
  return std::ranges::any_of(launch.members, [&](const auto& entry) {
    const Member& member = entry.second;
    return member.told != member.seats || std::ranges::any_of(member.sets, &wire::RingSet::running);
  });
}

Coordinator::Span Coordinator::span_of(const Launch& launch) const {
  Span span;
  for (const auto& [name, member] : launch.members) {
    for (const wire::RingSet& set : member.sets) {
      if (launch.members.size() == 1 && member.seats.count() == 1 && !set.parent().empty())
        span.parent = fmt::format("{} {} {}", name, to_wire(member.seats), set.parent());
      keep_if_shared(span.command, set.command());
      keep_if_shared(span.program, set.program());
      span.began_at = std::min(span.began_at, net::Time(set.began_ns()));
      span.grew_at = std::max(span.grew_at, net::Time(set.grew_ns()));
      span.alive_at = std::max(span.alive_at, net::Time(set.alive_ns()));
    }
  }
  return span;
}

// For two launches of one kind whose starts overlap. Each must have a command of its own, or a
// single parent. If that is one and the same, they are what it started in two bursts, well apart.
Coordinator::Verdict Coordinator::judge(const Launch& first, const Launch& second) const {
  constexpr int kBurstsApart = 4;
  constexpr net::Time kHelperFollows = 500ms;
  const Span one = span_of(first), other = span_of(second);
  const std::string ones = one.command.value_or(""), others = other.command.value_or("");
  const auto is_whole = [](const Launch& launch) {
    return launch.set.rings() == launch.set.ranks();
  };
  const auto holds_of_all_sets = [](const Launch& launch, const auto& holds) {
    return std::ranges::all_of(launch.members, [&](const auto& entry) {
      return std::ranges::all_of(entry.second.sets, holds);
    });
  };
  if (holds_of_all_sets(first, [&](const wire::RingSet& set) {
        return holds_of_all_sets(second, [&](const wire::RingSet& its) {
          return masters_.differ(set, its) ||
                 (!set.step().empty() && !its.step().empty() && set.step() != its.step());
        });
      })) {
    return Verdict::kApart;
  }
  if (is_named(first.set) && !(first.set.has_twins() && second.set.has_twins()) &&
      !(is_whole(first) && is_whole(second) && may_have_changed_hosts(first, second))) {
    return Verdict::kApart;
  }
  // A name counts unless there is reason to doubt it, since a rank may start a helper that records.
  // Each of the first three shows that all of one program's processes are together.
  if (is_named(first.set)) {
    const std::string program = one.program.value_or(""), helper = other.program.value_or("");
    if (first.set.is_of_world() != second.set.is_of_world() || (!ones.empty() && ones != others) ||
        (!program.empty() && !helper.empty() && program != helper) ||
        (first.set.has_twins() && other.began_at - one.grew_at >= kHelperFollows)) {
      return Verdict::kApart;
    }
  }
  // One that is not whole may yet take in a process with another command.
  if (!ones.empty() && !others.empty() && ones != others) {
    if (is_whole(first) && is_whole(second)) return Verdict::kApart;
    if (io_.now() - std::max(first.grew_at, second.grew_at) < kLateRingsAppear)
      return Verdict::kUnknown;
  }
  if (one.parent.empty() || other.parent.empty()) return Verdict::kMixed;
  if (one.parent != other.parent) return Verdict::kApart;
  const net::Time longer = std::max(one.grew_at - one.began_at, other.grew_at - other.began_at);
  if (first.set.rings() < first.set.ranks() || other.began_at - one.grew_at < kBurstsApart * longer)
    return Verdict::kMixed;
  if (is_whole(second)) return Verdict::kApart;
  return io_.now() - second.grew_at < kRingsAppear ? Verdict::kUnknown : Verdict::kMixed;
}

// A process that lands in the wrong launch is one too many there, or else takes another's place. It
// then starts beside the others of its own launch, so the two launches' starts overlap.
bool Coordinator::find_mixed_launches() {
  const auto doubt = [&](uint32_t number) {
    Launch& launch = launches_[number - 1];
    if (!std::exchange(launch.may_be_mixed, true) && launch.supervisor) refuse(number);
  };
  const net::Time leeway = crews_.hosts() > 1 ? kClocksAgree : net::Time::zero();
  bool is_sure = true;
  // Of each kind, the launches whose starts are not over, and when they will be.
  std::map<Kind, std::map<uint32_t, net::Time>> starting;
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    const wire::RingSet& set = launches_[number - 1].set;
    if (set.rings() > set.ranks()) doubt(number);
    if (set.ranks() == 1) continue;
    const Span span = span_of(launches_[number - 1]);
    if (span.began_at == net::Time::max()) continue;
    std::map<uint32_t, net::Time>& others = starting[kind_of(set)];
    std::erase_if(others,
                  [&](const auto& other) { return span.began_at + leeway >= other.second; });
    for (const auto& [earlier, until] : others) {
      const Verdict verdict = judge(launches_[earlier - 1], launches_[number - 1]);
      is_sure &= verdict != Verdict::kUnknown;
      if (verdict != Verdict::kMixed) continue;
      doubt(earlier);
      doubt(number);
    }
    others[number] = std::min(span.grew_at + kLateRingsAppear, span.alive_at);
  }
  return is_sure;
}

// An outcome sends the launch's roles home, and nobody writes its trace.
void Coordinator::refuse(uint32_t number) {
  Supervisor& supervisor = *launches_[number - 1].supervisor;
  const std::string problem = fmt::format(
      "launch {} is not traced, because its ranks cannot be told from those of another launch of "
      "the same size; do not trust anything already saved of it. To tell them apart, give each "
      "launch's ranks a LAGGARD_LAUNCH_NAME of their own",
      number);
  // Otherwise the user hears of it in a moment, among the outcomes.
  if (!application_ended_at_ || supervisor.assignment().has_outcome()) platform_.say(problem);
  supervisor.announce([&](wire::Assignment& news) {
    news.clear_outcome();
    news.mutable_outcome()->set_problem(problem);
  });
}

// What has become of the assignment since, it hears from the hosts.
void Coordinator::recall(const wire::LaunchNote& note) {
  Launch& launch = launches_.emplace_back();
  launch.set = note.set();
  launch.told_alerts = note.alerts();
  launch.grew_at = io_.now();
  for (const wire::LaunchNote::Member& member : note.members()) {
    launch.members[member.crew()].rings = member.rings();
    for (const wire::Share& share : member.shares()) {
      launch.members[member.crew()].seats |= seats_of(share.seats());
      crews_.recall(member.crew(), share);
    }
  }
  if (!note.has_assigned()) return;
  launched_ = std::max(launched_, note.assigned().hosts());
  const wire::Assignment& assignment = note.assigned().assignment();
  for (uint32_t place = 0; place < place_count(assignment); ++place) {
    taken_[latest_in(assignment, place).address()] = launches_.size();
  }
  launch.supervisor.emplace(io_, platform_, Identity{"", options_.address, options_.address},
                            note.assigned());
}

void Coordinator::remember() {
  for (uint32_t number = 1; number <= launches_.size(); ++number) {
    Launch& launch = launches_[number - 1];
    const std::pair state(launch.set.rings(), launch.supervisor ? launch.supervisor->digest() : 0);
    if (std::exchange(launch.remembered, state) == state) continue;
    wire::LaunchNote note;
    note.set_number(number);
    *note.mutable_set() = launch.set;
    *note.mutable_alerts() = launch.told_alerts;
    for (const auto& [name, member] : launch.members) {
      wire::LaunchNote::Member& noted = *note.add_members();
      noted.set_crew(name);
      noted.set_rings(member.rings);
      for (const auto& [ring_set, owners] : crews_.at(name).shares) {
        if (owners.contains(number))
          *noted.add_shares() = share_of(ring_set, owners.at(number), number);
      }
    }
    if (launch.supervisor) {
      launch.outline = *note.mutable_assigned() = launch.supervisor->launch();
      launch.outline.mutable_assignment()->clear_aggregators();
    }
    options_.remember(note);
  }
}

}  // namespace laggard::launch
