#pragma once

#include <functional>

#include "file_store/directory_syncer.h"
#include "files/attributes/attribute_jobs.h"
#include "files/attributes/file_attributes.h"
#include "files/attributes/security_descriptors.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/descriptors/descriptor_loan.h"
#include "files/directories/alias_notifier.h"
#include "files/directories/change_reporter.h"
#include "files/directories/directory_leases.h"
#include "files/directories/directory_listings.h"
#include "files/directories/directory_watch.h"
#include "files/directories/previous_versions.h"
#include "files/file_service.h"
#include "files/handles/abandoned_handles.h"
#include "files/handles/activity_profiler.h"
#include "files/handles/delayed_deletions.h"
#include "files/handles/handle_closer.h"
#include "files/handles/handle_table.h"
#include "files/handles/handle_transfer.h"
#include "files/handles/link_locator.h"
#include "files/handles/range_locker.h"
#include "files/io/cache_owners.h"
#include "files/io/data_cache.h"
#include "files/io/data_jobs.h"
#include "files/io/file_reader.h"
#include "files/io/file_writer.h"
#include "files/io/handle_syncer.h"
#include "files/io/modification_claims.h"
#include "files/io/replaced_files.h"
#include "files/io/transfer_monitor.h"
#include "files/io/write_order.h"
#include "files/open/directory_completer.h"
#include "files/open/existing_file_opener.h"
#include "files/open/file_creator.h"
#include "files/open/file_opener.h"
#include "files/open/file_validator.h"
#include "files/open/open_tracker.h"
#include "files/open/path_snapshots.h"
#include "files/streams/stream_closer.h"
#include "files/streams/stream_data.h"
#include "files/streams/stream_opener.h"
#include "files/streams/stream_renamer.h"
#include "intent_log/intent_log.h"
#include "namespace/intents/deletion_claims.h"
#include "namespace/intents/intent_replayer.h"
#include "namespace/intents/intents.h"
#include "namespace/intents/name_recovery.h"
#include "namespace/intents/recovery_gate.h"
#include "namespace/recycling/calendar.h"
#include "namespace/recycling/recycle_bin.h"
#include "namespace/resolution/directory_lister.h"
#include "namespace/resolution/entry_claims.h"
#include "namespace/resolution/nested_volumes.h"
#include "namespace/resolution/path_resolver.h"
#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/dfs_links.h"
#include "namespace/transactions/directory_rename_locks.h"
#include "namespace/transactions/hidden_link_sweeper.h"
#include "namespace/transactions/link_deleter.h"
#include "namespace/transactions/link_path_locks.h"
#include "namespace/transactions/link_remover.h"
#include "namespace/transactions/link_renamer.h"
#include "namespace/transactions/move_counter.h"
#include "namespace/transactions/naming_job_runner.h"
#include "namespace/transactions/removed_entries.h"
#include "namespace/transactions/tunnel_cache.h"
#include "notification/notifier.h"
#include "volumes/member_poll.h"
#include "volumes/share_roots.h"

namespace godwit::files {

// Owns and connects the parts of a FileService.
struct Context {
  Context(FileService& file_service, Environment node_environment, Storage& node_storage,
          records::LockService& lock_service, names::NameService& name_service,
          PeerSender<proto::FilesMessage> send, FileServiceOptions service_options)
      : service(file_service),
        environment(node_environment),
        storage(node_storage),
        locks(lock_service),
        names(name_service),
        options(std::move(service_options)),
        poll(environment.scheduler, std::move(send)) {
    locks.SetDeletionStore(deletion_claims);
    locks.SetPathObserver(link_paths);
    locks.SetOrphanRemover(std::bind_front(&LinkRemover::RemoveOrphanedLink, &remover),
                           orphan_removals,
                           std::bind_front(&LinkRemover::PinOrphanedLink, &remover));
  }

