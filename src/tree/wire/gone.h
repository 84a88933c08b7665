// The two ways to say that a host is gone. Any thread.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "model/range.h"
#include "net/node.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// The operator's or the batch system's. Its processes had ended so long `ago`, or else when it fell
// silent.
wire::Gone word_of_gone(const std::string& host, std::span<const RankRange> ranks,
                        std::optional<net::Time> ago);
// A host's own, which has been up for so long.
wire::Gone word_of_reboot(const std::string& host, net::Time uptime);

// This host's, with any time in which it was suspended.
net::Time own_uptime();

}  // namespace laggard::tree
