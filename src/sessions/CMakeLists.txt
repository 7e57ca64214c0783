godwit_add_library(sessions
  SOURCES durable/backup_sender.cc durable/backup_store.cc durable/durable_handle.cc
          durable/durable_service.cc durable/durable_table.cc durable/retained_handles.cc
          durable/caching_end_files.cc
          durable/session_drainer.cc node_budget.cc replay_log.cc request_window.cc
          session.cc session_changes.cc session_durability.cc session_locks.cc session_manager.cc session_messenger.cc
          session_opens.cc session_transfer.cc session_withdrawals.cc
  DEPENDS godwit::audit godwit::admin_proto godwit::files godwit::identity godwit::session_proto)