  FileService& service;
  Environment environment;
  Storage& storage;
  records::LockService& locks;
  names::NameService& names;
  FileServiceOptions options;
  MemberPoll poll;
  intent_log::IntentLog intent_log{environment, storage, options.cluster_directory,
                                   [this](NodeId recipient, auto content) {
                                     proto::FilesMessage message;
                                     *message.mutable_intent_log() = std::move(content);
                                     poll.SendMessage(recipient, std::move(message));
                                   }};
  DeletionIntents deletion_intents{environment.logger, intent_log};
  DeletionClaims deletion_claims{environment.scheduler, names, deletion_intents};
  RecoveryGate gate{environment.scheduler};
  EntryDecoder decoder;
  EntryClaims claims{names, decoder};
  EntryLocks entry_locks{names, claims, decoder, gate};
  notification::Notifier notifier{environment, [this](NodeId recipient, auto content) {
                                    proto::FilesMessage message;
                                    *message.mutable_notification() = std::move(content);
                                    poll.SendMessage(recipient, std::move(message));
                                  }};
  AliasNotifier alias_notifier{environment.scheduler, notifier, options.volumes};
  ActivityProfiler profiler{environment.scheduler, locks};
  DescriptorBudget budget{environment,
                          options.max_idle_descriptor_count + options.operation_descriptor_count,
                          options.operation_descriptor_count};
  DescriptorCloser closer{environment.scheduler, storage, budget};
  SharedDescriptors shared_descriptors{environment.scheduler, budget};
  ShareRoots roots{
      environment,         storage,        closer, poll, handles, locks.GetOrphanGuards(),
      options.admit_mount, options.volumes};
  HandleTable handles{environment.scheduler, locks};
  AbandonedHandles abandoned{environment.scheduler};
  DelayedDeletions delayed_deletions{environment, poll};
  WriteOrder write_order{environment.scheduler};
  TransferMonitor transfers{environment};
  DirectoryDescriptors directory_descriptors{environment.scheduler, storage, closer,
                                             options.max_directory_descriptor_count};
  EntryReader reader{environment.scheduler, storage,        closer, decoder,
                     directory_descriptors, options.volumes};
  RecordFiller filler{environment, names, reader};
  NameLookup lookup{environment.scheduler, storage, entry_locks, names, claims, decoder,
                    directory_descriptors, reader,  filler};
  PathCache paths{environment, names, lookup, options.max_cached_directory_count};
  PathResolver resolver{storage, entry_locks, names, directory_descriptors, lookup, paths, gate};
  UsedDirectories used_directories{environment, names, handles, gate};
  PathPinner pinner{environment.scheduler, storage, resolver, used_directories};
  LinkPathLocks link_paths{locks, used_directories};
  NestedVolumes volumes{resolver, roots, options.volumes,
                        std::bind_front(&FileService::ConnectTree, &service)};
  LinkLocator locator{environment, storage, closer, locks, resolver, budget};
  LostWrites lost_writes{environment, poll, locks, [this](records::RecordKey file, Status status) {
                           descriptors.FailWriters(file, status);
                         }};
  DescriptorCache descriptors{environment,
                              storage,
                              handles,
                              locator,
                              budget,
                              lost_writes,
                              shared_descriptors,
                              options.max_idle_descriptor_count};
  DescriptorLoan loan{environment.scheduler, options, budget, descriptors, directory_descriptors};
  ModificationClaims modifications{environment, storage, locks, names, claims};
  CacheOwners cache_owners{environment.scheduler, storage,      locks, handles,
                           descriptors,           modifications};
  JobLimit connection_limit{Storage::kMaxJobsPerFile};  // Per share.
  TunnelCache tunnels{environment.scheduler};
  RemovedEntries removed_entries{environment, poll, intent_log, options.has_lease};
  MoveCounter moves{poll};
  DirectorySyncer directory_syncer{environment, storage};
  DirectoryRenameLocks directory_locks{
      {environment, locks, names, poll, options.volumes, gate, handles, used_directories, pinner}};
  OpenTracker opens{environment, poll};
  RetryConditions retries{environment, locks, gate, abandoned, opens, used_directories};
  DirectoryWatch::Services watch_services{environment, locks,    notifier, handles,
                                          locator,     resolver, budget};
  ChangeReporter reporter{notifier, alias_notifier, handles, lookup, resolver};
  DirectoryLeases directory_leases{environment, names, locks.GetLeases()};
  DirectoryLister lister{names, gate, reader, filler, lookup, resolver};
  DirectoryListings listings{locks, handles, resolver, volumes, lister};
  PreviousVersions versions{storage, closer, options.snapshot_directory};
  ReplacedFiles replaced_files{storage, locks, budget, roots, handles, locator};
  DataCache data_cache{environment, storage, locks, names, options.data_cache};
  DataJobs data_jobs{storage, lost_writes, descriptors, modifications};
  HandleSyncer syncer{environment, storage,     locks,       budget,           handles,
                      locator,     lost_writes, descriptors, directory_syncer, replaced_files};
  AttributeJobs attribute_jobs{storage, locks, descriptors, modifications};
  StreamData streams{locks, handles, descriptors, modifications, reporter, syncer, attribute_jobs};
  FileAttributes attributes{storage,  locks,          handles,     resolver,
                            volumes,  locator,        descriptors, modifications,
                            reporter, attribute_jobs, streams,     data_cache};
  FileReader file_reader{storage,     locks,      profiler,  handles, transfers,
                         descriptors, data_cache, data_jobs, streams, attributes};
  FileWriter file_writer{locks,          profiler,    handles,      write_order,
                         transfers,      descriptors, cache_owners, reporter,
                         replaced_files, data_jobs,   syncer,       streams};
  RangeLocker range_locker{locks, profiler, handles, cache_owners};
  NameTransaction::Services transactions{environment.scheduler, storage,  locks,
                                         entry_locks,           resolver, locator,
                                         directory_descriptors, reporter};
  StreamDeleter stream_deleter{{storage, locks, claims, entry_locks, budget, locator}};
  StreamCloser stream_closer{storage,        locks,    claims,      budget,
                             handles,        locator,  lost_writes, descriptors,
                             stream_deleter, reporter, syncer,      attribute_jobs};
  Calendar calendar{environment, storage, poll, options.cluster_directory};
  RecycleBin recycle_bin{{environment, service, transactions, retries, pinner, poll, calendar,
                          options.cluster_directory}};
  LinkDeleter deleter{{environment.scheduler,
                       storage,
                       locks,
                       entry_locks,
                       retries,
                       budget,
                       handles,
                       resolver,
                       locator,
                       descriptors,
                       modifications,
                       tunnels,
                       removed_entries,
                       directory_syncer,
                       reporter,
                       syncer,
                       attributes,
                       stream_deleter,
                       stream_closer,
                       intent_log,
                       recycle_bin}};
  LinkRemover remover{{environment, transactions, retries, budget, closer, roots, directory_syncer,
                       removed_entries, stream_closer, stream_deleter, recycle_bin}};
  HandleCloser handle_closer{environment,   storage,          locks,       closer,
                             handles,       abandoned,        lost_writes, descriptors,
                             modifications, used_directories, deleter,     remover,
                             reporter,      replaced_files,   syncer,      stream_closer};
  FileCreator creator{{environment, transactions, retries, profiler, closer, modifications, tunnels,
                       removed_entries, directory_syncer}};
  DirectoryCompleter directory_completer{storage, locks, claims, removed_entries};
  FileValidator validator{environment, storage, closer, reader, shared_descriptors};
  ExistingFileOpener existing_files{environment,   storage,           locks,    gate,
                                    claims,        entry_locks,       profiler, closer,
                                    abandoned,     delayed_deletions, resolver, locator,
                                    modifications, removed_entries,   reporter, validator,
                                    data_cache};
  FileOpener opener{environment,    transactions, gate,          budget,
                    handles,        resolver,     volumes,       descriptors,
                    pinner,         retries,      handle_closer, directory_completer,
                    existing_files, creator};
  StreamOpener stream_opener{locks,   handles,  abandoned,      descriptors,   retries,
                             remover, reporter, attribute_jobs, handle_closer, opener};
  StreamRenamer stream_renamer{locks,    handles, descriptors,    remover,
                               reporter, syncer,  attribute_jobs, replaced_files};
  PathSnapshots snapshots{environment, storage, locks, gate, profiler, resolver};
  SecurityDescriptors permissions{storage, locks,    handles,        entry_locks,   resolver,
                                  volumes, locator,  lost_writes,    descriptors,   modifications,
                                  moves,   reporter, attribute_jobs, handle_closer, opener};
  HandleTransfer transfer{locks,         handles, used_directories, descriptors, lost_writes,
                          modifications, tunnels, syncer,           data_cache};
  HiddenLinkSweeper sweeper{{environment, storage, locks, gate, handles, handle_closer}};
  IntentReplayer replayer{
      {environment, storage, locks, entry_locks, intent_log, reporter, remover}};
  LinkNameResolver link_names{
      {environment, locks, entry_locks, budget, handles, locator, handle_closer}};
  NameRecovery name_recovery{
      {environment, options.cluster_directory, poll, intent_log, gate, replayer, link_names}};
  NamingJobRunner naming_jobs{{storage, locks, intent_log, budget, closer, resolver, lost_writes,
                               descriptors, tunnels, removed_entries, moves, name_recovery}};
  LinkRenamer renamer{{environment, transactions,   retries,          pinner,  directory_locks,
                       budget,      closer,         handles,          volumes, lost_writes,
                       descriptors, modifications,  directory_syncer, syncer,  attribute_jobs,
                       attributes,  stream_deleter, deleter,          remover, handle_closer,
                       naming_jobs, sweeper,        name_recovery,    tunnels, intent_log}};
  DfsLinks dfs_links{{transactions, retries, pinner, directory_syncer}};
  TaskScope orphan_removals;
};

}  // namespace godwit::files
