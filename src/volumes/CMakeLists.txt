godwit_add_library(volumes
  SOURCES
    coherence_probe.cc
    copy_detector.cc
    registry/mount_search.cc registry/volume_registry.cc
    registry/volume_selection.cc
    registry/volume_survey.cc
    share_directory.cc
    share_roots.cc
    volume_users.cc
    volume_verifier.cc
  DEPENDS godwit::file_store godwit::files godwit::identity)
