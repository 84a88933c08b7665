# laggard_compile_as_recorder(TARGET) is for code that runs inside users' programs. It relies on no
# setting of the project around it, which may be a user's.
function(laggard_compile_as_recorder target)
  target_compile_options(${target} PRIVATE -fno-exceptions -fno-rtti -fno-plt -fvisibility=hidden
                         $<$<CONFIG:>:-O2>)
  set_target_properties(${target} PROPERTIES CXX_STANDARD 20 POSITION_INDEPENDENT_CODE ON)
  # Before glibc 2.34 these are libraries of their own.
  target_link_libraries(${target} PRIVATE pthread ${CMAKE_DL_LIBS})
endfunction()

# laggard_in_application(TARGET EXPORTS MAP) sets up a shared library that is loaded into users'
# programs. It exports only what the version script MAP lists, and is linked as C, so that it brings
# no C++ run-time library along that could clash with theirs.
function(laggard_in_application target)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "EXPORTS" "")
  laggard_compile_as_recorder(${target})
  set_target_properties(${target} PROPERTIES
    LINKER_LANGUAGE C
    VERSION ${LAGGARD_VERSION}
    SOVERSION ${LAGGARD_MAJOR_VERSION}
    INSTALL_RPATH "$ORIGIN")
  # Exit and fork handlers point into it, so it must never be unloaded.
  target_link_options(${target} PRIVATE LINKER:--as-needed LINKER:-z,now LINKER:-z,nodelete
                      LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/${arg_EXPORTS})
  # A missing symbol must fail here, not in a user's program. Sanitizers leave theirs to the program.
  if(NOT LAGGARD_SANITIZE)
    target_link_options(${target} PRIVATE LINKER:--no-undefined)
  endif()
endfunction()
