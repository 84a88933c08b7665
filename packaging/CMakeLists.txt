# What `cmake --install` and `cpack` put on a user's machine, beside the program itself.
include(CMakePackageConfigHelpers)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Laggard)
set(module_folder ${CMAKE_INSTALL_LIBDIR}/laggard/fortran)

# A pkg-config file finds the rest from its own place, so the installation can be moved.
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_INCLUDEDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}
           OUTPUT_VARIABLE headers_from_libraries)

# install_library(TARGET NAME) installs TARGET, which other projects know as Laggard::NAME.
function(install_library target name)
  set_target_properties(${target} PROPERTIES EXPORT_NAME ${name})
  install(TARGETS ${target} EXPORT LaggardTargets INCLUDES DESTINATION ${ARGN})
endfunction()

function(install_pkg_config name description cflags libs)
  configure_file(laggard.pc.in ${name}.pc @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()

install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/laggard TYPE INCLUDE)
install(FILES ${PROJECT_SOURCE_DIR}/bindings/fortran/laggard.f90
        DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/laggard)
install_library(laggard_shared laggard ${CMAKE_INSTALL_INCLUDEDIR})
install_library(laggard_static static ${CMAKE_INSTALL_INCLUDEDIR})
install_library(laggard_mpi mpi ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS laggard_kokkos)
install_pkg_config(laggard "Laggard's recorder, for C and C++" "-I\${includedir}" "-llaggard")
install_pkg_config(laggard-mpi "Laggard's recorder, with MPI calls as waits" "-I\${includedir}"
                   "-Wl,--no-as-needed -llaggard_mpi -llaggard")

if(LAGGARD_FORTRAN)
  install_library(laggard_fortran fortran ${module_folder})
  install(FILES ${PROJECT_BINARY_DIR}/bindings/fortran/laggard.mod DESTINATION ${module_folder})
  install_pkg_config(laggard-fortran "Laggard's recorder, for Fortran"
                     "-I\${libdir}/laggard/fortran" "-llaggard_fortran -llaggard")
endif()

install(EXPORT LaggardTargets NAMESPACE Laggard:: DESTINATION ${package_folder})
configure_package_config_file(LaggardConfig.cmake.in LaggardConfig.cmake
                              INSTALL_DESTINATION ${package_folder} PATH_VARS CMAKE_INSTALL_INCLUDEDIR)
write_basic_package_version_file(LaggardConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/LaggardConfig.cmake
              ${CMAKE_CURRENT_BINARY_DIR}/LaggardConfigVersion.cmake DESTINATION ${package_folder})

set(doc_folder ${CMAKE_INSTALL_DATAROOTDIR}/doc/laggard)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE DESTINATION ${doc_folder} RENAME copyright)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION ${doc_folder})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples DESTINATION ${doc_folder})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME laggard)
set(CPACK_PACKAGE_CONTACT "The Laggard authors")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Laggard traces the time that every process of a parallel run spends in each
code region at each step, within a fixed storage budget. This package holds the
program and the recorder for C, C++, Fortran, MPI and Kokkos.")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "python3-numpy, python3-pandas")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)
