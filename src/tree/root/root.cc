#include "tree/root/root.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "format/description.h"
#include "format/first_record.h"
#include "format/manifest.h"
#include "format/process_facts.h"
#include "format/record.h"
#include "format/roll.h"
#include "model/check.h"
#include "model/error.h"
#include "store/close.h"
#include "tree/census/opening.h"
#include "tree/census/whereabouts.h"
#include "tree/merge.h"
#include "tree/root/block_ends.h"
#include "tree/root/block_manifest.h"
#include "tree/root/block_traffic.h"
#include "tree/root/displacement.h"
#include "tree/root/quiet_times.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// A task can fail once or twice by chance, as when an aggregator restarts in the middle of it.
constexpr int kMostFailedTries = 3;
// More than a few failures in a row undo.
constexpr int kMostJobsUndone = 5;
// A shorter gap goes through the tree block by block, which finds all the ranks that it lacks.
constexpr uint64_t kLongGapSteps = uint64_t{16} * kBlockSteps;
// With room for so many more like the last, ticks that the budget has lengthened are halved.
// Each four times that room halves them once more.
constexpr uint64_t kRecordsForShorterTicks = 8;
// A record of alerts is saved only if so many like it could be, with what blocks may borrow.
constexpr uint64_t kRoomForAlerts = 32;
// 10 s. A ring whose agent was never answered has seldom cut longer ticks.
constexpr uint32_t kFootingLevel = kUsualTickLevel + 3;

}  // namespace

Root::Root(net::Io& io, Outbox& outbox, store::LogWriter& log, FailureTimeout& timeout,
           const net::Cluster& cluster, const RunSettings& settings, uint32_t self,
           const Plan& known, bool follows_rival, Lookout* lookout)
    : io_(io),
      outbox_(outbox),
      log_(log),
      timeout_(timeout),
      lookout_(lookout),
      cluster_(cluster),
      run_(cluster.run),
      identity_(cluster.run_identity),
      aggregators_digest_(digest_of_own_aggregators(cluster)),
      settings_(settings),
      known_(known),
      found_a_tree_(known.has_tree()),
      announced_at_(io.now()),
      elected_at_(io.now()),
      liveness_(cluster.aggregators.size(), self, known.wire(), io.now(), follows_rival),
      slow_links_(io, cluster, self, known.wire()),
      clock_(settings, io.now()) {
  plan_.set_epoch(log.epoch());
  plan_.set_root(self);
  plan_.set_roots_aggregators(aggregators_digest_);
  clock_.set_supervised(!identity_.empty());
  const std::vector<net::Address>& all = cluster.aggregators;
  const net::Address& old_root = all[known.wire().root()];
  for (uint32_t index = 0; known.wire().epoch() != 0 && index < all.size(); ++index) {
    if (share_a_host(all[index], old_root) && !share_a_host(all[self], old_root))
      liveness_.expect_failure(index);
  }
  read_log();
  clock_.keeper().resume(known.wire(), ledger_.next_step());
  if (header_ && ledger_.saved_through() == ledger_.next_step())
    clock_.patience().resume_running(ranks_not_gone() + ledger_.gone_at_next_step());
  if (const net::Time at = io.now() - kSettling; known.clock().is_started(at))
    clock_.patience().resume_hearing(at, known.clock().ns_at(at));
  if (log_has_lost_steps()) clock_.keeper().resume_with(schedule_of(known.wire().schedule()));
  clock_.keeper().write_to(plan_);
  update_owners(false);
}

void Root::resume_hearing(int64_t heard_running_ns) {
  const net::Time now = io_.now(), age(known_.clock().ns_at(now) - heard_running_ns);
  if (heard_running_ns > 0 && known_.clock().is_started(now) && age > kSettling)
    clock_.patience().resume_hearing(now - age, heard_running_ns);
}

