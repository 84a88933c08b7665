// Where only this library is preloaded, a program brings its own shared recorder, which may be that
// of release 1.4.0. These calls are null then.
#pragma once

#include "laggard/tool.h"

#pragma weak laggard_add_places
#pragma weak laggard_expect_no_regions
#pragma weak laggard_thread
