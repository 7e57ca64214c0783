#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

#include <tl/expected.hpp>

namespace godwit {

// The outcome of a client request. The values are NTSTATUS codes and appear on the wire.
enum class [[nodiscard]] Status : std::uint32_t {
  kSuccess = 0x00000000,
  kPending = 0x00000103,
  kNoMoreFiles = 0x80000006,
  kNoBreakInProgress = 0xC0000001,  // UNSUCCESSFUL
  kInvalidParameter = 0xC000000D,
  kInvalidDeviceRequest = 0xC0000010,
  kEndOfFile = 0xC0000011,
  kAccessDenied = 0xC0000022,
  kObjectNameInvalid = 0xC0000033,
  kObjectNameNotFound = 0xC0000034,
  kObjectNameCollision = 0xC0000035,
  kObjectPathNotFound = 0xC000003A,
  kObjectPathSyntaxBad = 0xC000003B,
  kSharingViolation = 0xC0000043,
  kFileLockConflict = 0xC0000054,
  kLockNotGranted = 0xC0000055,
  kDeletePending = 0xC0000056,
  kInvalidOwner = 0xC000005A,
  kLogonFailure = 0xC000006D,
  kRangeNotLocked = 0xC000007E,
  kDiskFull = 0xC000007F,
  kFileSystemLimitation = 0xC0000427,
  kInsufficientResources = 0xC000009A,
  kFileIsADirectory = 0xC00000BA,
  kNotSupported = 0xC00000BB,
  kNetworkNameDeleted = 0xC00000C9,
  kBadNetworkName = 0xC00000CC,
  kRequestNotAccepted = 0xC00000D0,
  kNotSameDevice = 0xC00000D4,
  kUnexpectedIoError = 0xC00000E9,
  kDirectoryNotEmpty = 0xC0000101,
  kNotADirectory = 0xC0000103,
  kCancelled = 0xC0000120,
  kCannotDelete = 0xC0000121,
  kFileClosed = 0xC0000128,
  kInvalidLockRange = 0xC00001A1,
  kSessionLost = 0xC0000203,  // USER_SESSION_DELETED: the outcome is unknown.
  kDuplicateObjectId = 0xC000022A,
  kPathNotCovered = 0xC0000257,  // The path enters a DFS link.
  kRetry = 0xC0000467,           // FILE_NOT_AVAILABLE: not applied; the request can be repeated.
  kCompareFailed = 0xE0000001,   // A transaction's comparison; customer-defined code.
  // Never sent to clients: a share mode conflicts only with opens through other names of the file.
  kOtherLinkConflict = 0xE0000100,
  kLeaseConflict = 0xE0000101,  // Never sent to clients: an open must follow a lease break.
  kWithdrawn = 0xE0000110,      // Never sent to clients: see Interruption.
};

// Returns the NTSTATUS name without its STATUS_ prefix, or "UNKNOWN".
std::string_view GetStatusName(Status status);

// A value or an error. The error is never Status::kSuccess.
template <typename Value, typename Error = Status>
using Result = tl::expected<Value, Error>;

// Converts to any Result with this error type: `return Fail(Status::kAccessDenied);`.
template <typename Error>
[[nodiscard]] tl::unexpected<Error> Fail(Error error) {
  return tl::unexpected<Error>(std::move(error));
}

}  // namespace godwit
