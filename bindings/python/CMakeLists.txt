# The package is put together in the build folder, so that PYTHONPATH=build/python finds it.
set(package ${PROJECT_BINARY_DIR}/python/laggard)
set(LAGGARD_PYTHON_DIR lib/python3/dist-packages CACHE STRING "Where to install the Python package")

add_library(laggard_python MODULE reader.cc)
target_link_libraries(laggard_python PRIVATE laggard_query laggard_store)
target_link_options(laggard_python PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/reader.map)
set_target_properties(laggard_python PROPERTIES OUTPUT_NAME reader LIBRARY_OUTPUT_DIRECTORY ${package})

add_executable(laggard_analyst analyst.cc)
target_link_libraries(laggard_analyst PRIVATE laggard_analysis)
set_target_properties(laggard_analyst PROPERTIES OUTPUT_NAME laggard-analyst RUNTIME_OUTPUT_DIRECTORY ${package})
add_dependencies(laggard_python laggard_analyst)

file(GLOB sources CONFIGURE_DEPENDS laggard/*.py laggard/py.typed)
foreach(source ${sources})
  cmake_path(GET source FILENAME name)
  configure_file(${source} ${package}/${name} COPYONLY)
endforeach()

# What `laggard run` puts on PYTHONPATH. It shares no folder with the package, which a job need not have.
set(startup ${PROJECT_BINARY_DIR}/python-startup)
file(GLOB_RECURSE hooks CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/startup startup/*.py)
foreach(name ${hooks})
  configure_file(startup/${name} ${startup}/${name} COPYONLY)
endforeach()
foreach(name _recorder.py _workers.py)
  configure_file(laggard/${name} ${startup}/_laggard_torch/${name} COPYONLY)
endforeach()

set(recorder liblaggard.so.${LAGGARD_MAJOR_VERSION})
set(recorders ${package}/${recorder} ${startup}/_laggard_torch/${recorder})
foreach(copy ${recorders})
  add_custom_command(OUTPUT ${copy} DEPENDS laggard_shared
                     COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:laggard_shared> ${copy})
endforeach()
add_library(laggard_termination MODULE termination.c)
set_target_properties(laggard_termination PROPERTIES OUTPUT_NAME termination LIBRARY_OUTPUT_DIRECTORY ${package})
set(termination ${startup}/_laggard_torch/libtermination.so)
add_custom_command(OUTPUT ${termination} DEPENDS laggard_termination
                   COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:laggard_termination> ${termination})
add_custom_target(laggard_python_recorder DEPENDS ${recorders} ${termination})
add_dependencies(laggard_python laggard_python_recorder)
add_dependencies(laggard laggard_python_recorder)

install(DIRECTORY ${startup} DESTINATION ${CMAKE_INSTALL_LIBDIR}/laggard PATTERN __pycache__ EXCLUDE)
install(TARGETS laggard_python laggard_analyst laggard_termination DESTINATION ${LAGGARD_PYTHON_DIR}/laggard)
install(FILES ${sources} ${package}/${recorder} DESTINATION ${LAGGARD_PYTHON_DIR}/laggard)
