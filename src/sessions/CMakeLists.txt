godwit_add_library(sessions
  SOURCES node_budget.cc replay_log.cc request_window.cc
          session.cc session_locks.cc session_manager.cc session_messenger.cc
          session_opens.cc session_transfer.cc
  DEPENDS godwit::admin_proto godwit::files godwit::identity godwit::session_proto)
