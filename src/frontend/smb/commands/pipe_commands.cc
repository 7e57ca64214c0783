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

OpenPipe* FindPipe(const Exchange& exchange) {
  auto& pipes = exchange.chain.session->pipes;
  const auto entry = pipes.find(*exchange.chain.handle_id);
  return entry == pipes.end() ? nullptr : &entry->second;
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
  exchange.chain.session->pipes.erase(*exchange.chain.handle_id);
  AppendStructure(exchange.output, CloseResponse{});
  co_return Status::kSuccess;
}

Task<Status> ExecutePipeRead(Exchange& exchange, ReadRequest request) {
  co_return ReadPipe(exchange, request.length, [](Le32 size) {
    return ReadResponse{.data = {kPayloadOffset<ReadResponse>, size}};
  });
}

Task<Status> ExecutePipeWrite(Exchange& exchange, WriteRequest request) {
  AppendStructure(exchange.output, WriteResponse{.byte_count = request.data.size});
  return WritePipe(exchange, request.data.ReadFrom(exchange.message));
}

Task<Status> ExecutePipeTransceive(Exchange& exchange, IoctlRequest request) {
  const Status status = co_await WritePipe(exchange, request.input.ReadFrom(exchange.message));
  if (status != Status::kSuccess) co_return status;
  co_return ReadPipe(exchange, request.max_output_size, [&request](Le32 size) {
    constexpr std::uint32_t kOffset = kPayloadOffset<IoctlResponse>;
    return IoctlResponse{.control_code = request.control_code,
                         .target = request.target,
                         .input = {kOffset, 0},
                         .output = {kOffset, size}};
  });
}

// Windows asks for this class after it has opened a pipe.
Task<Status> ExecutePipeQueryInfo(Exchange& exchange, QueryInfoRequest request) {
  if (request.info_type != InfoType::kFile ||
      FileClass{request.info_class} != FileClass::kStandard) {
    co_return Status::kNotSupported;
  }
  if (request.max_output_size < sizeof(StandardInformation)) co_return kInfoLengthMismatch;
  AppendStructure(exchange.output, QueryResponse{.output = {kPayloadOffset<QueryResponse>,
                                                            sizeof(StandardInformation)}});
  AppendStructure(exchange.output,
                  StandardInformation{.allocated_size = kPipeBufferSize, .link_count = 1});
  co_return Status::kSuccess;
}

// FilePipeInformation can select only message mode, which the pipe has.
Task<Status> ExecutePipeSetInfo(Exchange& exchange, SetInfoRequest request) {
  constexpr std::uint8_t kPipeClass = 23;
  constexpr std::uint32_t kMessageMode = 1;
  if (request.info_type != InfoType::kFile || request.info_class != kPipeClass ||
      ReadStructure<Le32>(exchange.message, request.input_offset) != kMessageMode) {
    co_return Status::kNotSupported;
  }
  AppendStructure(exchange.output, SetInfoResponse{});
  co_return Status::kSuccess;
}

}  // namespace godwit::frontend::smb
