// OPLOCK_BREAK, with which a client acknowledges the break of an oplock or a lease.

#include "frontend/smb/commands/commands.h"
#include "frontend/smb/linux_client/linux_breaks.h"
#include "frontend/smb/linux_client/linux_opens.h"

namespace godwit::frontend::smb {
namespace {

// Returns false if the session has ended meanwhile, which can have cancelled its cached writes.
Task<bool> PrepareAcknowledgement(const Exchange& exchange, auto owner, records::Caching retained) {
  co_await exchange.GetCoreSession().GetClientCaches().PrepareAcknowledgement(owner, retained);
  co_return !exchange.GetCoreSession().HasEnded();
}

Task<Result<records::Caching>> AcknowledgeLease(const Exchange& exchange, records::LeaseKey key,
                                                records::Caching retained) {
  co_await exchange.connection.GetServer().cached_writes.WaitForEarlierWrites(key);
  if (exchange.IsFromLinux() && co_await RepeatUnreliableBreak(exchange, key, retained))
    co_return retained;
  if (!co_await PrepareAcknowledgement(exchange, key, retained))
    co_return Fail(Status::kSessionLost);
  sessions::ClientCaches& caches = exchange.GetCoreSession().GetClientCaches();
  if (exchange.IsFromLinux()) co_return co_await caches.AcknowledgeFlush(key, retained);
  co_return caches.AcknowledgeBreak(key, retained);
}

}  // namespace

using records::Caching;

Task<Status> ExecuteOplockAcknowledgement(Exchange& exchange, OplockBreak request) {
  const std::optional<Caching> retained = ToCaching(request.level);
  if (!retained || HasAny(*retained, Caching::kWrite)) co_return Status::kInvalidParameter;
  co_await exchange.connection.GetServer().cached_writes.WaitForEarlierWrites(
      *exchange.chain.handle_id);
  if (!co_await PrepareAcknowledgement(exchange, *exchange.chain.handle_id, *retained))
    co_return Status::kSessionLost;
  const auto caching = exchange.GetCoreSession().GetClientCaches().AcknowledgeBreak(
      *exchange.chain.handle_id, *retained);
  if (!caching) co_return kInvalidOplockProtocol;
  AppendStructure(exchange.output,
                  OplockBreak{.level = ToOplockLevel(*caching), .file_id = request.file_id});
  co_return Status::kSuccess;
}

Task<Status> ExecuteLeaseAcknowledgement(Exchange& exchange, LeaseAcknowledgement request) {
  if (request.state > UINT8_MAX) co_return Status::kRequestNotAccepted;
  const records::LeaseKey key{exchange.connection.GetNegotiation().GetClientGuid(), request.key};
  const auto retained = static_cast<Caching>(request.state.value());
  Result<Caching> caching = Fail(Status::kRequestNotAccepted);
  if (HasAll(Caching::kAll, retained)) caching = co_await AcknowledgeLease(exchange, key, retained);
  if (caching == Fail(Status::kSessionLost)) co_return caching.error();
  if (exchange.IsFromLinux() && AcknowledgePendingBreak(exchange, key, retained) && !caching)
    caching = retained;
  if (!caching) co_return caching.error();
  AppendStructure(exchange.output,
                  LeaseAcknowledgement{.key = request.key, .state = ToInteger(*caching)});
  co_return Status::kSuccess;
}

}  // namespace godwit::frontend::smb
