#include "frontend/smb/compound.h"

#include <boost/container/small_vector.hpp>

#include "frontend/smb/commands.h"

namespace godwit::frontend::smb {
namespace {

// Keeps the responses within the 24-bit frame length of the transport.
constexpr std::size_t kMaxCompoundCharge = 128;
// A frame that ends with a request for one range is larger only if it carries other data.
constexpr std::size_t kMaxWaitingFrameSize = 1024;

struct Request {
  Header header;
  std::string_view message;
};

// The error is the cause of a reset.
using FrameResult = Result<void, std::string_view>;

bool HasResponseBody(Status status) {
  return status == Status::kSuccess || status == kMoreProcessingRequired ||
         status == kBufferOverflow || status == kBufferTooSmall;
}

void RecordLatency(ServerContext& server, Command command, Time start_time) {
  static constexpr std::array kNames = {
      "negotiate",     "session_setup", "logoff",   "tree_connect", "tree_disconnect",
      "create",        "close",         "flush",    "read",         "write",
      "lock",          "ioctl",         "cancel",   "echo",         "query_directory",
      "change_notify", "query_info",    "set_info", "invalid"};
  const auto index = std::min<std::size_t>(ToInteger(command), kNames.size() - 1);
  LatencyHistogram*& histogram = server.latency_histograms[index];
  if (histogram == nullptr) {
    histogram = &server.environment.counters.GetRequestLatency("smb", kNames[index]);
  }
  histogram->AddSample(server.environment.scheduler.GetTime() - start_time);
}

// The requests of one frame, and their responses.
class Compound {
 public:
  explicit Compound(ClientConnection& connection) : connection_(connection) {}

  FrameResult ParseFrame(std::string_view frame) {
    if (ReadStructure<Le32>(frame) != TransformHeader::kProtocolId) {
      input_.append(frame);
    } else if (!DecryptFrame(frame)) {
      return Fail("an encrypted frame is not authentic");
    }
    return SplitRequests();
  }

  bool IsCancel() const { return requests_.front().header.GetCommand() == Command::kCancel; }

  // CANCEL has no response, and a client need not sign it (MS-SMB2 3.3.5.16).
  void ExecuteCancel() {
    const auto& [header, message] = requests_.front();
    if (header.HasFlag(Header::kSigned) && AuthorizeRequest(requests_.front()) != Status::kSuccess)
      return;
    connection_.CancelRequest(header.HasFlag(Header::kAsync)
                                  ? connection_.ConvertAsyncId(header.GetAsyncId())
                                  : header.message_id.value());
  }

  Task<> ExecuteRequests() {
    connection_.ReserveBudget(GetCost());
    for (const Request& request : requests_) {
      StartResponse();
      Status status = AuthorizeRequest(request);
      bool is_async = false;
      const auto send_interim_response = [&] {
        is_async = true;
        SendInterimResponse(request);
      };
      Exchange exchange{connection_, request.header, request.message,
                        chain_,      output_,        send_interim_response};
      const Time start_time = connection_.GetServer().environment.scheduler.GetTime();
      if (status == Status::kSuccess) status = co_await ExecuteRequest(exchange);
      if (!is_async)
        RecordLatency(connection_.GetServer(), request.header.GetCommand(), start_time);
      if (!connection_.IsOpen()) co_return;
      FinishResponse(request, status, is_async);
      if (exchange.preauth_hash != nullptr) {
        exchange.preauth_hash->AddMessage(GetBytes(output_).substr(response_offset_));
      }
    }
    SendOutput();
    if (is_budgeted_) connection_.ReleaseBudget(GetCost());
  }

 private:
  // The budget's request count bounds the memory of each frame's first credit.
  std::size_t GetCost() const {
    return std::max(input_.size(), (credit_charge_ - 1) * kBytesPerCredit);
  }

  bool DecryptFrame(std::string_view frame) {
    const auto header = ReadStructure<TransformHeader>(frame);
    if (header) encrypting_session_ = connection_.FindSession(header->session_id);
    return encrypting_session_ && encrypting_session_->cipher &&
           encrypting_session_->cipher->DecryptFrame(frame, input_);
  }

  FrameResult SplitRequests() {
    for (std::string_view remainder = GetBytes(input_);;) {
      const auto header = ReadStructure<Header>(remainder);
      if (!header || header->protocol_id != Header::kProtocolId ||
          header->structure_size != sizeof(Header) || header->HasFlag(Header::kResponse)) {
        return Fail("expected an SMB2 request header");
      }
      const bool is_last = header->next_command == 0;
      const std::size_t size = is_last ? remainder.size() : header->next_command.value();
      if (!is_last && (size < sizeof(Header) || size > remainder.size() || size % 8 != 0)) {
        return Fail("NextCommand is unaligned or out of range");
      }
      requests_.push_back({*header, remainder.substr(0, size)});
      if (header->GetCommand() == Command::kCancel) {
        return size == input_.size() ? FrameResult() : Fail("CANCEL is part of a compound");
      }
      credit_charge_ += header->GetCreditCharge();
      if (credit_charge_ > kMaxCompoundCharge ||
          !connection_.GetCreditWindow().ConsumeIds(header->message_id,
                                                    header->GetCreditCharge())) {
        return Fail("MessageId or CreditCharge is outside the credit window");
      }
      if (is_last) return {};
      remainder.remove_prefix(size);
    }
  }

