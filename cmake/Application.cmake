# laggard_compile_as_recorder(TARGET) is for code that runs inside users' programs. It relies on no
# setting of the project around it, which may be a user's.
function(laggard_compile_as_recorder target)
  target_compile_options(${target} PRIVATE -fno-exceptions -fno-rtti -fno-plt -fvisibility=hidden
                         -funwind-tables $<$<CONFIG:>:-O2>)
  set_target_properties(${target} PROPERTIES CXX_STANDARD 20 POSITION_INDEPENDENT_CODE ON)
endfunction()

# laggard_link_any_c_library(TARGET) links with empty libraries of glibc's names. So TARGET asks for
# no version of any symbol, and loads in a container that is older than the machine that built it.
function(laggard_link_any_c_library target)
  foreach(name libc.so.6 libpthread.so.0)
    if(NOT TARGET laggard_empty_${name})
      file(CONFIGURE OUTPUT empty.c CONTENT "")
      add_library(laggard_empty_${name} SHARED ${CMAKE_CURRENT_BINARY_DIR}/empty.c)
      set_target_properties(laggard_empty_${name} PROPERTIES NO_SONAME ON
                            LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
      target_link_options(laggard_empty_${name} PRIVATE -nostdlib LINKER:-soname,${name})
    endif()
    add_dependencies(${target} laggard_empty_${name})
    target_link_libraries(${target} PRIVATE
                          -Wl,--no-as-needed,$<TARGET_FILE:laggard_empty_${name}>,--as-needed)
  endforeach()
  target_compile_options(${target} PRIVATE -DLAGGARD_ANY_C_LIBRARY -U_FORTIFY_SOURCE)
  target_link_options(${target} PRIVATE -nodefaultlibs)
  target_link_libraries(${target} PRIVATE gcc)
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
    BUILD_WITH_INSTALL_RPATH ON
    INSTALL_RPATH "$ORIGIN")
  # Exit and fork handlers point into it, so it must never be unloaded.
  target_link_options(${target} PRIVATE LINKER:--as-needed LINKER:-z,now LINKER:-z,nodelete
                      LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/${arg_EXPORTS})
  # Sanitizers need libraries of their own, and so may the flags of a project around this one.
  if(PROJECT_IS_TOP_LEVEL AND NOT LAGGARD_SANITIZE)
    laggard_link_any_c_library(${target})
  else()
    target_link_libraries(${target} PRIVATE pthread)
  endif()
endfunction()
