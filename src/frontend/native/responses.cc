#include "frontend/native/responses.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace godwit::frontend::native {

std::string_view EncodeResponse(Exchange& exchange, Status status, std::string& buffer) {
  proto::Response& response = exchange.GetResponse();
  response.set_id(exchange.GetRequest().id());
  response.set_status(ToInteger(status));
  response.SerializeToString(&buffer);

  if (const std::string_view data = exchange.GetResponseData(); !data.empty()) {
    using google::protobuf::internal::WireFormatLite;
    std::array<std::uint8_t, 16> field_header;
    std::uint8_t* end = WireFormatLite::WriteTagToArray(proto::Response::kDataFieldNumber,
                                                        WireFormatLite::WIRETYPE_LENGTH_DELIMITED,
                                                        field_header.data());
    end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(data.size(), end);
    buffer.append(field_header.data(), end);
  }
  return buffer;
}

void SendInterimResponse(const sessions::Session& session, sessions::RequestId request_id) {
  if (sessions::ClientLink* const link = session.GetAttachment().link) {
    proto::Response response;
    response.set_id(ToInteger(request_id));
    response.set_status(ToInteger(Status::kPending));
    link->SendResponse(response.SerializeAsString(), {});
  }
}

}  // namespace godwit::frontend::native
