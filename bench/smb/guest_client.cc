#include "bench/smb/guest_client.h"

#include "files/types.h"

namespace godwit::bench {

using smb::Command;

Task<> GuestClient::ConnectShare(std::string_view share) {
  return ExpectSuccess("connect", channel_.ConnectShare({}, share));
}

Task<smb::FileId> GuestClient::OpenFile(std::string_view path) {
  const std::string name = smb::EncodeUtf16(path);
  const smb::CreateRequest request{
      .access = ToInteger(files::AccessMask::kReadData | files::AccessMask::kWriteData),
      .share_access = ToInteger(locking::Access::kAll),
      .disposition = ToInteger(files::Disposition::kOpen),
      .options = smb::CreateRequest::kNonDirectory,
      .path = {smb::kPayloadOffset<smb::CreateRequest>, smb::ToLe16(name.size())}};
  co_await ExpectSuccess("open", channel_.ExecuteRequest(Command::kCreate, request, name));
  co_return channel_.GetResponseBody<smb::CreateResponse>().file_id;
}

Task<> GuestClient::CloseFile(smb::FileId file_id) {
  const smb::CloseRequest request{.file_id = file_id};
  return ExpectSuccess("close", channel_.ExecuteRequest(Command::kClose, request));
}

Task<> GuestClient::LockByte(smb::FileId file_id, std::uint64_t offset) {
  return ChangeLock(file_id, offset,
                    files::LockElement::kExclusive | files::LockElement::kFailImmediately);
}

Task<> GuestClient::UnlockByte(smb::FileId file_id, std::uint64_t offset) {
  return ChangeLock(file_id, offset, files::LockElement::kUnlock);
}

Task<> GuestClient::ChangeLock(smb::FileId file_id, std::uint64_t offset, std::uint32_t flags) {
  const smb::LockRequest request{.element_count = 1, .file_id = file_id};
  const smb::LockRequestElement element{offset, 1, flags};
  return ExpectSuccess("lock",
                       channel_.ExecuteRequest(Command::kLock, request, smb::GetBytes(element)));
}

Task<> GuestClient::ExpectSuccess(std::string_view operation_name, Task<Status> operation) {
  const Time send_time = loop_.GetTime();
  if (const Status status = co_await std::move(operation); status != Status::kSuccess) {
    fmt::print(stderr, "godwit-smb-load: {} failed with status={:#x}\n", operation_name,
               ToInteger(status));
    std::_Exit(EXIT_FAILURE);
  }
  if (observer_) observer_(send_time, loop_.GetTime());
}

}  // namespace godwit::bench
