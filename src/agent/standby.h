// While a run waits for a step that may never come, a host would be the only holder of all its
// time. So its agent also sends that time as ticks, which are saved only if the host is lost. One
// thread.
#pragma once

#include "agent/stream.h"

namespace laggard::tree {

// Up to `most_ticks` further ticks of each rank. `rows` is the stream's message, before it is
// packed.
wire::Rows standby_rows(Stream& stream, const Schedule& ticks, wire::Rows rows,
                        uint64_t most_ticks);
// The leaf lacks some of those that were sent.
void restart_standby(Stream& stream);

}  // namespace laggard::tree
