#include "tree/census/callers.h"

#include <gmock/gmock.h>

#include "format/manifest.h"

namespace laggard::tree {
namespace {

using Chosen = std::map<std::string, uint32_t>;  // With their errors in milliseconds.

// A block in which `kernel` has parts with so many seconds.
Chosen choose(const std::map<std::string, double>& seconds_in, Nature nature,
              format::Ledger& ledger) {
  wire::Census census;
  *census.add_regions()->mutable_region() = format::to_message(Region{"kernel"});
  double all_ns = 0;
  for (const auto& [caller, seconds] : seconds_in) {
    wire::Census::Region& part = *census.add_regions();
    *part.mutable_region() =
        format::to_message(Region{.name = "kernel in " + caller, .nature = nature});
    part.set_most_ns(seconds * 1e9);
    all_ns += part.most_ns();
  }
  choose_callers(census, ledger);
  Chosen chosen;
  for (const wire::Census::Region& listed : census.regions()) {
    EXPECT_EQ(listed.region().nature(), 0);
    chosen[listed.region().name()] = listed.region().sampling_error_ms();
    all_ns -= listed.most_ns();
  }
  EXPECT_EQ(all_ns, 0);
  return chosen;
}

TEST(Callers, APartThatIsARegionStaysOneAndOwnsUpToWhatItLacks) {
  format::Ledger ledger;
  EXPECT_EQ(choose({{"advect", 0.25}}, Nature::kOfCaller, ledger), (Chosen{{"kernel", 0}}));
  const Chosen divided{{"kernel", 0}, {"kernel in advect", 250}, {"kernel in ice", 0}};
  for (const Nature nature : {Nature::kOfWantedCaller, Nature::kOfCaller})
    EXPECT_EQ(choose({{"advect", 9}, {"ice", 3}}, nature, ledger), divided);
}

TEST(Callers, APartThatWasLongInItsFunctionStaysThere) {
  format::Ledger ledger;
  for (int block = 0; block < 4; ++block) choose({{"advect", 0.5}}, Nature::kOfCaller, ledger);
  EXPECT_EQ(choose({{"advect", 9}, {"ice", 3}}, Nature::kOfWantedCaller, ledger),
            (Chosen{{"kernel", 0}, {"kernel in ice", 0}}));
}

TEST(Callers, TheLedgerIsBounded) {
  format::Ledger ledger;
  for (uint32_t caller = 0; caller < kMaxMeters; ++caller)
    choose({{std::to_string(caller), 1}}, Nature::kOfCaller, ledger);
  EXPECT_EQ(choose({{"ice", 3}}, Nature::kOfWantedCaller, ledger), (Chosen{{"kernel", 0}}));
}

}  // namespace
}  // namespace laggard::tree
