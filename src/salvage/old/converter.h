// Until release 1.3, a host kept its rows as a copy of its ring folder. This turns those into
// segments. All that knows the old layouts is in this folder, and never changes. Any thread.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>

namespace laggard::salvage::old {

// `doubt` says why the names of its code cannot be trusted, if so.
using TakeSegment = std::function<void(const std::filesystem::path& host, std::string segment,
                                       const std::string& doubt)>;

// Makes a segment of each host's folder, and changes none. It leaves out rings that are cut short
// or damaged beyond mending, and those of which another folder has a better copy.
void convert(std::span<const std::filesystem::path> hosts, const TakeSegment& take);

}  // namespace laggard::salvage::old
