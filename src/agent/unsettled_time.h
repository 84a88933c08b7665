// An agent's answer when the root suspects a hang: its running ranks' time since the settled steps.
// That reads all of their rings, so it is worked out once for each question. One thread.
#pragma once

#include <span>

#include "agent/stream.h"

namespace laggard::tree {

// Whether the plan has a question that the stream has not answered.
bool owes_unsettled_time(const Stream& stream, const Plan& plan, net::Time now);
// Puts the answer in `pace` for as long as the root waits for it.
void tell_unsettled_time(Stream& stream, const Plan& plan, net::Time now, wire::Pace& pace);

}  // namespace laggard::tree
