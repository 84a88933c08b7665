// The options of srun that take no word after them. The MPI library reads them too.
#pragma once

namespace laggard::launch {

// Each has a space before it.
inline constexpr char kSrunSwitches[] =
    " E H I K O Q V X Z h k l s u v bcast compress contiguous disable-status exact exclusive help"
    " hold immediate kill-on-bad-exit label multi-prog nice no-allocate no-kill overcommit overlap"
    " oversubscribe preserve-env propagate pty quiet quit-on-interrupt reboot resv-ports send-libs"
    " spread-job test-only unbuffered usage use-min-nodes verbose version whole x11";

}  // namespace laggard::launch
