#include "files/directories/directory_leases.h"

#include <algorithm>

#include "base/progress.h"
#include "effects/interruption.h"
#include "godwit/proto/handover.pb.h"
#include "records/leases/lease_revocation.h"
#include "records/leases/lease_table.h"

namespace godwit::files {
namespace {

using names::LeaseVersion;
using records::RecordKey;

// A registration outlasts its leases by up to this time, for the next open and for a moving lease.
constexpr Duration kIdleCheckInterval = 10s;

}  // namespace

DirectoryLeases::DirectoryLeases(Environment environment, names::NameService& names,
                                 records::LeaseTable& table)
    : environment_(environment), names_(names), table_(table) {
  names_.SetLeaseListener(this);
}

Task<DirectoryLeases::Period> DirectoryLeases::PrepareGrant(const Handle& directory) {
  const RecordKey key = GetFileKey(directory);
  if (is_isolated_ || directory.tree->options.max_cache_age == Duration() ||
      table_.IsContended(key))
    co_return Period();
  if (const Registration& registration = FindOrRegister(key); !registration.is_pending)
    co_return registration.period;
  co_return (co_await AwaitInterruptibly(WaitForRegistration(key))).value_or(Period());
}

bool DirectoryLeases::ConfirmGrant(const Handle& directory, Period period) {
  const RecordKey key = GetFileKey(directory);
  Registration* const registration = FindRegistration(key);
  if (registration == nullptr || period == Period() || registration->period != period) return false;
  if (!HasLease(key)) registration->expiry_time = Time::max();
  // The client caches the directory's own attributes too.
  LimitLifetime(key, environment_.scheduler.GetTime() +
                         names::kValueAgeFactor * directory.tree->options.max_cache_age);
  return true;
}

void DirectoryLeases::NoteListing(const RecordKey& directory, const ListPage& page) {
  LimitLifetime(directory, page.expiry_time);
  const auto has_other_name = [](const ListEntry& entry) {
    return entry.info.is_directory ? entry.is_symbolic_link && !entry.info.is_dfs_link
                                   : entry.is_symbolic_link || entry.info.link_count > 1;
  };
  // A change through another name is reported only to that name's directory.
  if (FindRegistration(directory) != nullptr && std::ranges::any_of(page.entries, has_other_name))
    LimitLifetime(directory, environment_.scheduler.GetTime());
}

void DirectoryLeases::LimitLifetime(const RecordKey& directory, Time expiry_time) {
  Registration* const registration = FindRegistration(directory);
  if (registration == nullptr || expiry_time >= registration->expiry_time) return;
  registration->expiry_time = expiry_time;
  StartTimer(directory, *registration);
}

void DirectoryLeases::ExportLease(const RecordKey& directory,
                                  proto::handover::LeaseRegistration& message) {
  Registration* const registration = FindRegistration(directory);
  if (registration == nullptr || registration->unverified_import_count > 0) return;
  message.set_version(ToInteger(registration->version));
  message.set_remaining_time(
      (registration->expiry_time - environment_.scheduler.GetTime()).count());
  StartTimer(directory, *registration);
}

void DirectoryLeases::ImportLease(const RecordKey& directory,
                                  const proto::handover::LeaseRegistration& message) {
  const LeaseVersion version{message.version()};
  if (is_isolated_ || version == LeaseVersion()) return EndRegistration(directory);
  Registration& registration = FindOrRegister(directory);
  ++registration.unverified_import_count;
  tasks_.Spawn(VerifyImport(directory, registration.id, version));
  LimitLifetime(directory, environment_.scheduler.GetTime() + Duration(message.remaining_time()));
}

void DirectoryLeases::BreakAllLeases() {
  while (!registrations_.empty()) {
    CountBulkStep();
    EndRegistration(registrations_.begin()->first);
  }
}

void DirectoryLeases::SetIsolated(bool is_isolated) {
  is_isolated_ = is_isolated;
  if (is_isolated) BreakAllLeases();
}

void DirectoryLeases::BreakLeases(const RecordKey& directory, records::LeaseTag spared_lease) {
  Registration* const registration = FindRegistration(directory);
  if (registration == nullptr) return;
  registration->period = Period{++last_id_};
  records::BreakDirectoryLeases(table_, directory, spared_lease, /*is_change=*/true);
  if (!registration->is_pending && !HasLease(directory)) EndRegistration(directory);
}

void DirectoryLeases::AdvanceVersion(const RecordKey& directory, LeaseVersion version) {
  if (Registration* const registration = FindRegistration(directory))
    registration->version = std::max(registration->version, version);
}

DirectoryLeases::Registration* DirectoryLeases::FindRegistration(const RecordKey& directory) {
  const auto entry = registrations_.find(directory);
  return entry == registrations_.end() ? nullptr : &entry->second;
}

DirectoryLeases::Registration& DirectoryLeases::FindOrRegister(const RecordKey& directory) {
  const auto [entry, is_new] = registrations_.try_emplace(directory, environment_.scheduler);
  if (is_new) {
    entry->second.id = ++last_id_;
    tasks_.Spawn(CompleteRegistration(directory, entry->second.id));
  }
  return entry->second;
}

Task<LeaseVersion> DirectoryLeases::RequestVersion(RecordKey directory, std::uint64_t id) {
  const LeaseVersion version = co_await names_.RegisterLeases(directory);
  const Registration* const registration = FindRegistration(directory);
  // The request can have been repeated in a new epoch.
  if (registration == nullptr && version != LeaseVersion()) names_.UnregisterLeases(directory);
  if (registration == nullptr || registration->id != id) co_return LeaseVersion();
  if (version == LeaseVersion()) {
    environment_.counters.Increment("leases.refused_directories");
    EndRegistration(directory);
  }
  co_return version;
}

Task<> DirectoryLeases::CompleteRegistration(RecordKey directory, std::uint64_t id) {
  const LeaseVersion version = co_await RequestVersion(directory, id);
  if (version == LeaseVersion()) co_return;
  environment_.counters.Increment("leases.registered_directories");
  Registration& registration = registrations_.at(directory);
  registration.is_pending = false;
  registration.version = std::max(registration.version, version);
  registration.period = Period{++last_id_};
  StartTimer(directory, registration);
  progress_.NotifyAll();
}

// It asks the master even if this node is registered, because its own reports can be in transit.
Task<> DirectoryLeases::VerifyImport(RecordKey directory, std::uint64_t id, LeaseVersion version) {
  const LeaseVersion current_version = co_await RequestVersion(directory, id);
  if (current_version == LeaseVersion()) co_return;
  --registrations_.at(directory).unverified_import_count;
  if (current_version != version) EndRegistration(directory);
}

Task<DirectoryLeases::Period> DirectoryLeases::WaitForRegistration(RecordKey directory) {
  while (const Registration* registration = FindRegistration(directory)) {
    if (!registration->is_pending) co_return registration->period;
    co_await progress_.Wait();
  }
  co_return Period();
}

void DirectoryLeases::StartTimer(const RecordKey& directory, Registration& registration) {
  const Duration remaining_time = registration.expiry_time - environment_.scheduler.GetTime();
  registration.timer.Start(
      std::clamp(remaining_time, Duration(), kIdleCheckInterval), [this, directory] {
        Registration& current = registrations_.at(directory);
        if (environment_.scheduler.GetTime() < current.expiry_time && HasLease(directory))
          return StartTimer(directory, current);
        EndRegistration(directory);
      });
}

void DirectoryLeases::EndRegistration(RecordKey directory) {
  records::BreakDirectoryLeases(table_, directory, /*spared_lease=*/{}, /*is_change=*/false);
  if (registrations_.erase(directory) == 0) return;
  names_.UnregisterLeases(directory);
  progress_.NotifyAll();
}

bool DirectoryLeases::HasLease(const RecordKey& directory) const {
  return records::HasLeaseConflict(table_, directory, {.cause = records::Caching::kRead});
}

}  // namespace godwit::files
