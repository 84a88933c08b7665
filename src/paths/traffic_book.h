// The part of a path file in which a process counts its MPI calls and their bytes, and lists its
// partners. Needs no library, so the MPI library can include it.
//
// Its lists only grow, and their writer fills an entry before it counts it.
#pragma once

#include <atomic>
#include <cstdint>

namespace laggard::paths {

// Where a call was made.
struct alignas(8) CallPlace {
  uint16_t site;   // Or kNoSite.
  int16_t within;  // Without a site, a region of the ring or kNoRegion.
  uint8_t call = 0;
  // The site had no return addresses yet, so the call may have come by another path that has the
  // same instruction and depth.
  bool is_untold = false;
  uint16_t unused = 0;

  bool operator==(const CallPlace&) const = default;
};

struct CallSums {
  enum Flag : uint32_t {
    kLacksCalls = 1,
    kLacksBytes = 2,
    kLacksPartners = 4,
    kMeetsEveryone = 8,  // A collective of all ranks was among its calls.
  };

  CallPlace place;
  std::atomic<uint64_t> calls;
  std::atomic<uint64_t> bytes;
  std::atomic<uint32_t> flags;
  uint32_t partners;  // How many entries of the book's list are its own.
};

// Whom a call or a request can wait for.
struct Partner {
  enum Kind : uint32_t { kUnknown, kNobody, kEveryone, kSource, kDestination, kTeam };

  Kind kind : 3 = kUnknown;
  uint32_t number : 29 = 0;  // A rank, or for kTeam a place in the book's teams.

  bool operator==(const Partner&) const = default;
};

struct TrafficBook {
  // Most sites take two, of which one is untold.
  static constexpr uint32_t kSums = 4096;
  static constexpr uint32_t kLinks = 4096;
  static constexpr uint32_t kTeams = 256;
  // A place with more has unknown partners.
  static constexpr uint32_t kMostPartners = 256;

  struct Link {
    uint32_t sums;  // A place in that list.
    Partner partner;

    bool operator==(const Link&) const = default;
  };
  // A communicator, as in format.Partners.
  struct Team {
    uint32_t first, last, size;

    bool operator==(const Team&) const = default;
  };

  // The recording thread writes these.
  std::atomic<uint32_t> sums_used;
  std::atomic<uint32_t> links_used;
  std::atomic<uint32_t> teams_used;
  // A bit for each of the first calls' numbers: some such calls have gone to MPI unseen.
  std::atomic<uint64_t> uncounted_calls;
  alignas(64) CallSums sums[kSums];
  Link links[kLinks];
  Team teams[kTeams];
  // By the call's number: those that found `sums` full, and those of other threads.
  CallSums placeless[UINT8_MAX];
  CallSums of_other_threads[UINT8_MAX];
};

}  // namespace laggard::paths
