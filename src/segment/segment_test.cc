// A segment must read as the ring that it was made of, whatever is asked of it later.
#include "segment/segment.h"

#include <gmock/gmock.h>

#include <array>
#include <random>

#include "model/error.h"
#include "recorder/library/recorder.h"
#include "recorder/process_ring.h"
#include "segment/audit.h"
#include "segment/layout.h"
#include "segment/possible_times.h"
#include "segment/seal.h"
#include "segment/segment_ring.h"
#include "support/rings.h"

namespace laggard::segment {
namespace {

constexpr int64_t kMs = 1'000'000;
constexpr int64_t kStartNs = 1000 * tick_ns_at(kUsualTickLevel);

int64_t now_ns = 0;
bool has_died = false;

int64_t read_clock(clockid_t /*clock*/) { return now_ns; }

class Probe : public ProcessProbe {
 public:
  int64_t now_ns() override { return segment::now_ns; }
  bool has_ended(int64_t /*within_ns*/) override { return has_died; }
  int64_t alive_ns() override { return segment::now_ns; }
  std::optional<bool> has_failed() override { return true; }
  int64_t pid() override { return 0; }
};

std::string bytes_of(const auto& frame) {
  return {reinterpret_cast<const char*>(&frame), sizeof frame};
}

// A segment of one process, with right checksums whatever it says.
std::string put_together(stored::Head head, const std::string& pieces) {
  head.mutable_processes(0)->set_piece_bytes(pieces.size());
  head.mutable_processes(0)->set_piece_checksum(format::checksum(pieces));
  const std::string bytes = head.SerializeAsString();
  Frame frame{{}, kVersion, bytes.size(), format::checksum(bytes)};
  kMagic.copy(frame.magic, sizeof frame.magic);
  return bytes_of(frame) + bytes + pieces + bytes + bytes_of(frame);
}

class SegmentTest : public testing::Test {
 protected:
  // Its steps have short and long stays in a region, and time in none.
  void record(uint64_t seed, int steps, bool dies) {
    now_ns = kStartNs;
    has_died = false;
    options_.max_regions = 3;
    options_.ring_bytes = 1 << 20;
    shape_ = shape_for(options_, 0);
    memory_ = std::vector<RingHeader>(ring_file_bytes(shape_) / sizeof(RingHeader) + 1);
    Recorder* recorder = Recorder::create(memory_.data(), shape_, options_,
                                          Clock(ClockSource::kMonotonic, read_clock), 0);
    for (const char* name : {"a", "b", "c"}) recorder->regions().find_or_add(name, LAGGARD_WORK);
    std::mt19937_64 random(seed);
    for (int step = 0; step <= steps; ++step) {
      for (int region = 0; region < 3; ++region) {
        now_ns += static_cast<int64_t>(random() % kMs);
        recorder->begin(region, /*lasting=*/false);
        now_ns += static_cast<int64_t>(random() % ((random() % 20 == 0 ? 300 : 8) * kMs));
        if (step < steps || region < 2 || !dies) recorder->end(region);
      }
      if (step < steps) recorder->step(false);
    }
    dies ? void(has_died = true) : recorder->finish();
  }

  std::unique_ptr<Ring> live_ring() {
    auto ring =
        read_ring({std::shared_ptr<void>(), memory_.data()}, shape_, std::make_shared<Probe>());
    ring->follow({}, kRunClockOriginNs + now_ns);
    return ring;
  }

  static std::string sealed(Ring& ring) {
    Sealer sealer({});
    sealer.add(ring);
    return sealer.seal();
  }
  static Segment::Shared opened(std::string bytes) {
    return Segment::of_bytes(std::make_shared<const std::string>(std::move(bytes)));
  }

  // A row's values, and all of its header but for their width.
  static auto rows_of(Ring& ring, uint64_t first, uint64_t end) {
    std::vector<std::pair<std::vector<int64_t>, std::vector<int64_t>>> all;
    for (TestRow& row : read_rows(ring, first, end)) {
      const RowHeader& header = row.header;
      all.push_back({{static_cast<int64_t>(header.step), header.label, header.end_unix_ns,
                      header.wall_ns, static_cast<int64_t>(header.lack)},
                     row.ns});
    }
    return all;
  }

  static void expect_same(Ring& live, Ring& kept, const Schedule& schedule, uint64_t released) {
    for (Ring* ring : {&live, &kept}) {
      ring->follow(schedule, kRunClockOriginNs + now_ns);
      ring->release(released);
    }
    const RingStatus wanted = live.status(), got = kept.status();
    const auto facts = [](const RingStatus& status) {
      const Pace& pace = status.pace;
      return std::tuple(status.state, status.steps, status.regions, status.opened_unix_ns,
                        status.open_region, pace.opened_ns, pace.unreleased_ns, pace.known_ns,
                        pace.last_step_end_ns, pace.steps, pace.lengths.usual_ns,
                        pace.lengths.quickest_ns, pace.longest_still_ns, pace.entered);
    };
    EXPECT_EQ(facts(got), facts(wanted));
    EXPECT_TRUE(got.ending == wanted.ending);
    EXPECT_LE(got.pace.tick_level, wanted.pace.tick_level);
    ASSERT_GT(wanted.steps, released);
    EXPECT_EQ(rows_of(kept, released, got.steps), rows_of(live, released, wanted.steps));
  }

