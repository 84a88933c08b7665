# A program of its own, so that nobody who signals Laggard's processes by name or by file hits it.
add_executable(signal-witness main.cc)
laggard_compile_as_recorder(signal-witness)
set_target_properties(signal-witness PROPERTIES LINKER_LANGUAGE C)
install(TARGETS signal-witness DESTINATION ${CMAKE_INSTALL_LIBDIR}/laggard)
