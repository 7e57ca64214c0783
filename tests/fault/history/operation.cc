#include "fault/history/operation.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>

namespace godwit::fault {
namespace {

std::string DescribeTreeArguments(const Operation& operation) {
  const TreeArguments& tree = operation.tree;
  std::string text = "path=" + FormatEntryPath(tree.entry, false);
  if (operation.kind == OperationKind::kOpen) {
    text +=
        fmt::format(" disposition={} share_access={} is_uppercase={}",
                    ToInteger(operation.disposition), operation.share_access, tree.is_uppercase);
  } else if (operation.kind == OperationKind::kRename || operation.kind == OperationKind::kLink) {
    text += fmt::format(" new_path={} can_replace={}",
                        FormatEntryPath(tree.new_entry, tree.is_uppercase), tree.can_replace);
  } else if (operation.kind == OperationKind::kSetTime) {
    text += fmt::format(" time={}", tree.time);
  } else if (operation.kind != OperationKind::kClose) {
    text += fmt::format(" slot={} value={}/{:x}", operation.slot, operation.value.count,
                        operation.value.nonce);
  }
  for (EntryIndex position = 0; position < kChildCount; ++position) {
    const EntryInfo& info = operation.infos.at(position);
    if (!info.is_present) continue;
    const bool has_name = operation.kind == OperationKind::kList;
    text += fmt::format(" {}(size={} time={})",
                        has_name ? FormatEntryPath(position, info.is_uppercase) : "", info.size,
                        info.time);
  }
  return text;
}

std::string DescribeArguments(const Operation& operation) {
  if (operation.object.type == ObjectType::kTree) return DescribeTreeArguments(operation);
  switch (operation.kind) {
    case OperationKind::kOpen:
      return fmt::format("access={} share_access={} name={} is_delete_on_close={}",
                         operation.access, operation.share_access, operation.value.count,
                         operation.is_delete_on_close);
    case OperationKind::kForceClose:
      return fmt::format("target={}", operation.target_index);
    case OperationKind::kLock:
      return fmt::format("slots={}+{} is_exclusive={} timeout_ms={} queued={} token={}.{}",
                         operation.slot, operation.slot_count, operation.is_exclusive,
                         operation.timeout_ms, FormatTime(operation.queue_time),
                         operation.fencing_token.generation,
                         operation.fencing_token.sequence_number);
    default:
      return fmt::format("slot={} value={}/{:x}", operation.slot, operation.value.count,
                         operation.value.nonce);
  }
}

}  // namespace

bool Operation::IsRefused() const {
  if (object.type == ObjectType::kTree) {
    using enum Status;
    constexpr std::array kRefusals = {
        kAccessDenied,       kDeletePending,      kDirectoryNotEmpty, kObjectNameCollision,
        kObjectNameNotFound, kObjectPathNotFound, kSharingViolation};
    return std::ranges::count(kRefusals, status) > 0;
  }
  switch (kind) {
    case OperationKind::kOpen:
      return status == Status::kSharingViolation ||
             (status == Status::kObjectNameNotFound && object.HasChangingName()) ||
             (status == Status::kDeletePending && object.type == ObjectType::kReplacedFile);
    case OperationKind::kReplace:
      return status == Status::kAccessDenied;
    case OperationKind::kForceClose:
      return status == Status::kObjectNameNotFound;
    case OperationKind::kLock:
      return status == Status::kLockNotGranted;
    case OperationKind::kRead:
    case OperationKind::kWritePadding:
      return status == Status::kFileLockConflict && lock_index == kNoOperation;
    case OperationKind::kCommit:
      return status == Status::kCompareFailed;
    default:
      return false;
  }
}

bool Operation::MayHaveEffect() const {
  // A lock can have been granted just before its handle was closed.
  if (status == Status::kFileClosed) return kind == OperationKind::kLock;
  return !IsRefused() && !IsCancelled() && status != Status::kRetry;
}

std::string_view GetProtocolName(Protocol protocol) {
  return protocol == Protocol::kSmb ? "smb" : "native";
}

std::string_view GetKindName(OperationKind kind) {
  constexpr std::array kNames = {
      "none",     "connect", "logoff",         "open",         "close",       "lock", "unlock",
      "read",     "write",   "write_padding",  "flush",        "rename",      "list", "get",
      "commit",   "replace", "delete",         "find_session", "force_close", "stat", "set_size",
      "set_time", "link",    "use_old_handle", "read_large"};
  return kNames.at(ToInteger(kind));
}

std::string FormatTime(Time time) {
  if (time == kNever) return "never";
  return fmt::format("{:.6f}", ToMilliseconds(time.time_since_epoch()) / 1000);
}

std::string FormatObject(Object object) {
  constexpr std::array kTypeNames = {"none",     "counter",   "document", "renamed", "held", "key",
                                     "replaced", "temporary", "tree",     "guard",   "large"};
  return fmt::format("{}/{}", kTypeNames.at(ToInteger(object.type)), object.number);
}

std::string DescribeOperation(const Operation& operation) {
  return fmt::format("{} {} {} {} session={} node={} sent={} received={} {}",
                     GetProtocolName(operation.protocol), GetKindName(operation.kind),
                     FormatObject(operation.object), DescribeArguments(operation),
                     operation.connect_index, operation.node, FormatTime(operation.send_time),
                     FormatTime(operation.receive_time), GetStatusName(operation.status));
}

}  // namespace godwit::fault
