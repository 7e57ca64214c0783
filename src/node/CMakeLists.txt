godwit_add_library(node
  SOURCES access_control.cc cache_age_watcher.cc cluster_administration.cc cluster_settings.cc
          dfs_administration.cc node.cc peer_dispatcher.cc recycle_bin_expiry.cc
          share_maintenance.cc
  DEPENDS godwit::addresses godwit::files godwit::identity godwit::membership godwit::peer_proto
          godwit::inspection godwit::recovery godwit::sessions)
