#include "format/budget.h"

#include <algorithm>
#include <cmath>

#include "model/limits.h"

namespace laggard::format {
namespace {

constexpr double kPlannedShare = 0.9;
// A job's time limit says little about its length, so a short run should not be paced at all.
constexpr double kHeadStartOfTimedPlan = 0.05;
// A run of unknown length starts with more in hand, and earns the rest of a plan's share ever more
// slowly over half a day, so it is always ahead of a run that planned for those 12 hours.
constexpr double kHeadStartWithoutPlan = 0.3;
constexpr double kSecondsWithoutPlan = 12 * 3600;
// The pace leaves the last block this much, or what the coarsest blocks have taken if that is more.
constexpr uint64_t kSmallBlockBytes = 1024;
// After a crash, the record that ends the run says who died when and where.
constexpr uint64_t kBytesForDeaths = 4096;
// Steps that may be a run's last can take so much of the budget that the pace has not reached. If
// the run goes on, each later block gives up about that share to pay for them.
constexpr double kShareOfALoan = 1.0 / 16;
// Each loan is smaller than the last, so that all of them cost later blocks no more than this.
constexpr double kMostLentShare = 1.0 / 4;

double plan_elapsed(const Header& header, uint64_t steps, int64_t elapsed_ms) {
  if (header.expected_steps() != 0) return static_cast<double>(steps) / header.expected_steps();
  const double seconds = std::max<int64_t>(elapsed_ms, 0) / 1e3;
  if (header.expected_seconds() == 0) {
    return std::lerp(kHeadStartWithoutPlan, 1.0, std::sqrt(seconds / kSecondsWithoutPlan));
  }
  return std::lerp(kHeadStartOfTimedPlan, 1.0, seconds / header.expected_seconds());
}

uint64_t left_of(uint64_t limit, uint64_t used) { return limit - std::min(limit, used); }

uint64_t planned_bytes(const Header& header) { return kPlannedShare * header.budget_bytes(); }

}  // namespace

uint64_t paced_bytes(const Header& header, uint64_t steps, int64_t elapsed_ms) {
  const double elapsed = plan_elapsed(header, steps, elapsed_ms);
  // Past the plan, each doubling of the run's length gets half of what is left.
  const double share = elapsed <= 1 ? kPlannedShare * elapsed : 1 - (1 - kPlannedShare) / elapsed;
  return share * header.budget_bytes();
}

uint64_t paced_bytes(const Header& header, const Ledger& ledger) {
  const uint64_t steps = ledger.has_program_steps() ? ledger.program_steps() : ledger.next_step();
  Header plan = header;
  if (ledger.has_program_steps() && steps == 0) plan.clear_expected_steps();
  const uint64_t paced = paced_bytes(plan, steps, elapsed_ms(ledger));
  const double lent = ledger.lent_share() > 0 ? std::min(ledger.lent_share(), 1.0F) : 0;
  return paced + static_cast<uint64_t>(lent * left_of(planned_bytes(header), paced));
}

uint64_t reserved_bytes(const Ledger& ledger) {
  Ledger list;
  if (ledger.has_roll()) *list.mutable_roll() = ledger.roll();
  if (ledger.has_footing()) *list.mutable_footing() = ledger.footing();
  return kReservedBytes + list.ByteSizeLong();
}

Ledger ledger_at_the_end(const Ledger& ledger) {
  Ledger last;
  last.set_next_step(ledger.next_step());
  last.set_bytes_before(ledger.bytes_before());
  last.set_placement_saved(ledger.placement_saved());
  last.set_start_unix_ms(ledger.start_unix_ms());
  last.set_launch(ledger.launch());
  last.set_saved_through(ledger.saved_through());
  last.set_elapsed_us(ledger.elapsed_us());
  return last;
}

Ledger ledger_when_spent(const Ledger& ledger) {
  Ledger spent = ledger_at_the_end(ledger);
  spent.set_cut(ledger.cut());
  spent.set_launch_is_open(ledger.launch_is_open());
  if (ledger.has_roll()) *spent.mutable_roll() = ledger.roll();
  if (ledger.has_footing()) *spent.mutable_footing() = ledger.footing();
  return spent;
}

BlockRoom room_for(const Header& header, const Ledger& ledger, bool is_last_block) {
  const uint64_t paced = paced_bytes(header, ledger);
  const uint64_t taken = ledger.bytes_before() + reserved_bytes(ledger);
  BlockRoom room;
  room.cap_bytes = left_of(header.budget_bytes(), taken);
  // The last block and the record that ends the run lie within the plan's share too.
  const uint64_t planned = planned_bytes(header);
  // A block that is the whole plan is the last, though its ranks may not have finished yet.
  const bool is_whole_plan = paced == planned && ledger.next_step() <= kBlockSteps;
  const uint64_t for_last =
      is_last_block || is_whole_plan ? 0 : std::max(kSmallBlockBytes, ledger.coarsest_bytes());
  const uint64_t spare =
      left_of(paced <= planned ? planned : header.budget_bytes(), taken + for_last);
  room.paced_bytes = std::min(spare, left_of(paced, ledger.bytes_before()));
  // Pacing saves room for later, which is no reason to start or to end with a gap.
  const bool unpaced = is_last_block || !ledger.placement_saved();
  // Nor is it a reason for one later. A block that a stopping node cuts short may have earned less
  // than any record takes, so it borrows, and the next blocks pay that back.
  const uint64_t borrowed = left_of(header.budget_bytes(), paced) / 2;
  room.last_resort_bytes =
      unpaced ? room.cap_bytes
              : std::min(room.cap_bytes, left_of(paced + borrowed, ledger.bytes_before()));
  room.early_bytes = std::min(room.last_resort_bytes, spare);
  return room;
}

uint64_t room_after_crash(const BlockRoom& room) {
  return room.last_resort_bytes - std::min(room.last_resort_bytes / 4, kBytesForDeaths);
}

uint64_t room_with_loan(const Header& header, const Ledger& ledger, const BlockRoom& room,
                        double share_of_loan) {
  const uint64_t paced = paced_bytes(header, ledger);
  const double share =
      share_of_loan * kShareOfALoan * std::max(1 - ledger.lent_share() / kMostLentShare, 0.0);
  const auto loan = static_cast<uint64_t>(share * left_of(header.budget_bytes(), paced));
  return std::min(room.early_bytes, left_of(paced + loan, ledger.bytes_before()));
}

// Near the planned end too little is left to spread it over, and the rest is a debt like any other.
void note_loan(const Header& header, uint64_t bytes, Ledger& ledger) {
  const uint64_t rest = left_of(planned_bytes(header), paced_bytes(header, ledger));
  if (bytes == 0 || rest == 0) return;
  const double share = std::min(static_cast<double>(bytes) / rest, 2 * kShareOfALoan);
  ledger.set_lent_share(static_cast<float>(
      std::min(std::lerp(double{ledger.lent_share()}, 1.0, share), kMostLentShare)));
}

}  // namespace laggard::format