void Root::read_log() {
  format::Manifest first, last;
  if (!log_.last_saved()) return;
  if (!first.ParseFromString(log_.first_saved()->manifest) ||
      !last.ParseFromString(log_.last_saved()->manifest)) {
    throw Error("the run '{}' on these stores is not one that this program wrote", run_);
  }
  if (!identity_.empty() && first.header().identity() != identity_) {
    throw Error("the run '{}' on these stores is another one of the same name", run_);
  }
  const bool header_was_read = header_.has_value();
  header_ = first.header();
  if (identity_.empty()) plan_.set_identity(header_->identity());
  plan_.set_aggregators(header_->aggregators());
  plan_.set_roots_aggregators(header_->aggregators() == aggregators_digest_ ? 0
                                                                            : aggregators_digest_);
  ledger_ = last.ledger();
  plan_.set_first_ring(ledger_.placement_saved() ? 0 : header_->first_ring());
  format::upgrade(ledger_, header_->ranks());
  roll_digest_ = format::digest_of(ledger_.roll());
  lost_hosts_.note_ledger(ledger_, header_->ranks());
  clock_.set_awaits_last_rows(lost_hosts_.awaits_last_rows());
  last_census_.reset();
  ledger_.set_bytes_before(ledger_.bytes_before() + log_.last_saved()->header.record_bytes());
  exhausted_ = last.has_exhausted();
  const uint64_t paced = format::paced_bytes(*header_, ledger_);
  const uint64_t spare_records =
      (paced - std::min(paced, ledger_.bytes_before())) / log_.last_saved()->header.record_bytes();
  clock_.note_ledger(ledger_, spare_records == 0);
  clock_.set_short_of_budget(is_short_of_budget(*header_, ledger_));
  if (spare_records >= kRecordsForShorterTicks && last.block().section_bytes_size() > 0)
    clock_.allow_shorter_ticks((std::bit_width(spare_records / kRecordsForShorterTicks) + 1) / 2);
  if (const auto opening = opening_of(ledger_)) *plan_.mutable_opening() = *opening;
  if (ledger_.has_footing()) footing_ = *plan_.mutable_footing() = ledger_.footing();

  const format::Block& block = last.block();
  // A record without steps closed no block early.
  if (last.has_block() && !header_was_read && ledger_.next_step() > block.first_step())
    clock_.inherit_block(ledger_.next_step() - block.first_step());
  read_alerts(block);
  if (!block.gaps().empty()) last_gap_ = *block.gaps().rbegin();
  follows_lost_steps_ |=
      std::ranges::count(block.gaps(), format::Gap::OUT_OF_REACH, &format::Gap::cause) > 0;
  follows_lost_steps_ &= ledger_.saved_through() < ledger_.next_step();
  // An earlier root or a `close` gave up on some hosts, and their rows may yet come.
  if (!header_was_read && identity_.empty() && last_gap_ &&
      last_gap_->cause() == format::Gap::MISSING)
    plan_.set_keeps_rows_until(last_gap_->first_step() + last_gap_->steps());
  plan_.set_saved_through(ledger_.saved_through());
  plan_.set_released(exhausted_ ? kNever : ledger_.next_step());
  plan_.set_ended(last.has_end());
  if (identity_.empty() && store::wants_later_rows(last.end())) plan_.set_keeps_rows(true);
}

// Heartbeats carry the same, but all aggregators may have restarted since the last one.
void Root::read_alerts(const format::Block& last) {
  format::Alerts saved = std::exchange(*ledger_.mutable_open_alerts(), {});
  for (const format::Alert& alert : last.alerts()) format::merge(saved, alert);
  for (const format::Alert& alert : saved) {
    if (format::is_open(alert)) *ledger_.add_open_alerts() = alert;
  }
  if (!lookout_) return;
  lookout_->note_saved(saved);
  if (wire::Habits habits; habits.ParseFromString(ledger_.habits()))
    lookout_->habits().recall(habits);
}

// Rows are freed only once they are saved, so two stores have lost their disks since.
bool Root::log_has_lost_steps() const {
  return !exhausted_ && known_.released() > ledger_.next_step();
}

bool Root::rings_freed_more() const {
  return clock_.progress().freed_until() > ledger_.next_step();
}

bool Root::may_lack_ends() const {
  return (follows_lost_steps_ || rings_freed_more()) && misses_ranks();
}

// If all roles have restarted, no plan says how far the lost records went. The rings do, and the
// roll that their agents kept proves the loss.
bool Root::recalls_lost_steps() const {
  return !exhausted_ && rings_freed_more() && misses_ranks() &&
         recalled_.next_step() > ledger_.next_step();
}

bool Root::recalls_lost_ends() const {
  if (!follows_lost_steps_ || !misses_ranks() || exhausted_ ||
      recalled_.next_step() > ledger_.next_step())
    return false;
  const auto listed = format::gone_ranks(ledger_.roll(), header_->ranks());
  const auto recalled = format::gone_ranks(recalled_.roll(), header_->ranks());
  return without(listed, recalled).empty() && !without(recalled, listed).empty();
}

void Root::append_lost_ends() {
  format::Manifest manifest = manifest_at(ledger_.next_step());
  manifest.mutable_block()->set_first_step(ledger_.next_step());
  note_lost_ends(*header_, recalled_, manifest);
  follow(BlockJob::Record{manifest, {}});
}

int64_t Root::launched_ns() const {
  const wire::Progress& progress = clock_.progress();
  return progress.has_first_opened_ns() ? progress.first_opened_ns() : INT64_MAX;
}

void Root::on_tick() {
  const bool saves = known_.has_tree() && !exhausted_ && !plan_.ended();
  slow_links_.review(saves ? &clock_.standing() : nullptr, known_);
  update_owners(false);
}

