// OPLOCK_BREAK, with which a client acknowledges the break of an oplock or a lease.

#include "frontend/smb/commands/commands.h"
#include "frontend/smb/linux_client/linux_opens.h"

namespace godwit::frontend::smb {
namespace {

// Returns false if the session has ended meanwhile, which can have cancelled those writes.
Task<bool> WaitForCachedWrites(const Exchange& exchange, auto owner, records::Caching retained) {
  co_await exchange.connection.GetServer().cached_writes.WaitForEarlierWrites(owner);
  co_await exchange.GetCoreSession().GetClientCaches().PrepareAcknowledgement(owner, retained);
  co_return !exchange.GetCoreSession().HasEnded();
}

}  // namespace

using records::Caching;

Task<Status> ExecuteOplockAcknowledgement(Exchange& exchange, OplockBreak request) {
  const std::optional<Caching> retained = ToCaching(request.level);
  if (!retained || HasAny(*retained, Caching::kWrite)) co_return Status::kInvalidParameter;
  if (!co_await WaitForCachedWrites(exchange, *exchange.chain.handle_id, *retained))
    co_return Status::kSessionLost;
  const auto caching = exchange.GetCoreSession().GetClientCaches().AcknowledgeBreak(
      *exchange.chain.handle_id, *retained);
  if (!caching) co_return kInvalidOplockProtocol;
  AppendStructure(exchange.output,
                  OplockBreak{.level = ToOplockLevel(*caching), .file_id = request.file_id});
  co_return Status::kSuccess;
}

Task<Status> ExecuteLeaseAcknowledgement(Exchange& exchange, LeaseAcknowledgement request) {
  if (request.state > ToInteger(Caching::kAll)) co_return Status::kRequestNotAccepted;
  const records::LeaseKey key{exchange.connection.GetNegotiation().GetClientGuid(), request.key};
  const auto retained = static_cast<Caching>(request.state.value());
  if (!co_await WaitForCachedWrites(exchange, key, retained)) co_return Status::kSessionLost;
  sessions::Session& session = exchange.GetCoreSession();
  auto caching = exchange.IsFromLinux()
                     ? co_await session.GetClientCaches().AcknowledgeFlush(key, retained)
                     : session.GetClientCaches().AcknowledgeBreak(key, retained);
  if (AcknowledgePendingBreak(exchange, key) && !caching) caching = retained;
  if (!caching) co_return caching.error();
  AppendStructure(exchange.output,
                  LeaseAcknowledgement{.key = request.key, .state = ToInteger(*caching)});
  co_return Status::kSuccess;
}

}  // namespace godwit::frontend::smb
