include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# Component `programs`, and the Debian package lemark.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME programs)
install(TARGETS lemark lemarkd)
install(FILES lemarkd.toml alerts.yml ${PROJECT_SOURCE_DIR}/web/verifier.html
        DESTINATION ${CMAKE_INSTALL_DATADIR}/lemark)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/proto/lemark DESTINATION ${CMAKE_INSTALL_DATADIR}/lemark/proto)
set(install_root "\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}")
install(CODE "execute_process(
  COMMAND /usr/bin/python3 \"${CMAKE_CURRENT_SOURCE_DIR}/generate_documentation.py\"
          \"${install_root}/${CMAKE_INSTALL_DOCDIR}\" \"${install_root}/${CMAKE_INSTALL_MANDIR}\"
          \"$<TARGET_FILE:lemark>\" \"$<TARGET_FILE:lemarkd>\"
  COMMAND_ERROR_IS_FATAL ANY)")
foreach(program lemark lemarkd)
  install(FILES completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME ${program})
endforeach()
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE TYPE DOC RENAME copyright)

# Component `services` has absolute paths, so only the Debian package installs it.
install(DIRECTORY systemd/ DESTINATION /lib/systemd/system COMPONENT services EXCLUDE_FROM_ALL
        FILES_MATCHING PATTERN *.service)
install(FILES lemarkd.toml DESTINATION /etc/lemark COMPONENT services EXCLUDE_FROM_ALL)
install(FILES systemd/lemark.default DESTINATION /etc/default RENAME lemark COMPONENT services EXCLUDE_FROM_ALL)

# Component `python`, and the Debian package python3-lemark.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/sdk/python/lemark DESTINATION lib/python3/dist-packages COMPONENT python
        EXCLUDE_FROM_ALL PATTERN __pycache__ EXCLUDE)
install(PROGRAMS lemark-verify TYPE BIN COMPONENT python EXCLUDE_FROM_ALL)

# Component `development`, and the Debian package liblemark-dev.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME development)
set(header_directory ${CMAKE_INSTALL_INCLUDEDIR}/lemark)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/lemark)
foreach(name client payload rpc http2 proto tls receipt operations crypto common)
  set_target_properties(lemark_${name} PROPERTIES EXPORT_NAME ${name})
  target_compile_features(lemark_${name} INTERFACE cxx_std_20)
  install(TARGETS lemark_${name} EXPORT lemark_targets INCLUDES DESTINATION ${header_directory})
endforeach()
foreach(name api client payload rpc http2 tls receipt operations crypto common)
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/src/${name} DESTINATION ${header_directory} FILES_MATCHING PATTERN *.h)
endforeach()
install(DIRECTORY ${PROJECT_BINARY_DIR}/proto/lemark DESTINATION ${header_directory} FILES_MATCHING PATTERN *.h)
install(EXPORT lemark_targets FILE lemarkTargets.cmake NAMESPACE lemark:: DESTINATION ${package_directory})
write_basic_package_version_file(lemarkConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES lemarkConfig.cmake ${CMAKE_CURRENT_BINARY_DIR}/lemarkConfigVersion.cmake
        DESTINATION ${package_directory})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Lemark maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated, tamper-evident settlement ledger")
set(CPACK_STRIP_FILES ON)
set(CPACK_COMPONENTS_ALL programs services python development)
set(CPACK_COMPONENT_PROGRAMS_GROUP runtime)
set(CPACK_COMPONENT_SERVICES_GROUP runtime)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME lemark)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SECTION database)
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION "The replica, the command line, systemd units and alert rules.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS adduser)
file(GLOB CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS debian/*)

set(CPACK_DEBIAN_PYTHON_PACKAGE_NAME python3-lemark)
set(CPACK_DEBIAN_PYTHON_PACKAGE_SECTION python)
set(CPACK_DEBIAN_PYTHON_PACKAGE_ARCHITECTURE all)
set(CPACK_DEBIAN_PYTHON_DESCRIPTION "The Python client and offline verifier.")
set(CPACK_DEBIAN_PYTHON_PACKAGE_DEPENDS "python3 (>= 3.11), python3-cryptography, python3-grpcio, python3-protobuf")
set(CPACK_DEBIAN_PYTHON_PACKAGE_RECOMMENDS libp11-kit0)

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME liblemark-dev)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The C++ client library, with its headers and CMake package.")
string(JOIN ", " CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS libabsl-dev libfmt-dev libprotobuf-dev
       libnghttp2-dev libp11-kit-dev libsodium-dev libzstd-dev libssl-dev libtomlplusplus-dev libxml2-dev pkg-config)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  string(APPEND CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS ", libipsec-mb-dev")
endif()
include(CPack)
