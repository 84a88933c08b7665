#include "launch/protocol/turns.h"

#include <algorithm>

#include "launch/protocol/assignment.h"

namespace laggard::launch {
namespace {

// A list of so many may lack some, and tells nothing.
constexpr int kMostCommands = 8;

uint32_t last_of(const wire::RankSpan& span) { return span.first() + span.count() - 1; }

bool holds(const wire::RankSpan& span, uint32_t rank) {
  return span.first() <= rank && rank <= last_of(span);
}

const wire::Command* find(const Commands& commands, const std::string& digest) {
  const auto found = std::ranges::find(commands, digest, &wire::Command::digest);
  return found != commands.end() ? &*found : nullptr;
}

const wire::Command& usual_of(const Commands& turn) {
  return *std::ranges::max_element(turn, {}, &wire::Command::rings);
}

}  // namespace

void add_command(Commands& commands, const wire::Command& more) {
  const auto same = std::ranges::find(commands, more.digest(), &wire::Command::digest);
  if (same == commands.end()) {
    if (commands.size() < kMostCommands) *commands.Add() = more;
    return;
  }
  same->set_rings(same->rings() + more.rings());
  add_rank(*same->mutable_span(), more.span().first());
  add_rank(*same->mutable_span(), last_of(more.span()));
}

void add_commands(Commands& commands, const Commands& more) {
  for (const wire::Command& command : more) add_command(commands, command);
}

bool has_odd_ranks(const Commands& turn) {
  return turn.size() > 1 && turn.size() < kMostCommands &&
         3 * usual_of(turn).rings() >= 2 * sum_of(turn, &wire::Command::rings);
}

Lead lead_of_odd_ranks(const Commands& turn, const Commands& next) {
  if (!has_odd_ranks(turn) || find(next, usual_of(turn).digest())) return Lead::kNone;
  Lead lead = Lead::kNone;
  for (const wire::Command& odd : turn) {
    const wire::Command* again = find(next, odd.digest());
    if (!again || (again->rings() <= odd.rings() && holds(odd.span(), again->span().first()) &&
                   holds(odd.span(), last_of(again->span())))) {
      continue;
    }
    lead = Lead::kOthersFollowed;
    for (const wire::Command& further : next) {
      if (&further != again && (holds(further.span(), odd.span().first()) ||
                                holds(odd.span(), further.span().first()))) {
        return Lead::kShown;
      }
    }
  }
  return lead;
}

}  // namespace laggard::launch
