#include "frontend/smb/compound.h"

#include <bitset>

#include "base/check.h"
#include "frontend/smb/commands/commands.h"
#include "frontend/smb/response_writer.h"
#include "frontend/smb/wire/create_contexts.h"
#include "frontend/smb/wire/information_classes.h"
#include "godwit/proto/smb_connection.pb.h"

namespace godwit::frontend::smb {
namespace {

using Request = RequestFrame::Request;

// The interim response to a blocking LOCK normally means that it has its queue position. Without
// one, it is sent only in time for the clients' timeouts, of which macOS has the shortest: 35 s.
constexpr Duration kUnqueuedLockTimeout = 20s;
// As in Windows, a rename that ends its frame waits for a lease break without an interim response.
constexpr Duration kLastRenameTimeout = 2s;

template <typename Body>
std::optional<Body> ReadBody(const RequestFrame& frame, const Request& request) {
  return ReadStructure<Body>(frame.GetMessage(request), sizeof(Header));
}

sessions::RequestCost EstimateCost(const RequestFrame& frame) {
  sessions::RequestCost cost{.byte_count = frame.bytes.size()};
  for (const Request& request : frame.requests) {
    std::size_t response_size = 0;
    std::optional<FileId> file_id;
    if (request.header.GetCommand() == Command::kRead) {
      const auto body = ReadBody<ReadRequest>(frame, request).value_or(ReadRequest{});
      response_size = body.length;
      file_id = body.file_id;
    } else if (request.header.GetCommand() == Command::kWrite) {
      file_id = ReadBody<WriteRequest>(frame, request).value_or(WriteRequest{}).file_id;
    } else if (request.header.GetCommand() == Command::kQueryDirectory) {
      const auto body = ReadBody<QueryDirectoryRequest>(frame, request);
      response_size = body ? body->max_output_size.value() : 0;
    }
    cost.byte_count += std::min(response_size, request.header.GetCreditCharge() * kBytesPerCredit);
    if (file_id && request.offset == 0) {
      cost.transfer_handle_id = GetHandleId(*file_id);
    }
  }
  return cost;
}

// Returns the flags of a LOCK's first element, or nullopt for another request.
std::optional<std::uint32_t> ReadLockFlags(const RequestFrame& frame, const Request& request) {
  if (request.header.GetCommand() != Command::kLock) return std::nullopt;
  const auto element =
      ReadStructure<LockRequestElement>(frame.GetMessage(request), kPayloadOffset<LockRequest>);
  return element ? std::optional(element->flags.value()) : std::nullopt;
}

bool IsBlockingLock(const RequestFrame& frame, const Request& request) {
  const auto flags = ReadLockFlags(frame, request);
  return flags &&
         (*flags & (files::LockElement::kUnlock | files::LockElement::kFailImmediately)) == 0;
}

bool IsCancellable(const RequestFrame& frame, const Request& request) {
  const Command command = request.header.GetCommand();
  return command == Command::kCreate || command == Command::kChangeNotify ||
         IsBlockingLock(frame, request);
}

// A READ does so on a named pipe.
bool MayWaitForOutput(Command command) {
  return command == Command::kChangeNotify || command == Command::kRead;
}

bool IsSetInfo(const RequestFrame& frame, const Request& request, FileClass info_class) {
  const auto body = ReadBody<SetInfoRequest>(frame, request);
  return request.header.GetCommand() == Command::kSetInfo && body &&
         body->info_type == InfoType::kFile && body->info_class == ToInteger(info_class);
}

bool IsRename(const RequestFrame& frame, const Request& request) {
  return IsSetInfo(frame, request, FileClass::kRename);
}

bool IsBinding(const RequestFrame& frame, const Request& request) {
  const auto body = ReadBody<SessionSetupRequest>(frame, request);
  return request.header.GetCommand() == Command::kSessionSetup && body &&
         (body->flags & SessionSetupRequest::kBinding) != 0;
}

// No limit refuses a request that releases something, or that keeps the connection alive.
bool IsAlwaysAdmitted(const RequestFrame& frame, const Request& request) {
  using enum Command;
  const Command command = request.header.GetCommand();
  return command == kClose || command == kTreeDisconnect || command == kLogoff ||
         command == kEcho || command == kOplockBreak ||
         ReadLockFlags(frame, request) == files::LockElement::kUnlock;
}

bool IsDurableReconnection(const RequestFrame& frame, const Request& request) {
  const auto body = ReadBody<CreateRequest>(frame, request).value_or(CreateRequest{});
  const std::string_view bytes = body.contexts.ReadFrom(frame.GetMessage(request)).value_or("");
  // The search spares nearly every other open the parser.
  if (bytes.find("DH2C") == std::string_view::npos) return false;
  CreateContexts contexts;
  return ParseCreateContexts(bytes, contexts) == Status::kSuccess &&
         contexts.durability.reconnect_v2;
}

bool IsSingleReconnection(const RequestFrame& frame) {
  const Request& request = frame.requests.front();
  return frame.requests.size() == 1 && request.header.GetCommand() == Command::kCreate &&
         IsDurableReconnection(frame, request);
}

bool IsUrgent(const RequestFrame& frame, const Request& request) {
  const Command command = request.header.GetCommand();
  if (command == Command::kCreate) return IsDurableReconnection(frame, request);
  return command == Command::kCancel || IsAlwaysAdmitted(frame, request);
}

sessions::LockStep GetLockStep(const RequestFrame& frame, const Request& request) {
  using enum sessions::LockStep;
  if (const auto flags = ReadLockFlags(frame, request))
    return *flags == files::LockElement::kUnlock ? kUnlock : kLock;
  const Command command = request.header.GetCommand();
  const bool is_access = command == Command::kRead || command == Command::kWrite ||
                         command == Command::kFlush || command == Command::kQueryInfo;
  return is_access ? kAccess : kNone;
}

// See Exchange::request_count_to_close.
std::size_t CountRequestsToClose(const RequestFrame& frame, std::size_t index) {
  const auto rest = std::span(frame.requests).subspan(index + 1);
  const bool ends_with_close =
      !rest.empty() && rest.back().header.GetCommand() == Command::kClose &&
      std::ranges::all_of(
          rest, [](const Request& request) { return request.header.HasFlag(Header::kRelated); });
  return ends_with_close ? rest.size() : 0;
}

// See Exchange::is_attribute_query.
bool IsAttributeQuery(const RequestFrame& frame, std::size_t index) {
  return frame.requests[index].header.GetCommand() == Command::kCreate &&
         CountRequestsToClose(frame, index) > 0 &&
         std::all_of(frame.requests.begin() + index + 1, frame.requests.end() - 1,
                     [&](const Request& request) {
                       const auto query = ReadBody<QueryInfoRequest>(frame, request);
                       return request.header.GetCommand() == Command::kQueryInfo && query &&
                              query->info_type == InfoType::kFile &&
                              IsInSnapshot(FileClass{query->info_class});
                     });
}

// The other responses are hashed, or need the TreeId that an AsyncId would replace.
bool CanBeAsync(Command command) {
  return command != Command::kNegotiate && command != Command::kSessionSetup &&
         command != Command::kTreeConnect;
}

void RecordLatency(ServerContext& server, Command command, Time start_time) {
  static constexpr std::array kNames = {
      "negotiate",     "session_setup", "logoff",   "tree_connect", "tree_disconnect",
      "create",        "close",         "flush",    "read",         "write",
      "lock",          "ioctl",         "cancel",   "echo",         "query_directory",
      "change_notify", "query_info",    "set_info", "oplock_break", "invalid"};
  const auto index = std::min<std::size_t>(ToInteger(command), kNames.size() - 1);
  LatencyHistogram*& histogram = server.latency_histograms[index];
  if (histogram == nullptr) {
    histogram = &server.environment.counters.GetRequestLatency("smb", kNames[index]);
  }
  histogram->AddSample(server.environment.scheduler.GetTime() - start_time);
}

// The requests of one frame, and their responses.
class Compound final : public FrameGate::StartedFrame {
 public:
  Compound(ClientConnection& connection, const RequestFrame& frame)
      : connection_(connection),
        frame_(frame),
        encrypting_session_(connection.FindSession(frame.encrypting_session_id)),
        writer_(connection, frame),
        interim_timer_(connection.GetServer().environment.scheduler) {}

