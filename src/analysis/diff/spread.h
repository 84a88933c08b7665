// Judges a change in time against how much repeated runs differ. Pure functions.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

namespace laggard::analysis {

// So large a change needs no test of chance, if the runs of each side agree well.
inline constexpr double kPlainChange = 0.2;

struct Spread {
  // A run that took far longer than the others of its side, which is left out.
  struct Disturbed {
    size_t side = 0;
    size_t run = 0;

    bool operator==(const Disturbed&) const = default;
  };

  // Each side's times. There must be one on each, and three in all.
  explicit Spread(std::array<std::vector<double>, 2> ns, double plain_change = kPlainChange);

  double change() const { return mean_ns[1] / mean_ns[0] - 1; }
  // Of B against A: "faster", "slower" or "same".
  std::string_view verdict() const;

  std::array<double, 2> mean_ns = {};  // Geometric, since a busy machine multiplies times.
  double allowance = 0;                // By chance, either may be this share over the other.
  std::optional<Disturbed> disturbed;
};

}  // namespace laggard::analysis
