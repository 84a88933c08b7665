#include "paths/stretch.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace laggard::paths {
namespace {

constexpr int64_t kSecond = 1'000'000'000;

// Four processes in one stretch. A visit is given in milliseconds for each function.
class StretchTest : public testing::TestWithParam<int> {
 protected:
  void run_second(size_t rank, const ByName& visit_ms, double samples, Name* sleeper = nullptr) {
    double ms = 0;
    std::vector<double> weights;
    // The order of addresses would make a seed's samples depend on the allocator.
    std::vector<std::pair<Name*, double>> parts(visit_ms.begin(), visit_ms.end());
    std::ranges::sort(parts, {}, [](const auto& part) { return part.first->region.name; });
    for (const auto& [name, part] : parts) ms += weights.emplace_back(part);
    const double visits = 1000 / ms;
    Evidence more{.expected = samples, .visits = visits * samples / 1e9};
    more.paced = more.visits * pace_;
    if (sleeper != nullptr) more.asleep = samples * visit_ms.at(sleeper) / ms;
    std::discrete_distribution<int> draw(weights.begin(), weights.end());
    for (int sample = 0; sample < samples; ++sample) {
      Name* name = parts[draw(random_)].first;
      if (name != sleeper) ++more.running[name];
    }
    auto& [past, spell] = own_[rank];
    if (spell.differs(1e9, visits, 0)) past.remember(std::exchange(spell, {}), now_ns_);
    spell.ns += 1e9;
    spell.visits += visits;
    spell.evidence.add(more);
    stretch_.add(spell, more, kThin / samples, now_ns_);
    stretch_.renew(0.25);
  }

  void run_evenly(int seconds) {
    for (int second = 0; second < seconds; ++second, now_ns_ += kSecond) {
      for (size_t rank = 0; rank < own_.size(); ++rank) run_second(rank, usual(), kThin);
    }
  }

  ByName usual() const { return {{dynamics_, 16}, {mixing_, 3}, {ice_, 1}}; }
  Profile estimate(size_t rank) {
    return stretch_.estimate(own_[rank].first.evidence, own_[rank].second, names_);
  }

