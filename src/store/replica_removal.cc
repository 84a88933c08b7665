// The part of a replica that removes its run. The state that says so is synced before any file
// goes, so a store that loses power in between finishes the work when it starts.

#include <spdlog/spdlog.h>

#include <utility>

#include "store/replica.h"

namespace laggard::store {

void Replica::remove(const Removal& removal) {
  if (removal_ || !denial_.empty()) return;
  removal_ = removal;
  rewrite_ = true;
  fetcher_.cancel();
  leader_.clear();
  incoming_.reset();
  copied_.reset();
  chosen_.Clear();
  may_lack_records_ = false;
  held_ = {};
}

// No root can outbid that promise. So even a store of an earlier release, which takes it over from
// its peers, takes no record of that name again.
void Replica::write_removal() {
  RunState next;
  next.set_promised(UINT64_MAX);
  *next.mutable_removal() = *removal_;
  writing_ = true;
  rewrite_ = false;
  context_.write([this, next, log = state_.committed()] { files_.remove(next, log); },
                 [this, next](bool saved) {
                   writing_ = false;
                   rewrite_ |= !saved;
                   if (!saved) return note_failed_write();
                   if (!std::exchange(state_, next).has_removal())
                     spdlog::info("store {} has removed run {}", context_.options.index, run_);
                   vote_record_ = std::make_shared<std::string>();
                   advance();
                   owner_.on_written(*this);
                 });
}

}  // namespace laggard::store
