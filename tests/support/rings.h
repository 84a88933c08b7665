// What the recorder's tests share: a private ring folder, and rows in a form that is easy to check.
#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <cstring>
#include <vector>

#include "laggard/laggard.h"
#include "model/row.h"
#include "recorder/library/clock.h"
#include "recorder/ring.h"

namespace laggard {

struct TestRow {
  RowHeader header;
  std::vector<int64_t> ns;
};

inline std::vector<TestRow> read_rows(Ring& ring, uint64_t first, uint64_t end) {
  std::string bytes;
  ring.read(first, end, bytes);
  std::vector<TestRow> rows;
  for (size_t offset = 0; offset < bytes.size(); offset += rows.back().header.row_bytes()) {
    TestRow& row = rows.emplace_back();
    std::memcpy(&row.header, &bytes[offset], sizeof row.header);
    row.ns.resize(row.header.regions);
    for (size_t i = 0; i < row.ns.size(); ++i) {
      const size_t width = row.header.value_bytes;
      std::memcpy(&row.ns[i], &bytes[offset + sizeof row.header + i * width], width);
    }
  }
  return rows;
}

inline std::vector<TestRow> read_rows(Ring& ring) {
  const uint64_t steps = ring.status().steps;
  return read_rows(ring, std::min(ring.released(), steps), steps);
}

inline std::vector<uint64_t> steps_of(const std::vector<TestRow>& rows) {
  std::vector<uint64_t> steps;
  steps.reserve(rows.size());
  for (const TestRow& row : rows) steps.push_back(row.header.step);
  return steps;
}

// Returns how long it really took.
inline int64_t spin_for(int64_t ns) {
  const int64_t start_ns = clock_ns(CLOCK_MONOTONIC);
  int64_t spun_ns = 0;
  while (spun_ns < ns) spun_ns = clock_ns(CLOCK_MONOTONIC) - start_ns;
  return spun_ns;
}

class RingFolderTest : public testing::Test {
 protected:
  RingFolderTest() {
    char path[] = "/dev/shm/laggard-test-XXXXXX";
    parent_ = mkdtemp(path);
    folder_ = parent_ / "run" / "host";
    options_.folder = folder_.c_str();
    options_.size = 1;
  }

  ~RingFolderTest() override {
    laggard_recorder_close(handle_);
    std::filesystem::remove_all(parent_);
  }

  // Opens `handle_` with regions named "a", "b", ...
  void open_handle(int regions) {
    ASSERT_EQ(laggard_recorder_open(&options_, &handle_), LAGGARD_OK);
    for (int i = 0; i < regions; ++i) {
      const std::string name(1 + i / 26, static_cast<char>('a' + i % 26));
      ASSERT_EQ(laggard_recorder_region(handle_, name.c_str(), LAGGARD_WORK), i);
    }
  }

  int record(const std::vector<int64_t>& ns) {
    return laggard_recorder_row(handle_, ns.data(), ns.size());
  }

  // As an agent that has just started sees it.
  std::unique_ptr<Ring> only_ring() {
    auto rings = watch_ring_folder(folder_)->find_new();
    if (rings.size() != 1) throw std::runtime_error("expected exactly one ring");
    return std::move(rings[0]);
  }

  std::filesystem::path parent_;
  std::filesystem::path folder_;
  laggard_options options_{};
  laggard_recorder* handle_ = nullptr;
};

}  // namespace laggard