  // CANCEL has no response, and a client need not sign it (MS-SMB2 3.3.5.16).
  void ExecuteCancel() {
    const Request& request = frame_.requests.front();
    const Header& header = request.header;
    if (header.HasFlag(Header::kSigned) && AuthorizeRequest(request) != Status::kSuccess) return;
    connection_.CancelRequest(header.HasFlag(Header::kAsync)
                                  ? connection_.ConvertAsyncId(header.GetAsyncId())
                                  : header.message_id.value());
  }

  const RequestFrame& GetFrame() const override { return frame_; }

  bool CanBeDropped() const override { return index_ == 0; }

  bool Suspend() override {
    if (is_suspended_) return true;
    if (!HasCurrentRequest()) return false;
    const Header& header = GetCurrentRequest().header;
    if (header.GetCommand() == Command::kLock && chain_.session && chain_.session->core)
      return chain_.session->core->GetLocks().IsQueued(connection_.GetRequestId(header.message_id));
    is_interrupted_ = true;
    if (MayWaitForOutput(header.GetCommand()) || header.GetCommand() == Command::kTreeConnect)
      connection_.InterruptRequest(header.message_id);
    return false;
  }

  void ExportProgress(FrameProgress& progress) override {
    writer_.SendFinishedResponses();
    progress.set_request_index(static_cast<std::uint32_t>(index_));
    for (std::uint32_t index = 0; index < frame_.requests.size(); ++index) {
      if (async_requests_[index]) progress.add_async_request_indexes(index);
      if (connection_.IsCancelled(frame_.requests[index].header.message_id))
        progress.add_cancelled_request_indexes(index);
    }
    if (chain_.session) progress.set_session_id(chain_.session->id);
    progress.set_tree_id(ToInteger(chain_.tree_id));
    progress.set_handle_id(ToInteger(chain_.handle_id.value_or(sessions::HandleId{})));
    if (!chain_.handle_id) progress.set_handle_status(ToInteger(chain_.handle_id.error()));
  }

