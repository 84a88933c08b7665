// A set of the hosts of one crew, by their seats. Pure functions.
#pragma once

#include <bitset>
#include <climits>
#include <cstdint>
#include <string>
#include <string_view>

namespace laggard::launch {

// Crews reach this size in a job of 32,000 hosts.
inline constexpr uint32_t kMostSeats = 256;

using Seats = std::bitset<kMostSeats>;

inline Seats seats_of(std::string_view bytes) {
  Seats seats;
  for (auto byte = bytes.rbegin(); byte != bytes.rend(); ++byte)
    seats = seats << CHAR_BIT | Seats(static_cast<uint8_t>(*byte));
  return seats;
}

inline std::string to_wire(Seats seats) {
  std::string bytes;
  for (; seats.any(); seats >>= CHAR_BIT)
    bytes += static_cast<char>((seats & Seats(UCHAR_MAX)).to_ulong());
  return bytes;
}

inline bool includes(const Seats& all, const Seats& some) { return (some & ~all).none(); }

}  // namespace laggard::launch
