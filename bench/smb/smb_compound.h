#pragma once

#include <string>
#include <string_view>

#include <boost/container/small_vector.hpp>

#include "base/status.h"
#include "frontend/smb/wire/messages.h"

namespace godwit::bench {

namespace smb = frontend::smb;

// In a related request, the file that the compound has opened.
inline const smb::FileId kRelatedFileId{UINT64_MAX, UINT64_MAX};

// The requests of one frame. Each one after the first is related to its predecessor.
class SmbCompound {
 public:
  SmbCompound() = default;
  SmbCompound(smb::Command command, const smb::WireStructure auto& body,
              std::string_view payload = {}, std::size_t response_size = 0) {
    AddRequest(command, body, payload, response_size);
  }

  // `response_size` is the most data that a read or a query asks for.
  void AddRequest(smb::Command command, const smb::WireStructure auto& body,
                  std::string_view payload = {}, std::size_t response_size = 0) {
    AddMessage(command, smb::GetBytes(body), payload, response_size);
  }

  std::size_t GetRequestCount() const { return request_count_; }
  std::size_t GetCreditCharge() const { return credit_charge_; }

  // Calls `complete_header` with each header, to add the IDs that only a channel knows.
  void CompleteHeaders(auto complete_header) {
    for (std::size_t offset = 0, index = 0; index < request_count_; ++index) {
      auto header = smb::ReadStructure<smb::Header>(bytes_, offset).value();
      complete_header(header);
      smb::StoreStructure(bytes_, offset, header);
      offset += header.next_command;
    }
  }

  std::string_view GetFrame() const { return bytes_; }

 private:
  void AddMessage(smb::Command command, std::string_view body, std::string_view payload,
                  std::size_t response_size);

  std::string bytes_;
  std::size_t last_offset_ = 0;
  std::size_t request_count_ = 0;
  std::size_t credit_charge_ = 0;
};

// The final response to one request.
struct SmbResponse {
  // Requires: `message` is not empty.
  smb::Header GetHeader() const { return smb::ReadStructure<smb::Header>(message).value(); }
  // Requires: `status` is one with a body.
  template <smb::WireStructure Body>
  Body GetBody() const {
    return smb::ReadStructure<Body>(message, sizeof(smb::Header)).value();
  }

  Status status = Status::kSessionLost;
  std::string message;  // Including its header. Empty if the connection was closed first.
};

// In the order of the compound's requests.
using SmbResponses = boost::container::small_vector<SmbResponse, 3>;

}  // namespace godwit::bench
