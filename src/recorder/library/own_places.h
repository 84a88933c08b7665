// The Places of this copy of the recorder, which all of a process's recorders share. Any thread.
#pragma once

#include "recorder/library/places.h"

namespace laggard {

// With the linkage of the library that holds `tools_data`, if that is not null.
CallsPlaces list_own_places(const void* tools_data);

// Empty until Recorder::prepare_process.
[[gnu::visibility("hidden")]] extern constinit Places publishing_places;

// Likewise for asking the kernel's clock.
[[gnu::visibility("hidden")]] extern constinit Places clock_places;
Places list_clock_places();

}  // namespace laggard
