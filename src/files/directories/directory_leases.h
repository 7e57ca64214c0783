#pragma once

#include <cstdint>
#include <map>

#include "base/task.h"
#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "files/handles/handle.h"
#include "records/directories/name_service.h"

namespace godwit::proto::handover {
class LeaseRegistration;
}  // namespace godwit::proto::handover

namespace godwit::files {

// Breaks this node's SMB leases on directories when their clients' listings become outdated; see
// docs/internals/leases.md and tests/model/directory_lease.pml.
//
// The LeaseTable has the leases, and breaks their handle caching like that of a file. A lease has
// caching only while this node has a *registration* at the directory's master, which then passes
// on every change of an entry. No change waits for a break.
class DirectoryLeases final : names::LeaseListener {
 public:
  // Identifies an interval in which this node has learned of no change. Zero is none.
  enum class Period : std::uint64_t {};

  DirectoryLeases(Environment environment, names::NameService& names, records::LeaseTable& table);
  DirectoryLeases(const DirectoryLeases&) = delete;
  DirectoryLeases& operator=(const DirectoryLeases&) = delete;
  ~DirectoryLeases() override { names_.SetLeaseListener(nullptr); }

  // Takes a round trip unless this node is registered. The caller then reads the directory's
  // attributes. Returns zero if the directory gets no lease, or at an interruption.
  Task<Period> PrepareGrant(const Handle& directory);
  // Returns true if the handle may get caching. GrantLease follows without a suspension.
  bool ConfirmGrant(const Handle& directory, Period period);
  // Ends the directory's current leases before `page` can be outdated without a report. It applies
  // to any handle, because Linux caches what it has read through a handle without a lease.
  void NoteListing(const records::RecordKey& directory, const ListPage& page);

  // For a lease that moves with its connection. The first is the source's last step, and the second
  // follows LeaseTable::CompleteLiveLease. It breaks the lease if the source has missed a change.
  void ExportLease(const records::RecordKey& directory,
                   proto::handover::LeaseRegistration& message);
  void ImportLease(const records::RecordKey& directory,
                   const proto::handover::LeaseRegistration& message);

  void BreakAllLeases() override;
  // An isolated node has no lease, because the others change directories without reporting to it.
  void SetIsolated(bool is_isolated);

 private:
  struct Registration {
    explicit Registration(Scheduler& scheduler) : timer(scheduler) {}

    std::uint64_t id = 0;
    bool is_pending = true;
    names::LeaseVersion version{};
    int unverified_import_count = 0;
    Period period{};
    Time expiry_time = Time::max();
    Timer timer;
  };

  void BreakLeases(const records::RecordKey& directory, records::LeaseTag spared_lease) override;
  bool HasRegistration() const override { return !registrations_.empty(); }
  void AdvanceVersion(const records::RecordKey& directory, names::LeaseVersion version) override;

  void LimitLifetime(const records::RecordKey& directory, Time expiry_time);
  Registration* FindRegistration(const records::RecordKey& directory);
  Registration& FindOrRegister(const records::RecordKey& directory);
  // Returns zero also if the registration with `id` has ended meanwhile.
  Task<names::LeaseVersion> RequestVersion(records::RecordKey directory, std::uint64_t id);
  Task<> CompleteRegistration(records::RecordKey directory, std::uint64_t id);
  Task<> VerifyImport(records::RecordKey directory, std::uint64_t id, names::LeaseVersion version);
  Task<Period> WaitForRegistration(records::RecordKey directory);
  void StartTimer(const records::RecordKey& directory, Registration& registration);
  // Breaks all of its leases.
  void EndRegistration(records::RecordKey directory);
  bool HasLease(const records::RecordKey& directory) const;

  Environment environment_;
  names::NameService& names_;
  records::LeaseTable& table_;
  std::map<records::RecordKey, Registration> registrations_;
  bool is_isolated_ = false;
  std::uint64_t last_id_ = 0;  // Of the registrations and the periods.
  WaitQueue progress_{environment_.scheduler};
  TaskScope tasks_;
};

}  // namespace godwit::files
