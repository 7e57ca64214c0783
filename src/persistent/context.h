#pragma once

#include <string>
#include <utility>

#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "effects/transport.h"
#include "godwit/proto/persistent.pb.h"
#include "membership/node_lease.h"
#include "persistent/options.h"
#include "persistent/replica.h"

namespace godwit::persistent {

using Message = proto::PersistentMessage;

// The delay before a failed access to the cluster log is repeated.
inline constexpr Duration kLogRetryInterval = 200ms;

struct Dependencies {
  Environment environment;
  Storage& storage;
  Storage& unleased_storage;  // Unlike `storage`, it writes before the node has a lease.
  membership::NodeLease& lease;
  Replica& replica;
  std::string cluster_directory;
  PeerSender<Message> send;
  // Must end the process: the log is damaged or was rolled back.
  Function<void(std::string reason)> refuse_to_serve;
  // Called by the recovery master, also for itself.
  Function<void(Generation, NodeId)> evict_member;
};

// What the parts of a DatabaseService share.
struct Context : Dependencies {
  void SendMessage(NodeId recipient, Message message) {
    message.set_generation(ToInteger(view.generation));
    send(recipient, std::move(message));
  }

  // Never returns.
  Task<> RefuseToServe(std::string reason) {
    refuse_to_serve(std::move(reason));
    co_await std::suspend_always();
  }

  // For a value that is too large to free on the event loop.
  template <typename Value>
  Task<> FreeInJob(Value value) {
    co_await storage.Run(
        [&](FileSystem& /*file_system*/) { const Value freed = std::move(value); });
  }

  Options options;
  cluster_log::View view;  // The latest.
};

}  // namespace godwit::persistent
