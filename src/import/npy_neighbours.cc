#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <regex>

#include "import/formats.h"
#include "import/npy_header.h"
#include "model/error.h"
#include "recorder/library/partner_log.h"

namespace laggard::importer {
namespace {

// Its "regions" are the places in a rank's list.
class Lists {
 public:
  Lists(boost::interprocess::mapped_region file, const Source& timings)
      : file_(std::move(file)),
        array_(parse_npy({static_cast<const char*>(file_.get_address()), file_.get_size()})) {
    const std::regex shape(fmt::format(R"(\( *({}L?, *)?{}L?, *(\d{{1,9}})L?,? *\))",
                                       timings.steps(), timings.ranks()));
    std::smatch parts;
    if (!std::regex_match(array_.shape, parts, shape)) {
      throw Error("the array has shape {}, but it must be ({}, n) or ({}, {}, n)", array_.shape,
                  timings.ranks(), timings.steps(), timings.ranks());
    }
    array_.steps = parts[1].matched ? timings.steps() : 1;
    array_.ranks = timings.ranks();
    array_.regions = std::stoul(parts[2]);
    if (array_.regions > PartnerLog::kMostNeighbours) {
      throw Error("the array has {} neighbours for each rank, but the limit is {}", array_.regions,
                  PartnerLog::kMostNeighbours);
    }
    if (!std::regex_match(array_.type, std::regex("[iu][1248]")))
      throw Error("the array must hold integers, with -1 where a rank has fewer neighbours");
    bytes_ = array_.type[1] - '0';
    if (array_.data.size() != __uint128_t{array_.steps} * array_.ranks * array_.regions * bytes_)
      throw Error("the file's length does not fit the array's shape {}", array_.shape);
    for (size_t index = 0; index < array_.data.size() / bytes_; ++index) {
      if (at(index) >= static_cast<int64_t>(array_.ranks))
        throw Error("the array has the rank {}, but the last is {}", at(index), array_.ranks - 1);
    }
  }

  bool changes() const { return array_.steps > 1; }

  void read(uint64_t step, uint32_t rank, std::vector<int>& ranks) const {
    step = std::min(step, array_.steps - 1);
    ranks.clear();
    for (size_t place = 0; place < array_.regions; ++place) {
      const int64_t other =
          at(array_.fortran_order ? step + array_.steps * (rank + array_.ranks * place)
                                  : (step * array_.ranks + rank) * array_.regions + place);
      if (other >= 0) ranks.push_back(static_cast<int>(other));
    }
  }

 private:
  int64_t at(size_t index) const {
    std::array<char, sizeof(int64_t)> bytes{};
    std::memcpy(bytes.data(), array_.data.data() + index * bytes_, bytes_);
    if (array_.big_endian) std::reverse(bytes.begin(), bytes.begin() + bytes_);
    const bool is_negative =
        array_.type[0] == 'i' && static_cast<signed char>(bytes.at(bytes_ - 1)) < 0;
    return is_negative ? -1 : std::min<uint64_t>(std::bit_cast<uint64_t>(bytes), INT64_MAX);
  }

  boost::interprocess::mapped_region file_;
  Array array_;
  size_t bytes_ = 1;
};

}  // namespace

NeighbourSource open_npy_neighbours(boost::interprocess::mapped_region file,
                                    const Source& timings) {
  const auto lists = std::make_shared<const Lists>(std::move(file), timings);
  return {.changes = lists->changes(), .read = std::bind_front(&Lists::read, lists)};
}

}  // namespace laggard::importer