  Options options_;
  RingShape shape_{};
  std::vector<RingHeader> memory_;
};

TEST_F(SegmentTest, AnAuditNoticesRowsThatOnlyTheRingHas) {
  record(0, 120, /*dies=*/false);
  const std::vector<char> before(reinterpret_cast<const char*>(memory_.data()),
                                 reinterpret_cast<const char*>(memory_.data() + memory_.size()));
  SegmentRing whole(opened(sealed(*live_ring())), 0);
  const std::unique_ptr<Ring> freed = live_ring();
  freed->release(5);
  SegmentRing lacking(opened(sealed(*freed)), 0);
  std::ranges::copy(before, reinterpret_cast<char*>(memory_.data()));
  EXPECT_TRUE(audit(whole, *live_ring(), {}));
  EXPECT_FALSE(audit(lacking, *live_ring(), {}));
}

TEST_F(SegmentTest, ReadsAsItsRingInStepsThenTicksThenSteps) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    record(seed, 120, /*dies=*/seed % 2 == 1);
    const std::unique_ptr<Ring> live = live_ring();
    live->release(seed % 3 * 5);
    SegmentRing kept(opened(sealed(*live)), 0);
    expect_same(*live, kept, {}, 10);

    const auto level = static_cast<uint32_t>(1 + seed % 3);
    const int64_t begin_ns = live->status().pace.unreleased_ns;
    const Schedule ticks{.kind = Schedule::Kind::kClock,
                         .first_step = 10,
                         .begin = {10, 0},
                         .first_end = {10, tick_end(begin_ns, level)},
                         .tick_level = level};
    expect_same(*live, kept, ticks, 10);
    expect_same(*live, kept, ticks, 13);
    const Schedule back{.kind = Schedule::Kind::kBackToSteps,
                        .first_step = 13,
                        .begin = ticks.mark_of(13),
                        .first_end = {100, 0},
                        .tick_level = level};
    expect_same(*live, kept, back, 13);
    expect_same(*live, kept, back, 20);
  }
}

TEST_F(SegmentTest, HoldsOnlyWhatWasUnsavedAndSaysWhatWasFreed) {
  record(1, 1000, /*dies=*/false);
  const std::unique_ptr<Ring> live = live_ring();
  const size_t all_bytes = sealed(*live).size();
  live->release(950);
  const std::string bytes = sealed(*live);
  EXPECT_LT(bytes.size(), all_bytes / 10);
  EXPECT_EQ(opened(bytes)->head().processes(0).freed().own_steps(), 950);
}

TEST_F(SegmentTest, ABadByteAnywhereCostsOneStepAtMostAndChangesNoValue) {
  record(2, 12, /*dies=*/false);
  const std::string sound = sealed(*live_ring());
  SegmentRing whole(opened(sound), 0);
  const auto wanted = rows_of(whole, 0, 12);
  const size_t head_bytes = sizeof(Frame) + opened(sound)->head().ByteSizeLong();
  for (size_t offset = 0; offset < sound.size(); ++offset) {
    std::string bytes = sound;
    bytes[offset] ^= 0x10;
    const Segment::Shared segment = opened(bytes);
    SegmentRing ring(segment, 0);
    const auto got = rows_of(ring, 0, 12);
    ASSERT_EQ(got.size(), wanted.size()) << offset;
    int lost = 0;
    for (size_t step = 0; step < got.size(); ++step) {
      if (got[step] == wanted[step]) continue;
      EXPECT_EQ(got[step].first.back(), static_cast<int64_t>(Lack::kDamaged)) << offset;
      ++lost;
    }
    const bool is_in_a_piece = offset >= head_bytes && offset < sound.size() - head_bytes;
    EXPECT_LE(lost, is_in_a_piece ? 1 : 0) << offset;
    EXPECT_EQ(segment->check(0) == Segment::Soundness::kDamaged, is_in_a_piece) << offset;
  }
}

