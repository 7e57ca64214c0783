godwit_add_library(daemon_configuration
  SOURCES configuration.cc instrumentation.cc memory_budget.cc
          node_credentials.cc process_setup.cc reconfigurator.cc tunables.cc
  DEPENDS godwit::allocator godwit::node godwit::platform godwit::settings)

godwit_add_library(daemon_monitoring
  SOURCES health_checks.cc hooks.cc host_checks.cc http_server.cc metric_set.cc monitoring.cc
  DEPENDS godwit::daemon_configuration PkgConfig::prometheus)
target_compile_definitions(godwit_daemon_monitoring PRIVATE GODWIT_VERSION="${PROJECT_VERSION}")

godwit_add_executable(godwitd
  SOURCES daemon.cc main.cc
  DEPENDS godwit::daemon_monitoring godwit::domain
          godwit::native_frontend godwit::openssl_cryptography godwit::public_addresses
          godwit::smb_frontend godwit::sqlite_replica godwit::witness CLI11::CLI11)
target_compile_definitions(godwitd PRIVATE GODWIT_VERSION="${PROJECT_VERSION}")
# The daemons of tests/fault replace its weak definition, and need a separate object for that.
set_source_files_properties(instrumentation.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
