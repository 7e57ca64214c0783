// The commands in IPC$, whose named pipes are those of rpc::Service.

#include "frontend/rpc/dssetup.h"
#include "frontend/rpc/lsarpc.h"
#include "frontend/rpc/srvsvc.h"
#include "frontend/rpc/wkssvc.h"
#include "frontend/smb/commands/commands.h"
#include "frontend/smb/wire/information_classes.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::size_t kMaxPipeCount = 16;  // Of one session.
constexpr std::uint32_t kNormalAttributes = 0x80;
constexpr std::uint64_t kPipeBufferSize = 4096;
constexpr Status kPipeBusy{0xC00000AE};
constexpr Status kPipeBroken{0xC000014B};
// At which a waiting READ checks that its tree and session still exist.
constexpr Duration kReadCheckInterval = 1s;

// The rest is from MS-FSCC.
constexpr std::uint8_t kPipeClass = 23;
constexpr std::uint8_t kLocalPipeClass = 24;
constexpr std::uint32_t kMessageMode = 1;
constexpr std::uint32_t kConnectedState = 3;

struct PipeInformation {
  Le32 read_mode = kMessageMode;
  Le32 is_nonblocking;
};

struct LocalPipeInformation {
  Le32 type = kMessageMode;
  Le32 configuration = 2;  // Full duplex.
  Le32 max_instance_count = UINT32_MAX;
  Le32 instance_count = 1;
  Le32 inbound_quota = kPipeBufferSize;
  Le32 available_size;
  Le32 outbound_quota = kPipeBufferSize;
  Le32 available_write_quota = kPipeBufferSize;
  Le32 state = kConnectedState;
  Le32 is_server_end;
};

struct PeekHeader {
  Le32 state = kConnectedState;
  Le32 available_size;
  Le32 message_count;
  Le32 message_size;
};

struct WaitRequest {
  Le64 timeout;
  Le32 name_size;
  Le16 has_timeout;
};

OpenPipe* FindPipe(const Exchange& exchange) {
  auto& pipes = exchange.chain.session->pipes;
  const auto entry = pipes.find(*exchange.chain.handle_id);
  return entry == pipes.end() ? nullptr : &entry->second;
}

// Returns the messages that reads would.
std::vector<std::string> PeekMessages(rpc::Pipe pipe) {
  std::vector<std::string> messages;
  while (auto message = pipe.ReadMessage(SIZE_MAX)) messages.push_back(std::move(message->bytes));
  return messages;
}

Le32 SumSizes(const std::vector<std::string>& messages) {
  std::size_t size = 0;
  for (const std::string& message : messages) size += message.size();
  return ToLe32(size);
}

// No message is empty, so this read consumes nothing.
bool HasOutput(OpenPipe& open) { return open.pipe.ReadMessage(0).has_value(); }

void WakeReader(const OpenPipe& open) {
  if (const auto reader = open.reader.lock()) reader->Expire();
}

// A client can send its READ before the WRITE of its call has been answered, or has been sent.
Task<Status> WaitForOutput(Exchange& exchange) {
  if (!FindPipe(exchange)->reader.expired()) co_return kPipeBusy;
  if (HasOutput(*FindPipe(exchange))) co_return Status::kSuccess;
  if (exchange.header.next_command != 0) co_return kInternalError;  // MS-SMB2 3.3.5.2.7
  const auto timer =
      std::make_shared<PollTimer>(exchange.connection.GetServer().environment.scheduler);
  FindPipe(exchange)->reader = timer;
  bool is_cancelled = false;
  const ClientConnection::CancelScope cancel_scope(exchange.connection, exchange.header.message_id,
                                                   [&] {
                                                     is_cancelled = true;
                                                     timer->Expire();
                                                   });
  exchange.send_interim_response();
  while (true) {
    co_await timer->WaitFor(kReadCheckInterval);
    OpenPipe* const open = FindPipe(exchange);
    if (open == nullptr || !exchange.chain.session->IsEstablished() ||
        !exchange.connection.IsOpen())
      co_return kPipeBroken;
    if (HasOutput(*open)) co_return Status::kSuccess;
    if (is_cancelled) co_return Status::kCancelled;
  }
}

IoctlResponse MakeControlResponse(const IoctlRequest& request, Le32 output_size) {
  constexpr std::uint32_t kOffset = kPayloadOffset<IoctlResponse>;
  return {.control_code = request.control_code,
          .target = request.target,
          .input = {kOffset, 0},
          .output = {kOffset, output_size}};
}

template <typename Information>
Status AppendInformation(Exchange& exchange, const QueryInfoRequest& request,
                         const Information& information) {
  if (request.max_output_size < sizeof(Information)) return kInfoLengthMismatch;
  AppendStructure(exchange.output,
                  QueryResponse{.output = {kPayloadOffset<QueryResponse>, sizeof(Information)}});
  AppendStructure(exchange.output, information);
  return Status::kSuccess;
}

