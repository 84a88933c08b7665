#include "tree/alerts/lookout.h"

#include <algorithm>

#include "format/record.h"
#include "tree/alerts/slow_tiles.h"
#include "tree/alerts/symptoms.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

using format::Alert;

// Whoever tells the user has long heard of older ones.
constexpr int kMostAlerts = 12;
// A slow rank that ends with the whole job has not recovered, and the others end within this time.
constexpr net::Time kJobEnds = 2 * kBeat;
// In case that a heartbeat was lost, or an aggregator has restarted unnoticed.
constexpr net::Time kLegacyRepeated = 3 * kLongBeat;

bool is_open(const Alert& alert, Alert::Kind kind) {
  return alert.kind() == kind && format::is_open(alert);
}

// Whether a rank that the hang names is where it was then, whatever the others do.
bool still_stays(const Alert& hang, const wire::Symptoms& symptoms, int64_t unix_ms) {
  return std::ranges::any_of(symptoms.stays(), [&](const wire::Stay& stay) {
    return stay.state() == wire::Stay::WORKS &&
           std::cmp_greater(stay.longest_ms(), unix_ms - hang.raised_unix_ms() + kBeat / 1ms) &&
           !overlap(ranks_of(stay.party()), format::ranks_of(hang)).empty();
  });
}

}  // namespace

Lookout::Lookout(net::Time patience)
    : hangs_(patience), slow_tiles_(std::make_shared<SlowTiles>()) {}

void Lookout::review(const wire::Progress& progress, bool by_clock, net::Time now,
                     int64_t unix_ms) {
  by_clock |= progress.recorded() == 0;  // The program may well have no steps.
  HangJudge::Verdict verdict = hangs_.review(progress, by_clock, now);
  const bool has_finished =
      progress.running() == 0 && !progress.died() && !progress.some_status_unknown();
  bool hangs = false;
  for (Alert& alert : alerts_) {
    if (!is_open(alert, Alert::HANG)) continue;
    // A job whose steps are long is never seen to move, but only in a later standstill.
    // One that has only grown is the same, even if the run's clock has jumped since.
    const bool has_grown = hang_lasted_ > 0s && verdict.lasted + kBeat >= hang_lasted_;
    const bool is_later = !has_grown && verdict.lasted > 0s && progress.silent() == 0 &&
                          !progress.died() && !progress.has_fresh_death() &&
                          unix_ms - (verdict.lasted + kBeat) / 1ms > alert.raised_unix_ms();
    const bool is_over = has_finished || ((verdict.moves_on || is_later) &&
                                          !still_stays(alert, progress.symptoms(), unix_ms));
    is_over ? end(alert, unix_ms) : void(hangs = true);
  }
  hang_lasted_ = hangs ? std::max(hang_lasted_, verdict.lasted) : 0s;
  if (hangs) return;
  if (!verdict.hang) return review_slowdowns(progress, by_clock, now, unix_ms);
  if (!by_clock) verdict.hang->set_step(std::min(progress.complete(), progress.recorded()));
  raise(*std::move(verdict.hang), verdict.lasted, unix_ms);
}

void Lookout::review_slowdowns(const wire::Progress& progress, bool by_clock, net::Time now,
                               int64_t unix_ms) {
  if (progress.active() == 0) return;
  wire::Symptoms symptoms = slow_tiles_->review(progress.symptoms(), alerts_, by_clock, now);
  symptoms.mutable_slowdowns()->MergeFrom(progress.symptoms().slowdowns());
  symptoms.mutable_recovered()->MergeFrom(progress.symptoms().recovered());
  const auto earlier = std::exchange(recovered_since_, {});
  for (const uint32_t leader : symptoms.recovered())
    recovered_since_[leader] = earlier.contains(leader) ? earlier.at(leader) : now;

  std::vector<RankRange> named;
  int open = 0;
  for (Alert& alert : alerts_) {
    if (!is_open(alert, Alert::SLOWDOWN)) continue;
    std::ranges::copy(format::ranks_of(alert), std::back_inserter(named));
    ++open;
    const auto since = recovered_since_.find(alert.leader());
    if (since != recovered_since_.end() && now - since->second >= kJobEnds) end(alert, unix_ms);
  }
  for (const wire::Slowdown& slowdown : symptoms.slowdowns()) {
    if (!overlap(merged(named), ranks_of(slowdown.party())).empty() || ++open > kMostSlowdowns)
      continue;
    Alert alert;
    alert.set_kind(Alert::SLOWDOWN);
    *alert.mutable_ranks() = slowdown.party().ranks();
    alert.set_count(slowdown.party().count());
    alert.set_host(slowdown.party().host());
    alert.set_region(slowdown.region());
    if (slowdown.has_first_step()) alert.set_step(slowdown.first_step());
    alert.set_excess(slowdown.excess());
    alert.set_leader(slowdown.leader());
    alert.set_recovery_level(slowdown.recovery_level());
    raise(std::move(alert), slowdown.lasted_ms() * 1ms, unix_ms);
  }
}

void Lookout::raise(Alert alert, net::Time lasted, int64_t unix_ms) {
  alert.set_since_unix_ms(unix_ms - lasted / 1ms);
  alert.set_raised_unix_ms(unix_ms);
  has_news_ |= format::merge(alerts_, alert);
  forget_old_alerts();
}

void Lookout::end(Alert& alert, int64_t unix_ms) {
  alert.set_ended_unix_ms(std::max(unix_ms, alert.raised_unix_ms()));
  alert.clear_is_saved();
  has_news_ = true;
}

void Lookout::forget_old_alerts() {
  while (alerts_.size() > kMostAlerts) {
    const auto oldest = std::ranges::find_if_not(alerts_, format::is_open);
    alerts_.erase(oldest == alerts_.end() ? alerts_.begin() : oldest);
  }
}

void Lookout::note_pause(net::Time pause, net::Time now) {
  if (pause >= kSilence) hangs_.note_long_pause(now);
}

format::Alerts Lookout::unsaved() const {
  format::Alerts unsaved;
  for (const Alert& alert : alerts_) {
    if (!alert.is_saved()) *unsaved.Add() = alert;
  }
  return unsaved;
}

void Lookout::note_saved(const format::Alerts& saved) {
  format::Alerts marked = saved;
  for (Alert& alert : marked) alert.set_is_saved(true);
  learn(marked);
}

std::optional<wire::Legacy> Lookout::legacy(bool has_new_heirs, net::Time now) {
  wire::Legacy legacy;
  *legacy.mutable_habits() = hangs_.habits().to_wire();
  *legacy.mutable_alerts() = alerts_;
  const uint64_t digest = format::checksum(legacy.SerializeAsString());
  if (std::exchange(legacy_digest_, digest) == digest && !has_new_heirs && now < legacy_due_at_)
    return std::nullopt;
  legacy_due_at_ = now + kLegacyRepeated;
  return legacy;
}

void Lookout::inherit(const wire::Legacy& legacy) {
  hangs_.habits().learn(legacy.habits());
  learn(legacy.alerts());
}

void Lookout::learn(const format::Alerts& alerts) {
  for (const Alert& alert : alerts) format::merge(alerts_, alert);
  forget_old_alerts();
}

}  // namespace laggard::tree
