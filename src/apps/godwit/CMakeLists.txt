godwit_add_executable(godwit
  SOURCES
    backup_commands.cc
    cluster/generator.cc
    cluster/local_cluster.cc
    cluster/setting_overrides.cc
    cluster/supervisor.cc
    cluster_commands.cc
    cluster_status.cc
    command.cc
    database_commands.cc
    errors.cc
    id_map_commands.cc
    local_file.cc
    main.cc
    node_commands.cc
    output.cc
    process.cc
    share_commands.cc
    user_commands.cc
  DEPENDS godwit::client godwit::platform Boost::json CLI11::CLI11)
target_compile_definitions(godwit PRIVATE GODWIT_VERSION="${PROJECT_VERSION}")
