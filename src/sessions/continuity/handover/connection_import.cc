#include "sessions/continuity/handover/connection_import.h"

#include "sessions/continuity/durable_service.h"

namespace godwit::handover {
namespace {

constexpr Duration kImportPollInterval = 1ms;
// Enough for a new recovery master to assign the address. Clients give up after 35 s or more.
constexpr Duration kAddressTimeout = 15s;

}  // namespace

ConnectionImport::ConnectionImport(sessions::SessionManager& manager, records::LeaseTable& leases,
                                   addresses::Holder& holder, const Message::Commit& commit)
    : manager_(manager),
      lease_transfer_(manager, leases),
      holder_(holder),
      address_(commit.address()),
      leases_(commit.leases()) {
  lease_transfer_.Import(leases_);
}

Task<bool> ConnectionImport::AddRoute() {
  auto route = co_await holder_.AddRoute(address_);
  if (!route) {
    manager_.GetEnvironment().logger.warn("refusing the SMB connections of public address {}: {}",
                                          address_, route.error());
    co_return false;
  }
  route_ = *std::move(route);
  co_return true;
}

Task<> ConnectionImport::AdoptLeases() {
  contended_lease_indexes_ = co_await lease_transfer_.Adopt(leases_);
}

void ConnectionImport::DescribeAdoption(Message::Adopted& adopted) const {
  adopted.mutable_contended_lease_indexes()->Assign(contended_lease_indexes_.begin(),
                                                    contended_lease_indexes_.end());
}

void ConnectionImport::RestoreConnections(const proto::handover::Leases& final_leases) {
  leases_ = final_leases;
  arrival_ = manager_.GetMovableConnections()->Import(address_, std::move(states_));
  // On the source's host, these listeners would reset a connection that is not restored yet.
  holder_.ExpectAddress(address_);
  manager_.GetEnvironment().counters.Increment("handover.connections_restored");
}

Task<> ConnectionImport::WithdrawBrokenLeases() {
  sessions::DurableTable& table = manager_.GetDurableService().GetTable();
  std::vector<sessions::DurableHandlePointer> handles;
  for (const auto& entry : leases_.entries()) {
    const auto caching = static_cast<records::Caching>(entry.state().lease().caching());
    if (HasAny(caching, records::Caching::kWrite) && !entry.state().has_remaining_break_time())
      continue;
    for (const auto& member : entry.handles()) {
      const sessions::DurableHandlePointer handle =
          table.Find(sessions::HandleId{member.handle_id()});
      if (handle && records::LeaseTable::IsBackedUp(*handle->claim)) handles.push_back(handle);
    }
  }
  return table.GetBackups().WithdrawAndSuspend(std::move(handles));
}

Task<> ConnectionImport::StartSessions(SessionList sessions) {
  const Environment& environment = manager_.GetEnvironment();
  // A new connection can precede the arrival, and name one of these sessions.
  manager_.GetMovableConnections()->Freeze(address_);
  const bool has_address = co_await WaitForAddress();
  if (has_address) {
    arrival_->Attach();
    environment.counters.Increment("handover.address_arrivals");
  } else {
    environment.logger.warn("dropping the connections of public address {}, which has not followed",
                            address_);
  }
  arrival_.reset();
  holder_.StopExpectingAddress(address_);
  lease_transfer_.CompleteImport(leases_);
  sessions::SessionTransfer transfer(manager_);
  for (const sessions::SessionPointer& session : sessions) transfer.StartSession(*session);
  // A backup must not precede the lock requests that continue.
  manager_.GetMovableConnections()->Resume(address_);
  for (const sessions::SessionPointer& session : sessions) {
    transfer.StoreBackups(*session);
    if (session->GetAttachment().link == nullptr)
      transfer.DisconnectSession(*session, /*is_drained=*/!has_address);
  }
}

Task<bool> ConnectionImport::WaitForAddress() {
  const Environment& environment = manager_.GetEnvironment();
  const Time deadline = environment.serving_clock.GetTime() + kAddressTimeout;
  const auto find_holder = [this]() -> std::optional<Member> {
    const auto entry = holder_.GetAssignment().find(address_);
    return entry == holder_.GetAssignment().end() ? std::nullopt : std::optional(entry->second);
  };
  const std::optional<Member> source = find_holder();
  while (!holder_.IsServed(address_)) {
    const std::optional<Member> holder = find_holder();
    const bool is_elsewhere = holder && holder != source && holder != environment.self;
    if (is_elsewhere || environment.serving_clock.GetTime() >= deadline) co_return false;
    co_await SleepFor(environment.scheduler, kImportPollInterval);
  }
  co_return true;
}

}  // namespace godwit::handover
