godwit_add_library(notification
  SOURCES change.cc channel.cc channel_table.cc notifier.cc outbox.cc subscriber_table.cc watch.cc
  DEPENDS godwit::access godwit::cluster_log godwit::effects godwit::notification_proto absl::btree)