void Root::advance() {
  clock_.set_resting(known_.awake_for(io_.now()) < kWaking);
  const bool just_settled = appending_ && !log_.appending();
  if (just_settled) {
    appending_ = false;
    jobs_undone_ = 0;
    const uint64_t first = ledger_.next_step(), bytes = ledger_.bytes_before();
    times_.note("stores", io_.now());
    clock_.patience().discount_block(times_.total(), io_.now());
    read_log();
    LAGGARD_CHECK(ledger_.next_step() >= first && ledger_.bytes_before() > bytes);
    if (ledger_.next_step() > first) {
      failed_tries_ = 0;
      if (ledger_.saved_through() == ledger_.next_step()) short_of_memory_.reset();
      spdlog::info(
          "settled steps {}-{} in {} bytes, {} ms after they were due ({}); the last saved step "
          "ended at {}",
          first, ledger_.next_step() - 1, ledger_.bytes_before() - bytes, times_.total() / 1ms,
          times_.text(), ledger_.start_unix_ms() + format::elapsed_ms(ledger_));
    }
    update_owners(true);
  }
  if (retry_at_ && io_.now() >= *retry_at_) retry_at_.reset();
  // Until a step is saved, only the ring that began the run shows that a guest's ranks are its own.
  if (is_guest() && !ledger_.placement_saved() && !clock_.progress().has_first_ring()) return;
  if (!appending_ && !job_ && plan_.ranks() != 0 && !exhausted_ && !plan_.ended() &&
      !log_has_lost_steps())
    update_schedule();
  // A task goes out with the aggregator's plan, and would be dropped if that is not this one yet.
  if (is_idle() && (!header_ || known_.has_same_owners(plan_))) start_next();
  plan_.set_block_steps(clock_.full_block_steps());
  update_rest(just_settled);
}

// A rest begins with the news of a saved block, or after time enough to find what ended the last.
void Root::update_rest(bool just_settled) {
  const net::Time now = io_.now();
  const bool may_rest = is_idle() && plan_.absent().empty() && now - announced_at_ >= kSilence &&
                        plan_.ranks() >= settings_.least_resting_ranks && may_go_on_resting(clock_);
  const bool is_explained = known_.awake_for(now) >= now - announced_at_ - kLate;  // By a new plan.
  if (known_.rests()) {
    if (!may_rest) *plan_.mutable_rest() = known_.roused(now).rest();
  } else if (may_rest && (just_settled || is_explained || known_.awake_for(now) >= kLongBeat) &&
             may_begin_rest(clock_, now)) {
    plan_.mutable_rest()->set_from_ns(known_.clock().ns_at(now));
    plan_.mutable_rest()->set_until_ns(kNoEnd);
  }
}

net::Time Root::idle_until() const {
  return liveness_.awaits_reply() || has_suspects_ ? net::kAtOnce
                                                   : retry_at_.value_or(net::kNoDeadline);
}

bool Root::is_idle() const { return !job_ && !appending_ && !retry_at_ && !plan_.ended(); }

bool Root::is_calm() const {
  if (known_.awake_for(io_.now()) < kWaking) return known_.rests();
  return is_idle() && (!header_ || tree::is_calm(clock_, io_.now()));
}

const wire::Ranks* Root::missed_ranks() const {
  return misses_ranks() && io_.now() - announced_at_ >= kWaking ? &clock_.progress().silent_ranks()
                                                                : nullptr;
}

void Root::update_owners(bool just_settled) {
  liveness_.set_timeout(timeout_.at(io_.now()));
  const std::vector<uint32_t> slow = slow_links_.slow();
  plan_.mutable_slow()->Assign(slow.begin(), slow.end());
  liveness_.set_slow(slow);
  const bool good_moment = !job_ && (just_settled || has_time_for_moves(clock_, io_.now()));
  const Tiling tiling = header_ ? format::tiling_of(*header_) : Tiling{};
  liveness_.set_settling(resending_time(tiling.ranks));
  has_suspects_ = false;
  const std::vector<uint32_t> absent =
      liveness_.review({plan_.absent().begin(), plan_.absent().end()}, tiling.weighted_tiles(),
                       good_moment, io_.now());
  if (std::ranges::equal(absent, plan_.absent()) && tiling.ranks == plan_.ranks()) return;
  if (!std::ranges::equal(absent, plan_.absent()))
    spdlog::info("absent aggregators: [{}]", fmt::join(absent, ", "));
  plan_.mutable_absent()->Assign(absent.begin(), absent.end());
  plan_.set_ranks(tiling.ranks);
  plan_.set_tile_ranks(tiling.tile_ranks);
  plan_.set_fan_in(tiling.fan_in);
  displace_leaves(plan_, cluster_, known_);
  announce_new_plan();
}

