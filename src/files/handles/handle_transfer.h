#pragma once

#include "files/file_service.h"
#include "godwit/proto/handover.pb.h"
#include "namespace/transactions/tunnel_cache.h"

namespace godwit::files {

class DataCache;
class DescriptorCache;
class HandleSyncer;
class HandleTable;
class LostWrites;
class ModificationClaims;
class UsedDirectories;

// Moves handles, with their claims and waiters, from one node's FileService to another's.
class HandleTransfer {
 public:
  HandleTransfer(records::LockService& locks, HandleTable& handles,
                 UsedDirectories& used_directories, DescriptorCache& descriptors,
                 LostWrites& lost_writes, ModificationClaims& modifications, TunnelCache& tunnels,
                 HandleSyncer& syncer, DataCache& data_cache)
      : locks_(locks),
        handles_(handles),
        used_directories_(used_directories),
        descriptors_(descriptors),
        lost_writes_(lost_writes),
        modifications_(modifications),
        tunnels_(tunnels),
        syncer_(syncer),
        data_cache_(data_cache) {}
  explicit HandleTransfer(FileService& service) : HandleTransfer(service.GetHandleTransfer()) {}

  // Returns true if the handle has no call in progress and no unsynced write, which only this node
  // can make durable. Otherwise it starts that sync.
  bool PrepareExport(Handle& handle);

  static const TreeOptions& GetTreeOptions(const Handle& handle);

  // Returns an upper bound on the bytes of ExportHandle's result, without its ranges.
  std::size_t EstimateExportSize(const Handle& handle) const;
  // For a move, it requires that PrepareExport has returned true, and that no call on the handle
  // has started since.
  void ExportHandle(const Handle& handle, proto::handover::HandleState& state) const;

  // The claim of an idle handle changes only through its link state or the grant of a waiter.
  bool HasLinkState(const Handle& handle) const;
  void ExportClaims(const Handle& handle, proto::handover::SessionUpdate::HandleClaim& state) const;

  // These have the requirements of the corresponding methods of LockService.
  void ExportWaiter(const records::LockWait& wait, proto::handover::QueuedLock& state) const;
  Handle& ImportHandle(const Tree& tree, const proto::handover::HandleState& state);
  static void ImportFixedTime(const proto::handover::HandleState& state, Handle& handle);
  Task<Result<Version>> ImportWaiter(Handle& handle, const proto::handover::QueuedLock& state,
                                     records::LockWait& wait);
  static void YieldHandle(Handle& handle, NodeId destination);
  Task<Status> AdoptHandle(Handle& handle);
  void DiscardHandle(Handle& handle);
  static void CompleteAdoption(Handle& handle);

  TunnelCache& GetTunnelCache();

 private:
  records::LockService& locks_;
  HandleTable& handles_;
  UsedDirectories& used_directories_;
  DescriptorCache& descriptors_;
  LostWrites& lost_writes_;
  ModificationClaims& modifications_;
  TunnelCache& tunnels_;
  HandleSyncer& syncer_;
  DataCache& data_cache_;
};

}  // namespace godwit::files
