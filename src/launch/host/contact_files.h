// What a launch shows in its working folder: the cluster file, by which readers make first contact,
// and under board/ which host runs what, for people and their scripts. No role reads any of it, so
// a folder that is full or hangs holds nobody up. Any thread.
#pragma once

#include "launch/launch.pb.h"

namespace laggard::launch {

// Throws if it cannot.
void write_contact_files(const wire::Launch& launch);

}  // namespace laggard::launch