void Root::update_schedule() {
  const bool had_given_up =
      misses_ranks() && clock_.is_time_for_last_cut(io_.now()) &&
      (clock_.progress().running() > 0 || clock_.gives_up_last_rows(io_.now()));
  clock_.set_has_late_rows(slow_links_.has_had_late_rows());
  clock_.set_load(load_under(plan_, cluster_.aggregators.size()));
  clock_.review_schedule(plan_.ranks(), io_.now());
  const Schedule& schedule = clock_.schedule();
  const bool is_new = schedule != schedule_of(plan_.schedule());
  if (!is_new && clock_.widest_block_steps() == plan_.widest_block_steps() &&
      clock_.keeper().has_standby_of(plan_))
    return;
  if (is_new) {
    spdlog::info("from step {} on, {}", schedule.first_step,
                 schedule.by_clock() ? fmt::format("the clock cuts ticks of {} ms",
                                                   tick_ns_at(schedule.tick_level) / 1'000'000)
                                     : "the program's steps count again");
  }
  clock_.keeper().write_to(plan_);
  plan_.set_widest_block_steps(clock_.widest_block_steps());
  announce_new_plan();
  if (had_given_up || clock_.keeper().follows_offer())
    clock_.patience().restart_after_giving_up(io_.now());
}

// Nodes forget their children's progress when the plan changes, so the root does too. It starts the
// block again, and the leaves that stay answer from memory.
void Root::announce_new_plan() {
  plan_.set_version(plan_.version() + 1);
  announced_at_ = io_.now();
  *plan_.mutable_rest() = known_.roused(io_.now()).rest();  // Even if its end was set for later.
  if (job_) ++jobs_undone_;
  job_.reset();
  last_census_.reset();
  leaves_roll_ = 0;
  clock_.observe(no_progress({0, std::max(plan_.ranks(), 1U)}), io_.now());
  clock_.patience().restart(io_.now());
}

void Root::start_next() {
  const net::Time now = io_.now();
  const wire::Progress& progress = clock_.progress();
  times_ = BlockTimes(now);
  // `laggard run` sees to the rows of its hosts itself.
  if (header_ && identity_.empty() && !exhausted_ && misses_ranks()) {
    if (clock_.gives_up_last_rows(now)) plan_.set_keeps_rows(true);
    plan_.set_keeps_rows_until(std::max(plan_.keeps_rows_until(), clock_.overdue_end(now)));
  }
  if (!header_) {
    if (ranks_heard_ != 0 || clock_.run_is_over(now)) append_header();
  } else if (log_has_lost_steps()) {
    spdlog::error("the stores have lost what was saved from step {} on", ledger_.next_step());
    known_.released() == kNever ? append_exhausted()
                                : append_gap(known_.released(), format::Gap::OUT_OF_REACH, {});
  } else if (recalls_lost_steps()) {
    recalled_.set_next_step(progress.freed_until());  // The lost records may have had other ticks.
    append_gap(progress.freed_until(), format::Gap::OUT_OF_REACH, {});
  } else if (recalls_lost_ends()) {
    append_lost_ends();
  } else if (footing_ && !plan_.has_footing()) {
    append_footing(*footing_);
  } else if (!exhausted_ && progress.dropped_until() >= ledger_.next_step() + kLongGapSteps &&
             (!misses_ranks() || progress.silent_from() > ledger_.next_step())) {
    // While a silent rank lacks these steps too, no larger ring may have saved them.
    append_gap(progress.dropped_until(), format::Gap::RING_FULL, progress.dropping());
  } else if (const uint64_t end = exhausted_ || !leaves_know_roll() ? 0 : clock_.unheard_end(now);
             end >= ledger_.next_step() + kLongGapSteps) {
    // Its last block has a census, which finds the ranks that have ended meanwhile.
    append_gap(end - kBlockSteps, format::Gap::MISSING, progress.silent_ranks());
  } else if (const auto order = exhausted_ ? std::nullopt : clock_.due_block(now)) {
    start_block(*order);
  } else if (const auto silence = take_order_on_silence()) {
    start_job({.steps = {ledger_.next_step(), 0}, .cut = ledger_.cut(), .silence = *silence});
  } else if (const auto manifest = record_of_alerts()) {
    append(*manifest);
  } else if (clock_.run_is_over(now) || header_->ranks() == 0) {
    if (exhausted_ ||
        (ledger_.next_step() >= progress.recorded() && !clock_.keeper().advice().will_change))
      end_run();
  } else if (owes_ends()) {
    start_job({.steps = {ledger_.next_step(), 0}, .cut = ledger_.cut()});
  } else if (!exhausted_ && !clock_.schedule().by_clock()) {
    note_any_hang();
  }
}

// A note never borrows from the budget, nor takes more than half of what the next block could have.
void Root::note_any_hang() {
  std::optional<format::Block> note = hang_note_.review(clock_.standing(), clock_.hangs(),
                                                        io_.now(), known_.clock().ns_at(io_.now()));
  plan_.set_note_asked_ns(hang_note_.asked_ns());
  if (!note) return;
  BlockJob::Record record{.manifest = {}, .body = {}};
  *record.manifest.mutable_ledger() = ledger_;
  *record.manifest.mutable_block() = *std::move(note);
  if (2 * record.bytes() <= format::room_for(*header_, ledger_, false).paced_bytes)
    append(record.manifest);
}

