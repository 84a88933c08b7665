// Marks a function whose loops are compiled for several instruction sets, one of which is chosen at
// run time.
#pragma once

#if defined(__x86_64__) && __GNUC__ >= 12
// Unlike "avx512f" alone, this has vectors of 16-bit integers. Other compilers cannot choose it.
#define LAGGARD_VECTORISED __attribute__((target_clones("arch=x86-64-v4", "avx2", "default")))
#elif defined(__x86_64__)
#define LAGGARD_VECTORISED __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define LAGGARD_VECTORISED
#endif
