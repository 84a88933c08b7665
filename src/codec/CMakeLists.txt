laggard_component(codec laggard_summary)

# A fused multiply-add rounds differently, and every reader must get the same bits. Without traps
# the compiler may vectorise comparisons, which changes no result.
target_compile_options(laggard_codec PUBLIC -ffp-contract=off -fopenmp-simd
                                     PRIVATE -fno-trapping-math -fno-math-errno)
