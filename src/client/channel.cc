#include "client/channel.h"

#include <google/protobuf/io/coded_stream.h>

#include "client/probe_listener.h"

namespace godwit::client {
namespace {

using google::protobuf::io::CodedOutputStream;

constexpr std::uint8_t kLengthDelimitedWireType = 2;
constexpr std::uint8_t kDataTag = proto::Request::kDataFieldNumber << 3 | kLengthDelimitedWireType;

}  // namespace

Channel::Channel(platform::EventLoop& loop, const platform::TlsContext& tls,
                 const platform::Endpoint& address, Receiver& receiver)
    : loop_(loop),
      address_(address),
      receiver_(&receiver),
      connection_(platform::Connection::Connect(loop, address, {.tls = &tls}, *this)) {}

std::uint16_t Channel::OpenProbePort() {
  const platform::Endpoint& source = connection_->GetLocalEndpoint();
  if (source.GetPort() == 0) return 0;  // The connection has already failed.
  probe_listener_ = AcquireProbeListener(loop_, source.GetAddress());
  return probe_listener_ ? probe_listener_->GetLocalEndpoint().GetPort() : 0;
}

void Channel::SendRequest(const proto::Request& request, std::string_view data) {
  const std::size_t data_field_size =
      data.empty() ? 0 : 1 + CodedOutputStream::VarintSize64(data.size()) + data.size();
  auto* output = reinterpret_cast<std::uint8_t*>(
      connection_->AllocateFrame(request.ByteSizeLong() + data_field_size));
  if (!data.empty()) {
    *output++ = kDataTag;
    output = CodedOutputStream::WriteVarint64ToArray(data.size(), output);
    output = CodedOutputStream::WriteRawToArray(data.data(), static_cast<int>(data.size()), output);
  }
  request.SerializeWithCachedSizesToArray(output);
}

void Channel::HandleFrame(std::string_view payload) {
  proto::Response response;
  if (response.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return receiver_->HandleResponse(response);
  }
  Abort();
  HandleClosed({platform::CloseReason::Kind::kProtocolError, "a frame is not a Response"});
}

void Channel::HandleClosed(const platform::CloseReason& reason) { receiver_->HandleClosed(reason); }

}  // namespace godwit::client
