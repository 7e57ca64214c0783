#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include <google/protobuf/arena.h>

#include "godwit/proto/client.pb.h"

namespace godwit::frontend::native {

// One request and its response. Those of the frequent operations fit in the object itself.
class Exchange {
 public:
  Exchange() : arena_(initial_block_.data(), initial_block_.size()) {}

  proto::Request& GetRequest() { return *request_; }
  proto::Response& GetResponse() { return *response_; }

  // Returns uninitialized memory that lives as long as the exchange.
  char* AllocateBuffer(std::size_t size) {
    return google::protobuf::Arena::CreateArray<char>(&arena_, size);
  }

  // Returns the memory of the decoded request, which can be 20 times its encoded size.
  std::size_t GetArenaSize() const { return arena_.SpaceAllocated(); }

  // Response.data, which is kept outside the message to save two copies.
  std::string_view GetResponseData() const { return response_data_; }
  void SetResponseData(std::string_view data) { response_data_ = data; }

 private:
  alignas(std::max_align_t) std::array<char, 768> initial_block_;
  google::protobuf::Arena arena_;
  proto::Request* request_ = google::protobuf::Arena::CreateMessage<proto::Request>(&arena_);
  proto::Response* response_ = google::protobuf::Arena::CreateMessage<proto::Response>(&arena_);
  std::string_view response_data_;
};

}  // namespace godwit::frontend::native
