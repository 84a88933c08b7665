// Says where processes are or were, the same in every reader and in the live status. Pure
// functions.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <span>
#include <string>
#include <vector>

#include "model/block_shape.h"
#include "model/endings.h"
#include "model/process_facts.h"

namespace laggard::query {

class Trace;

// "rank 1", "ranks 0-3,7" or, if they are scattered or `ranks` has only some, "512 ranks".
std::string ranks_text(const std::vector<RankRange>& ranks, uint32_t count);

// "in solve". Nothing records which function a rank is in at one moment, so one that
// samples have named is called a guess.
std::string place_text(const std::string& region, bool is_guess);

// "rank 1 has been in solve for 90.0 s; 511 ranks wait in MPI_Allreduce". The fewest come first,
// since the ranks that differ are the ones to look at. A replay cannot say where one died.
std::string places_text(std::vector<Whereabouts> all, bool is_replayed = false,
                        std::span<const Tail> tails = {});
// The same for a whole run's list, with those of its `ranks` that it lacks, such as a lost host's.
std::string whereabouts_text(const std::vector<Whereabouts>& some, uint32_t ranks,
                             bool is_replayed = false, std::span<const Tail> tails = {});
std::string whereabouts_text(const Trace& trace);
// A blocked call often returns as its job is torn down. This is the long wait that all of `some`
// had left just before they died, or else `some` itself.
Whereabouts last_long_stay(Whereabouts some, std::span<const Tail> tails);
// A tail lists only a few ranks, so that fails for more. If one of them has waited for long, this
// is the most that any of them can have worked after its last step.
std::optional<int64_t> most_work_ns(const Whereabouts& some, std::span<const Tail> tails);
// False if all are running, in no region, and have only just been seen to move.
bool says_anything(const std::vector<Whereabouts>& all);
nlohmann::ordered_json describe_whereabouts(const std::vector<Whereabouts>& all);

// "rank 1 finished after step 99"
std::string departure_text(const Trace& trace, const Departure& departure);
nlohmann::ordered_json describe_ranks(const std::vector<RankRange>& ranks);

// "finished", "died" or "ended", which is for an unknown status.
std::string_view name_of(ProcessState how);
// For people, as in "rank 3 ended (status unknown) after step 7".
std::string_view verb_of(ProcessState how);

}  // namespace laggard::query
