#include "import/source.h"

namespace laggard {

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
