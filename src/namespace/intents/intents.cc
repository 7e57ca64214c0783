#include "namespace/intents/intents.h"

#include <fmt/format.h>

#include "base/check.h"
#include "namespace/transactions/removal_target.h"

namespace godwit::files {
namespace {

// The key of a stream's record has a hash, and its link has none.
proto::Intent DescribeLink(records::RecordKey key, locking::NameHash name) {
  proto::Intent intent;
  intent.set_file_system_id(key.file_system_id);
  intent.set_inode(key.inode);
  intent.set_is_stream(key.name_hash != 0);
  intent.set_name_hash(intent.is_stream() ? key.name_hash : ToInteger(name));
  return intent;
}

// The key equals the name of such an intent's file in release 0.3.0, so that its end covers that.
intent_log::IntentId MakeDeletionId(const proto::Intent& intent, Version deletion_version) {
  return {intent_log::IntentKind::kDeletion,
          fmt::format("{}-{:x}-{:x}-{:x}", intent.is_stream() ? "stream" : "deletion",
                      intent.file_system_id(), intent.inode(), intent.name_hash()),
          deletion_version};
}

}  // namespace

records::RecordKey GetFileKey(const proto::Intent& intent) {
  return records::MakeFileKey(intent.file_system_id(), intent.inode());
}

Task<Status> ConfirmIntent(intent_log::IntentLog& log, const UnfinishedIntent& intent) {
  const auto is_unended = co_await log.ConfirmIntent(intent.id, intent.writer);
  if (!is_unended) co_return Status::kUnexpectedIoError;
  co_return *is_unended ? Status::kSuccess : Status::kObjectNameNotFound;
}

Task<Status> DeletionIntents::StoreDeletion(records::RecordKey key,
                                            const locking::LinkState& link) {
  for (const locking::LinkName& name : link.ListVisibleNames()) {
    proto::Intent intent = DescribeLink(key, name.hash);
    GODWIT_CHECK(intent.mutable_file()->ParseFromString(link.removal_target),
                 "a removal target is malformed");
    if (!name.path.empty()) SetRemovedName(*intent.mutable_file(), name);
    intent.set_is_complete(true);
    intent_log::Intent entry{MakeDeletionId(intent, link.deletion_version),
                             intent.SerializeAsString()};
    const SystemResult<> appended = co_await log_.AppendIntent(std::move(entry));
    if (appended) continue;
    logger_.warn("cannot store the deletion of path={:?}: {}", intent.file().opened_path(),
                 std::make_error_code(appended.error()).message());
    // The deletion is not acknowledged, but it stays pending, because it can free a full volume.
    co_return Status::kUnexpectedIoError;
  }
  co_return Status::kSuccess;
}

Task<Status> DeletionIntents::EndDeletion(records::RecordKey key,
                                          std::vector<locking::NameHash> names,
                                          Version deletion_version) {
  for (const locking::NameHash name : names) {
    const intent_log::IntentId id = MakeDeletionId(DescribeLink(key, name), deletion_version);
    if (!co_await log_.EndIntent(id)) co_return Status::kUnexpectedIoError;
  }
  co_return Status::kSuccess;
}

Task<Status> DeletionIntents::ForgetDeletion(records::RecordKey key,
                                             std::vector<locking::NameHash> names,
                                             Version deletion_version) {
  for (const locking::NameHash name : names) {
    const intent_log::IntentId id = MakeDeletionId(DescribeLink(key, name), deletion_version);
    if (!co_await log_.EndOwnIntent(id)) co_return Status::kUnexpectedIoError;
  }
  co_return Status::kSuccess;
}

}  // namespace godwit::files
