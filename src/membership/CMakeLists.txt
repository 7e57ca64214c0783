godwit_add_library(membership
  SOURCES
    admission.cc
    cluster_status.cc
    coherence_proof.cc
    death_monitor.cc
    election.cc
    eviction_plan.cc
    failure_detector.cc
    fencer.cc
    incarnation_file.cc
    joiner.cc
    lease_renewer.cc
    membership.cc
    record_loop_monitor.cc
    status_report.cc
  DEPENDS godwit::cluster_log godwit::membership_proto)
