// Charts and profiles in the forms that docs/spec/viewer-http.md describes. Pure functions.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "view/http.h"
#include "view/picture.h"
#include "view/profile.h"
#include "view/timeline.h"

namespace laggard::view {

Response json_reply(const nlohmann::json& value);
Response timeline_reply(const BinnedTimeline& timeline, Series series);
// The length of a JSON head, the head, and the cells.
Response picture_reply(const Picture& picture);
// `who` and `peers` are in words.
Response profile_reply(const Profile& profile, std::string_view who, std::string_view peers,
                       std::string_view ended);

}  // namespace laggard::view
