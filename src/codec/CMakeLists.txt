laggard_component(codec laggard_summary)

# Without traps the compiler may vectorise comparisons, which changes no result.
target_compile_options(laggard_codec PUBLIC -fopenmp-simd
                                     PRIVATE -fno-trapping-math -fno-math-errno -fno-semantic-interposition)

# The packed code's integers wrap around, whatever the bytes say.
file(GLOB packed CONFIGURE_DEPENDS decode/v2/stepwise/packed/*.cc)
set_source_files_properties(${packed} PROPERTIES COMPILE_OPTIONS -fwrapv)

# Each wider instruction set has its own copy of the packed code.
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  foreach(floats 8 16)
    add_library(laggard_packed_${floats} OBJECT ${packed})
    target_link_libraries(laggard_packed_${floats} PRIVATE laggard_summary)
    target_compile_definitions(laggard_packed_${floats} PRIVATE LAGGARD_PACK=${floats})
    target_compile_options(laggard_packed_${floats} PRIVATE $<TARGET_PROPERTY:laggard_codec,COMPILE_OPTIONS>)
    target_sources(laggard_codec PRIVATE $<TARGET_OBJECTS:laggard_packed_${floats}>)
  endforeach()
endif()

# The golden tests alone, for the builds with other compilers and flags. codec_test needs most of the product.
if(LAGGARD_TESTS)
  add_executable(golden_blocks EXCLUDE_FROM_ALL golden_test.cc ${PROJECT_SOURCE_DIR}/tests/support/whole_block.cc)
  target_link_libraries(golden_blocks PRIVATE laggard_codec GTest::gtest_main)
  target_include_directories(golden_blocks PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(golden_blocks PRIVATE LAGGARD_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
endif()
