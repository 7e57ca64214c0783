godwit_add_library(audit
  SOURCES audit_log.cc change_monitor.cc descriptions.cc log_format.cc log_reader.cc
          segment_writer.cc
  DEPENDS godwit::files godwit::identity godwit::persistent absl::time Boost::json)