  void ImportProgress(const FrameProgress& progress) {
    index_ = imported_index_.emplace(progress.request_index());
    for (const std::uint32_t index : progress.async_request_indexes())
      async_requests_[index] = true;
    for (const std::uint32_t index : progress.cancelled_request_indexes()) {
      connection_.AddCancellableRequest(frame_.requests.at(index).header.message_id);
      connection_.CancelRequest(frame_.requests.at(index).header.message_id);
    }
    chain_ = {connection_.FindSession(progress.session_id()), sessions::TreeId{progress.tree_id()},
              sessions::HandleId{progress.handle_id()}};
    if (const Status status{progress.handle_status()}; status != Status::kSuccess)
      chain_.handle_id = Fail(status);
  }

  Task<> ExecuteRequests() {
    ServerContext& server = connection_.GetServer();
    const sessions::RequestCost cost = EstimateCost(frame_);
    const bool is_admitted = imported_index_ || connection_.GetRequestWindow().CheckAdmission(cost);
    sessions::RequestWindow::Request entry(
        connection_.GetRequestWindow(),
        is_admitted ? cost : sessions::RequestCost{frame_.bytes.size()}, [this] { HandleSlow(); });
    sessions::RequestSlot slot(connection_.FindUserQueue(frame_), IsSingleReconnection(frame_));
    connection_.UpdateFlowControl();
    connection_.GetFrameGate().AddStartedFrame(*this);
    for (std::size_t index = index_; index < frame_.requests.size(); ++index) {
      if (IsCancellable(frame_, frame_.requests[index]))
        connection_.AddCancellableRequest(frame_.requests[index].header.message_id);
    }
    while (index_ < frame_.requests.size() && connection_.IsOpen()) {
      const Request& request = frame_.requests[index_];
      Status status = AuthorizeRequest(request);
      const bool has_expired = HasSessionExpired(request);
      if (status == Status::kSuccess && (has_expired || !is_admitted) &&
          !IsAlwaysAdmitted(frame_, request)) {
        status = has_expired ? kSessionExpired : Status::kInsufficientResources;
        // A related CLOSE must not close the handle of an earlier request instead.
        if (request.header.GetCommand() == Command::kCreate) chain_.handle_id = Fail(status);
      }
      bool has_waited = false;
      const auto handle_queued = [&] {
        has_waited = true;
        SendInterimResponses(index_);
        entry.MarkWaiting();
        slot.Release();
        connection_.UpdateFlowControl();
      };
      Exchange exchange{connection_,
                        request.header,
                        frame_.GetMessage(request),
                        chain_,
                        writer_.StartResponse(),
                        handle_queued,
                        IsAttributeQuery(frame_, index_),
                        CountRequestsToClose(frame_, index_),
                        frame_.encrypting_session_id != 0};
      const Time start_time =
          index_ == 0 ? entry.GetStartTime() : server.environment.scheduler.GetTime();
      if (status == Status::kSuccess) status = co_await ExecuteRequest(exchange);
      exchange.EndRequest();
      if (std::exchange(is_interrupted_, false) && MustRepeat(request, status)) {
        is_suspended_ = true;
        co_await connection_.GetFrameGate().WaitUntilResumed();
        is_suspended_ = false;
        continue;
      }
      if (!has_waited) RecordLatency(server, request.header.GetCommand(), start_time);
      if (IsCancellable(frame_, request))
        connection_.RemoveCancellableRequest(request.header.message_id);
      FinishResponse(exchange, status);
      if (status == Status::kSuccess && request.header.GetCommand() == Command::kCreate &&
          !exchange.is_replayable && connection_.GetNegotiation().HasMultichannel()) {
        new_handles_.push_back({chain_.session, *chain_.handle_id, writer_.GetFinishedSize()});
      }
      ++index_;
    }
    writer_.SendLastResponses();
    if (!connection_.IsOpen()) co_await CloseUnreportedHandles();
  }

