// TREE_CONNECT and TREE_DISCONNECT.

#include "file_store/names.h"
#include "frontend/smb/commands/commands.h"

namespace godwit::frontend::smb {
namespace {

// TREE_CONNECT can have no interim response. If a share's storage blocked it until the client's
// timeout, the client would reset the connection, and lose its locks in the other shares.
constexpr Duration kTreeConnectTimeout = 20s;

constexpr std::uint32_t kAccessBasedEnumerationFlag = 0x800;
constexpr std::uint32_t kDfsRootFlags = 0x3;
constexpr std::uint32_t kDfsShareCapability = 0x8;
constexpr std::uint32_t kClusterCapability = 0x40;  // Its client registers with a witness.

struct TreeConnectAttempt {
  explicit TreeConnectAttempt(Scheduler& scheduler) : completion(scheduler) {}

  std::optional<Status> status;  // The result, or kRetry after the timeout or an interruption.
  WaitQueue completion;
};

Task<> RunTreeConnect(std::shared_ptr<TreeConnectAttempt> attempt, sessions::SessionPointer session,
                      sessions::TreeId tree_id, std::string share) {
  const Status status = co_await session->GetTrees().Connect(tree_id, std::move(share));
  if (attempt->status) {
    std::ignore = co_await session->DisconnectTree(tree_id);
  } else {
    attempt->status = status;
    attempt->completion.NotifyAll();
  }
}

Task<Status> ConnectTreeWithTimeout(Exchange& exchange, sessions::TreeId tree_id,
                                    std::string share) {
  ServerContext& server = exchange.connection.GetServer();
  const auto attempt = std::make_shared<TreeConnectAttempt>(server.environment.scheduler);
  Timer timer(server.environment.scheduler);
  timer.Start(kTreeConnectTimeout, [&attempt] { attempt->completion.NotifyAll(); });
  server.requests.Spawn(
      RunTreeConnect(attempt, exchange.chain.session->core, tree_id, std::move(share)));
  // A move repeats the request.
  const ClientConnection::CancelScope cancel_scope(exchange.connection, exchange.header.message_id,
                                                   [&attempt] { attempt->completion.NotifyAll(); });
  if (!attempt->status) co_await attempt->completion.Wait();
  if (!attempt->status) attempt->status = Status::kRetry;
  co_return *attempt->status;
}

}  // namespace

Task<Status> ExecuteTreeConnect(Exchange& exchange, TreeConnectRequest request) {
  const auto encoded_path = request.path.ReadFrom(exchange.message);
  const auto path = encoded_path ? DecodeUtf16(*encoded_path) : std::nullopt;
  if (!path) co_return Status::kInvalidParameter;
  const std::string share = path->substr(path->rfind('\\') + 1);

  SmbSession& session = *exchange.chain.session;
  if (session.trees.size() >= exchange.connection.GetServer().sessions.GetLimits().max_tree_count) {
    co_return Status::kInsufficientResources;
  }
  const sessions::TreeId tree_id = session.AllocateTreeId();
  const bool is_ipc = files::FoldName(share) == "IPC$";
  const Negotiation& negotiation = exchange.connection.GetNegotiation();
  if (!is_ipc) {
    const Status status = co_await ConnectTreeWithTimeout(exchange, tree_id, share);
    if (status != Status::kSuccess) co_return status;
    exchange.connection.MarkAuthenticated(session.core->GetUser());
  }
  // The client's programs can take locks from its leases before it has reconnected the handles.
  const bool reconnects_at_once = !is_ipc && negotiation.OffersContinuousAvailability();
  if (reconnects_at_once)
    co_await session.core->GetDurableOpener().AnnounceReconnections(negotiation.GetClientGuid());
  session.reconnection_state->has_predecessor |= session.has_predecessor;
  if (session.has_predecessor) {
    session.reconnection_state->replay_deadline =
        exchange.connection.GetServer().environment.serving_clock.GetTime() +
        ReconnectionState::kReplayPeriod;
  }
  session.trees.emplace(tree_id, is_ipc ? TreeKind::kIpc : TreeKind::kShare);
  exchange.chain.tree_id = tree_id;
  using enum files::AccessMask;
  const bool is_writable = session.core->GetTrees().IsWritable(tree_id);
  // Linux forgets the session's flag while it logs on again, but not that of the share.
  const bool repeats_encryption = session.requires_encryption && exchange.IsFromLinux();
  const bool is_dfs_root = session.core->GetTrees().IsDfsRoot(tree_id);
  const bool is_continuous =
      reconnects_at_once || (negotiation.GetDialect() >= Dialect::kSmb300 &&
                             session.core->GetTrees().IsContinuouslyAvailable(tree_id));
  const bool has_witness = exchange.connection.GetServer().options.witness_port && is_continuous &&
                           session.core->GetTrees().IsContinuouslyAvailable(tree_id);
  const TreeConnectResponse response{
      .share_type = is_ipc ? TreeConnectResponse::kPipe : TreeConnectResponse::kDisk,
      .flags =
          (is_dfs_root ? kDfsRootFlags : 0) |
          (repeats_encryption ? TreeConnectResponse::kEncryptData : 0) |
          (session.core->GetTrees().HidesUnreadableEntries(tree_id) ? kAccessBasedEnumerationFlag
                                                                    : 0),
      .capabilities = (is_dfs_root ? kDfsShareCapability : 0) |
                      (has_witness ? kClusterCapability : 0) |
                      (is_continuous ? TreeConnectResponse::kContinuousAvailability : 0),
      .maximal_access = ToInteger(is_writable ? kFileAll : kFileRead | kFileExecute)};
  AppendStructure(exchange.output, response);
  co_return Status::kSuccess;
}

Task<Status> ExecuteTreeDisconnect(Exchange& exchange, EmptyBody /*request*/) {
  SmbSession& session = *exchange.chain.session;
  const sessions::TreeId tree_id = exchange.chain.tree_id;
  const TreeKind kind = session.trees.at(tree_id);
  session.trees.erase(tree_id);
  AppendStructure(exchange.output, EmptyBody{});
  if (kind == TreeKind::kShare) co_return co_await session.core->DisconnectTree(tree_id);
  std::erase_if(session.pipes, [&](const auto& entry) { return entry.second.tree_id == tree_id; });
  co_return Status::kSuccess;
}

}  // namespace godwit::frontend::smb
