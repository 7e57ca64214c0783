#include "files/handles/handle_transfer.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "file_store/entry_jobs.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/handles/handle_table.h"
#include "files/io/data_cache.h"
#include "files/io/handle_syncer.h"
#include "files/io/lost_writes.h"
#include "files/io/modification_claims.h"
#include "namespace/resolution/used_directories.h"
#include "records/origin/claim_mover.h"
#include "volumes/share_roots.h"

namespace godwit::files {

namespace wire = proto::handover;

namespace {

struct AnyField {
  template <typename Field>
  operator Field() const;  // NOLINT(google-explicit-constructor)
};

template <typename Aggregate, std::size_t... Indexes>
constexpr bool HasFields(std::index_sequence<Indexes...> /*indexes*/) {
  return requires { Aggregate{(static_cast<void>(Indexes), AnyField())...}; };
}

// Structured bindings cannot name the fields of Handle, whose base class counts as one here.
template <typename Aggregate, std::size_t Count>
constexpr bool kHasFieldCount = HasFields<Aggregate>(std::make_index_sequence<Count>()) &&
                                !HasFields<Aggregate>(std::make_index_sequence<Count + 1>());
static_assert(kHasFieldCount<Handle, 37> && kHasFieldCount<StreamState, 7>,
              "a new field must move in ExportHandle and ImportHandle, or say why it need not");

}  // namespace

bool HandleTransfer::PrepareExport(Handle& handle) {
  if (handle.call_count == 0 && handle.cached_descriptor && handle.cached_descriptor->IsDirty()) {
    descriptors_.StartEviction(handle);
  }
  if (handle.call_count == 0 && handle.stream && handle.stream->IsDirty() &&
      handle.sync_status == Status::kSuccess) {
    // A failure becomes the handle's `sync_status`. Its close reports a replacement of the file.
    handle.has_unflushed_changes = true;
    locks_.GetBackgroundTasks().Spawn([](Task<Status> sync) -> Task<> {
      std::ignore = co_await std::move(sync);
    }(syncer_.SyncStream(handle)));
  }
  if (handle.call_count == 0 && handle.has_unsynced_attributes && !handle.is_closing) {
    locks_.GetBackgroundTasks().Spawn(syncer_.SyncAttributesBeforeMove(handle));
  }
  if (handle.call_count > 0) return false;
  // The release of an idle claim would start a call later, while the handle can be discarded.
  if (!handle.is_closing) modifications_.ReleaseClaims(handle);
  return true;
}

const TreeOptions& HandleTransfer::GetTreeOptions(const Handle& handle) {
  return handle.tree->options;
}

std::size_t HandleTransfer::EstimateExportSize(const Handle& handle) const {
  constexpr std::size_t kMaxFixedSize = 208;  // Of a handle, and of a link state.
  std::size_t size = kMaxFixedSize + std::strlen(handle.opened_path.get());
  if (handle.stream) size += 2 * kMaxFixedSize + handle.stream->name.size();
  if (const locking::LinkState* link = locks_.FindLinkState(*handle.claim)) {
    size += kMaxFixedSize;
    for (const locking::LinkName& name : link->names) size += name.path.size();
  }
  return size;
}

void HandleTransfer::ExportHandle(const Handle& handle, wire::HandleState& state) const {
  locks_.GetClaimMover().ExportClaim(*handle.claim, *state.mutable_claim());
  state.set_birth_time(handle.identity.birth_time.time_since_epoch().count());
  state.set_opened_path(handle.opened_path.get());
  state.set_parent_inode(handle.group->inode);
  state.mutable_ancestors()->Assign(handle.group->ancestors.begin(), handle.group->ancestors.end());
  state.set_access(ToInteger(handle.access));
  state.set_share(ToInteger(handle.share));
  state.set_sync_status(ToInteger(handle.sync_status));
  state.set_is_directory(handle.is_directory);
  state.set_is_special_file(handle.is_special_file);
  state.set_is_delete_on_close(handle.is_delete_on_close);
  state.set_is_write_through(handle.is_write_through);
  state.set_has_set_delete_pending(handle.has_set_delete_pending);
  state.set_is_modified(handle.is_modified);
  state.set_has_unconfirmed_rename(handle.has_unconfirmed_rename);
  state.set_has_unflushed_changes(handle.has_unflushed_changes);
  state.set_has_created_file(handle.has_created_file);
  state.set_must_record_lock(handle.claim->must_record_lock);
  state.set_is_name_durable(handle.is_name_durable);
  state.set_parent_lease(ToInteger(handle.parent_lease));
  if (handle.fixed_modification_time) {
    const SplitTime time = SplitFileTime(*handle.fixed_modification_time);
    state.set_fixed_modification_time(time.nanoseconds);
    state.set_fixed_modification_time_extra_seconds(time.extra_seconds);
  }
  if (!handle.stream) return;
  wire::HandleState::Stream& stream = *state.mutable_stream();
  locks_.GetClaimMover().ExportClaim(*handle.stream->claim, *stream.mutable_claim());
  stream.set_name(handle.stream->name);
  stream.set_access(ToInteger(handle.stream->access));
  stream.set_share(ToInteger(handle.stream->share));
  stream.set_is_delete_on_close(handle.stream->is_delete_on_close);
}

bool HandleTransfer::HasLinkState(const Handle& handle) const {
  return locks_.FindLinkState(*handle.claim) != nullptr ||
         locks_.FindLinkState(GetDataClaim(handle)) != nullptr;
}

void HandleTransfer::ExportClaims(const Handle& handle,
                                  wire::SessionUpdate::HandleClaim& state) const {
  locks_.GetClaimMover().ExportClaim(*handle.claim, *state.mutable_claim());
  if (handle.stream)
    locks_.GetClaimMover().ExportClaim(*handle.stream->claim, *state.mutable_stream_claim());
}

void HandleTransfer::ExportWaiter(const records::LockWait& wait, wire::QueuedLock& state) const {
  locks_.GetClaimMover().ExportWaiter(wait, state);
}

Handle& HandleTransfer::ImportHandle(const Tree& tree, const wire::HandleState& state) {
  Ancestors ancestors;  // The opened path of a renamed link is no longer in use.
  if (state.claim().link().names().empty())
    ancestors.assign(state.ancestors().begin(), state.ancestors().end());
  Handle& handle = handles_.AddHandle(tree, state.opened_path(), state.parent_inode(), ancestors,
                                      locks_.GetClaimMover().ImportClaim(state.claim()));
  handle.identity = {state.claim().key().inode(), WallTime(Duration(state.birth_time()))};
  // Its open on the other node can have seen a direct change that this node has not.
  data_cache_.DiscardFile(GetFileKey(handle));
  handle.access = static_cast<AccessMask>(state.access());
  handle.share = static_cast<locking::Access>(state.share());
  if (const Status status{state.sync_status()}; status != Status::kSuccess)
    lost_writes_.AddHandle(handle, status);
  handle.is_directory = state.is_directory();
  handle.is_special_file = state.is_special_file();
  handle.is_delete_on_close = state.is_delete_on_close();
  handle.is_write_through = state.is_write_through();
  handle.has_set_delete_pending = state.has_set_delete_pending();
  handle.is_modified = state.is_modified();
  handle.has_unconfirmed_rename = state.has_unconfirmed_rename();
  handle.has_unflushed_changes = state.has_unflushed_changes();
  handle.has_created_file = state.has_created_file();
  handle.claim->must_record_lock = state.must_record_lock();
  handle.is_name_durable = state.is_name_durable();
  handle.parent_lease = records::LeaseTag{state.parent_lease()};
  ImportFixedTime(state, handle);
  if (state.has_stream()) {
    const wire::HandleState::Stream& stream = state.stream();
    handle.stream = std::make_unique<StreamState>(
        StreamState{&locks_.GetClaimMover().ImportClaim(stream.claim()), stream.name(),
                    static_cast<AccessMask>(stream.access()),
                    static_cast<locking::Access>(stream.share()), stream.is_delete_on_close()});
  }
  return handle;
}

void HandleTransfer::ImportFixedTime(const wire::HandleState& state, Handle& handle) {
  if (!state.has_fixed_modification_time()) return;
  handle.fixed_modification_time = std::make_unique<FileTime>(JoinFileTime(
      {state.fixed_modification_time(), state.fixed_modification_time_extra_seconds()}));
}

Task<Result<Version>> HandleTransfer::ImportWaiter(Handle& handle, const wire::QueuedLock& state,
                                                   records::LockWait& wait) {
  return locks_.GetClaimMover().ImportWaiter(GetDataClaim(handle), state, wait);
}

void HandleTransfer::YieldHandle(Handle& handle, NodeId destination) {
  records::ClaimMover::YieldClaim(*handle.claim, destination);
  if (handle.stream) records::ClaimMover::YieldClaim(*handle.stream->claim, destination);
}

// The source keeps the directories in use until it has discarded the handle, or is dead.
Task<Status> HandleTransfer::AdoptHandle(Handle& handle) {
  const locking::LinkName name = GetCandidateNames(handle, nullptr).front();
  co_await used_directories_.LockParents(GetFileKey(handle).file_system_id, name);
  const Status status = co_await locks_.GetClaimMover().Adopt(*handle.claim);
  if (status != Status::kSuccess || !handle.stream) co_return status;
  co_return co_await locks_.GetClaimMover().Adopt(*handle.stream->claim);
}

void HandleTransfer::CompleteAdoption(Handle& handle) {
  records::ClaimMover::CompleteAdoption(*handle.claim);
  if (handle.stream) records::ClaimMover::CompleteAdoption(*handle.stream->claim);
}

void HandleTransfer::DiscardHandle(Handle& handle) {
  GODWIT_CHECK(handle.call_count == 0, "a call has started on an exported handle");
  descriptors_.RemoveDescriptor(handle);
  descriptors_.RemoveStream(handle);
  lost_writes_.RemoveHandle(handle);
  modifications_.RemoveHandle(handle);
  const std::unique_ptr<Handle> owner = handles_.ExtractHandle(handle);
  if (handle.stream) locks_.GetClaimMover().DiscardClaim(*handle.stream->claim);
  locks_.GetClaimMover().DiscardClaim(*handle.claim);
}

TunnelCache& HandleTransfer::GetTunnelCache() { return tunnels_; }

}  // namespace godwit::files