void UpdateCharge(OpenPipe& open) {
  const std::size_t charged_bytes = open.charge.GetAmount(sessions::Resource::kMemoryBytes);
  open.charge.Adjust(sessions::Resource::kMemoryBytes,
                     static_cast<std::ptrdiff_t>(open.pipe.GetBufferedByteCount() - charged_bytes));
}

Task<Result<proto::AdminResponse>> AdministerCluster(sessions::Session& session,
                                                     const proto::AdminRequest& request) {
  co_return (co_await session.Administer(request)).map_error([](const sessions::AdminError& error) {
    return error.status;
  });
}

Task<Result<bool>> HidesUnreadableEntries(sessions::AccessPolicy& policy,
                                          const sessions::User& user, std::string share) {
  const auto options = co_await policy.AuthorizeShare(user, std::move(share));
  co_return options.map(
      [](const files::TreeOptions& tree) { return tree.hides_unreadable_entries; });
}

Task<rpc::CallResult> ExecuteCall(const Exchange& exchange, const rpc::Pipe::Call& call) {
  sessions::Session& session = exchange.GetCoreSession();
  identity::PrincipalLookup& principals = session.GetPrincipalLookup();
  if (call.service == rpc::Service::kSrvsvc) {
    const ServerContext& context = exchange.connection.GetServer();
    rpc::ServerView server{
        co_await session.ListShares(), std::bind_front(AdministerCluster, std::ref(session)),
        principals, context.environment.scheduler.GetWallTime(),
        std::bind_front(HidesUnreadableEntries, std::ref(context.sessions.GetPolicy()),
                        session.GetUser())};
    co_return co_await rpc::CallServerService(call.operation, call.arguments, std::move(server));
  }
  if (call.service == rpc::Service::kWkssvc) {
    co_return rpc::CallWorkstationService(call.operation, call.arguments,
                                          principals.FindJoinedDomain());
  }
  if (call.service == rpc::Service::kDssetup) {
    co_return rpc::CallDirectorySetup(call.operation, call.arguments,
                                      principals.FindJoinedDomain());
  }
  co_return co_await rpc::CallLocalSecurityAuthority(call.operation, call.arguments,
                                                     session.GetUser(), principals);
}

Task<Status> WritePipe(Exchange& exchange, std::optional<std::string_view> bytes) {
  if (!bytes) co_return Status::kInvalidParameter;
  OpenPipe* open = FindPipe(exchange);
  if (open == nullptr) co_return Status::kFileClosed;
  if (!open->charge.CheckAvailable(sessions::Resource::kMemoryBytes, 0)) {
    co_return Status::kInsufficientResources;
  }
  const bool is_accepted = open->pipe.WriteBytes(*bytes);
  if (const auto call = open->pipe.TakeCall()) {
    const rpc::CallResult result = co_await ExecuteCall(exchange, *call);
    open = FindPipe(exchange);
    if (open == nullptr) co_return Status::kFileClosed;
    open->pipe.CompleteCall(result);
  }
  UpdateCharge(*open);
  WakeReader(*open);
  co_return is_accepted ? Status::kSuccess : kPipeDisconnected;
}

// Appends the response that `make_body` returns for the size of the data, and the data.
Status ReadPipe(Exchange& exchange, std::size_t max_size, const auto& make_body) {
  OpenPipe& open = *FindPipe(exchange);
  const auto message = open.pipe.ReadMessage(max_size);
  if (!message) return kPipeEmpty;
  UpdateCharge(open);
  AppendStructure(exchange.output, make_body(ToLe32(message->bytes.size())));
  exchange.output.append(message->bytes);
  return message->is_complete ? Status::kSuccess : kBufferOverflow;
}

}  // namespace

Task<Status> ExecutePipeCreate(Exchange& exchange, CreateRequest request) {
  ChainState& chain = exchange.chain;
  const auto name = DecodeUtf16(request.path.ReadFrom(exchange.message).value_or(""));
  const auto service = rpc::FindService(name.value_or(""));
  if (!service) {
    chain.handle_id = Fail(Status::kObjectNameNotFound);
  } else if (chain.session->pipes.size() >= kMaxPipeCount) {
    chain.handle_id = Fail(Status::kInsufficientResources);
  } else {
    chain.handle_id = exchange.GetCoreSession().GetHandles().AllocateId();
  }
  if (!chain.handle_id) co_return chain.handle_id.error();
  chain.session->pipes.try_emplace(*chain.handle_id, chain.tree_id, *service,
                                   exchange.connection.GetServer().sessions.GetBudget(),
                                   exchange.GetCoreSession().GetUser());
  AppendStructure(exchange.output,
                  CreateResponse{.action = ToInteger(files::CreateAction::kOpened),
                                 .summary = {.allocated_size = kPipeBufferSize,
                                             .attributes = kNormalAttributes},
                                 .file_id = chain.session->GetFileId(*chain.handle_id)});
  co_return Status::kSuccess;
}

