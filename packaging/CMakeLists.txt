# Install rules and Debian packages; see docs/operations.md.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME server)
install(TARGETS godwit godwitd)
install(PROGRAMS ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/godwit-cephfs-agent TYPE BIN)
set(manual_page ${CMAKE_CURRENT_BINARY_DIR}/godwit.1)
install(CODE "execute_process(COMMAND $<TARGET_FILE:godwit> print-manual-page
  OUTPUT_FILE ${manual_page} COMMAND_ERROR_IS_FATAL ANY)")
install(FILES ${manual_page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES godwitd.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(FILES godwit.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
  RENAME godwit)
install(FILES godwitd.service DESTINATION lib/systemd/system)
install(CODE "set(source_directory ${PROJECT_SOURCE_DIR})
  set(manual_directory ${CMAKE_INSTALL_DOCDIR})")
install(SCRIPT install_manual.cmake)
install(FILES ../LICENSE TYPE DOC RENAME copyright)
install(FILES godwitd.toml DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
install(DIRECTORY ../examples/grafana ../examples/prometheus
  DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME library)
set(header_directory ${CMAKE_INSTALL_INCLUDEDIR}/godwit)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/godwit)
foreach(name admin_proto base client client_proto effects network settings)
  set_target_properties(godwit_${name} PROPERTIES EXPORT_NAME ${name})
  install(TARGETS godwit_${name} EXPORT godwit-targets
    INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR} ${header_directory})
endforeach()
target_compile_features(godwit_client INTERFACE cxx_std_20)
install(DIRECTORY ../src/base ../src/client ../src/effects ../src/platform
  DESTINATION ${header_directory} FILES_MATCHING PATTERN *.h)
foreach(name admin client)
  install(FILES ${PROJECT_BINARY_DIR}/generated/godwit/proto/${name}.pb.h
    DESTINATION ${header_directory}/proto)
endforeach()
install(EXPORT godwit-targets NAMESPACE godwit:: DESTINATION ${package_directory})
write_basic_package_version_file(godwit-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES godwit-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/godwit-config-version.cmake
  DESTINATION ${package_directory})

# Only for the Debian package: under any other prefix, pip knows the right directory.
install(DIRECTORY ${PROJECT_BINARY_DIR}/python/godwit DESTINATION lib/python3/dist-packages
  COMPONENT python EXCLUDE_FROM_ALL PATTERN __pycache__ EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_COMPONENTS_ALL python server)
set(CPACK_PACKAGE_CONTACT "Godwit maintainers")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME godwit)
set(CPACK_DEBIAN_SERVER_DESCRIPTION "The node daemon, its systemd unit and the godwit command.")
set(CPACK_DEBIAN_SERVER_PACKAGE_SECTION net)
set(CPACK_DEBIAN_SERVER_PACKAGE_SHLIBDEPS ON)
# libldap loads it at run time.
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS libsasl2-modules-gssapi-mit)
set(CPACK_DEBIAN_SERVER_PACKAGE_SUGGESTS "adcli, ceph-common, fence-agents, openssl, winbind")
file(GLOB CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS debian/*)

set(CPACK_DEBIAN_PYTHON_PACKAGE_NAME python3-godwit)
set(CPACK_DEBIAN_PYTHON_DESCRIPTION "The Python client.")
set(CPACK_DEBIAN_PYTHON_PACKAGE_SECTION python)
set(CPACK_DEBIAN_PYTHON_PACKAGE_ARCHITECTURE all)
set(CPACK_DEBIAN_PYTHON_PACKAGE_DEPENDS "python3 (>= 3.11), python3-protobuf (>= 3.21)")
set(CPACK_DEBIAN_PYTHON_PACKAGE_SUGGESTS python3-gssapi)
include(CPack)