 private:
  struct NewHandle {
    SmbSessionPointer session;
    sessions::HandleId id;
    std::size_t response_end;  // See ResponseWriter::GetFinishedSize.
  };

  // A session that outlives this connection would keep them, and their share modes, until its end.
  Task<> CloseUnreportedHandles() {
    for (const auto& [session, handle_id, response_end] : new_handles_) {
      if (response_end > writer_.GetSentSize() && session->IsAttached() &&
          session->pipes.erase(handle_id) == 0) {
        std::ignore = co_await session->core->GetCloser().Close(handle_id);
      }
    }
  }

  // Returns true if a move may have ended the request's wait, and the request has had no effect.
  bool MustRepeat(const Request& request, Status status) const {
    if (MayWaitForOutput(request.header.GetCommand()))
      return status == Status::kCancelled && !connection_.IsCancelled(request.header.message_id);
    if (status == Status::kWithdrawn) return true;
    return status == Status::kRetry &&
           (request.header.GetCommand() == Command::kCreate ||
            request.header.GetCommand() == Command::kTreeConnect || IsRename(frame_, request) ||
            IsSetInfo(frame_, request, FileClass::kLink));
  }

  // The client then authenticates again, and keeps its handles (MS-SMB2 3.3.5.2.9). A frame that
  // has started continues, because Linux never completes a call whose compound expires midway.
  bool HasSessionExpired(const Request& request) {
    if (!chain_.session || !chain_.session->IsEstablished() ||
        request.header.GetCommand() == Command::kSessionSetup) {
      return false;
    }
    if (index_ == imported_index_ || !chain_.session->core->HasExpired())
      unexpired_session_id_ = chain_.session->id;
    return chain_.session->id != unexpired_session_id_;
  }