  static constexpr double kThin = 6;
  Names names_;
  Name* dynamics_ = names_.intern({{"dynamics"}});
  Name* mixing_ = names_.intern({{"mixing"}});
  const Region ice_region_{.name = "ice \xff", .source = "ice.f90:7"};
  Name* ice_ = names_.intern({ice_region_, {"step", "main"}});
  Stretch stretch_;
  double pace_ = 1;  // Of the process's other stretches.
  std::array<std::pair<Spell, Spell>, 4> own_;
  int64_t now_ns_ = kSecond;
  std::mt19937 random_{static_cast<unsigned>(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(Seeds, StretchTest, testing::Range(0, 10));

TEST_P(StretchTest, EqualProcessesGetEqualShares) {
  run_evenly(120);
  EXPECT_NEAR(estimate(0).shares[dynamics_], 0.8, 0.03);
  EXPECT_NEAR(estimate(0).shares[dynamics_], estimate(3).shares[dynamics_], 1e-9);
  EXPECT_LT(estimate(0).doubt.unnamed, 0.03);
}

TEST_P(StretchTest, NewWorkIsDatedByItsFirstSample) {
  run_evenly(20);
  Spell& spell = own_[0].second;
  Name* const rain = names_.intern({{"rain"}});
  // It returns how many samples lie after the last old one, and after the first new one.
  const auto look = [&](std::initializer_list<Name*> names) {
    std::vector<Seen> seen;
    for (Name* name : names) seen.push_back({++now_ns_, name});
    const std::optional<Span> change = spell.find_new_work(seen);
    for (Name* name : names) spell.evidence.running[name] += change ? 0 : 1;
    return change ? std::optional(
                        std::pair<int, int>(now_ns_ - change->begin_ns, now_ns_ - change->end_ns))
                  : std::nullopt;
  };
  EXPECT_EQ(look({mixing_, mixing_, mixing_, mixing_}), std::nullopt);
  EXPECT_EQ(look({dynamics_, mixing_, rain, rain, rain}), std::pair(3, 2));
  // A look may end just after the change.
  EXPECT_EQ(look({dynamics_, rain, rain}), std::nullopt);
  EXPECT_EQ(look({rain}), std::pair(3, 2));
  // A function that has only joined the others replaces none.
  EXPECT_EQ(look({rain, dynamics_, rain, rain}), std::nullopt);
}

// That is what noise does: a slow core, or a neighbour, hits all of a process's stretches.
TEST_P(StretchTest, ABurstOfNoiseChangesNoShare) {
  run_evenly(120);
  pace_ = 1.5;
  run_second(2, {{dynamics_, 24}, {mixing_, 4.5}, {ice_, 1.5}}, kThin);
  EXPECT_EQ(estimate(2).shares[nullptr], 0);
  EXPECT_NEAR(estimate(2).shares[dynamics_], estimate(0).shares[dynamics_], 1e-9);
}

TEST_P(StretchTest, ABurstThatSamplesCannotPlaceChangesNoFunction) {
  run_evenly(120);
  run_second(2, {{dynamics_, 24}, {mixing_, 4.5}, {ice_, 1.5}}, 1);
  EXPECT_NEAR(30 * estimate(2).shares[nullptr], 10, 1e-6);
  for (Name* name : {dynamics_, mixing_, ice_})
    EXPECT_NEAR(30 * estimate(2).shares[name], 20 * estimate(0).shares[name], 1e-6);
}

TEST_P(StretchTest, ABurstInOneStretchGivesNoFunctionMoreThanItsShareOfIt) {
  run_evenly(120);
  run_second(2, {{dynamics_, 24}, {mixing_, 4.5}, {ice_, 1.5}}, kThin);
  for (Name* name : {dynamics_, mixing_, ice_}) {
    EXPECT_LE(estimate(2).shares[name], estimate(0).shares[name] + 1e-9);
    EXPECT_GE(30 * estimate(2).shares[name], 20 * estimate(0).shares[name] - 1e-6);
  }
}

TEST_P(StretchTest, AnExcessInOneLargeFunctionIsNeverSpreadOverTheLargest) {
  for (int second = 0; second < 12; ++second, now_ns_ += kSecond) {
    run_second(0, {{dynamics_, 10}, {mixing_, 6}, {ice_, 1}}, 100);
    run_second(1, {{dynamics_, 10}, {mixing_, 3}, {ice_, 1}}, 100);
    if (second < 3) continue;  // Rows wait that long.
    EXPECT_NEAR(17 * estimate(0).shares[dynamics_], 14 * estimate(1).shares[dynamics_], 1.2);
  }
  EXPECT_NEAR(17 * estimate(0).shares[mixing_] - 14 * estimate(1).shares[mixing_], 3, 0.9);
}

TEST_P(StretchTest, ALastingExcessIsNobodysUntilSamplesShowWhose) {
  run_evenly(120);
  const ByName slow{{dynamics_, 16}, {mixing_, 3}, {ice_, 6}};
  for (int second = 0; second < 3; ++second) run_second(2, slow, 1);
  EXPECT_NEAR(25 * estimate(2).shares[dynamics_], 16, 0.6);
  EXPECT_NEAR(estimate(2).doubt.unnamed, 0.2, 0.02);
  for (int second = 0; second < 3; ++second) run_second(2, slow, 100);
  EXPECT_NEAR(25 * estimate(2).shares[ice_], 6, 0.5);
  EXPECT_NEAR(25 * estimate(2).shares[dynamics_], 16, 0.6);
  EXPECT_LT(estimate(2).doubt.unnamed, 0.03);
}

TEST_P(StretchTest, TimeThatSamplesMissIsNeverGivenToThoseThatRan) {
  run_evenly(120);
  Name* read = names_.intern({{"read"}});
  for (int second = 0; second < 20; ++second) {
    run_second(1, {{dynamics_, 16}, {mixing_, 3}, {ice_, 1}, {read, 5}}, 100, read);
    EXPECT_NEAR(25 * estimate(1).shares[dynamics_], 16, 1.5);
  }
  EXPECT_NEAR(estimate(1).shares[nullptr], 0.2, 0.04);
}

TEST_P(StretchTest, AProcessThatIsSlowEverywhereKeepsItsShares) {
  run_evenly(120);
  for (int second = 0; second < 10; ++second)
    run_second(0, {{dynamics_, 24}, {mixing_, 4.5}, {ice_, 1.5}}, 100);
  EXPECT_NEAR(estimate(0).shares[dynamics_], 0.8, 0.08);
  EXPECT_LT(estimate(0).shares[nullptr], 0.01);
}

TEST_P(StretchTest, AFunctionThatAProcessNeverRunsGetsNoneOfItsTime) {
  for (int second = 0; second < 3; ++second) {
    run_second(0, {{dynamics_, 16}, {mixing_, 3}, {ice_, 8}}, 100);
    run_second(1, {{dynamics_, 16}, {mixing_, 3}}, 100);
  }
  EXPECT_EQ(estimate(1).shares[ice_], 0);
}

TEST_P(StretchTest, CloseSamplesOfOneProcessDoNotChangeTheOthers) {
  run_evenly(8);
  for (int second = 0; second < 10; ++second, now_ns_ += kSecond) {
    run_second(2, {{dynamics_, 16}, {mixing_, 3}, {ice_, 11}}, 100);
    for (const size_t rank : {0, 1, 3}) run_second(rank, usual(), kThin);
  }
  EXPECT_LT(20 * estimate(0).shares[ice_], 2);
}

TEST_P(StretchTest, AnExcessThatHasEndedLendsNoNameToALaterOne) {
  run_evenly(60);
  for (int second = 0; second < 10; ++second, now_ns_ += kSecond)
    run_second(2, {{dynamics_, 16}, {mixing_, 3}, {ice_, 9}}, 100);
  run_evenly(4);
  run_second(1, {{dynamics_, 24}, {mixing_, 3}, {ice_, 1}}, 1);
  EXPECT_LT(28 * estimate(1).shares[ice_], 2);
}

TEST_P(StretchTest, AProcessBorrowsNoNameThatItsOwnSamplesRuleOut) {
  run_evenly(60);
  for (int second = 0; second < 10; ++second, now_ns_ += kSecond) {
    run_second(2, {{dynamics_, 16}, {mixing_, 3}, {ice_, 9}}, 100);
    run_second(1, {{dynamics_, 22.4}, {mixing_, 4.2}, {ice_, 1.4}}, kThin);
  }
  EXPECT_LT(28 * estimate(1).shares[ice_], 3);
}

TEST_P(StretchTest, ASlowdownAmidNoiseDoesNotBecomeThePast) {
  for (int round = 0; round < 30; ++round, now_ns_ += 2 * kSecond) {
    run_second(2, usual(), kThin);
    run_second(2, {{dynamics_, 20}, {mixing_, 3.75}, {ice_, 1.25}}, kThin);
  }
  for (int second = 0; second < 10; ++second, now_ns_ += kSecond)
    run_second(2, {{dynamics_, 16}, {mixing_, 3}, {ice_, 9}}, 100);
  run_second(2, usual(), 1);
  EXPECT_LT(20 * estimate(2).shares[ice_], 2);
}

TEST_P(StretchTest, SleepKeepsItsPlaceWhenNoiseBeginsANewSpell) {
  run_evenly(60);
  Name* nap = names_.part_of(*ice_, Nature::kOffProcessor);
  ByName slow = usual();
  slow[nap] = 10;
  for (int second = 0; second < 3; ++second) run_second(2, slow, 100, nap);
  stretch_.pools[1].blocked = all_in(nap, 40);
  slow[nap] = 13;
  run_second(2, slow, 30, nap);
  EXPECT_NEAR(33 * estimate(2).shares[nap], 13, 3);
}

// Such shares may add up to a hair less than 1, with nothing else to take the rest.
TEST_P(StretchTest, AProcessThatNeverSleptKeepsItsTimeWhereOthersOnlySlept) {
  for (int peeks = 1; peeks < 50; ++peeks) {
    Evidence pool{.expected = 20, .asleep = 20, .visits = 2e-6, .paced = 2e-6};
    pool.blocked[names_.part_of(*dynamics_, Nature::kOffProcessor)] = peeks;
    pool.blocked[names_.part_of(*mixing_, Nature::kOffProcessor)] = 3 + GetParam();
    pool.blocked[names_.part_of(*ice_, Nature::kOffProcessor)] = 1;
    stretch_.usual = Profile::alone(pool);
    const Spell spell{
        .ns = 1e7, .visits = 1, .evidence = {.expected = 0.01, .visits = 1e-9, .paced = 1e-9}};
    double sum = 0;
    for (const auto& [name, share] : stretch_.estimate({}, spell, names_).shares) sum += share;
    EXPECT_NEAR(sum, 1, 1e-9) << peeks;
  }
}

TEST_P(StretchTest, RestsBeforeTheFirstSamplesStayUndecided) {
  Name* rest = names_.rest_in(*dynamics_);
  Evidence pool{.expected = 100, .asleep = 95, .visits = 1e-4, .paced = 1e-4};
  pool.running = all_in(dynamics_, 5);
  pool.blocked = all_in(rest, 40);
  stretch_.usual = Profile::alone(pool);
  // Only its last moment was sampled, which was too short for the scheduler to count sleep.
  Spell spell{
      .ns = 60e6, .visits = 60, .evidence = {.expected = 0.2, .visits = 2e-7, .paced = 2e-7}};
  spell.asleep_ns = 25e6;
  EXPECT_NEAR(stretch_.estimate({}, spell, names_).shares[rest], 0.95, 0.01);
  spell.asleep_ns = 0;
  EXPECT_EQ(stretch_.estimate({}, spell, names_).shares[rest], 0);
}

TEST_P(StretchTest, SamplesShowOtherWorkThatTakesEquallyLong) {
  run_evenly(60);
  Evidence evidence{.expected = 30, .visits = 30, .paced = 30};
  evidence.running = ByName({{dynamics_, 21}, {mixing_, 7}, {ice_, 2}});
  EXPECT_FALSE(own_[0].second.is_other_work(evidence));
  evidence.running = ByName({{dynamics_, 3}, {ice_, 27}});
  EXPECT_TRUE(own_[0].second.is_other_work(evidence));
}

TEST_P(StretchTest, LongVisitsThatRecurKeepTheirSmallFunctions) {
  for (int second = 0; second < 20; ++second) run_second(0, {{dynamics_, 8}}, kThin);
  const auto visit = [&](const std::vector<Name*>& sampled) {
    Spell spell{.ns = 200e6, .is_one_visit = true};
    const auto samples = static_cast<double>(sampled.size());
    spell.evidence = {.expected = samples, .visits = samples / 200e6, .paced = samples / 200e6};
    for (Name* name : sampled) ++spell.evidence.running[name];
    stretch_.add(spell, spell.evidence, 1, now_ns_);
    return stretch_.estimate({}, spell, names_);
  };
  Profile last;
  for (int round = 0; round < 20; ++round) last = visit({mixing_, mixing_, mixing_, ice_});
  EXPECT_NEAR(last.shares[mixing_], 0.75, 0.01);
  EXPECT_NEAR(last.shares[ice_], 0.25, 0.01);
  EXPECT_NEAR(last.doubt.error, 0.5 / std::sqrt(20 * 4), 0.01);
  // One of the same length in another function takes none of theirs.
  EXPECT_EQ(visit({names_.intern({{"checkpoint"}})}).shares[mixing_], 0);
}

TEST_P(StretchTest, AChangeIsPlacedAtItsFirstVisit) {
  run_evenly(2);
  std::vector<Span> visits(60);
  std::uniform_int_distribution<int64_t> noise_ns(19'500'000, 20'500'000);
  for (Span& visit : visits) visit.end_ns = noise_ns(random_);
  EXPECT_EQ(own_[0].second.find_change(visits, 10e6), std::nullopt);
  for (Span& visit : std::span(visits).subspan(41)) visit.end_ns += 4'000'000;
  EXPECT_EQ(own_[0].second.find_change(visits, 10e6), 41);
}

TEST_P(StretchTest, AnotherAgentGoesOnFromWhatWasSaved) {
  run_evenly(20);
  Names names;
  Stretches loaded = load_stretches(save_stretches({{7, stretch_}}), names);
  Name* ice = names.intern({{ice_->region.name}});
  EXPECT_EQ(ice->region, ice_->region);
  EXPECT_EQ(ice->callers, ice_->callers);
  loaded.at(7).renew(0);
  stretch_.renew(0);
  EXPECT_DOUBLE_EQ(loaded.at(7).usual.shares[ice], stretch_.usual.shares[ice_]);
  EXPECT_TRUE(load_stretches("damaged", names).empty());
}

TEST(Evidence, SamplesThatKeepStepWithTheVisitsAreWorthLittle) {
  std::vector<double> even;
  std::vector<double> in_step;
  for (int sample = 0; sample < 40; ++sample) {
    even.push_back(std::fmod(sample * 0.38, 1));
    in_step.push_back(std::fmod(0.9 + sample * 0.005, 1));
  }
  EXPECT_EQ(worth_of_phases(even, 0), 1);
  EXPECT_LT(40 * worth_of_phases(in_step, 0), 3);
  EXPECT_EQ(worth_of_phases(in_step, /*share_asleep=*/0.8), 1);
}

TEST(Stretch, ARankWhoseMainThreadOnlyWaitsKeepsItsOwnThreadsFunctions) {
  Names names;
  Name* advect = names.intern({{"advect"}});
  Name* ice = names.intern({{"ice"}});
  Name* waiting = names.part_of(*names.intern({{"solve"}}), Nature::kIdleThreads);
  const auto spell_of = [&](const ByName& beside) {
    Spell spell{.ns = 1e9, .visits = 50};
    spell.evidence = {.expected = 100, .asleep = 100, .visits = 5e-6, .paced = 5e-6, .threads = 2};
    spell.evidence.beside = beside;
    spell.evidence.blocked = all_in(waiting, 40);
    return spell;
  };
  Stretch stretch;
  std::vector spells{spell_of(all_in(advect, 100)), spell_of(all_in(ice, 100))};
  for (Spell& spell : spells) stretch.add(spell, spell.evidence, 1, 0);
  stretch.renew(0);
  EXPECT_NEAR(stretch.estimate({}, spells[0], names).shares[advect], 1, 0.01);
  EXPECT_NEAR(stretch.estimate({}, spells[1], names).shares[ice], 1, 0.01);
}

TEST(Evidence, ANewFunctionTakesThePlaceOfManySmallOnes) {
  Names names;
  Evidence earlier{.expected = 3000, .visits = 3e-5, .paced = 3e-5};
  for (int phase = 0; phase < 100; ++phase)
    earlier.running[names.intern({{std::to_string(phase)}})] = 30;
  Name* latest = names.intern({{"latest"}});
  const Profile usual = Profile::of(earlier);
  const Profile seen =
      Profile::of({.expected = 30, .visits = 3e-7, .paced = 3e-7, .running = all_in(latest, 30)});
  EXPECT_NEAR(changed(usual, seen, judge(usual, seen, 1e9).changes).shares[latest], 1, 0.01);
}

TEST(Evidence, ATeamThatIsHeldUpIsNotIdle) {
  Names names;
  Name* task = names.intern({{"task"}});
  Name* waiting = names.part_of(*names.intern({{"main"}}), Nature::kIdleThreads);
  for (const double held : {10, 90}) {
    ByName shares = all_in(waiting);
    count_idle_threads(
        shares, {.expected = 100, .threads = 5, .held = held, .beside = all_in(task, 100)}, names);
    EXPECT_NEAR(shares[task], held > 50 ? 1 : 0.25, 0.01);
    EXPECT_NEAR(shares[waiting], 0, 0.01);
  }
}

TEST(Evidence, IdleThreadsAreCountedInTheFunctionThatIsUneven) {
  Names names;
  Name* momentum = names.intern({{"momentum"}});
  Name* tracers = names.intern({{"tracers"}});
  Name* waiting = names.part_of(*names.intern({{"main"}}), Nature::kIdleThreads);
  // Of four threads, one has 17 parts of the tracers and the others 1: a worker, or the main one.
  for (const double own : {10, 170}) {
    const Evidence evidence{.expected = 220,
                            .threads = 4,
                            .running = {{momentum, 50}, {tracers, own}, {waiting, 170 - own}},
                            .beside = {{momentum, 150}, {tracers, 200 - own}}};
    ByName shares = Profile::of(evidence).shares;
    count_idle_threads(shares, evidence, names);
    EXPECT_NEAR(22 * shares[momentum], 5, 0.01);
    EXPECT_NEAR(22 * shares[tracers], 5, 0.01);
    EXPECT_NEAR(22 * shares[names.part_of(*tracers, Nature::kIdleThreads)], 12, 0.01);
  }
}

}  // namespace
}  // namespace laggard::paths
