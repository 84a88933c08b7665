// Prints how often Kokkos waits for its devices in some regions, and then when it is asked to.
#include <Kokkos_Core.hpp>
#include <cstdio>

static int fences = 0;

// The shared library calls this in place of its own.
void Kokkos::fence() { ++fences; }

int main(int argc, char** argv) {
  const Kokkos::ScopeGuard kokkos(argc, argv);
  fences = 0;
  for (int step = 0; step < 3; ++step) {
    Kokkos::Profiling::pushRegion("time step");
    Kokkos::Profiling::popRegion();
  }
  std::printf("%d\n", fences);
  Kokkos::fence();
  std::printf("%d\n", fences);
}