  // Selects the request's session and tree, and checks that it has the protection that they need.
  Status AuthorizeRequest(const Request& request) {
    const Header& header = request.header;
    if (!header.HasFlag(Header::kRelated)) {
      chain_ = {connection_.FindSession(header.session_id),
                sessions::TreeId{header.tree_id.value()}};
    } else if (!chain_.session) {
      return Status::kInvalidParameter;
    }
    if (encrypting_session_) {
      return chain_.session == encrypting_session_ ? Status::kSuccess : Status::kSessionLost;
    }
    const bool is_signed = header.HasFlag(Header::kSigned);
    // The handler of a binding verifies its signature.
    if (!chain_.session)
      return is_signed && !IsBinding(frame_, request) ? Status::kSessionLost : Status::kSuccess;
    const SmbSession& session = *chain_.session;
    if (!session.key_material) return Status::kSuccess;
    const bool is_authentic = is_signed ? request.signing_session_id == session.id
                                        : !session.requires_signing && !session.requires_encryption;
    // Neither these requests nor their responses have names or data of files.
    const bool can_be_plaintext =
        !session.requires_encryption || header.GetCommand() == Command::kSessionSetup ||
        header.GetCommand() == Command::kEcho || header.GetCommand() == Command::kCancel;
    if (is_authentic && can_be_plaintext) return Status::kSuccess;
    if (session.core->HasEnded()) return Status::kSessionLost;
    connection_.GetServer().environment.counters.Increment("smb.unprotected_requests");
    return Status::kAccessDenied;
  }

  // A request's first response, interim or final, grants its credits.
  Header CreateResponseHeader(std::size_t index, Status status, std::uint64_t session_id) {
    const Header& request = frame_.requests[index].header;
    Header header{.credit_charge = request.credit_charge,
                  .status = ToInteger(status),
                  .command = request.command,
                  .flags = Header::kResponse | (request.flags & Header::kRelated),
                  .message_id = request.message_id,
                  .process_id = request.process_id,
                  .tree_id = ToInteger(chain_.tree_id),
                  .session_id = session_id};
    if (!async_requests_[index]) {
      header.credit_count = connection_.GetCreditWindow().GrantCredits(request.credit_count);
    }
    if (status == Status::kPending) async_requests_[index] = true;
    if (async_requests_[index]) header.SetAsyncId(connection_.ConvertAsyncId(request.message_id));
    return header;
  }

  void FinishResponse(const Exchange& exchange, Status status) {
    interim_timer_.Cancel();
    const Header& request = exchange.header;
    const SmbSession* const session = chain_.session.get();
    Header header = CreateResponseHeader(
        index_, status, session != nullptr ? session->id : request.session_id.value());
    const bool is_signing_required =
        session != nullptr && session->key_material &&
        (session->requires_signing ||
         (request.GetCommand() == Command::kSessionSetup && !session->core->GetUser().IsGuest()));
    if (!encrypting_session_ && (is_signing_required || request.HasFlag(Header::kSigned))) {
      header.flags |= Header::kSigned;
      // For a session without keys, clients expect the request's signature to be repeated.
      header.signature = request.signature;
    }
    const std::span<char> response =
        writer_.FinishResponse(header, /*is_last=*/index_ + 1 == frame_.requests.size());
    if (exchange.signer) exchange.signer->SignMessage(response);
    if (exchange.preauth_hash != nullptr)
      exchange.preauth_hash->AddMessage({response.data(), response.size()});
    if (async_requests_[index_]) writer_.SendFinishedResponses();
    if (exchange.has_grant && index_ + 1 < frame_.requests.size() && !unsent_grant_) {
      unsent_grant_.emplace(connection_, [this] { writer_.SendFinishedResponses(); });
    }
  }

  // False during CloseUnreportedHandles.
  bool HasCurrentRequest() const { return index_ < frame_.requests.size(); }

  const Request& GetCurrentRequest() const {
    GODWIT_CHECK(HasCurrentRequest(), "index={} is beyond the frame's requests", index_);
    return frame_.requests[index_];
  }