Task<Status> ExecutePipeClose(Exchange& exchange, CloseRequest /*request*/) {
  WakeReader(*FindPipe(exchange));
  exchange.chain.session->pipes.erase(*exchange.chain.handle_id);
  AppendStructure(exchange.output, CloseResponse{});
  co_return Status::kSuccess;
}

Task<Status> ExecutePipeFlush(Exchange& exchange, FlushRequest /*request*/) {
  AppendStructure(exchange.output, EmptyBody{});
  co_return Status::kSuccess;
}

Task<Status> ExecutePipeRead(Exchange& exchange, ReadRequest request) {
  if (const Status status = co_await WaitForOutput(exchange); status != Status::kSuccess)
    co_return status;
  co_return ReadPipe(exchange, request.length, [](Le32 size) {
    return ReadResponse{.data = {kPayloadOffset<ReadResponse>, size}};
  });
}

Task<Status> ExecutePipeWrite(Exchange& exchange, WriteRequest request) {
  AppendStructure(exchange.output, WriteResponse{.byte_count = request.data.size});
  return WritePipe(exchange, request.data.ReadFrom(exchange.message));
}

// An instance is always available.
Status FindPipeName(std::string_view input) {
  const auto request = ReadStructure<WaitRequest>(input);
  const auto bytes =
      request ? ReadBytes(input, sizeof(WaitRequest), request->name_size) : std::nullopt;
  if (!bytes) return Status::kInvalidParameter;
  return rpc::FindService(DecodeUtf16(*bytes).value_or("")) ? Status::kSuccess
                                                            : Status::kObjectNameNotFound;
}

Status PeekPipe(Exchange& exchange, IoctlRequest request) {
  if (request.max_output_size < sizeof(PeekHeader)) return Status::kInvalidParameter;
  const std::vector<std::string> messages = PeekMessages(FindPipe(exchange)->pipe);
  const std::string_view message = messages.empty() ? std::string_view() : messages.front();
  const std::string_view data = message.substr(0, request.max_output_size - sizeof(PeekHeader));
  AppendStructure(exchange.output,
                  MakeControlResponse(request, ToLe32(sizeof(PeekHeader) + data.size())));
  AppendStructure(exchange.output, PeekHeader{.available_size = SumSizes(messages),
                                              .message_count = ToLe32(messages.size()),
                                              .message_size = ToLe32(message.size())});
  exchange.output.append(data);
  return data.size() < message.size() ? kBufferOverflow : Status::kSuccess;
}

Task<Status> ExecutePipeTransceive(Exchange& exchange, IoctlRequest request) {
  if (OpenPipe& open = *FindPipe(exchange); HasOutput(open) || !open.reader.expired())
    co_return kPipeBusy;
  const Status status = co_await WritePipe(exchange, request.input.ReadFrom(exchange.message));
  if (status != Status::kSuccess) co_return status;
  co_return ReadPipe(exchange, request.max_output_size,
                     std::bind_front(MakeControlResponse, request));
}

Task<Status> ExecutePipeQueryInfo(Exchange& exchange, QueryInfoRequest request) {
  if (request.info_type != InfoType::kFile) co_return Status::kNotSupported;
  if (request.info_class == kPipeClass)
    co_return AppendInformation(exchange, request, PipeInformation());
  if (request.info_class == kLocalPipeClass) {
    const Le32 size = SumSizes(PeekMessages(FindPipe(exchange)->pipe));
    co_return AppendInformation(exchange, request, LocalPipeInformation{.available_size = size});
  }
  if (FileClass{request.info_class} != FileClass::kStandard) co_return Status::kNotSupported;
  co_return AppendInformation(
      exchange, request, StandardInformation{.allocated_size = kPipeBufferSize, .link_count = 1});
}

// FilePipeInformation can select only message mode, which the pipe has.
Task<Status> ExecutePipeSetInfo(Exchange& exchange, SetInfoRequest request) {
  if (request.info_type != InfoType::kFile || request.info_class != kPipeClass ||
      ReadStructure<Le32>(exchange.message, request.input_offset) != kMessageMode) {
    co_return Status::kNotSupported;
  }
  AppendStructure(exchange.output, SetInfoResponse{});
  co_return Status::kSuccess;
}

}  // namespace godwit::frontend::smb
