// The options of srun that take no word after them. The MPI library reads them too.
#pragma once

#include <cstring>
#include <string_view>

namespace laggard::launch {

// Each has a space before it.
inline constexpr char kSrunSwitches[] =
    " E H I K O Q V X Z h k l s u v bcast compress contiguous disable-status exact exclusive help"
    " hold immediate kill-on-bad-exit label multi-prog nice no-allocate no-kill overcommit overlap"
    " oversubscribe preserve-env propagate pty quiet quit-on-interrupt reboot resv-ports send-libs"
    " spread-job test-only unbuffered usage use-min-nodes verbose version whole x11";

// srun takes any beginning of a long option's name that no other shares. This completes those of
// the switches and of --export, and returns any other as it is.
inline std::string_view srun_option_in_full(std::string_view name) {
  constexpr std::string_view kExport = "export";
  if (name.size() < 2) return name;
  for (const char* space = kSrunSwitches; space != nullptr; space = std::strchr(space + 1, ' ')) {
    const std::string_view whole(space + 1, std::strcspn(space + 1, " "));
    if (whole.starts_with(name)) return whole;
  }
  return kExport.starts_with(name) ? kExport : name;
}

}  // namespace laggard::launch
