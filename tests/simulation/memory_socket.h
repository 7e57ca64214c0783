#pragma once

// The two ends of a client's connection, without a network.

#include <string>
#include <utility>

#include "platform/network/client_socket.h"

namespace godwit::simulation {

// Leaves the storage of each sent frame to `allocate_frame`. It has no flow control.
class MemoryConnection final : public platform::Connection {
 public:
  using FrameAllocator = Function<char*(std::size_t payload_size)>;

  explicit MemoryConnection(FrameAllocator allocate_frame)
      : allocate_frame_(std::move(allocate_frame)) {}

  char* AllocateFrame(std::size_t payload_size) override { return allocate_frame_(payload_size); }
  std::size_t GetUnsentByteCount() const override { return 0; }
  std::size_t GetBufferedByteCount() const override { return 0; }
  bool HasInputBacklog() const override { return false; }
  void FinishOutput() override {}
  void SetResetAtExit(bool /*should_reset*/) override {}
  void PauseReading() override {}
  void ResumeReading() override {}
  void SetMaxFrameSize(std::size_t /*max_frame_size*/) override {}
  void Abort() override {}
  platform::DetachedSocket Detach() override { return {}; }
  const platform::Endpoint& GetLocalEndpoint() const override { return endpoint_; }
  const platform::Endpoint& GetRemoteEndpoint() const override { return endpoint_; }
  std::optional<NodeId> GetPeerNodeId() const override { return std::nullopt; }

 private:
  FrameAllocator allocate_frame_;
  platform::Endpoint endpoint_;
};

// The server's end. It runs each writer at once.
class MemorySocket final : public platform::ClientSocket {
 public:
  explicit MemorySocket(MemoryConnection::FrameAllocator allocate_frame)
      : connection_(std::move(allocate_frame)) {}

  void PostWriter(std::size_t /*byte_count*/, Writer writer) override { writer(connection_); }
  std::size_t GetUnsentByteCount() const override { return 0; }
  std::size_t GetBufferedByteCount() const override { return 0; }
  void PauseReading() override {}
  void ResumeReading() override {}
  void SetMaxFrameSize(std::size_t /*max_frame_size*/) override {}
  void Abort() override {}
  const platform::Endpoint& GetLocalEndpoint() const override {
    return connection_.GetLocalEndpoint();
  }
  const platform::Endpoint& GetRemoteEndpoint() const override {
    return connection_.GetRemoteEndpoint();
  }
  void Detach(Function<void(platform::DetachedSocket)> completion) override {
    completion(connection_.Detach());
  }

 private:
  void CloseAndDelete() override { delete this; }

  MemoryConnection connection_;
};

}  // namespace godwit::simulation
