#pragma once

#include <span>
#include <vector>

#include "godwit/proto/handover.pb.h"
#include "records/leases/lease_table.h"
#include "sessions/session_manager.h"

namespace godwit::sessions {

// Moves the leases of quiesced sessions, which can share them, with their connections. See
// records::LeaseTable for the rules. A lease that other handles share continues on both nodes.
class LeaseTransfer {
 public:
  using Leases = proto::handover::Leases;

  LeaseTransfer(const SessionManager& sessions, records::LeaseTable& table)
      : sessions_(sessions), table_(table) {}

  // The source's steps, in order. Each later one takes the result of the first.

  Leases BeginExport(std::span<const SessionPointer> sessions);
  void CancelExport(const Leases& leases);
  Task<> BreakContendedLeases(const Leases& leases, std::vector<std::uint32_t> indexes);
  // Updates `leases`. The caller exports the connections at once.
  void FinishExport(Leases& leases);

  // The destination's steps, in order.

  void Import(const Leases& leases);
  // Returns the indexes of the contended ones.
  Task<std::vector<std::uint32_t>> Adopt(const Leases& leases);
  void CompleteImport(const Leases& leases);

 private:
  const files::Handle& GetHandle(const Leases::Handle& handle) const;
  records::HandleClaim& GetClaim(const Leases::Handle& handle) const;

  const SessionManager& sessions_;
  records::LeaseTable& table_;
};

}  // namespace godwit::sessions
