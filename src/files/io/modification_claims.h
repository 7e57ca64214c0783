#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>
#include <boost/intrusive/list.hpp>

#include "effects/environment.h"
#include "effects/interruption.h"
#include "effects/wait_queue.h"
#include "files/handles/handle.h"
#include "namespace/resolution/entry_claims.h"

namespace godwit::files {

// What a request changes of a file.
enum class Modification : std::uint8_t {
  kData,        // The content, size or times. The rest of the entry's value stays true.
  kWrite,       // The same, but it breaks the directory's leases only at the close, as in Windows.
  kAttributes,  // The DOS attributes or the creation time.
  kUnlisted,    // As kAttributes, but no listing shows it, like delete-pending. It breaks no lease.
  kPermissions,
};

// Claims the entry of a handle's link while the handle modifies its file. A file's claim stays
// until the handle has been idle for 100 ms, so a series of writes costs one round trip. The
// handles of one file share it, so a shared database costs none while it is in use.
class ModificationClaims {
 public:
  ModificationClaims(Environment environment, Storage& storage, const records::LockService& locks,
                     names::NameService& names, EntryClaims& claims)
      : environment_(environment),
        storage_(storage),
        locks_(locks),
        names_(names),
        claims_(claims),
        progress_(environment.scheduler),
        idle_timer_(environment.scheduler) {}

  // Awaits `task` under a claim on every name that the link may have.
  // Requires: the caller holds a HandleTable::Call, or is closing the handle.
  template <typename Value>
  Task<Value> RunModification(const Handle& handle, Modification modification, Task<Value> task) {
    State& state = BeginModification(handle, modification);
    if (!HasCurrentClaims(state)) co_await ClaimNames(state);
    Value result = co_await task;
    // Another handle may have renamed the link during `task`, and stored for the new name a value
    // that it read before `task` took effect. The rename told this node that name before its call.
    if (!HasCurrentClaims(state)) co_await ClaimNames(state);
    ReportModification(state, modification);
    EndModification(state);
    co_return result;
  }

  // The same for a client's change, which commits once it has the claims; see RunEffect.
  template <typename Effect>
  Task<Status> RunChange(const Handle& handle, Modification modification, Effect effect) {
    return RunModification(handle, modification, RunEffect(std::move(effect)));
  }

  // States that the handle's current or latest modification has also changed stored attributes.
  void RecordAttributeChange(const Handle& handle);

  // Takes the claim under which the handle's open has created or truncated its file.
  void AdoptClaim(const Handle& handle, EntryClaim claim, std::optional<EntryValue> value);

  bool HasClaims(const Handle& handle) const { return states_.contains(&handle); }
  // Returns true if the release could store a value after CompleteValue.
  bool NeedsCompletion(const Handle& handle) const;
  // Reads what the modifications have changed of that value from the handle's `file`. A few calls
  // here save the entry's next reader more.
  Task<> CompleteValue(const Handle& handle, Descriptor file);
  // Makes the first call of CompleteValue, and returns its result. Requires: NeedsCompletion.
  Task<std::optional<FileInfo>> ReadInfo(const Handle& handle, Descriptor file);

  // `handler` gets each idle handle that NeedsCompletion, and ends with ReleaseIfIdle.
  void SetIdleHandler(Function<void(Handle&)> handler) { idle_handler_ = std::move(handler); }
  void ReleaseIfIdle(const Handle& handle);

  // Does nothing during a modification.
  void ReleaseClaims(const Handle& handle);
  // Also breaks the directory leases that its writes have outdated. Precedes the destruction of
  // every handle.
  void RemoveHandle(const Handle& handle);

 private:
  // A new change time hides a direct change of the permissions from the opens, so they are compared
  // after it has been read. An open compares a recently changed file's descriptor itself.
  enum class ValueState : std::uint8_t { kOutdated, kHasMetadata, kComplete };

  using ClaimedName = std::pair<records::RecordKey, std::string>;  // With its directory.

  struct ClaimSet {
    std::vector<EntryClaim> entries;
    std::vector<ClaimedName> names;  // Of `entries`, if another handle may share the set.
    bool is_shared = false;          // No handle then knows all changes of the entry.
  };

  struct State : boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    const Handle* handle = nullptr;
    ClaimKind kind = ClaimKind::kEntry;
    std::shared_ptr<ClaimSet> claims;  // Null until they are granted.
    // What `claims` cover.
    Version link_version;
    ClaimKind claimed_kind = ClaimKind::kEntry;
    bool is_claiming = false;
    std::optional<EntryValue> value;  // Of the only claim, if only its metadata can have changed.
    ValueState value_state = ValueState::kOutdated;
    std::uint64_t modification_number = 0;  // Of the latest, among those of all handles.
    bool has_changed_attributes = false;
    std::size_t modification_count = 0;
    Time idle_time;
  };

  State& BeginModification(const Handle& handle, Modification modification);
  void ReportModification(State& state, Modification modification);
  void EndModification(State& state);
  // Returns the state if it has a value, and no modification has followed or overlaps that one.
  State* FindUnmodifiedState(const Handle& handle, std::uint64_t modification_number);
  Version GetLinkVersion(const Handle& handle) const;
  bool HasCurrentClaims(const State& state) const;
  Task<> ClaimNames(State& state);
  Task<std::shared_ptr<ClaimSet>> AcquireClaims(const Handle& handle, ClaimKind kind);
  Task<std::vector<locking::LinkName>> ListClaimedNames(const Handle& handle);
  void MarkIdle(State& state);
  void ReleaseIdleClaims();

  Environment environment_;
  Storage& storage_;
  const records::LockService& locks_;
  names::NameService& names_;
  EntryClaims& claims_;
  // The latest set of each file whose handles share writing. Its destruction removes it.
  std::map<records::RecordKey, std::weak_ptr<ClaimSet>> shareable_claims_;
  absl::node_hash_map<const Handle*, State> states_;
  boost::intrusive::list<State, boost::intrusive::constant_time_size<false>> idle_states_;
  // The directories that may have had leases during a handle's writes.
  absl::btree_set<std::pair<const Handle*, records::RecordKey>> unreported_writes_;
  std::uint64_t modification_count_ = 0;
  Function<void(Handle&)> idle_handler_;
  WaitQueue progress_;
  Timer idle_timer_;
};

}  // namespace godwit::files
