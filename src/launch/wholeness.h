// The one rule for whether a trace is whole. It is whole only if it has this run's identity, all
// that the stores saved, on the word of two current ones or of an end, and every rank's last rows.
// A trace that may lack either says so in its end. Kept rows and stores' folders are deleted only
// on the strength of an outcome that is `verified`, which takes require_whole().
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "format/trace.pb.h"
#include "launch/kept_rows.h"
#include "query/trace.h"

namespace laggard::launch {

// The rings are a witness too: they have freed only what the stores held. So if they have freed
// more than a log with this last record has, that is an old copy, whoever vouches for it.
bool rings_know_more(const KeptRows& rows, const format::Manifest& last);

// Writes into a trace that was completed from kept rows what it may lack.
class Marker {
 public:
  explicit Marker(const KeptRows& rows) : rows_(rows), rings_know_more_(rows.released.anything) {}

  // First for each record that came from the run's stores,
  void note_saved(const format::Manifest& manifest);
  // then whether those vouch that there is no other,
  void note_word_of_stores(bool vouches);
  // and then for each record of the trace.
  void mark(format::Manifest& manifest);

  bool has_end() const { return has_end_; }

 private:
  void mark_end(format::Manifest& manifest) const;

  const KeptRows& rows_;
  uint64_t budget_bytes_ = 0;
  uint64_t known_steps_ = 0;  // From here on, gaps may stand for windows that were saved.
  bool rings_know_more_;
  bool has_end_ = false;
  bool may_lack_windows_ = false;
  bool gave_up_rows_ = false;
};

// One sentence for each thing that a trace with this end may lack.
std::vector<std::string> doubts_about(const format::End& end);

// Throws Error, with what is wrong or lacking. It reads no bodies. `identity` may be unknown.
void require_whole(const query::Trace& trace, const std::string& identity);

}  // namespace laggard::launch
