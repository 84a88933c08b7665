// Holds a trace's alerts against what the processes have really done.
#pragma once

#include "format/alerts.h"
#include "sim/application.h"

namespace laggard::sim {

// Throws Violation unless each hang has a standstill of its own in the program. So no fault of the
// tracer's may raise one, or raise one again.
void check_alerts(const format::Alerts& alerts, const Scenario& scenario,
                  const Application& application);

}  // namespace laggard::sim
