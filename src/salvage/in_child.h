// Keeps an encoder that crashes in salvage from taking `close` or a job's supervisor with it. The
// records are made in a child process, and appended here. Any thread.
#pragma once

#include <functional>

#include "store/log_writer.h"
#include "tree/leaf/crash_guard.h"

namespace laggard::salvage {

// Continues a log. It does each task of coding through the guard, if it has one.
using Continuation = std::function<void(store::LogWriter&, tree::CrashGuard*)>;

// After a crash, another child goes on from the last record, with a guard that rehearses. Throws
// what the child throws, and Error if it is killed, or crashes twice at one record.
void continue_in_child(store::LogWriter& log, const Continuation& go_on);

// Throws Error if `work` does. A process cannot end while a thread of it hangs in a disk, but it
// can while its child does. That child goes on with `work`.
void do_in_lasting_child(const std::function<void()>& work);

}  // namespace laggard::salvage
