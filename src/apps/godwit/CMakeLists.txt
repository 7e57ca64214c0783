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
    file_commands.cc
    guarded_process.cc
    id_map_commands.cc
    local_file.cc
    lock_commands.cc
    main.cc
    node_commands.cc
    output.cc
    process.cc
    progress_line.cc
    remote_path.cc
    share_commands.cc
    transfer_commands.cc
    user_commands.cc
  DEPENDS godwit::client godwit::platform Boost::json CLI11::CLI11)
target_compile_definitions(godwit PRIVATE GODWIT_VERSION="${PROJECT_VERSION}")
