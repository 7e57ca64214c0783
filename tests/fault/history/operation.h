#pragma once

#include <compare>
#include <cstdint>
#include <limits>
#include <string>

#include "base/ids.h"
#include "base/status.h"
#include "base/time.h"
#include "fault/history/tree.h"

// What recorders write and the checker reads. Nothing here depends on a wire format.
namespace godwit::fault {

// The position of an operation in its history.
using OperationIndex = std::uint32_t;
inline constexpr OperationIndex kNoOperation = std::numeric_limits<OperationIndex>::max();
inline constexpr Time kNever = Time::max();

// A file is an array of slots, which are the unit of byte-range locks. A slot has an 8-byte value
// and 8 bytes that nothing reads.
inline constexpr std::uint64_t kSlotSize = 16;
inline constexpr std::uint8_t kMaxSlotCount = 24;
inline constexpr std::uint32_t kLargeFileSize = 1 << 20;

// The bits of Operation::access and Operation::share_access.
inline constexpr std::uint8_t kReadAccess = 1;
inline constexpr std::uint8_t kWriteAccess = 2;
inline constexpr std::uint8_t kDeleteAccess = 4;
inline constexpr std::uint8_t kAllAccess = 7;

enum class Protocol : std::uint8_t { kNative, kSmb };

enum class OperationKind : std::uint8_t {
  kNone,  // Marks the end of a history file.
  kConnect,
  kLogOff,
  kOpen,
  kClose,
  kLock,
  kUnlock,
  kRead,
  kWrite,
  kWritePadding,  // Writes the unread half of a slot, to test mandatory locking.
  kFlush,
  kRename,
  kList,
  kGet,
  kCommit,
  kReplace,      // Renames a kTemporaryFile to the object's name, which may exist.
  kDelete,       // Makes the handle's name delete-pending.
  kFindSession,  // An administrator asks which session has the object open.
  kForceClose,   // An administrator closes another client's handle or session.
  kStat,
  kSetSize,  // To `slot` whole slots.
  kSetTime,
  kLink,
  kUseOldHandle,  // Reads through a handle of the client's previous session.
  kReadLarge,     // Reads kLargeFileSize bytes of the kLargeFile.
};

enum class Disposition : std::uint8_t { kOpenIf, kOpen, kCreate, kOverwriteIf };

enum class ObjectType : std::uint8_t {
  kNone,
  kCounterFile,  // Its slots are incremented under byte-range locks.
  kDocument,     // Its first slot is incremented under a share mode.
  kRenamedFile,  // Its name is a value, which is incremented under a share mode.
  kHeldFile,     // One client holds it for as long as its session lasts.
  kDatabaseKey,  // A pair of persistent keys, which one transaction increments.
  // A name that clients replace and delete. The first slot identifies each of its files.
  kReplacedFile,
  kTemporaryFile,  // The next file of a kReplacedFile, before its rename.
  kTree,           // The directory of tree.h. Clients change it while they lock its kTreeGuard.
  kTreeGuard,
  kLargeFile,  // Its content is not checked.
};

struct Object {
  bool HasChangingName() const {
    return type == ObjectType::kRenamedFile || type == ObjectType::kReplacedFile;
  }

  ObjectType type{};
  std::uint32_t number = 0;

  friend auto operator<=>(const Object&, const Object&) = default;
};

// The content of a slot, name or key. It starts as zero, and each write increments the count that
// its client has read.
struct Value {
  std::uint32_t count = 0;
  std::uint32_t nonce = 0;  // Distinguishes the writers of one count; zero in names.

  friend auto operator<=>(const Value&, const Value&) = default;
};

// Recorded for an answer that is not one whole value. No client writes it.
inline constexpr Value kMalformedValue{.count = 0, .nonce = 1};

// One request and its answer. The times are those of the recording host's CLOCK_BOOTTIME.
struct Operation {
  bool IsSuccessful() const { return status == Status::kSuccess; }
  // The server evaluated the request and denied it because of another client's operation.
  bool IsRefused() const;
  // The request may have taken effect: it succeeded, or its outcome is unknown.
  bool MayHaveEffect() const;
  Disposition GetDisposition() const {
    return object.HasChangingName() ? Disposition::kOpen : disposition;
  }
  bool NamesDirectory() const {
    return object.type == ObjectType::kTree && IsDirectoryEntry(tree.entry);
  }
  // kOpen: its handle needs the right for a kSetTime.
  bool CanSetTime() const { return object.type == ObjectType::kTree && !NamesDirectory(); }
  bool CanReplace() const { return kind == OperationKind::kReplace || tree.can_replace; }
  bool HasStorageError() const {
    return status == Status::kUnexpectedIoError || status == Status::kDiskFull ||
           status == Status::kBadNetworkName;
  }
  bool IsCancelled() const { return status == Status::kCancelled; }
  std::uint64_t GetSlotMask() const { return ((std::uint64_t{1} << slot_count) - 1) << slot; }

  OperationKind kind{};
  std::uint8_t access = 0;        // kOpen, and for kReplace that of its handle.
  std::uint8_t share_access = 0;  // Likewise.
  bool is_write_through = false;  // kOpen.
  Disposition disposition{};      // kOpen.
  std::uint8_t slot = 0;
  std::uint8_t slot_count = 1;  // kLock and kUnlock.
  bool is_exclusive = false;    // kLock.
  bool should_cancel = false;   // kLock: the client cancels it as soon as it is queued.
  Object object;
  // The value read or written; for kOpen of a kRenamedFile, the name.
  Value value;
  std::uint32_t timeout_ms = 0;  // kLock.
  TreeArguments tree;
  EntryInfos infos;  // The answer to a kOpen, kStat or kList in a kTree.

  OperationIndex connect_index = kNoOperation;  // Identifies the session.
  OperationIndex open_index = kNoOperation;     // Identifies the handle.
  OperationIndex lock_index = kNoOperation;     // The lock that is released, or that covers I/O.
  OperationIndex target_index = kNoOperation;   // kForceClose: the kConnect or kOpen that it ends.

  Time first_send_time;  // Of the first attempt, if earlier ones got kRetry.
  Time send_time;
  Time queue_time = kNever;  // When the interim answer to a waiting kLock arrived.
  Time receive_time = kNever;
  Status status = Status::kPending;  // Until the final answer.
  NodeId node{};                     // The session's node at the time of the answer.
  bool can_move = false;           // kConnect: it names no node, so failback can move the session.
  std::uint8_t address_index = 0;  // Of the public address of such a kConnect over SMB.
  bool is_unrelated = false;       // It conflicts with nothing that any other client has used.
  Protocol protocol{};
  bool is_delete_on_close = false;    // kOpen.
  bool needs_fencing_tokens = false;  // kOpen: for itself and the locks of its handle.
  Version fencing_token;              // kOpen and kLock; zero if the answer has none.
};

std::string_view GetProtocolName(Protocol protocol);
std::string_view GetKindName(OperationKind kind);
std::string FormatObject(Object object);
std::string FormatTime(Time time);
std::string DescribeOperation(const Operation& operation);

}  // namespace godwit::fault
