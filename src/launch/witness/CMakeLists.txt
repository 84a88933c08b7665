# A program of its own, so that nobody who signals Laggard's processes by name or by file hits it.
add_executable(signal-witness main.cc guard.cc ${PROJECT_SOURCE_DIR}/src/recorder/library/process.cc)
target_include_directories(signal-witness PRIVATE ${PROJECT_SOURCE_DIR}/src)
laggard_compile_as_recorder(signal-witness)
set_target_properties(signal-witness PROPERTIES LINKER_LANGUAGE C)
install(TARGETS signal-witness DESTINATION ${CMAKE_INSTALL_LIBDIR}/laggard)
