#pragma once

#include <string_view>

#include <absl/functional/function_ref.h>

#include "frontend/smb/client_connection.h"
#include "frontend/smb/wire/status_codes.h"

namespace godwit::frontend::smb {

// The state that a related request inherits from its predecessor in a compound.
struct ChainState {
  SmbSessionPointer session;
  sessions::TreeId tree_id{};
  Result<sessions::HandleId> handle_id = Fail(Status::kFileClosed);  // Or the error of a CREATE.
  // Replaces the handle from a CREATE to the CLOSE that ends the frame; see is_attribute_query.
  // Also from a deletion that has closed the handle to that CLOSE.
  std::optional<files::PathSnapshot> snapshot;
  // From a CREATE, for the QUERY_DIRECTORY requests that directly follow it, and for a SET_INFO
  // before the CLOSE.
  std::optional<files::FileInfo> opened_info;
};

// One request, as its handler sees it.
struct Exchange {
  sessions::Session& GetCoreSession() const { return *chain.session->core; }

  bool IsFromLinux() const {
    return header.IsFromLinux() || connection.GetNegotiation().IsLinuxClient();
  }

  // Returns true if the client repeats a request that it has sent on another channel.
  bool IsChannelReplay() const {
    return header.HasFlag(Header::kReplay) && chain.session->channels.GetLastIndex() > 0;
  }

  // Sets the chain's handle, unless the request inherits one, and checks that it is open.
  Status SelectHandle(const FileId& file_id) {
    const bool is_inherited =
        header.HasFlag(Header::kRelated) && chain.handle_id != Fail(Status::kFileClosed);
    if (!is_inherited) {
      if (!chain.session->OwnsFileId(file_id)) return Status::kFileClosed;
      chain.handle_id = GetHandleId(file_id);
    }
    if (!chain.handle_id) return chain.handle_id.error();
    if (chain.snapshot) return Status::kSuccess;
    // The requests of the create's own compound are replayed with it.
    if (!is_inherited) GetCoreSession().GetDurableOpener().EndReplay(*chain.handle_id);
    if (chain.session->FindTreeId(*chain.handle_id) != chain.tree_id) return Status::kFileClosed;
    chain.session->reconnection_state->NoteRequest(header, *chain.handle_id);
    return CheckChannelSequence();
  }

  std::uint16_t GetChannelSequence() const {
    const bool is_defined = connection.GetNegotiation().GetDialect() >= Dialect::kSmb300;
    return is_defined ? header.GetChannelSequence() : 0;
  }

  Status CheckChannelSequence() {
    OpenState* const open = FindOpen();
    if (open == nullptr) return Status::kSuccess;  // A pipe.
    const Command command = header.GetCommand();
    if (command != Command::kWrite && command != Command::kSetInfo && command != Command::kIoctl) {
      open->channel_sequence.AdvanceTo(GetChannelSequence());
      return Status::kSuccess;
    }
    has_begun_change =
        open->channel_sequence.BeginChange(GetChannelSequence(), header.HasFlag(Header::kReplay));
    return has_begun_change ? Status::kSuccess : Status::kRetry;
  }

  // Follows the handler.
  void EndRequest() const {
    if (OpenState* const open = has_begun_change ? FindOpen() : nullptr)
      open->channel_sequence.EndChange(GetChannelSequence());
  }

  // For a request with a `file_id`. Returns null if the handle was closed during a suspension.
  OpenState* FindOpen() const {
    return GetCoreSession().GetHandles().FindExtension<OpenState>(*chain.handle_id);
  }

  // For a request with a `file_id`; see FileOperations::CallOnHandle.
  template <typename Method, typename... Arguments>
  auto CallOnHandle(Method method, Arguments&&... arguments) const {
    return GetCoreSession().GetOperations().CallOnHandle(*chain.handle_id, method,
                                                         std::forward<Arguments>(arguments)...);
  }

  // These two also answer from the chain's snapshot.
  Task<Result<files::FileInfo>> QueryInfo() const {
    if (chain.snapshot) co_return chain.snapshot->info;
    co_return co_await CallOnHandle(&files::FileService::QueryInfo);
  }
  // Linux lists a directory from its cache unless the break precedes the response.
  std::optional<ClientConnection::ChangeScope> BeginChange() const {
    if (IsFromLinux()) return std::nullopt;
    return std::optional<ClientConnection::ChangeScope>(std::in_place, connection);
  }

  Result<files::HandleInfo> GetHandleInfo() const {
    if (chain.snapshot) return chain.snapshot->handle;
    return GetCoreSession().GetHandles().GetInfo(*chain.handle_id);
  }

  // Returns true if the negotiated maximum and the request's credit charge allow `size`.
  bool IsPayloadSizeValid(std::size_t size) const {
    return size <= connection.GetNegotiation().GetMaxPayloadSize() &&
           size <= header.GetCreditCharge() * kBytesPerCredit;
  }

  ClientConnection& connection;
  Header header;
  std::string_view message;  // Including the header.
  ChainState& chain;
  // The handler appends the body of the response. An error response replaces what it has appended.
  Buffer& output;
  // Tells the client that the request waits for another client. A slow request needs no call.
  absl::FunctionRef<void()> send_interim_response;
  // For a CREATE: the rest of the frame is related queries of file information, and a related
  // CLOSE.
  bool is_attribute_query = false;
  // The number of the frame's further requests, if they are related and the last is a CLOSE.
  std::size_t request_count_to_close = 0;
  bool is_encrypted = false;
  bool has_grant = false;         // Set by the handler that has granted a lease or a lock.
  bool is_replayable = false;     // Set by a CREATE whose replay would return the same handle.
  bool has_begun_change = false;  // See ChannelSequence.
  // If the handler sets it, the response is added to it.
  PreauthHash* preauth_hash = nullptr;
  // If the handler sets it, it signs the response. The connection has no keys during a binding.
  std::unique_ptr<MessageSigner> signer;
};

}  // namespace godwit::frontend::smb
