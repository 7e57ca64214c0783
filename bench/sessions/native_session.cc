#include "bench/sessions/native_session.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "base/ids.h"
#include "godwit/proto/client.pb.h"

namespace godwit::bench {
namespace {

Status GetStatus(const proto::Response& response) { return static_cast<Status>(response.status()); }

client::Handle ConvertHandle(RemoteHandle handle) { return {handle.id, handle.epoch}; }

class NativeSession final : public ProtocolSession {
 public:
  explicit NativeSession(std::unique_ptr<client::Session> session) : session_(std::move(session)) {}

  std::uint32_t GetEpoch() const override { return session_->GetEpoch(); }
  std::uint32_t GetLossCount() const override { return session_->GetLossCount(); }
  client::Session* GetNativeSession() override { return session_.get(); }

  Task<OpenAnswer> Open(std::string path, OpenMode mode) override {
    static constexpr std::array kDispositions = {
        proto::OpenRequest::OPEN, proto::OpenRequest::CREATE, proto::OpenRequest::OPEN_IF,
        proto::OpenRequest::OVERWRITE_IF};
    proto::Request request;
    proto::OpenRequest& open = SetPath(*request.mutable_open(), std::move(path));
    open.set_access((mode.access & kReadWriteAccess) |
                    ((mode.access & kDeleteAccess) != 0 ? proto::ACCESS_RIGHT_DELETE : 0));
    open.set_share_access(mode.share);
    open.set_disposition(kDispositions[ToInteger(mode.disposition)]);
    const proto::Response response = co_await client::Call(*session_, std::move(request));
    co_return OpenAnswer{GetStatus(response),
                         {.id = response.open().handle_id(), .epoch = GetEpoch()},
                         response.open().action() == proto::OpenResponse::CREATED};
  }

  Task<Status> Close(RemoteHandle handle) override {
    proto::Request request;
    request.mutable_close()->set_handle_id(handle.id);
    return SendRequest(std::move(request), {ConvertHandle(handle)});
  }

  Task<Status> Lock(RemoteHandle handle, LockOptions options) override {
    proto::Request request;
    request.mutable_lock()->set_handle_id(handle.id);
    request.mutable_lock()->set_timeout_ms(options.timeout_ms);
    proto::LockRequest::Range& lock = *request.mutable_lock()->add_ranges();
    lock.set_offset(options.range.offset);
    lock.set_length(options.range.length);
    lock.set_is_exclusive(options.is_exclusive);
    return SendRequest(std::move(request), {.handle = ConvertHandle(handle),
                                            .queued_handler = std::move(options.queued_handler)});
  }

  Task<Status> Unlock(RemoteHandle handle, Range range) override {
    proto::Request request;
    request.mutable_unlock()->set_handle_id(handle.id);
    proto::UnlockRequest::Range& lock = *request.mutable_unlock()->add_ranges();
    lock.set_offset(range.offset);
    lock.set_length(range.length);
    return SendRequest(std::move(request), {ConvertHandle(handle)});
  }

  Task<Result<std::string>> Read(RemoteHandle handle, Range range) override {
    proto::Request request;
    request.mutable_read()->set_handle_id(handle.id);
    request.mutable_read()->set_offset(range.offset);
    request.mutable_read()->set_length(static_cast<std::uint32_t>(range.length));
    proto::Response response =
        co_await client::Call(*session_, std::move(request), {ConvertHandle(handle)});
    if (GetStatus(response) != Status::kSuccess) co_return Fail(GetStatus(response));
    co_return std::move(*response.mutable_data());
  }

  Task<Status> Write(RemoteHandle handle, std::uint64_t offset, std::string_view data) override {
    proto::Request request;
    request.mutable_write()->set_handle_id(handle.id);
    request.mutable_write()->set_offset(offset);
    return SendRequest(std::move(request), {ConvertHandle(handle), data});
  }

  Task<Status> Flush(RemoteHandle handle) override {
    proto::Request request;
    request.mutable_flush()->set_handle_id(handle.id);
    return SendRequest(std::move(request), {ConvertHandle(handle)});
  }

  Task<Result<std::uint64_t>> GetSize(std::string path) override {
    proto::Request request;
    SetPath(*request.mutable_stat(), std::move(path));
    const proto::Response response = co_await client::Call(*session_, std::move(request));
    if (GetStatus(response) != Status::kSuccess) co_return Fail(GetStatus(response));
    co_return response.stat().size();
  }

  Task<Result<std::size_t>> CountNames(std::string path, std::string_view suffix) override {
    std::size_t count = 0;
    proto::Response response;
    do {
      proto::Request request;
      SetPath(*request.mutable_list(), path).set_cursor(response.list().next_cursor());
      response = co_await client::Call(*session_, std::move(request));
      if (GetStatus(response) != Status::kSuccess) co_return Fail(GetStatus(response));
      count += std::ranges::count_if(response.list().entries(), [&](const auto& entry) {
        return entry.name().ends_with(suffix);
      });
    } while (!response.list().next_cursor().empty());
    co_return count;
  }

  Task<Status> Delete(std::string path) override {
    proto::Request request;
    SetPath(*request.mutable_remove(), std::move(path));
    return SendRequest(std::move(request));
  }

  Task<Status> Rename(std::string path, std::string new_path, bool is_replacing) override {
    proto::Request request;
    proto::RenameRequest& rename = SetPath(*request.mutable_rename(), std::move(path));
    rename.set_new_path(std::move(new_path));
    rename.set_replace(is_replacing);
    return SendRequest(std::move(request));
  }

  Task<Status> Echo() override {
    proto::Request request;
    request.mutable_echo();
    return SendRequest(std::move(request));
  }

  Task<> LogOff() override { std::ignore = co_await session_->LogOff(); }

 private:
  template <typename Message>
  Message& SetPath(Message& message, std::string path) {
    message.set_tree_id(session_->GetTreeId(kShareName));
    message.set_path(std::move(path));
    return message;
  }

  Task<Status> SendRequest(proto::Request request, client::CallOptions options = {}) {
    co_return GetStatus(co_await client::Call(*session_, std::move(request), std::move(options)));
  }

  std::unique_ptr<client::Session> session_;
};

}  // namespace

std::unique_ptr<ProtocolSession> MakeNativeSession(std::unique_ptr<client::Session> session) {
  return std::make_unique<NativeSession>(std::move(session));
}

}  // namespace godwit::bench
