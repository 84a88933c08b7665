// Finishes the handles that are still open when the program exits with status 0. Any thread.
#pragma once

#include "recorder/library/recorder.h"

namespace laggard {

// False if there is no memory.
bool note_open_handle(Recorder* handle);
// Before it is closed. False if the exit has finished it, and it must be left alone.
bool forget_handle(Recorder* handle);

}  // namespace laggard
