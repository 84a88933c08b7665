# liblaggard, the part that runs inside applications.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(laggard_shared SHARED ${sources})
add_library(laggard_static STATIC ${sources})
laggard_in_application(laggard_shared EXPORTS exports.map)
# A program may load a copy of its own beside the preloaded one, and each must call only itself.
target_link_options(laggard_shared PRIVATE LINKER:-Bsymbolic-functions)
laggard_compile_as_recorder(laggard_static)
target_compile_definitions(laggard_static PRIVATE LAGGARD_STATIC)
# Before glibc 2.34 it is a library of its own.
target_link_libraries(laggard_static PRIVATE pthread)
add_library(Laggard::laggard ALIAS laggard_shared)
add_library(Laggard::static ALIAS laggard_static)

foreach(library laggard_shared laggard_static)
  target_include_directories(${library} PRIVATE ${PROJECT_SOURCE_DIR}/src ${xxhash_INCLUDE_DIRS}
                             PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  set_target_properties(${library} PROPERTIES OUTPUT_NAME laggard
                        ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endforeach()