  // Selects the request's session and tree, and checks its signature or encryption.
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
    if (!chain_.session) return is_signed ? Status::kSessionLost : Status::kSuccess;
    SmbSession& session = *chain_.session;
    if (!session.signer) return Status::kSuccess;
    const bool is_authentic =
        is_signed ? session.signer->VerifyMessage(request.message) : !session.requires_signing;
    if (is_authentic && !connection_.GetServer().options.requires_encryption)
      return Status::kSuccess;
    connection_.GetServer().environment.counters.Increment("smb.unprotected_requests");
    return Status::kAccessDenied;
  }

  void StartResponse() {
    response_offset_ = output_.size();
    output_.resize(response_offset_ + sizeof(Header));
  }

  void FinishResponse(const Request& request, Status status, bool is_async) {
    if (!HasResponseBody(status)) {
      output_.resize(response_offset_ + sizeof(Header));
      AppendStructure(output_, ErrorResponse{});
    }
    if (requests_.size() > 1) PadTo8(output_);
    std::span response = std::span(output_.data(), output_.size()).subspan(response_offset_);

    const bool is_interim = status == Status::kPending;
    Header header{
        .credit_charge = request.header.credit_charge,
        .status = ToInteger(status),
        .command = request.header.command,
        .flags = Header::kResponse | (request.header.flags & Header::kRelated),
        .next_command = ToLe32(is_interim || &request == &requests_.back() ? 0 : response.size()),
        .message_id = request.header.message_id,
        .process_id = request.header.process_id,
        .tree_id = ToInteger(chain_.tree_id),
        .session_id = chain_.session ? chain_.session->id : request.header.session_id.value()};
    if (is_async) header.SetAsyncId(connection_.ConvertAsyncId(header.message_id));
    if (!is_async || is_interim) {
      header.credit_count = connection_.GetCreditWindow().GrantCredits(request.header.credit_count);
    }
    StoreStructure(response, 0, header);
    if (!is_interim && !encrypting_session_) SignResponse(request.header, header, response);
  }

  // Without a key, as after a logoff, clients expect the request's signature to be repeated.
  void SignResponse(const Header& request, Header header, std::span<char> response) {
    SmbSession* const session = chain_.session.get();
    const bool has_key = session != nullptr && session->signer;
    const bool is_required =
        has_key && (session->requires_signing || request.GetCommand() == Command::kSessionSetup);
    if (!is_required && !request.HasFlag(Header::kSigned)) return;
    header.flags |= Header::kSigned;
    header.signature = request.signature;
    StoreStructure(response, 0, header);
    if (has_key) session->signer->SignMessage(response);
  }

  void SendInterimResponse(const Request& request) {
    FinishResponse(request, Status::kPending, /*is_async=*/true);
    SendOutput();
    output_ = Buffer();
    StartResponse();
    // A waiting lock request must not keep the unlock or cancel that ends it from being read.
    if (&request == &requests_.back() && input_.size() <= kMaxWaitingFrameSize) {
      is_budgeted_ = false;
      connection_.ReleaseBudget(GetCost());
    }
  }

  void SendOutput() {
    connection_.SendFrame(GetBytes(output_),
                          encrypting_session_ ? &*encrypting_session_->cipher : nullptr);
  }

  ClientConnection& connection_;
  SmbSessionPointer encrypting_session_;
  Buffer input_;
  boost::container::small_vector<Request, 1> requests_;
  std::size_t credit_charge_ = 0;
  bool is_budgeted_ = true;
  ChainState chain_;
  Buffer output_;
  std::size_t response_offset_ = 0;  // Of the current response.
};

void ServeMultiProtocolNegotiate(ClientConnection& connection, std::string_view message) {
  const WallTime now = connection.GetServer().environment.scheduler.GetWallTime();
  const auto body = connection.GetNegotiation().AcceptMultiProtocolRequest(message, now);
  CreditWindow& window = connection.GetCreditWindow();
  if (!body || !window.ConsumeIds(0, 1)) {
    return connection.ResetAfterProtocolError("expected dialect 2.1 or later");
  }
  const Header header{.credit_count = window.GrantCredits(1), .flags = Header::kResponse};
  connection.SendFrame(std::string(GetBytes(header)) + *body, nullptr);
}

}  // namespace

Task<> ServeFrame(ClientConnectionPointer connection, std::string_view frame) {
  if (frame.starts_with("\xFFSMB")) co_return ServeMultiProtocolNegotiate(*connection, frame);
  Compound compound(*connection);
  if (const auto parsed = compound.ParseFrame(frame); !parsed) {
    co_return connection->ResetAfterProtocolError(parsed.error());
  }
  if (compound.IsCancel()) co_return compound.ExecuteCancel();
  co_await compound.ExecuteRequests();
}

}  // namespace godwit::frontend::smb