// Empty unless some alert is unsaved, and the budget would hardly miss its bytes.
std::optional<format::Manifest> Root::record_of_alerts() const {
  format::Alerts unsaved = lookout_ ? lookout_->unsaved() : format::Alerts();
  if (unsaved.empty() || exhausted_) return std::nullopt;
  BlockJob::Record record{.manifest = {}, .body = {}};
  *record.manifest.mutable_ledger() = ledger_;
  format::Block& block = *record.manifest.mutable_block();
  block.set_first_step(ledger_.next_step());
  *block.mutable_alerts() = std::move(unsaved);
  // Those of the last block stand for a run that is killed.
  for (const Whereabouts& some : whereabouts_if_hung(clock_.progress()))
    *block.add_whereabouts() = format::to_message(some);
  if (kRoomForAlerts * record.bytes() > format::room_for(*header_, ledger_, false).early_bytes)
    return std::nullopt;
  return std::move(record.manifest);
}

void Root::propose_footing(const format::Footing& footing) {
  if (!footing_) footing_ = footing;
}

// The ranks that are heard say when the run began. Without any, a calendar is believed unless it
// puts the rows in the future, or further back than rows are waited for.
format::Footing Root::footing_for(format::Footing wanted) const {
  const int64_t now_ns = known_.clock().ns_at(io_.now());
  const wire::Pace& pace = clock_.progress().pace();
  const int64_t age_ns = now_ns - wanted.last_ns();
  if (pace.has_most()) {
    wanted.set_first_ns(pace.opened_ns());
  } else if (age_ns < 0 || net::Time(age_ns) > std::chrono::seconds(settings_.deadline_seconds)) {
    // The ticks that the recorders have cut still fit.
    const int64_t shift_ns = age_ns / tick_ns_at(kFootingLevel) * tick_ns_at(kFootingLevel);
    wanted.set_ahead_ns(wanted.ahead_ns() + shift_ns);
    wanted.set_first_ns(wanted.first_ns() + shift_ns);
  }
  wanted.set_last_ns(now_ns);
  return wanted;
}

// A spent budget saves no tick, so nothing there depends on where a ring lies.
void Root::append_footing(const format::Footing& footing) {
  if (exhausted_) return plan_.mutable_footing()->CopyFrom(footing);
  BlockJob::Record record{.manifest = {}, .body = {}, .trials = trials_};
  *record.manifest.mutable_ledger() = ledger_;
  *record.manifest.mutable_ledger()->mutable_footing() = footing;
  record.manifest.mutable_block()->set_first_step(ledger_.next_step());
  follow(std::move(record));
}

uint32_t Root::ranks_not_gone() const {
  return header_->ranks() - count_of(format::gone_ranks(ledger_.roll(), header_->ranks()));
}

// No next step may come before a leaf moves, and the new one would wait for those ranks.
bool Root::owes_ends() const {
  return clock_.progress().has_only_word_of_end() && leaves_know_roll() && !exhausted_ &&
         clock_.keeper().cut_for_ledger() == ledger_.cut();
}

std::optional<SilenceOrder> Root::take_order_on_silence() {
  if (exhausted_ || !leaves_know_roll()) return std::nullopt;
  return lost_hosts_.take_order(
      clock_, plan_.has_fallback() && plan_.fallback().first_step() == ledger_.next_step(),
      io_.now());
}

// The run is over and did not finish, or a death has brought it to a halt.
bool Root::has_crashed() const {
  const wire::Progress& progress = clock_.progress();
  if (clock_.run_is_over(io_.now())) return some_broke_off(progress) || progress.running() > 0;
  return progress.has_fresh_death() &&
         (clock_.hangs().has_stalled(clock_.standing(), io_.now()) || clock_.is_hurrying());
}

// A block that cannot be coded is tried again a step at a time, and a step that cannot be is a gap.
void Root::start_block(BlockOrder order) {
  LAGGARD_CHECK(order.steps.first == ledger_.next_step() && order.steps.count > 0);
  if (order.steps.first < one_by_one_until_ && lacks_memory()) failed_tries_ = 0;
  if (failed_tries_ >= kMostFailedTries) {
    if (order.steps.first < one_by_one_until_) {
      spdlog::error("step {} cannot be coded, and is a gap", order.steps.first);
      return append_gap(order.steps.first + 1, format::Gap::UNCODABLE, {});
    }
    one_by_one_until_ = order.steps.end();
    failed_tries_ = 0;
  }
  if (order.steps.first < one_by_one_until_ && order.steps.count > 1) {
    order.steps.count = 1;
    order.is_last = order.can_widen = false;
  }
  order.has_crashed = has_crashed();
  if (order.has_crashed)
    order.last_moments_end = std::max(order.steps.end(), clock_.progress().recorded());
  start_job(std::move(order));
}

void Root::start_job(BlockOrder order) {
  order.whereabouts = whereabouts_if_hung(clock_.progress());
  order.trials = trials_;
  order.description = settings_.description;
  order.silence.schedule = clock_.schedule();
  order.silence.recorded = clock_.progress().recorded();
  order.silence.usual_step_ns = clock_.progress().pace().most().usual_step_ns();
  note_own_time();
  note_habits();
  job_ = std::make_shared<BlockJob>(*header_, ledger_, order);
  follow(job_->start());
}

