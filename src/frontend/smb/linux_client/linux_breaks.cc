#include "frontend/smb/linux_client/linux_breaks.h"

#include "files/handles/handle.h"
#include "records/leases/lease_table.h"

namespace godwit::frontend::smb {

void NoteReconnection(const Exchange& exchange, const sessions::OpenedFile& file) {
  const files::Handle* handle = exchange.GetCoreSession().GetHandles().Find(file.handle_id);
  if (handle == nullptr || !file.lease || file.lease->caching == records::Caching::kNone) return;
  GetDataClaim(*handle).lease->reconnection_time =
      exchange.connection.GetServer().environment.scheduler.GetTime();
}

Task<bool> RepeatUnreliableBreak(const Exchange& exchange, records::LeaseKey key,
                                 records::Caching retained) {
  records::LeaseTable& leases = exchange.GetCoreSession().GetClientCaches().GetLeases();
  const auto find_breaking_lease = [&] {
    const records::HandleClaim* claim = leases.FindHandle(key);
    return claim != nullptr && claim->lease->lease.CanRepeatBreak() ? claim->lease : nullptr;
  };
  records::LeaseEntry* entry = find_breaking_lease();
  if (entry == nullptr || (!entry->reconnection_time && entry->lease.IsAllowedByBreak(retained)))
    co_return false;
  const Environment& environment = exchange.connection.GetServer().environment;
  if (entry->reconnection_time)
    co_await SleepFor(environment.scheduler, records::kLeaseApplicationDelay);
  entry = find_breaking_lease();
  if (entry == nullptr) co_return false;
  entry->reconnection_time.reset();
  environment.counters.Increment("smb.repeated_breaks");
  leases.ChangeLease(*entry, &records::FileLease::RepeatBreak);
  co_return true;
}

}  // namespace godwit::frontend::smb
