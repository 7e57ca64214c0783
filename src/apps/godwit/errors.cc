#include "apps/godwit/errors.h"

#include <algorithm>

#include <fmt/format.h>

#include "platform/runtime/system_error.h"

namespace godwit::cli {
namespace {

struct StatusInfo {
  Status status;
  int exit_code;
  std::string_view description;
};

constexpr StatusInfo kStatusInfos[] = {
    {Status::kDiskFull, 1, "the storage is full"},
    {Status::kUnexpectedIoError, 1, "the storage failed; a change may have been applied"},
    {Status::kDirectoryNotEmpty, 1, "the directory is not empty"},
    {Status::kFileIsADirectory, 1, "it is a directory"},
    {Status::kNotADirectory, 1, "it is not a directory"},
    {Status::kInvalidParameter, 2, "invalid argument"},
    {Status::kObjectNameInvalid, 2, "the name is invalid"},
    {Status::kObjectPathSyntaxBad, 2, "the path is invalid"},
    {Status::kInvalidLockRange, 2, "the range ends past 2^64"},
    {Status::kObjectNameNotFound, 3, "not found"},
    {Status::kObjectPathNotFound, 3, "a parent directory was not found"},
    {Status::kBadNetworkName, 3, "no such share; a path has the form SHARE/PATH"},
    {Status::kSharingViolation, 4, "another client has it open with a conflicting share mode"},
    {Status::kFileLockConflict, 4, "another client has locked a part of it"},
    {Status::kLockNotGranted, 4, "another client holds a conflicting lock"},
    {Status::kDeletePending, 4, "it is deleted, and another client still has it open"},
    {Status::kAccessDenied, 5, "access denied"},
    {Status::kInvalidOwner, 5, "only an administrator can make another user the owner"},
    {Status::kCannotDelete, 5, "it cannot be deleted"},
    {Status::kLogonFailure, 5, "the user name or password is wrong"},
    {Status::kObjectNameCollision, 6, "the name already exists"},
    {Status::kSessionLost, 7, "the session was lost"},
    {Status::kRetry, 7, "the cluster is temporarily unavailable"},
    {Status::kCompareFailed, 8, "a comparison failed"},
};

StatusInfo GetStatusInfo(Status status) {
  const auto* const info = std::ranges::find(kStatusInfos, status, &StatusInfo::status);
  return info != std::end(kStatusInfos) ? *info : StatusInfo{status, 1, GetStatusName(status)};
}

}  // namespace

int GetExitCode(Status status) { return GetStatusInfo(status).exit_code; }

std::string DescribeError(const Error& error) {
  return error.message.empty() ? std::string(GetStatusInfo(error.status).description)
                               : error.message;
}

tl::unexpected<Error> FailUsage(std::string message) {
  return Fail(Error{Status::kInvalidParameter, std::move(message)});
}

tl::unexpected<Error> FailLocally(std::string message) {
  return Fail(Error{Status::kUnexpectedIoError, std::move(message)});
}

tl::unexpected<Error> FailSystemCall(std::string_view verb, const std::string& subject) {
  const Status status = errno == ENOENT   ? Status::kObjectNameNotFound
                        : errno == EACCES ? Status::kAccessDenied
                                          : Status::kUnexpectedIoError;
  return FailOperation(verb, subject, {status, platform::DescribeErrno()});
}

tl::unexpected<Error> FailOperation(std::string_view verb, const std::string& subject,
                                    const Error& cause) {
  return Fail(
      Error{cause.status, fmt::format("cannot {} {:?}: {}", verb, subject, DescribeError(cause))});
}

}  // namespace godwit::cli
