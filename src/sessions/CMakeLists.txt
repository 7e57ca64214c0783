godwit_add_library(sessions
  SOURCES replay_log.cc session.cc session_locks.cc session_manager.cc session_messenger.cc
          session_transfer.cc
  DEPENDS godwit::admin_proto godwit::files godwit::identity godwit::session_proto)
