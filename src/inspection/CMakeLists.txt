godwit_add_library(inspection
  SOURCES absent_nodes.cc claim_ages.cc doctor.cc force_close.cc inspector.cc node_report.cc
          report_merge.cc session_report.cc volume_monitor.cc
  DEPENDS godwit::addresses godwit::identity godwit::inspection_proto godwit::membership
          godwit::recovery godwit::sessions)
