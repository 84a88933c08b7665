// What the hook does around the driver's calls. Any thread may call these.
#pragma once

#include <cstdint>

#include "driver.h"

struct Kernel;

// A launch that is timed has a `start` event, which after_launch() pairs with another.
struct Bracket {
  Word start = 0;
  Kernel* kernel = nullptr;
};

Bracket before_launch(Word function, Word stream, bool is_graph);
void after_launch(const Bracket& bracket, Word stream);
void before_stream_waits(Word stream);
int64_t before_sync();
void after_sync(int64_t start_ns, const char* name);
