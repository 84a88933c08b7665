// What one ring says about its process's steps, in the terms in which the root decides. A pure
// function.
#pragma once

#include "recorder/ring.h"
#include "tree/wire/schedule.pb.h"

namespace laggard::tree {

wire::Pace pace_of(const RingStatus& status);

}  // namespace laggard::tree
