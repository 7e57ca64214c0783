# Included by patch_source.cmake. Inserts the defects that the checker must detect.
insert_code(membership/fencer.cc
  "if (deaths_.IsProvenDead(member)) return true;"
  [[if (HasDefect("no-fencing-wait")) return true;]])

insert_code(records/recovery/report.cc
  "records_.GetClaims().VisitFiles("
  [[static bool has_dropped_claim = false;
    if (HasDefect("dropped-claim") && self_ == NodeId{0} && !has_dropped_claim) {
      // Drops the oldest exclusive lock of a record that is being rebuilt. Its session holds that
      // lock until the end of the run.
      records::HandleClaim* holder = nullptr;
      locking::RangeEntry oldest;
      records_.GetClaims().VisitFiles([&](const RecordKey& key, records::FileClaims& file) {
        if (buckets.IsCurrent(key, epoch) || records_.GetStore().Contains(key)) return;
        file.ExportContents(exported_claims_);
        for (const locking::RangeEntry& entry : exported_claims_.ranges) {
          if (entry.lock.mode != locking::RangeMode::kExclusive) continue;
          if (holder != nullptr && oldest.id < entry.id) continue;
          oldest = entry;
          for (records::HandleClaim& handle : file.handles) {
            if (handle.open.id == entry.owner) holder = &handle;
          }
        }
      });
      has_dropped_claim = holder != nullptr;
      if (has_dropped_claim) holder->RemoveRange(oldest);
    }]])

insert_code(records/master/takeover.cc
  "for (RestoredWaiter& waiter : waiters) {"
  [[if (HasDefect("reordered-waiters")) std::ranges::reverse(waiters);]])

insert_code(records/origin/delegate.cc
  "Encode(grants,"
  [[if (HasDefect("incomplete-return")) {
      std::erase_if(grants.ranges, [](const locking::RangeEntry& entry) {
        return entry.lock.mode == locking::RangeMode::kExclusive;
      });
    }]])

insert_code(locking/range_set.cc
  "switch (requested) {"
  [[static const bool are_writes_unordered = HasDefect("unordered-writes");
    static const bool are_locked_writes_unordered = HasDefect("unordered-locked-writes");
    if (are_writes_unordered && requested == kWrite && held == kWrite) return false;
    if (are_locked_writes_unordered && (requested == kLockedWrite || held == kLockedWrite)) {
      return false;
    }]])

insert_code(records/origin/hand_offs.cc
  "EncodeSuccessors("
  [[if (HasDefect("skipped-successor") && successors.size() > 1) {
      std::swap(entry->second.successors.at(0), entry->second.successors.at(1));
    }]])

insert_code(persistent/coordinator.cc
  "Message prepare;"
  [[if (HasDefect("early-acknowledgement")) {
      for (auto& [origin, message] : std::exchange(group.acknowledgements, {})) {
        messenger_.SendMessage(origin, std::move(message));
      }
    }]])

insert_code(persistent/submitter.cc
  "GODWIT_CHECK(entry,"
  [[if (HasDefect("early-acknowledgement") && !entry) continue;]])

insert_code(namespace/transactions/link_renamer.cc
  "const records::OpenRequest request{"
  [[if (HasDefect("open-target-replaced")) co_return co_await AssignName();]])

insert_code(namespace/transactions/link_remover.cc
  "services_.environment.counters.Increment(\"files.deletions\");"
  [[if (HasDefect("skipped-deletion")) co_return true;]])

insert_code(files/io/modification_claims.cc
  "requests.push_back(claims_.ClaimEntry("
  [[if (HasDefect("unclaimed-write")) continue;]])

insert_code(files/io/data_cache.cc
  "if (NeedsVerification(file, period)) {"
  [[if (HasDefect("unverified-data")) file.data_period = period;]])

insert_code(files/io/data_cache.cc
  "if (!HasSameData(file.metadata, metadata)) {"
  [[if (HasDefect("ignored-direct-write") && file.metadata.size == metadata.size) {
      file.metadata = metadata;
    }]])

insert_code(records/origin/claim_table.cc
  "if (std::exchange(is_guard, false) &&"
  [[if (HasDefect("endless-stable-period")) return;]])

insert_code(files/open/file_validator.cc
  "const CheckKey key{"
  [[if (HasDefect("unchecked-descriptor")) {
      location.descriptor = std::move(file);
      co_return true;
    }]])

insert_code(inspection/force_close.cc
  "const sessions::HandleId handle_id{"
  [[if (HasDefect("skipped-forced-close")) co_return Status::kSuccess;]])

insert_code(records/master/caching_rules.cc
  "return open.has_own_lease_conflict() ||"
  [[if (HasDefect("unbroken-write-lease")) return open.has_own_lease_conflict();]])

insert_code(records/leases/lease_breaker.cc
  "if (result.caching_nodes().empty()) return;"
  [[if (HasDefect("unbroken-read-lease")) return;]])

insert_code(files/io/modification_claims.cc
  "names_.ReportChange(entry->second, handle.parent_lease);"
  [[if (HasDefect("unreported-write")) {
      entry = unreported_writes_.erase(entry);
      continue;
    }]])

insert_code(files/directories/directory_leases.cc
  "registration->period = Period{++last_id_};"
  [[if (HasDefect("unbroken-directory-lease")) return;]])

insert_code(sessions/continuity/backup_sender.cc
  "if (SendFirstCopy(*handle)) {"
  [[if (HasDefect("outdated-backup")) co_return;]])

insert_code(files/descriptors/descriptor_cache.cc
  "co_await lost_writes_.ReportLoss(handle, synced.error());"
  [[if (HasDefect("ignored-sync-error")) co_return SystemResult<>();]])

insert_code(namespace/intents/intent_replayer.cc
  "services_.environment.counters.Increment(\"files.restored_deletions\");"
  [[if (HasDefect("unreplayed-deletion")) {
      std::ignore = co_await services_.intent_log.EndIntent(intent.id);
      std::ignore = co_await services_.locks.Close(*grant->claim, [&](const auto& state) {
        return services_.remover.TryRemoveOrphanedLink(link.first, state);
      });
      co_return Status::kSuccess;
    }]])
