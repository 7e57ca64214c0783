#pragma once

#include <optional>

#include "apps/godwit/command.h"
#include "godwit/proto/admin.pb.h"

namespace godwit::cli {

// Has `node_id`, or else every member, run `action`. Fails unless all of them succeed.
Task<Result<proto::NodeActionResponse, Error>> RunNodeAction(
    Context& context, proto::NodeActionRequest::Action action,
    std::optional<std::uint32_t> node_id = std::nullopt);

Task<Result<proto::ClusterStatusResponse, Error>> FetchClusterStatus(Context& context);

// Tells the user, and sets the exit code, if a node has ended sessions during a command.
class DisconnectionReporter {
 public:
  // `node` is its status before the command.
  DisconnectionReporter(Context& context, proto::ClusterStatusResponse::Node node)
      : context_(context), node_(std::move(node)) {}
  DisconnectionReporter(const DisconnectionReporter&) = delete;
  DisconnectionReporter& operator=(const DisconnectionReporter&) = delete;
  ~DisconnectionReporter();

  void HandleStatus(const proto::ClusterStatusResponse& status);

 private:
  Context& context_;
  const proto::ClusterStatusResponse::Node node_;
  std::uint64_t latest_count_ = node_.disconnection_count();
};

}  // namespace godwit::cli
