godwit_add_executable(godwit
  SOURCES
    cluster/generator.cc
    cluster/local_cluster.cc
    cluster/setting_overrides.cc
    cluster/supervisor.cc
    cluster_commands.cc
    cluster_status.cc
    command.cc
    errors.cc
    local_file.cc
    main.cc
    node_commands.cc
    output.cc
    process.cc
  DEPENDS godwit::client godwit::platform Boost::json CLI11::CLI11)
target_compile_definitions(godwit PRIVATE GODWIT_VERSION="${PROJECT_VERSION}")
