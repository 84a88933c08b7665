#include "import/source.h"

namespace laggard {

int64_t Source::largest_value() const {
  int64_t largest = largest_ns_;
  for (const CountSource& count : counts) largest = std::max(largest, count.largest);
  return largest;
}

void Source::read_count(size_t count, uint64_t step, RankRange ranks,
                        std::span<int64_t> line) const {
  counts[count].read(step, ranks, line);
  for (uint32_t i = 0; i < ranks.count; ++i) {
    if (step >= steps_of(ranks.first + i)) line[i] = 0;
  }
}

void Source::read_lines(uint64_t step, RankRange ranks, const TakeLine& take) const {
  const size_t columns = regions().size();
  std::vector<int64_t> rows(ranks.count * columns);
  std::vector<int64_t> line(ranks.count);
  read(step, ranks, rows);
  for (size_t region = 0; region < columns; ++region) {
    for (size_t i = 0; i < line.size(); ++i) line[i] = rows[i * columns + region];
    take(region, line);
  }
}

}  // namespace laggard
