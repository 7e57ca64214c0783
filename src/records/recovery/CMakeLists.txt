godwit_add_library(recovery
  SOURCES
    recovery.cc
    report.cc
  DEPENDS godwit::records godwit::recovery_proto)
