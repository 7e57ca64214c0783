#include "bench/smb/load_client.h"

#include "file_store/types.h"

namespace godwit::bench {

using smb::Command;

namespace {

[[noreturn]] void ExitWithError(std::string_view message) {
  fmt::print(stderr, "godwit-smb-load: {}\n", message);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

Task<> LoadClient::ConnectShare(SmbCredentials credentials, std::string_view share) {
  return ExpectSuccess("connect", channel_.ConnectShare(std::move(credentials), share));
}

Task<> LoadClient::BindSession(SmbCredentials credentials, const LoadClient& first,
                               std::uint16_t channel_index) {
  return ExpectSuccess("bind",
                       channel_.BindSession(std::move(credentials), first.channel_, channel_index));
}

Task<smb::FileId> LoadClient::OpenFile(std::string_view path) {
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

Task<> LoadClient::CloseFile(smb::FileId file_id) {
  const smb::CloseRequest request{.file_id = file_id};
  return ExpectSuccess("close", channel_.ExecuteRequest(Command::kClose, request));
}

Task<> LoadClient::LockByte(smb::FileId file_id, std::uint64_t offset) {
  return ChangeLock(file_id, offset,
                    files::LockElement::kExclusive | files::LockElement::kFailImmediately);
}

Task<> LoadClient::UnlockByte(smb::FileId file_id, std::uint64_t offset) {
  return ChangeLock(file_id, offset, files::LockElement::kUnlock);
}

Task<> LoadClient::WriteBlock(smb::FileId file_id, std::uint64_t offset, std::string_view data) {
  const smb::WriteRequest request{
      .data = {smb::kPayloadOffset<smb::WriteRequest>, smb::ToLe32(data.size())},
      .offset = offset,
      .file_id = file_id};
  const SmbResponse response = co_await ExecuteTransfer("write", {Command::kWrite, request, data});
  if (response.GetBody<smb::WriteResponse>().byte_count != data.size()) {
    ExitWithError(fmt::format("the write at offset={} is incomplete", offset));
  }
}

Task<> LoadClient::ReadBlock(smb::FileId file_id, std::uint64_t offset, std::string_view expected) {
  const smb::ReadRequest request{
      .length = smb::ToLe32(expected.size()), .offset = offset, .file_id = file_id};
  // The request's structure_size includes one byte of payload.
  const SmbResponse response = co_await ExecuteTransfer(
      "read", {Command::kRead, request, smb::GetBytes(std::uint8_t{0}), expected.size()});
  if (response.GetBody<smb::ReadResponse>().data.ReadFrom(response.message) != expected) {
    ExitWithError(fmt::format("the read at offset={} has not returned the written data", offset));
  }
}

Task<SmbResponse> LoadClient::ExecuteTransfer(std::string_view operation_name,
                                              SmbCompound compound) {
  SmbResponses responses;
  const auto execute_compound = [&]() -> Task<Status> {
    responses = co_await channel_.ExecuteCompound(std::move(compound));
    co_return responses.front().status;
  };
  co_await ExpectSuccess(operation_name, execute_compound());
  co_return std::move(responses.front());
}

Task<> LoadClient::ChangeLock(smb::FileId file_id, std::uint64_t offset, std::uint32_t flags) {
  const smb::LockRequest request{.element_count = 1, .file_id = file_id};
  const smb::LockRequestElement element{offset, 1, flags};
  return ExpectSuccess("lock",
                       channel_.ExecuteRequest(Command::kLock, request, smb::GetBytes(element)));
}

Task<> LoadClient::ExpectSuccess(std::string_view operation_name, Task<Status> operation) {
  const Time send_time = loop_.GetTime();
  if (const Status status = co_await std::move(operation); status != Status::kSuccess) {
    ExitWithError(fmt::format("{} failed with status={:#x}", operation_name, ToInteger(status)));
  }
  if (observer_) observer_(send_time, loop_.GetTime());
}

}  // namespace godwit::bench