// That says nothing against the rows, unless it goes on for as long as rows may be late.
bool Root::lacks_memory() const {
  return short_of_memory_ && io_.now() - short_of_memory_->last < kStall &&
         io_.now() - short_of_memory_->first < std::chrono::seconds(settings_.deadline_seconds);
}

// The busiest agent and aggregator may share a core. Processes that wait for room are no real run.
void Root::note_own_time() {
  const wire::Progress& progress = clock_.progress();
  if (!progress.may_drop() || header_->no_clock()) return;
  const wire::OwnTime &agents = progress.agents(), &aggregators = progress.aggregators();
  ledger_.set_tracer_us(std::max(
      {ledger_.tracer_us(), agents.total_us() + aggregators.total_us(), agents.host_us()}));
  ledger_.set_tracer_burst_us(agents.burst_us() + aggregators.burst_us());
}

// They may take a small part of a record like the last, or of the room that the next one has.
void Root::note_habits() {
  ledger_.clear_habits();
  if (!lookout_ || header_->no_clock()) return;
  std::string habits = lookout_->habits().in_brief().SerializeAsString();
  const uint64_t bytes = std::max<uint64_t>(log_.last_saved()->header.record_bytes(),
                                            format::room_for(*header_, ledger_, false).paced_bytes);
  if (kRoomForAlerts * habits.size() <= bytes) ledger_.set_habits(std::move(habits));
}

void Root::append_gap(uint64_t end_step, format::Gap::Cause cause, const wire::Ranks& lacking) {
  const uint64_t step = ledger_.next_step();
  format::Manifest manifest = manifest_at(end_step);
  manifest.mutable_block()->set_first_step(step);
  add_gap(*manifest.mutable_block(), {step, end_step - step}, cause, lacking);
  if (step < recalled_.next_step() && recalled_.next_step() <= end_step)
    note_lost_ends(*header_, recalled_, manifest);
  follow(BlockJob::Record{manifest, {}});
}

void Root::take_result(wire::Result result) {
  if (!job_ || result.job() != last_task_) return;
  ++last_task_;  // A job takes one result at a time, even if this one comes twice.
  times_.note_task(result, format::tiling_of(*header_).tiles(), io_.now());
  const auto next = std::make_shared<std::optional<BlockJob::Next>>();  // Empty if coding failed.
  outbox_.offload(
      [next, job = job_, result = std::move(result)]() mutable {
        if (result.outcome_case() != wire::Result::OUTCOME_NOT_SET)
          *next = job->take(std::move(result));
      },
      [weak = weak_from_this(), next, job = job_] {
        const auto root = weak.lock();
        if (!root || root->job_ != job) return;
        root->times_.note("root", root->io_.now());
        if (!*next) ++root->failed_tries_;
        root->follow(std::move(*next).value_or(BlockJob::Failure{}));
      });
}

void Root::follow(BlockJob::Next next) {
  if (auto* task = std::get_if<wire::Task>(&next)) {
    task->set_job(++last_task_);
    *task->mutable_node() = to_wire(format::tiling_of(*header_).top());
    wire::Message message;
    *message.mutable_task() = std::move(*task);
    return outbox_.to_aggregator(plan_.root(), std::move(message));
  }
  job_.reset();
  if (const auto* narrow = std::get_if<BlockJob::TooNarrow>(&next)) {
    return clock_.widen_to(narrow->steps);
  }
  if (auto* last = std::get_if<BlockJob::LastCensus>(&next)) {
    last_census_ = std::move(last->census);
    return;
  }
  if (std::holds_alternative<BlockJob::TooEarly>(next)) {
    clock_.flush_wishes().refuse();
    return clock_.hangs().put_off();
  }
  if (std::holds_alternative<BlockJob::NotWhole>(next)) return clock_.keeper().end_rescue();
  auto* record = std::get_if<BlockJob::Record>(&next);
  if (!record) {
    retry_at_ = io_.now() + kBlockRetry;
  } else if (record->bytes() <=
             format::room_for(*header_, record->manifest.ledger(), true).cap_bytes) {
    if (record->manifest.ledger().next_step() > ledger_.next_step())
      clock_.widen_to(record->next_steps > kBlockSteps ? record->next_steps : 0);
    trials_ = std::move(record->trials);
    clock_.lengths().note_regrids(record->regrids);
    append(record->manifest, std::move(record->body));
  } else {
    append_exhausted();
  }
}

void Root::append_exhausted() {
  spdlog::warn("the budget is spent: every step from {} on is a gap", ledger_.next_step());
  format::Manifest manifest = manifest_at(ledger_.next_step());
  manifest.mutable_exhausted();
  *manifest.mutable_ledger() = format::ledger_when_spent(manifest.ledger());
  append(manifest);
}

