#include "frontend/native/request_decoder.h"

#include <fmt/format.h>
#include <google/protobuf/stubs/logging.h>

#include "frontend/native/field_limit.h"

namespace godwit::frontend::native {
namespace {

Status ParseRequest(std::string_view payload, Exchange& exchange) {
  const google::protobuf::LogSilencer silencer;  // Otherwise any client could fill the log.
  proto::Request& request = exchange.GetRequest();
  const std::optional<ExcessField> excess = FindExcessField(payload);
  if (excess) payload = payload.substr(0, excess->offset);
  if (request.ParseFromArray(payload.data(), static_cast<int>(payload.size())) && !excess) {
    return Status::kSuccess;
  }
  request.clear_body();
  exchange.GetResponse().set_error_message(
      excess ? fmt::format("the request has too many elements; expected at most {} fields",
                           kMaxFieldCount)
             : "the request is malformed, or a string is not UTF-8");
  const bool has_too_many_ranges = excess && (excess->number == proto::Request::kLockFieldNumber ||
                                              excess->number == proto::Request::kUnlockFieldNumber);
  return has_too_many_ranges ? Status::kInsufficientResources : Status::kInvalidParameter;
}

}  // namespace

std::unique_ptr<DecodedRequest> DecodeRequest(std::string_view payload) {
  auto decoded = std::make_unique_for_overwrite<DecodedRequest>();
  decoded->payload_size = payload.size();
  decoded->status = ParseRequest(payload, decoded->exchange);
  return decoded;
}

}  // namespace godwit::frontend::native
