// A reader of one run on live stores, as a state machine that does one thing at a time.
// One thread at a time.
//
// Two stores' answers include every commit mark that was ever on two stores, so the longer of them
// is at least what any earlier reader saw. But it may be on one store only, where a later reader
// could miss it. So the reader passes it on, and uses it only once it is on two.
//
// A committed end is passed on too, but in the end needs no second store: nothing can follow it,
// and every window before it was on two stores before the end was proposed. The next reader
// may then find only votes for it. Two equal ones prove it, and fewer leave it in doubt.
//
// A removal is passed on like a commit mark, and is told only once two stores have it.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "store/fetcher.h"
#include "store/quorum.h"

namespace laggard::store {

class LogReader : public net::Node {
 public:
  LogReader(net::Io& io, Directory directory, std::string run);

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_tick() override;

  // Finds how much is saved. It keeps trying until it knows.
  void find_saved();
  // Stops finding, and takes the most that any store has said. False if none has answered.
  bool make_do();
  // Each of these checks what it reads, and calls `take` unless it gives up. The first two read one
  // or more of the records between the marks, and pass on the mark after them.
  void read_heads(const Mark& from, const Mark& to,
                  std::function<void(std::vector<format::RecordHead>, const Mark&)> take);
  void read_records(const Mark& from, const Mark& to,
                    std::function<void(std::string_view, const Mark&)> take);
  void read_range(uint64_t offset, uint64_t bytes, uint64_t checksum,
                  std::function<void(std::string)> take);

  bool busy() const { return finding_ || fetcher_.busy(); }
  const Mark& saved() const { return saved_; }
  // If that is what finding has found. Nothing is saved then.
  const Removal* removal() const { return is_removed_ ? &*quorum_.removal() : nullptr; }
  // Some store has said so, perhaps in answer to a read.
  bool may_be_removed() const { return may_be_removed_; }
  bool led() const { return led_; }  // Whether the run had a root when saved() was found.
  bool heard_two() const { return heard_two_; }                // Or else it made do.
  bool may_lack_records() const { return may_lack_records_; }  // As in RunState.
  // Finding goes on until a root or the third store settles that.
  bool end_is_in_doubt() const { return finding_ && end_is_in_doubt_; }
  Fetcher& fetcher() { return fetcher_; }
  // What find_saved() has heard from a store, in words. Empty if nothing that counts.
  std::string_view answer_of(uint32_t store) const;
  const Directory& directory() const { return directory_; }

 private:
  void ask_all();
  void ask(uint32_t store);
  void weigh_answers();
  void weigh_removal();
  bool weigh_votes_for_the_end();
  bool pass_on_end(const Mark& end);  // Returns true.
  void found(const Mark& saved, uint32_t holder);

  net::Io& io_;
  std::string run_;
  Directory directory_;
  Quorum quorum_;
  Fetcher fetcher_;

  bool finding_ = false;
  net::Time one_will_do_at_{};
  std::optional<Mark> candidate_;
  bool candidate_is_merged_ = false;
  Mark saved_;
  bool is_removed_ = false;
  bool may_be_removed_ = false;
  bool led_ = false;
  bool heard_two_ = false;
  bool may_lack_records_ = false;
  bool end_is_in_doubt_ = false;
};

}  // namespace laggard::store
