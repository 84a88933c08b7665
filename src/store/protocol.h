// The constants and small rules that all sides of the log protocol share. Pure functions.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string_view>

#include "format/record.h"
#include "net/node.h"
#include "store/store.pb.h"

namespace laggard::store {

inline constexpr uint32_t kStores = 3;
inline constexpr uint64_t kMaxRecordBytes = uint64_t{120} << 20;
inline constexpr size_t kMaxRunNameBytes = 128;
// A store remembers each run that was removed, in a state file of 8 kB.
inline constexpr uint64_t kMaxRemovals = 100'000;
// How long a leader and its stores go on believing in each other without a word that is needed.
inline constexpr net::Time kLease = std::chrono::milliseconds(1500);
// An idle leader says nothing, so its lease ends only this long after a store has asked for a word.
inline constexpr net::Time kDoubtTime = kLease / 2;

// How a store's problem begins if it is only that its peers have not answered.
inline constexpr const char* kAwaitsPeers = "waiting for ";

// Names become file names: letters, digits, '.', '_' and '-', and not '.' or '-' at the front.
bool is_run_name(std::string_view name);
// Throws Error unless is_run_name(name).
void require_run_name(std::string_view name);

// An epoch or incarnation above `highest`: a counter, and random bits that tell rivals apart.
uint64_t number_after(uint64_t highest, uint64_t random);

bool operator==(const Mark& a, const Mark& b);
bool operator==(const Vote& a, const Vote& b);
bool operator==(const RunState& a, const RunState& b);
// Two logs can have one name if a run's files were deleted by hand, and an old folder has them.
bool are_of_different_logs(const Mark& a, const Mark& b);
// Whether `to` can be that same log, or a later state of it.
bool leads_to(const Mark& mark, const Mark& to);

// Of a run's identity. Zero if that is empty.
uint64_t identity_digest(std::string_view identity);
uint64_t records_with_vote(const RunState& state);

// Whether `header` is that of the record that comes next after `mark`.
bool follows(const Mark& mark, const format::RecordHeader& header);
Mark mark_after(const Mark& mark, const format::RecordHeader& header);
// The mark after the intact records at the front of `bytes` that continue the log from `mark`.
Mark extend(Mark mark, std::string_view bytes);

// Takes one record's header and manifest from the front of `bytes`, if their checksums are right.
std::optional<format::RecordHead> take_head(std::string_view& bytes);

std::optional<Message> parse(std::string_view bytes);
void send(net::Io& io, const net::Address& to, const Message& message);

}  // namespace laggard::store
