// An aggregator that also keeps the segments of its tiles. It finds them on the stores or on disk,
// gives their rows to its leaves as an agent would, sees that every store has a copy, and has them
// dropped once they are settled. It also seals the rows that it has of hosts that have gone silent.
// One thread.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "salvage/heard_rows.h"
#include "salvage/segments_on_disk.h"
#include "segment/segment_ring.h"
#include "segment/spill.h"
#include "store/segment_holders.h"
#include "store/segment_names.h"
#include "store/stopwatch.h"
#include "tree/aggregator.h"

namespace laggard::salvage {

class KeepingAggregator final : public tree::Aggregator {
 public:
  KeepingAggregator(net::Io& io, net::Cluster cluster, uint32_t index,
                    const tree::RunSettings& settings, FindOnDisk find_on_disk = {},
                    tree::CrashGuard* guard = nullptr, std::filesystem::path heard_rows = {});

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_tick() override;
  net::Time idle_until() const override;

 private:
  struct Kept {
    segment::Segment::Shared segment{};                          // Null if it is of no use.
    std::vector<std::unique_ptr<segment::SegmentRing>> rings{};  // By rank.
    store::SegmentHolders stores{};
    net::Time missed_since = net::kNoDeadline;
    net::Time served_at = net::kAtOnce;
    bool is_from_its_agent = false;
  };
  // Rows are given anew whenever one of these changes.
  struct Occasion {
    uint64_t epoch = 0;
    uint64_t version = 0;
    uint64_t released = 0;
    bool has_ended = false;

    bool operator==(const Occasion&) const = default;
  };

  void take(const net::Address& from, store::SegmentMessage message);
  void keep(const std::string& name, const std::function<segment::Segment::Shared()>& open);
  bool is_of_this_run(const segment::stored::Origin& origin) const;
  void note_age(const std::string& name, net::Time age);
  void take_listing(const net::Address& from, const store::SegmentMessage& listing);
  void fetch_more();
  void tend();
  void look_for_segments();
  void ask_for_footing(const segment::Segment& segment);
  bool awaits_opening() const {
    return cluster().run_identity.empty() && !plan().wire().has_opening();
  }
  std::vector<RankRange> sealed_ranks(const std::string* later = nullptr) const;
  bool may_precede_launch(const std::string& name, int64_t first_opened_ns) const;
  bool may_be_of_earlier_attempt(const std::string& name, const segment::stored::Head& head);
  bool is_needed(segment::SegmentRing& running, const Kept& kept);
  bool is_outdone(const segment::stored::Process& running);
  bool open_rings(const std::string& name, Kept& kept);
  // Returns whether it is still needed here.
  bool serve(const std::string& name, Kept& kept);
  bool serve_heard(const std::string& name, const Kept& kept);
  void drop(const std::string& name);
  bool owns_any(const store::SegmentName& name) const;
  void tell_stores(const store::SegmentMessage& message);

  net::Io& io_;
  const uint32_t index_;
  const bool takes_earlier_rows_;
  bool has_told_of_earlier_rows_ = false;
  const FindOnDisk find_on_disk_;
  store::Directory directory_;
  HeardRows heard_rows_;
  std::map<std::string, Kept> kept_;                         // By name, like the next two.
  std::map<std::string, std::vector<net::Address>> wanted_;  // With the stores that listed it.
  std::set<std::string> fetching_;
  std::map<std::string, store::Stopwatch> ages_;  // Here, on a store or in a folder.
  std::map<net::Address, net::Time> refused_at_;  // When each store last refused a segment.
  segment::Spill spill_;
  Occasion occasion_;
  std::vector<uint32_t> absent_;
  net::Time tiles_moved_at_{};
  int64_t earlier_attempt_until_ns_ = INT64_MIN;  // See end_of_attempt().
  net::Time serve_at_ = net::kNoDeadline;
  net::Time ask_at_ = net::kAtOnce;
};

}  // namespace laggard::salvage