// Rings learn the run's clock only once there is a header, so whoever writes that may start it.
bool Root::may_start_clock() const { return io_.now() >= clock_due_at_; }

// The calendar may have been set since the run's clock began. So it is started again only for rows
// that wait for it, and not while every host that may remember it is merely silent.
void Root::note_need_of_clock() {
  clock_due_at_ =
      std::min(clock_due_at_, std::max(elected_at_ + kClockPatience, io_.now() + kSilence));
}

void Root::append_header() {
  clock_due_at_ = io_.now();
  has_begun_run_ = true;
  format::Manifest manifest = manifest_at(0);
  format::Header& header = *manifest.mutable_header();
  header.set_run(run_);
  header.set_identity(identity_.empty() ? fmt::format("{:x}", log_.epoch()) : identity_);
  header.set_aggregators(aggregators_digest_);
  if (aggregators_digest_ != 0) header.set_first_ring(ring_heard_);
  if (found_a_tree_ || log_has_lost_steps()) header.set_begun_anew_in(log_.epoch());
  header.set_ranks(ranks_heard_);
  const Tiling tiling = settings_.tiling(ranks_heard_, liveness_.aggregators());
  header.set_tile_ranks(tiling.tile_ranks);
  header.set_fan_in(tiling.fan_in);
  header.set_no_clock(settings_.no_clock);
  header.set_no_hosts(settings_.no_hosts);
  header.set_budget_bytes(settings_.budget_bytes);
  header.set_expected_steps(settings_.expected_steps);
  header.set_expected_seconds(settings_.expected_steps == 0 ? settings_.expected_seconds : 0);
  header.set_window_error_ppm(settings_.window_error_ppm);
  header.set_region_error_ppm(settings_.region_error_ppm);
  append(manifest);
}

// The ends that no block has listed go into the last record.
void Root::end_run() {
  if (last_census_ || ranks_not_gone() == 0) return append_end();
  start_job({.steps = {ledger_.next_step(), 0}, .is_last = true});
}

void Root::append_end() {
  const wire::Progress& progress = clock_.progress();
  format::Manifest manifest = manifest_at(std::max(ledger_.next_step(), progress.recorded()));
  *manifest.mutable_ledger() = format::ledger_at_the_end(manifest.ledger());
  manifest.mutable_end()->set_how(way_of_runs_end(progress));
  manifest.mutable_end()->set_may_lack_rows(
      (keeps_rows(plan_) || keeps_rows(known_.wire())) &&
      (misses_ranks() || ledger_.saved_through() < ledger_.next_step()));
  note_length(last_census_.value_or(wire::Census{}), ledger_, *manifest.mutable_ledger());
  if (last_census_) note_last_ends(*header_, *last_census_, ledger_, manifest);
  format::copy_header_if_due(*header_, manifest);
  if (manifest.end().how() != format::End::FINISHED) note_whereabouts(progress, *header_, manifest);
  format::describe_if_due(settings_.description, *header_, manifest);
  if (last_census_) note_traffic(*header_, *last_census_, ledger_, 0, /*is_last=*/true, manifest);
  append(manifest);
}

format::Manifest Root::manifest_at(uint64_t next_step) const {
  format::Manifest manifest;
  *manifest.mutable_ledger() = ledger_;
  manifest.mutable_ledger()->set_next_step(next_step);
  manifest.mutable_ledger()->set_cut(clock_.keeper().cut_for_ledger());
  return manifest;
}

void Root::append(const format::Manifest& manifest, std::string body) {
  LAGGARD_CHECK(!appending_ && !plan_.ended() && manifest.has_header() == !header_);
  LAGGARD_CHECK(manifest.ledger().bytes_before() == ledger_.bytes_before());
  appending_ = true;
  log_.append(manifest.SerializeAsString(), std::move(body), manifest.has_end());
  times_.note("sealing", io_.now());
}

void Root::take_reply(const wire::HeartbeatReply& reply) {
  timeout_.note_delay(liveness_.heard_from(reply.aggregator(), io_.now()), io_.now());
  slow_links_.take(reply);
  for (const uint32_t suspect : reply.suspects())
    has_suspects_ |= liveness_.suspect_link(suspect, cluster_.aggregators, io_.now());
  if (reply.lacks_memory()) {
    short_of_memory_ = {short_of_memory_ ? short_of_memory_->first : io_.now(), io_.now()};
    has_suspects_ |= liveness_.suspect(reply.aggregator(), io_.now(), "is short of memory");
  }
  // Every agent that runs has had the time to say when its ranks began.
  if (reply.has_wanted_footing() && io_.now() - announced_at_ >= kWaking)
    propose_footing(footing_for(reply.wanted_footing()));
  if (reply.holds_rings_back()) clock_.patience().excuse_until(io_.now());
  if (reply.ranks() != 0 || reply.needs_clock()) note_need_of_clock();
  if (reply.has_copies_under_way()) clock_.note_copies_under_way(io_.now());
  if (ranks_heard_ == 0 && reply.ranks() <= kMaxRanks) {
    ranks_heard_ = reply.ranks();
    ring_heard_ = reply.ring();
  }
  if (reply.flush_asked_ns() != 0) clock_.note_stopping_aggregator(io_.now());
  clock_.flush_wishes().ask(reply.flush_through(), reply.flush_asked_ns(), io_.now());
}

