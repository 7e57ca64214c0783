#include "base/status.h"

namespace godwit {

std::string_view GetStatusName(Status status) {
  switch (status) {
    case Status::kSuccess:
      return "SUCCESS";
    case Status::kPending:
      return "PENDING";
    case Status::kNoMoreFiles:
      return "NO_MORE_FILES";
    case Status::kNoBreakInProgress:
      return "UNSUCCESSFUL";
    case Status::kInvalidParameter:
      return "INVALID_PARAMETER";
    case Status::kInvalidDeviceRequest:
      return "INVALID_DEVICE_REQUEST";
    case Status::kEndOfFile:
      return "END_OF_FILE";
    case Status::kAccessDenied:
      return "ACCESS_DENIED";
    case Status::kObjectNameInvalid:
      return "OBJECT_NAME_INVALID";
    case Status::kObjectNameNotFound:
      return "OBJECT_NAME_NOT_FOUND";
    case Status::kObjectNameCollision:
      return "OBJECT_NAME_COLLISION";
    case Status::kObjectPathNotFound:
      return "OBJECT_PATH_NOT_FOUND";
    case Status::kObjectPathSyntaxBad:
      return "OBJECT_PATH_SYNTAX_BAD";
    case Status::kSharingViolation:
      return "SHARING_VIOLATION";
    case Status::kFileLockConflict:
      return "FILE_LOCK_CONFLICT";
    case Status::kLockNotGranted:
      return "LOCK_NOT_GRANTED";
    case Status::kDeletePending:
      return "DELETE_PENDING";
    case Status::kInvalidOwner:
      return "INVALID_OWNER";
    case Status::kLogonFailure:
      return "LOGON_FAILURE";
    case Status::kRangeNotLocked:
      return "RANGE_NOT_LOCKED";
    case Status::kDiskFull:
      return "DISK_FULL";
    case Status::kInsufficientResources:
      return "INSUFFICIENT_RESOURCES";
    case Status::kFileIsADirectory:
      return "FILE_IS_A_DIRECTORY";
    case Status::kNotSupported:
      return "NOT_SUPPORTED";
    case Status::kNetworkNameDeleted:
      return "NETWORK_NAME_DELETED";
    case Status::kBadNetworkName:
      return "BAD_NETWORK_NAME";
    case Status::kRequestNotAccepted:
      return "REQUEST_NOT_ACCEPTED";
    case Status::kNotSameDevice:
      return "NOT_SAME_DEVICE";
    case Status::kUnexpectedIoError:
      return "UNEXPECTED_IO_ERROR";
    case Status::kPathNotCovered:
      return "PATH_NOT_COVERED";
    case Status::kDirectoryNotEmpty:
      return "DIRECTORY_NOT_EMPTY";
    case Status::kNotADirectory:
      return "NOT_A_DIRECTORY";
    case Status::kCancelled:
      return "CANCELLED";
    case Status::kCannotDelete:
      return "CANNOT_DELETE";
    case Status::kFileClosed:
      return "FILE_CLOSED";
    case Status::kInvalidLockRange:
      return "INVALID_LOCK_RANGE";
    case Status::kSessionLost:
      return "USER_SESSION_DELETED";
    case Status::kDuplicateObjectId:
      return "DUPLICATE_OBJECTID";
    case Status::kRetry:
      return "FILE_NOT_AVAILABLE";
    case Status::kCompareFailed:
      return "COMPARE_FAILED";
    case Status::kWithdrawn:
      return "WITHDRAWN";
    case Status::kLeaseConflict:
      return "LEASE_CONFLICT";
    case Status::kOtherLinkConflict:
      return "OTHER_LINK_CONFLICT";
  }
  return "UNKNOWN";
}

}  // namespace godwit
