laggard_component(codec laggard_summary)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS decode/*.cc encode/*.cc)
file(GLOB_RECURSE tests CONFIGURE_DEPENDS decode/*_test.cc encode/*_test.cc)
list(REMOVE_ITEM sources ${tests})
target_sources(laggard_codec PRIVATE ${sources})
if(LAGGARD_TESTS)
  target_sources(codec_test PRIVATE ${tests})
endif()

# A fused multiply-add rounds differently, and every reader must get the same bits. Without traps
# the compiler may vectorise comparisons, which changes no result.
target_compile_options(laggard_codec PUBLIC -ffp-contract=off -fopenmp-simd
                                     PRIVATE -fno-trapping-math -fno-math-errno)
