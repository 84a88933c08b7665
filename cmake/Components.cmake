# The code that protoc writes, which is all that a linter needs of a build.
add_custom_target(messages)

# laggard_component(NAME LIBRARY...) builds the current folder and those in it as the static
# library laggard_NAME, with its .proto files, and their *_test.cc files as the program NAME_test.
# It leaves out folders that have a CMakeLists.txt of their own.
function(laggard_component name)
  set(here RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS)
  file(GLOB_RECURSE sources ${here} *.cc *.h)
  file(GLOB others ${here} */CMakeLists.txt)
  foreach(other ${others})
    cmake_path(GET other PARENT_PATH folder)
    list(FILTER sources EXCLUDE REGEX "^${folder}/")
  endforeach()
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS *.proto)
  add_library(laggard_${name} STATIC ${sources})
  set_target_properties(laggard_${name} PROPERTIES LINKER_LANGUAGE CXX)

  foreach(proto ${protos})
    cmake_path(GET proto STEM stem)
    cmake_path(RELATIVE_PATH proto OUTPUT_VARIABLE path)
    cmake_path(REMOVE_EXTENSION path)
    set(generated ${CMAKE_CURRENT_BINARY_DIR}/${path}.pb.cc ${CMAKE_CURRENT_BINARY_DIR}/${path}.pb.h)
    add_custom_command(
      OUTPUT ${generated}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${PROJECT_BINARY_DIR}/src ${proto}
      DEPENDS ${protos})
    add_custom_target(${stem}_messages DEPENDS ${generated})
    add_dependencies(messages ${stem}_messages)
    add_dependencies(laggard_${name} ${stem}_messages)
    target_sources(laggard_${name} PRIVATE ${generated})
  endforeach()

  target_include_directories(laggard_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_include_directories(laggard_${name} SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
  target_link_libraries(laggard_${name} PUBLIC ${ARGN})

  if(LAGGARD_TESTS AND tests)
    laggard_test(${name}_test SOURCES ${tests} LIBRARIES laggard_${name} laggard_support)
  endif()
endfunction()

# laggard_test(NAME SOURCES FILE... LIBRARIES LIBRARY...) registers a GoogleTest program.
# Its tests have their folder as a label, such as src/store.
function(laggard_test name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "SOURCES;LIBRARIES")
  add_executable(${name} ${arg_SOURCES})
  target_link_libraries(${name} PRIVATE ${arg_LIBRARIES} GTest::gmock GTest::gtest_main)
  target_compile_definitions(${name} PRIVATE LAGGARD_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  cmake_path(RELATIVE_PATH CMAKE_CURRENT_SOURCE_DIR BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE folder)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST PROPERTIES LABELS ${folder})
endfunction()

# laggard_add_subfolders() adds each folder below the current one that has a CMakeLists.txt.
function(laggard_add_subfolders)
  file(GLOB lists CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(list ${lists})
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()
