#include "format/step_times.h"

#include <algorithm>
#include <utility>

#include "model/error.h"

namespace laggard::format {
namespace {

using Differences = google::protobuf::RepeatedField<int64_t>;

constexpr int64_t kNsPerUs = 1000;
constexpr int64_t kNsPerMs = 1'000'000;
// A century. Times are cut off there, so that nothing that a file says can overflow.
constexpr int64_t kLongestUs = int64_t{3'155'760'000} * 1'000'000;

void require(bool holds, const Block& block) {
  if (!holds) throw Error("the times of the block at step {} are invalid", block.first_step());
}

int64_t wrapping_sum(int64_t a, uint64_t b) {
  return static_cast<int64_t>(static_cast<uint64_t>(a) + b);
}

int64_t wrapping_difference(int64_t a, int64_t b) {
  return wrapping_sum(a, -static_cast<uint64_t>(b));
}

int64_t plausible_us(int64_t us) { return std::clamp<int64_t>(us, 0, kLongestUs); }

int64_t plausible_ns_between(int64_t from_ms, int64_t to_ms) {
  return std::clamp<int64_t>(wrapping_difference(to_ms, from_ms), 0, kLongestUs / 1000) * kNsPerMs;
}

// What has a length of its own: each saved step, or each window of a wide block.
std::vector<StepRange> timed_spans(const BlockShape& shape) {
  return shape.wide() ? shape.windows : shape.single_steps();
}

// A list's last entry stands for any that are left out after it.
void drop_repeats(Differences& list) {
  while (list.size() > 1 && list[list.size() - 1] == list[list.size() - 2]) list.RemoveLast();
}

int64_t entry(const Differences& list, int place) { return list[std::min(place, list.size() - 1)]; }

}  // namespace

void write_times(std::span<const StepTime> times, const BlockShape& shape, Block& block) {
  block.clear_labels();
  block.clear_wall_us();
  block.clear_begin_us();
  int64_t label = 0, wall_us = 0, end_us = 0;
  for (const StepTime& time : times) {
    block.add_labels(wrapping_difference(time.label, std::exchange(label, time.label)));
  }
  uint64_t next_step = 0;
  for (const StepRange& span : timed_spans(shape)) {
    const StepTime &first = times.front(), &last = times[span.count - 1];
    times = times.subspan(span.count);
    if (block.begin_us().empty() || span.first != next_step) {
      end_us = plausible_us(first.begin_ns() / kNsPerUs);
      block.add_begin_us(end_us);
    }
    const int64_t length_us = plausible_us(last.end_ns / kNsPerUs - end_us);
    block.add_wall_us(length_us - std::exchange(wall_us, length_us));
    end_us += length_us;
    next_step = span.end();
  }
  drop_repeats(*block.mutable_labels());
  drop_repeats(*block.mutable_wall_us());
}

std::vector<StepTime> read_times(const Block& block, const BlockShape& shape,
                                 int64_t start_unix_ms) {
  require(!block.labels().empty() && !block.wall_us().empty(), block);
  std::vector<StepTime> times;
  times.reserve(shape.saved_steps());
  int64_t label = 0, wall_us = 0, end_us = 0;
  int place = 0, runs = 0;
  for (const StepRange& span : timed_spans(shape)) {
    if (times.empty() || times.back().step + 1 != span.first) {
      require(runs < block.begin_us_size(), block);
      end_us = plausible_us(static_cast<int64_t>(block.begin_us(runs++)));
    }
    wall_us = plausible_us(wrapping_sum(wall_us, entry(block.wall_us(), place++)));
    const int64_t begin_ns = end_us * kNsPerUs;
    const auto after = [&](uint64_t steps) {
      return begin_ns + static_cast<int64_t>(__int128{wall_us} * kNsPerUs * steps / span.count);
    };
    for (uint64_t i = 0; i < span.count; ++i) {
      const int64_t end_ns = after(i + 1);
      label = wrapping_sum(label, entry(block.labels(), static_cast<int>(times.size())));
      times.push_back({span.first + i, label, wrapping_sum(start_unix_ms, end_ns / kNsPerMs),
                       end_ns, end_ns - after(i)});
    }
    end_us = plausible_us(end_us + wall_us);
  }
  return times;
}

std::vector<StepTime> read_times_v1(const Block& block, const BlockShape& shape,
                                    const StepTime* before) {
  const std::vector<StepRange> steps = timed_spans(shape);
  require(!shape.wide() && std::cmp_equal(block.labels_size(), steps.size()) &&
              block.end_unix_ms_size() == block.labels_size(),
          block);
  std::vector<StepTime> times;
  times.reserve(steps.size());
  StepTime time;
  for (int i = 0; i < block.labels_size(); ++i) {
    time.step = steps[i].first;
    time.label = wrapping_sum(time.label, block.labels(i));
    time.end_unix_ms = wrapping_sum(time.end_unix_ms, block.end_unix_ms(i));
    times.push_back(time);
  }
  for (size_t i = 0; i < times.size(); before = &times[i++]) {
    StepTime& now = times[i];
    const int64_t since_ns =
        before ? plausible_ns_between(before->end_unix_ms, now.end_unix_ms) : 0;
    if (before && before->step + 1 == now.step) {
      now.wall_ns = since_ns;
    } else if (i + 1 < times.size() && times[i + 1].step == now.step + 1) {
      now.wall_ns = plausible_ns_between(now.end_unix_ms, times[i + 1].end_unix_ms);
      if (before) now.wall_ns = std::min(now.wall_ns, since_ns);
    }
    now.end_ns = before ? std::min(before->end_ns + since_ns, kLongestUs * kNsPerUs) : now.wall_ns;
  }
  return times;
}

}  // namespace laggard::format
