// A host that was cut off before it heard of a launch keeps its rows under a name of its own,
// beside the launch's. This finds them. It changes no file. Any thread.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace laggard::launch {

// For a launch's folders of kept rows, the first of which lies beside its trace: each stray file,
// with its bytes as they would be in that folder. None, unless they are just the ranks that it
// lacks. If it `may_lack_ranks`, since some hosts are gone, they need only be among those.
std::map<std::filesystem::path, std::string> stray_rows_that_complete(
    const std::vector<std::filesystem::path>& folders, bool may_lack_ranks = false);

}  // namespace laggard::launch
