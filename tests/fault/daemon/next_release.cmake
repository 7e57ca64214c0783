# Included by patch_source.cmake. Turns the server into a following release, whose cluster version
# adds a peer message and a stored format that this release cannot read.
insert_code(cluster_log/cluster_version.cc
  "return {.min = "
  [[return {.min = kCurrentVersion, .max = kNextVersion};]])

insert_code(node/node.cc
  "dispatcher_.SetView(view);"
  [[SetClusterVersion(view.cluster_version);]])

insert_code(node/peer_dispatcher.cc
  "outgoing_envelope_.set_module(module);"
  [[if (UsesNextVersion()) {
      module = static_cast<Module>(ToInteger(module) + kNextModuleOffset);
      environment_.counters.Increment("node.next_version_messages");
    }]])
insert_code(node/peer_dispatcher.cc
  "const Module module = incoming_envelope_.module();"
  [[incoming_envelope_.set_module(static_cast<Module>(ToInteger(incoming_envelope_.module()) % kNextModuleOffset));]])

insert_code(persistent/batch_builder.cc
  "batch_.set_format_version(kBatchFormatVersion);"
  [[if (UsesNextVersion()) batch_.set_format_version(kBatchFormatVersion + 1); else]])
insert_code(persistent/batch.cc
  "if (batch.format_version() != kBatchFormatVersion) {"
  [[if (batch.format_version() == kBatchFormatVersion + 1) batch.set_format_version(kBatchFormatVersion);]])