TEST_F(SegmentTest, AHeadWithRightChecksumsAndImpossibleTimesIsRefused) {
  using Spoil = void (*)(stored::Process&);
  static constexpr int64_t kDayNs = 86'400'000 * kMs, kDecadesNs = 10'000 * kDayNs;
  record(4, 20, /*dies=*/false);
  const Segment::Shared sound = opened(sealed(*live_ring()));
  const std::string pieces = sound->read_pieces(0, 0, UINT32_MAX);
  EXPECT_EQ(opened(put_together(sound->head(), pieces))->check(0), Segment::Soundness::kSound);
  for (int place = 0;
       const Spoil spoil : std::initializer_list<Spoil>{
           [](stored::Process& own) { own.set_opened_ns(INT64_MIN); },
           [](stored::Process& own) { own.set_opened_ns(kDecadesNs); },
           [](stored::Process& own) { own.set_end_ns(kDecadesNs); },
           [](stored::Process& own) { own.set_end_ns(kDayNs); },
           [](stored::Process& own) { own.set_end_unix_ns(INT64_MIN); },
           [](stored::Process& own) { own.set_base_ns(INT64_MAX); },
           [](stored::Process& own) { own.set_base_ns(INT64_MIN); },
           [](stored::Process& own) { own.set_own_steps(100'000'000); },
           [](stored::Process& own) { own.mutable_pace()->set_drift_ns(INT64_MAX); },
           [](stored::Process& own) { own.mutable_pace()->set_known_ns(kDecadesNs); },
           [](stored::Process& own) { own.mutable_pace()->set_last_step_end_ns(INT64_MAX); },
           [](stored::Process& own) { own.mutable_pace()->set_usual_step_ns(kDecadesNs); }}) {
    SCOPED_TRACE(place++);
    stored::Head head = sound->head();
    spoil(*head.mutable_processes(0));
    EXPECT_THAT([&] { opened(put_together(head, pieces)); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("impossible times")));
  }
}

TEST_F(SegmentTest, APieceWithARightChecksumAndImpossibleTimesIsDamaged) {
  record(5, 1, /*dies=*/true);
  const stored::Head head = opened(sealed(*live_ring()))->head();
  for (const int64_t length_ns : {kMs, INT64_MAX}) {
    stored::Piece piece;
    piece.set_begin_ns(kStartNs);
    piece.set_length_ns(length_ns);
    piece.set_begins_step(true);
    piece.set_ends_step(true);
    const std::string bytes = piece.SerializeAsString();
    const PieceFrame frame{checksum_of_piece(bytes, 0), static_cast<uint32_t>(bytes.size())};
    SegmentRing ring(opened(put_together(head, bytes_of(frame) + bytes)), 0);
    EXPECT_EQ(read_rows(ring, 0, 1).at(0).header.lack,
              length_ns == kMs ? Lack::kNone : Lack::kDamaged);
  }
}

TEST(PossibleTimes, AreNeverRefusedOnceTheSealerHasLimitedThem) {
  std::mt19937_64 random(0);
  const auto any = [&] {
    const std::array<int64_t, 5> some{0, INT64_MIN, INT64_MAX, static_cast<int64_t>(random()),
                                      static_cast<int64_t>(random()) >> 4};
    return some[random() % some.size()];
  };
  for (int round = 0; round < 100'000; ++round) {
    stored::Process process;
    process.mutable_life()->set_state(random() % 3);
    if (random() % 2 == 0) process.set_base_ns(any());
    process.set_opened_ns(any());
    process.set_end_ns(any());
    process.set_end_unix_ns(any());
    process.set_own_steps(any());
    stored::Pace& pace = *process.mutable_pace();
    pace.set_windows(random() % 3);
    pace.set_drift_ns(any());
    pace.set_known_ns(any());
    pace.set_last_step_end_ns(any());
    pace.set_longest_step_ns(any());
    limit_to_possible(process);
    ASSERT_FALSE(limit_to_possible(process)) << round;
  }
}

TEST(PossibleTimes, IncludeALifeOfYearsAndAClockThatWasPutFarForward) {
  constexpr int64_t kYearNs = 31'536'000'000 * kMs;
  stored::Process process;
  process.mutable_life()->set_state(static_cast<uint32_t>(ProcessState::kFinished));
  process.set_base_ns(kRunClockOriginNs - kYearNs);
  process.set_opened_ns(kYearNs);
  process.set_end_ns(71 * kYearNs);
  stored::Pace& pace = *process.mutable_pace();
  pace.set_windows(static_cast<uint32_t>(Windows::kAuto));
  pace.set_drift_ns(60 * kYearNs);
  pace.set_known_ns(process.end_ns());
  pace.set_last_step_end_ns(process.end_ns());
  pace.set_longest_step_ns(61 * kYearNs);
  EXPECT_FALSE(limit_to_possible(process));
}

TEST_F(SegmentTest, OneThatIsCutShortOrNoSegmentIsKnownForThat) {
  record(3, 100, /*dies=*/false);
  const std::string sound = sealed(*live_ring());
  EXPECT_EQ(opened(sound.substr(0, sound.size() / 2))->check(0), Segment::Soundness::kCutShort);
  EXPECT_THROW(opened(sound.substr(0, 40)), Error);
  EXPECT_THROW(opened(""), Error);
  EXPECT_THROW(opened(std::string(1000, 'x')), Error);
}

}  // namespace
}  // namespace laggard::segment
