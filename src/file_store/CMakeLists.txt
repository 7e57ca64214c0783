godwit_add_library(file_store
  SOURCES
    access_rules.cc
    blocked_names.cc
    cache_owner_format.cc
    client_attributes.cc
    creation_jobs.cc
    descriptor_budget.cc
    descriptor_signature.cc
    dfs_format.cc
    directory_syncer.cc
    entry_jobs.cc
    entry_value.cc
    explicit_time.cc
    extended_attributes.cc
    hidden_links.cc
    metadata.cc
    names.cc
    open_jobs.cc
    owned_descriptor.cc
    project_trees.cc
    quota_index.cc
    quota_jobs.cc
    recycle_bin_format.cc
    recycle_bin_index.cc
    recycle_bin_jobs.cc
    save_permissions.cc
    snapshot_jobs.cc
    stored_attributes.cc
    stored_permissions.cc
    stream_format.cc
    validation_jobs.cc
  DEPENDS godwit::access godwit::directory_records godwit::effects godwit::entries_proto
          godwit::files_proto godwit::intent_log
          godwit::volumes absl::strings absl::time OpenSSL::Crypto PkgConfig::utf8proc PkgConfig::xxhash)
