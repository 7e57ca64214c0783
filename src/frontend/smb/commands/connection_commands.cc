// NEGOTIATE, ECHO and IOCTL.

#include "frontend/smb/commands/commands.h"
#include "frontend/smb/commands/dfs_controls.h"
#include "frontend/smb/commands/file_controls.h"
#include "frontend/smb/wire/network_interfaces.h"

namespace godwit::frontend::smb {
namespace {

enum class ControlCode : std::uint32_t {
  kGetDfsReferrals = 0x00060194,
  kGetDfsReferralsEx = 0x000601B0,
  kWaitForPipe = 0x00110018,
  kPeekPipe = 0x0011400C,
  kTransceivePipe = 0x0011C017,
  kQueryNetworkInterfaces = 0x001401FC,
  kValidateNegotiateInfo = 0x00140204,
};

void AppendResponse(Exchange& exchange, const IoctlRequest& request, std::string_view output) {
  constexpr std::uint32_t kOffset = kPayloadOffset<IoctlResponse>;
  AppendStructure(exchange.output, IoctlResponse{.control_code = request.control_code,
                                                 .target = request.target,
                                                 .input = {kOffset, 0},
                                                 .output = {kOffset, ToLe32(output.size())}});
  exchange.output.append(output);
}

Task<Status> ControlFile(Exchange& exchange, const IoctlRequest& request, std::string_view input) {
  if (!exchange.IsPayloadSizeValid(std::max<std::size_t>(input.size(), request.max_output_size))) {
    co_return Status::kInvalidParameter;
  }
  FileControl control{exchange, input, request.max_output_size};
  const Status status = co_await ExecuteFileControl(request.control_code, control);
  if (status == Status::kSuccess || !control.output.empty()) {
    AppendResponse(exchange, request, control.output);
  }
  co_return status;
}

Task<Status> ReferClient(Exchange& exchange, const IoctlRequest& request, std::string_view input) {
  const bool is_extended =
      ControlCode{request.control_code.value()} == ControlCode::kGetDfsReferralsEx;
  const auto output = co_await GetDfsReferrals(exchange, input, is_extended);
  if (!output) co_return output.error();
  AppendResponse(exchange, request, output->substr(0, request.max_output_size));
  co_return output->size() > request.max_output_size ? kBufferOverflow : Status::kSuccess;
}

Status ValidateNegotiation(Exchange& exchange, const IoctlRequest& request,
                           std::string_view input) {
  const auto output = exchange.connection.GetNegotiation().ValidateRequest(input);
  if (!output || output->size() > request.max_output_size) {
    exchange.connection.ResetAfterProtocolError("FSCTL_VALIDATE_NEGOTIATE_INFO does not match");
    return Status::kAccessDenied;
  }
  AppendResponse(exchange, request, *output);
  return Status::kSuccess;
}

// It has only the address of this connection, so that all channels of a session move together.
Status QueryNetworkInterfaces(Exchange& exchange, const IoctlRequest& request) {
  if (!exchange.connection.GetNegotiation().HasMultichannel()) return kFsDriverRequired;
  const std::string output = EncodeNetworkInterface(
      platform::Endpoint::Parse(exchange.connection.GetAttachment().server_address).value());
  if (output.size() > request.max_output_size) return kBufferTooSmall;
  AppendResponse(exchange, request, output);
  return Status::kSuccess;
}

}  // namespace

Task<Status> ExecuteNegotiate(Exchange& exchange, NegotiateRequest request) {
  Negotiation& negotiation = exchange.connection.GetNegotiation();
  const WallTime now = exchange.connection.GetServer().environment.scheduler.GetWallTime();
  const auto body = negotiation.AcceptRequest(request, exchange.message, now);
  if (!body) co_return body.error();
  exchange.output.append(*body);
  exchange.preauth_hash = &negotiation.GetPreauthHash();
  exchange.preauth_hash->AddMessage(exchange.message);
  co_return Status::kSuccess;
}

Task<Status> ExecuteEcho(Exchange& exchange, EmptyBody /*request*/) {
  AppendStructure(exchange.output, EmptyBody{});
  co_return Status::kSuccess;
}

Task<Status> ExecuteIoctl(Exchange& exchange, IoctlRequest request) {
  if (request.flags != IoctlRequest::kFileSystemControl) co_return Status::kNotSupported;
  const auto input = request.input.ReadFrom(exchange.message);
  if (!input) co_return Status::kInvalidParameter;
  switch (ControlCode{request.control_code.value()}) {
    case ControlCode::kValidateNegotiateInfo:
      co_return ValidateNegotiation(exchange, request, *input);
    case ControlCode::kGetDfsReferrals:
    case ControlCode::kGetDfsReferralsEx:
      co_return co_await ReferClient(exchange, request, *input);
    case ControlCode::kQueryNetworkInterfaces:
      co_return QueryNetworkInterfaces(exchange, request);
    case ControlCode::kWaitForPipe:
      AppendResponse(exchange, request, "");
      co_return FindPipeName(*input);
    case ControlCode::kPeekPipe:
    case ControlCode::kTransceivePipe:
      break;
  }
  const Status status = exchange.SelectHandle(request.target);
  if (status != Status::kSuccess) co_return status;
  if (!exchange.chain.session->pipes.contains(*exchange.chain.handle_id)) {
    co_return co_await ControlFile(exchange, request, *input);
  }
  if (ControlCode{request.control_code.value()} == ControlCode::kPeekPipe)
    co_return PeekPipe(exchange, request);
  if (ControlCode{request.control_code.value()} != ControlCode::kTransceivePipe) {
    co_return Status::kInvalidDeviceRequest;
  }
  co_return co_await ExecutePipeTransceive(exchange, request);
}

}  // namespace godwit::frontend::smb