void Root::take_refusal(uint32_t aggregator) {
  liveness_.note_refusal(aggregator);
  update_owners(false);
}

void Root::take_progress(const wire::Progress& progress) {
  leaves_roll_ = progress.roll();
  if (progress.active() > 0 || progress.some_ended()) note_need_of_clock();
  const bool all_known = progress.silent() == 0 && !progress.some_nameless() && leaves_know_roll();
  const bool foreign = ledger_.placement_saved() && !ledger_.launch_is_open() && all_known &&
                       progress.launch() != ledger_.launch();
  // The ledger of an end has no roll, so the leaves then count ranks that its sum leaves out.
  if (foreign && !told_of_other_launch_ && !plan_.ended()) {
    spdlog::error(
        "the run '{}' hears processes of another launch and saves nothing from them; each launch "
        "needs a new name",
        run_);
    told_of_other_launch_ = true;
  }
  wire::Progress news = foreign ? no_progress({0, header_->ranks()}) : progress;
  // Without the roll, a leaf cannot tell whether a rank that keeps its steps has departed.
  if (leaves_know_roll()) some_keep_steps_ = news.pace().keeps_steps();
  if (!some_keep_steps_ && news.has_pace()) news.mutable_pace()->clear_keeps_steps();
  clock_.observe(news, io_.now());
  if (!lookout_ || foreign || plan_.ended() || !known_.clock().is_started(io_.now())) return;
  const net::Time calendar(known_.clock().ns_at(io_.now()) - kRunClockOriginNs);
  lookout_->review(progress, clock_.schedule().by_clock(), io_.now(), calendar / 1ms);
}

wire::Status Root::take_request(const wire::Ask& ask) {
  if (ask.flushes()) {
    clock_.flush_wishes().insist_on(clock_.progress().complete());
    clock_due_at_ = net::kAtOnce;
  }
  if (ask.end_run()) {
    clock_.patience().end_run(io_.now());
    clock_due_at_ = net::kAtOnce;
  }
  wire::Status status;
  for (const wire::Gone& gone : ask.gone()) {
    if (known_.clock().is_started(io_.now())) {
      lost_hosts_.hear({gone, known_.clock().ns_at(io_.now())}, clock_);
    } else if (!gone.has_rebooted()) {  // Only the run's clock can date it.
      note_need_of_clock();
    }
    lost_hosts_.confirm(gone, status);
  }
  *status.mutable_progress() = clock_.progress();
  status.mutable_progress()->clear_symptoms();
  if (lookout_) *status.mutable_alerts() = lookout_->alerts();
  // An agent that rested may hear of a move only on its long beat.
  const bool may_not_know = io_.now() - announced_at_ < kLongBeat && !plan_.absent().empty() &&
                            known_.awake_for(io_.now()) < kLongBeat + kWaking;
  const bool is_gathering =
      misses_ranks() && (io_.now() - announced_at_ < kWaking || !has_all_replies() || may_not_know);
  status.set_is_stale(known_.awake_for(io_.now()) < kWaking || is_gathering);
  slow_links_.describe(clock_.standing(), known_, status);
  status.set_bytes(ledger_.bytes_before());
  status.set_settled_steps(ledger_.next_step());
  if (appending_) status.set_saving_ms((io_.now() - times_.noted_at()) / 1ms);
  if (last_gap_) *status.mutable_last_gap() = *last_gap_;
  if (header_) {
    *status.mutable_header() = *header_;
    status.set_paced_bytes(format::paced_bytes(*header_, ledger_));
  }
  return status;
}

void Root::discount_pause(net::Time pause) {
  liveness_.discount_pause(pause);
  clock_.patience().excuse_until(io_.now());
  clock_.hangs().discount_pause(pause, io_.now());
}

bool Root::is_guest() const {
  return header_ && aggregators_digest_ != 0 && header_->aggregators() != aggregators_digest_ &&
         (misses_ranks() || !ledger_.placement_saved());
}

bool Root::is_fruitless() const { return jobs_undone_ > kMostJobsUndone && !appending_; }

bool Root::is_isolated() const {
  // It has just taken over from the other half, and its neighbours would leave the turn to those.
  const auto is_here = std::bind_front(share_a_host, cluster_.aggregators[plan_.root()]);
  if (found_a_tree_ && io_.now() - elected_at_ < kStall &&
      int64_t{2} * plan_.absent_size() == std::ssize(cluster_.aggregators) &&
      std::ranges::count_if(cluster_.aggregators, is_here) > 1)
    return false;
  return !hears_most() && !liveness_.is_opening_links() && clock_.progress().silent() > 0;
}

}  // namespace laggard::tree