  void HandleSlow() {
    if (!HasCurrentRequest()) return;
    if (index_ + 1 == frame_.requests.size() && IsRename(frame_, GetCurrentRequest())) {
      interim_timer_.Start(kLastRenameTimeout, [this] { SendInterimResponses(index_); });
    } else if (!IsBlockingLock(frame_, GetCurrentRequest())) {
      SendInterimResponses(index_);
    } else {
      SendInterimResponses(index_ + 1);
      interim_timer_.Start(kUnqueuedLockTimeout, [this] { SendInterimResponses(index_); });
    }
    connection_.UpdateFlowControl();
  }

  // The requests that have not started get one too, because clients time out each request.
  void SendInterimResponses(std::size_t first_index) {
    writer_.SendFinishedResponses();
    std::uint64_t session_id = 0;
    for (std::size_t index = 0; index < frame_.requests.size(); ++index) {
      const Header& request = frame_.requests[index].header;
      if (!request.HasFlag(Header::kRelated)) session_id = request.session_id;
      if (index < first_index || async_requests_[index] || !CanBeAsync(request.GetCommand())) {
        continue;
      }
      connection_.GetServer().environment.counters.Increment("smb.interim_responses");
      writer_.SendInterimResponse(CreateResponseHeader(index, Status::kPending, session_id));
    }
  }

  ClientConnection& connection_;
  const RequestFrame& frame_;
  const SmbSessionPointer encrypting_session_;  // The reference keeps its keys in the transport.
  ResponseWriter writer_;
  ChainState chain_;
  std::size_t index_ = 0;                                         // Of the request in progress.
  std::bitset<RequestFrame::kMaxCompoundCharge> async_requests_;  // They had an interim response.
  std::optional<std::size_t> imported_index_;  // Of the request that another node has admitted.
  bool is_interrupted_ = false;                // A move has waited for the request in progress.
  bool is_suspended_ = false;
  std::uint64_t unexpired_session_id_ = 0;  // At an earlier request.
  std::vector<NewHandle> new_handles_;      // Those that no replay would return.
  Timer interim_timer_;
  std::optional<ClientConnection::UnsentGrant> unsent_grant_;
};

}  // namespace

sessions::RequestLoad EstimateLoad(const RequestFrame& frame) {
  if (IsSingleReconnection(frame)) return {.is_urgent = true, .is_reconnection = true};
  sessions::RequestLoad load{.is_urgent = true};
  load.can_be_deferred = frame.requests.front().header.GetCommand() != Command::kTreeConnect;
  for (const Request& request : frame.requests) {
    const Command command = request.header.GetCommand();
    load.is_urgent = load.is_urgent && IsUrgent(frame, request);
    load.has_listing |= command == Command::kQueryDirectory;
    if (command == Command::kRead) {
      const std::size_t length =
          ReadBody<ReadRequest>(frame, request).value_or(ReadRequest{}).length;
      load.transfer_byte_count += std::min<std::size_t>(length, kMaxPayloadSize);
    } else if (command == Command::kWrite) {
      load.transfer_byte_count +=
          request.size - std::min<std::size_t>(request.size, kPayloadOffset<WriteRequest>);
    }
  }
  if (frame.requests.size() == 1) load.lock_step = GetLockStep(frame, frame.requests.front());
  return load;
}

Task<> ServeFrame(ClientConnectionPointer connection, std::unique_ptr<RequestFrame> frame,
                  std::unique_ptr<FrameProgress> progress) {
  Compound compound(*connection, *frame);
  const auto consume_ids = [&](const Request& request) {
    return connection->GetCreditWindow().ConsumeIds(request.header.message_id,
                                                    request.header.GetCreditCharge());
  };
  if (progress) {
    compound.ImportProgress(*progress);
  } else if (frame->requests.front().header.GetCommand() == Command::kCancel) {
    co_return compound.ExecuteCancel();
  } else if (!std::ranges::all_of(frame->requests, consume_ids)) {
    co_return connection->ResetAfterProtocolError("a MessageId is outside the credit window");
  }
  co_await compound.ExecuteRequests();
  connection->UpdateFlowControl();
}

}  // namespace godwit::frontend::smb
