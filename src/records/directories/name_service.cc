#include "records/directories/name_service.h"

#include <absl/cleanup/cleanup.h>

namespace godwit::names {
namespace {

// A master merges so many names in about 1 ms.
constexpr std::size_t kNamesPerRequest = 2048;

std::uint64_t ToNanoseconds(Duration duration) {
  return static_cast<std::uint64_t>(duration.count());
}

bool IncludesClaim(const LockRequest& request) {
  return request.mode == LockMode::kExclusive && !request.spellings.empty();
}

}  // namespace

Claim& Claim::operator=(Claim&& other) noexcept {
  std::swap(service_, other.service_);
  std::swap(id_, other.id_);
  std::swap(previous_value_, other.previous_value_);
  return *this;
}

Claim::~Claim() {
  if (service_ != nullptr) service_->ReleaseClaim(id_);
}

void Claim::SetValue(Value value) {
  NameService::GrantedClaim& claim = service_->claims_.at(id_);
  const auto& spellings = claim.request.spellings();
  if (!claim.outcome) claim.outcome = {{spellings.begin(), spellings.end()}};
  if (claim.outcome->spellings.size() == 1) claim.outcome->value = std::move(value);
}

void Claim::SetSpellings(Spellings spellings) {
  service_->claims_.at(id_).outcome = {std::move(spellings)};
}

void Claim::DiscardValue() {
  if (std::optional<Entry>& outcome = service_->claims_.at(id_).outcome) outcome->value.reset();
}

void Claim::SetValueSource(const Claim& source) {
  NameService::GrantedClaim& claim = service_->claims_.at(id_);
  if (claim.directory.key != service_->claims_.at(source.id_).directory.key) return DiscardValue();
  claim.source_claim_id = source.id_;
}

void Claim::ReportChange(records::LeaseTag spared_lease) {
  if (const auto directory = SuppressReport()) service_->ReportChange(*directory, spared_lease);
}

std::optional<records::RecordKey> Claim::SuppressReport() {
  if (!IsHeld()) return std::nullopt;
  NameService::GrantedClaim& claim = service_->claims_.at(id_);
  claim.is_reported = true;
  return claim.has_leases ? std::optional(claim.directory.key) : std::nullopt;
}

NameService::NameService(Environment environment, Storage& storage, records::RecordManager& records,
                         recovery::Recovery& recovery, membership::NodeLease& lease,
                         Outbox::Sender sender, PatternMatcher match_pattern,
                         const Options& options)
    : environment_(environment),
      buckets_(records.GetBuckets()),
      registrations_(records.GetRegistrations()),
      outbox_(environment, buckets_, lease, std::move(sender)),
      peer_monitor_(
          environment, buckets_, outbox_,
          {[this] { return lease_listener_ != nullptr && lease_listener_->HasRegistration(); },
           [this] { lease_listener_->BreakAllLeases(); }}),
      master_(environment, storage, records, recovery, outbox_, relay_,
              options.max_cache_byte_count, match_pattern),
      locks_(environment, buckets_, records.GetBounds(), registrations_, outbox_),
      bucket_change_(environment.scheduler) {
  recovery.SetListener(*this);
}

void NameService::HandleMessage(NodeId sender, const wire::NamesMessage& message) {
  relay_.HandleMessage(sender, message);
  peer_monitor_.HandleMessage(sender, message);
  for (const wire::Request& request : message.requests()) master_.HandleRequest(sender, request);
  for (const wire::Reply& reply : message.replies()) HandleReply(reply);
  for (const wire::Announcement& announcement : message.announcements())
    master_.HandleAnnouncement(sender, announcement);
  for (const std::uint64_t id : message.acknowledged_lock_ids())
    locks_.HandleAcknowledgement(sender, id);
  for (const wire::Recall& recall : message.recalls()) {
    const DirectoryId directory = DecodeDirectory(recall.directory());
    if (handle_recall_) handle_recall_(directory.key, recall.key());
    ReleaseHold(directory, recall.key());
  }
  if (lease_listener_ == nullptr) return;
  for (const wire::LeaseBreak& lease_break : message.lease_breaks()) {
    const records::RecordKey key = DecodeDirectory(lease_break.directory()).key;
    if (!lease_break.is_applied())
      lease_listener_->BreakLeases(key, records::LeaseTag{lease_break.spared_lease()});
    if (buckets_.GetMaster(key) == sender)
      lease_listener_->AdvanceVersion(key, LeaseVersion{lease_break.version()});
  }
}

void NameService::HandleBucketChange(std::span<const NodeId> dead_nodes) {
  master_.HandleBucketChange(dead_nodes);
  // A view that changes no node's presence, as that of a drain, loses no report.
  if (buckets_.GetLastMoveEpoch() == buckets_.GetEpoch()) {
    relay_.DiscardReports();
    peer_monitor_.HandlePresenceChange();
    if (lease_listener_ != nullptr) lease_listener_->BreakAllLeases();
  }
  Outbox::Report report;
  locks_.HandleBucketChange(report);
  claim_registrar_.UpdateAllRegistrations();
  hold_registrar_.UpdateAllRegistrations();
  for (auto& [id, claim] : claims_) {
    if (buckets_.IsCurrent(claim.directory.key, claim.epoch)) continue;
    environment_.counters.Increment("names.restored_claims");
    claim.epoch = buckets_.GetEpoch();
    wire::Request& request = outbox_.AddRequest(report, claim.directory, claim.key);
    request.set_id(id);
    *request.mutable_claim() = claim.request;
    request.mutable_claim()->set_is_restored(true);
  }
  for (auto& [master, message] : report) {
    if (master == environment_.self.id) {
      HandleMessage(master, message);  // Its own marker takes no message either.
    } else {
      outbox_.SendReport(master, std::move(message));
    }
  }
  for (const auto& [id, pending] : pending_requests_) pending->completion.NotifyAll();
  bucket_change_.NotifyAll();
}

Task<Answer> NameService::LookUpName(const Query& query, std::string_view spelling,
                                     Stamp absence_stamp, bool requests_hold) {
  co_return co_await SendRequest(query.directory, query.key, [&](wire::Request& request) {
    wire::Request::LookUp& lookup = *request.mutable_look_up();
    lookup.set_spelling(std::string(spelling));
    lookup.set_max_age(ToNanoseconds(query.max_age));
    lookup.set_first_stamp(GetCurrentTime(query.directory, query.first_stamp));
    lookup.set_absence_stamp(GetCurrentTime(query.directory, absence_stamp));
    lookup.set_requests_hold(requests_hold);
    if (requests_hold && buckets_.GetMaster(query.directory.key) == environment_.self.id &&
        own_holds_.emplace(query.directory.key, query.key).second) {
      hold_registrar_.AddUse(query.directory.key);
    }
  });
}

Task<Answer> NameService::ListNames(const Query& query, std::string_view pattern,
                                    std::size_t max_entry_count, bool is_continuation) {
  co_return co_await SendRequest(query.directory, query.key, [&](wire::Request& request) {
    wire::Request::List& list = *request.mutable_list();
    list.set_pattern(std::string(pattern));
    list.set_max_entry_count(
        static_cast<std::uint32_t>(std::min(max_entry_count, kNamesPerRequest)));
    list.set_max_age(ToNanoseconds(query.max_age));
    list.set_first_stamp(GetCurrentTime(query.directory, query.first_stamp));
    list.set_is_continuation(is_continuation);
    list.set_needs_permissions(query.needs_permissions);
  });
}

Task<Answer> NameService::GetRefreshWork(const Query& query) {
  co_return co_await SendRequest(query.directory, query.key, [&](wire::Request& request) {
    request.set_refresh(ToNanoseconds(query.max_age));
  });
}

Task<bool> NameService::VerifyEntry(DirectoryId directory, std::string key, Stamp stamp) {
  const Answer answer = co_await SendRequest(directory, key, [&](wire::Request& request) {
    request.set_verify(GetCurrentTime(directory, stamp));
  });
  co_return answer.is_unchanged;
}

void NameService::StoreEntry(const DirectoryId& directory, std::string_view key, Stamp stamp,
                             Entry entry) {
  if (!IsCurrent(directory.key, stamp)) return;
  wire::Request::StoreEntry& store = *outbox_.AddRequest(directory, key).mutable_store_entry();
  store.set_stamp(stamp.time);
  EncodeEntry(std::move(entry), environment_.scheduler.GetTime(), *store.mutable_entry());
}

// The last part is not awaited: the caller's next request follows it in the same message.
Task<> NameService::StoreNames(DirectoryId directory, Stamp stamp,
                               std::optional<std::vector<ScannedName>> names) {
  std::span<ScannedName> rest;
  if (names) rest = *names;
  for (std::string start_key; IsCurrent(directory.key, stamp);) {
    wire::Request& request = outbox_.AddRequest(directory, start_key);
    wire::Request::StoreNames& part = *request.mutable_store_names();
    part.set_stamp(stamp.time);
    part.set_has_failed(!names);
    std::size_t count = std::min(rest.size(), kNamesPerRequest);
    while (count < rest.size() && rest[count].key == rest[count - 1].key) ++count;
    for (ScannedName& name : rest.first(count)) {
      part.add_keys(std::move(name.key));
      part.add_spellings(std::move(name.spelling));
    }
    rest = rest.subspan(count);
    part.set_is_last(rest.empty());
    if (rest.empty()) break;
    start_key = *part.keys().rbegin() + '\0';
    request.set_id(++last_request_id_);
    std::ignore = co_await AwaitAnswer(directory.key, last_request_id_);
  }
}

Task<Claim> NameService::ClaimEntry(DirectoryId directory, std::string key, std::string spelling,
                                    bool recalls_holds) {
  wire::Request::Claim message;
  if (!spelling.empty()) message.add_spellings(std::move(spelling));  // See MakeDeletionKey.
  message.set_recalls_holds(recalls_holds);
  while (!buckets_.IsInitialized()) co_await bucket_change_.Wait();
  claim_registrar_.AddUse(directory.key);
  Claim claim;
  Answer answer = co_await SendRequest(directory, key, [&](wire::Request& request) {
    claim.id_ = request.id();
    *request.mutable_claim() = message;
  });
  environment_.counters.Increment("names.claims");
  claims_.emplace(claim.id_, GrantedClaim{directory, std::move(key), std::move(message),
                                          answer.stamp.epoch, answer.has_leases});
  claim.service_ = this;
  if (!answer.entries.empty()) claim.previous_value_ = std::move(answer.entries.front().value);
  co_return claim;
}

Task<Result<std::vector<Grant>>> NameService::LockEntries(DirectoryId directory,
                                                          std::vector<LockRequest> requests,
                                                          Duration max_age) {
  while (!buckets_.IsInitialized()) co_await bucket_change_.Wait();
  const bool adds_claim = std::ranges::any_of(requests, IncludesClaim);
  if (adds_claim) claim_registrar_.AddUse(directory.key);
  const absl::Cleanup cleanup = [&] {
    if (adds_claim) claim_registrar_.RemoveUse(directory.key);
  };
  while (true) {
    const std::uint64_t first_id = last_request_id_ + 1;
    last_request_id_ += requests.size();
    auto granted = co_await locks_.AcquireLocks(directory, first_id, requests, max_age);
    if (granted == Fail(Status::kRetry)) continue;
    if (!granted) co_return Fail(granted.error());

    std::vector<Grant> grants;
    grants.reserve(requests.size());
    for (std::size_t index = 0; index < requests.size(); ++index) {
      LockRequest& request = requests[index];
      auto& [lock, answer] = (*granted)[index];
      Grant& grant = grants.emplace_back(std::move(lock), Claim(), std::move(answer));
      if (!IncludesClaim(request)) continue;
      claim_registrar_.AddUse(directory.key);
      for (const Entry& entry : grant.answer.entries) {
        for (const std::string& spelling : entry.spellings)
          AddSpelling(request.spellings, spelling);
      }
      wire::Request::Claim message;
      for (std::string& spelling : request.spellings) message.add_spellings(std::move(spelling));
      grant.claim.service_ = this;
      grant.claim.id_ = first_id + index;
      claims_.emplace(grant.claim.id_,
                      GrantedClaim{directory, std::move(request.key), std::move(message),
                                   grant.answer.stamp.epoch, grant.answer.has_leases});
    }
    co_return grants;
  }
}

Task<Result<Grant>> NameService::TryLock(DirectoryId directory, LockRequest request) {
  request.is_nonblocking = true;
  auto grants = co_await LockEntries(directory, std::vector(1, request), Duration());
  if (!grants) co_return Fail(grants.error());
  if (grants->front().answer.is_refused) grants->front().lock = {};
  co_return std::move(grants->front());
}

Task<LeaseVersion> NameService::RegisterLeases(records::RecordKey directory) {
  if (peer_monitor_.IsPeerSilent()) co_return LeaseVersion();
  const Answer answer = co_await SendRequest(
      {directory}, "", [](wire::Request& request) { request.set_register_leases(true); });
  peer_monitor_.StartProbes();
  co_return answer.stamp.epoch >= buckets_.GetLastMoveEpoch() ? answer.lease_version
                                                              : LeaseVersion();
}

void NameService::UnregisterLeases(const records::RecordKey& directory) {
  outbox_.AddRequest({directory}, "").set_unregister_leases(true);
}

void NameService::ReportChange(const records::RecordKey& directory,
                               records::LeaseTag spared_lease) {
  relay_.SendReport({directory}, spared_lease, /*is_applied=*/true);
  if (lease_listener_ != nullptr) lease_listener_->BreakLeases(directory, spared_lease);
}

void NameService::ReleaseClaim(std::uint64_t id) {
  GrantedClaim claim = std::move(claims_.extract(id).mapped());
  claim_registrar_.RemoveUse(claim.directory.key);
  // A destructor must not call the listener, so the master's break returns to this node too.
  if (claim.has_leases && !claim.is_reported)
    relay_.SendReport(claim.directory, /*spared_lease=*/{}, /*is_applied=*/false);
  wire::Request::ReleaseClaim& release =
      *outbox_.AddRequest(claim.directory, claim.key).mutable_release_claim();
  release.set_claim_id(id);
  if (!claim.outcome) return;
  if (claim.source_claim_id != 0) {
    release.set_source_key(claims_.at(claim.source_claim_id).key);
    release.set_source_claim_id(claim.source_claim_id);
  }
  EncodeEntry(*std::move(claim.outcome), environment_.scheduler.GetTime(),
              *release.mutable_outcome());
}

void NameService::ReleaseHold(const DirectoryId& directory, std::string_view key) {
  outbox_.AddRequest(directory, key).set_release_hold(true);
  if (own_holds_.erase({directory.key, std::string(key)}) != 0)
    hold_registrar_.RemoveUse(directory.key);
}

Task<Answer> NameService::SendRequest(const DirectoryId& directory, std::string_view key,
                                      absl::FunctionRef<void(wire::Request&)> set_body) {
  while (!buckets_.IsInitialized()) co_await bucket_change_.Wait();
  const records::Epoch first_epoch = buckets_.GetEpoch();
  while (true) {
    wire::Request& request = outbox_.AddRequest(directory, key);
    request.set_id(++last_request_id_);
    set_body(request);
    auto answer = co_await AwaitAnswer(directory.key, request.id(), request.has_claim());
    // A node's death ends its deletion claims before its deletions are restored.
    if (answer && buckets_.GetEpoch() != first_epoch) answer->may_be_deleted = true;
    if (answer) co_return *std::move(answer);
    environment_.counters.Increment("names.repeated_requests");
  }
}

// Returns nullopt once the bucket has moved: its previous master has then discarded the request,
// and the new one may already have allowed a change that the answer lacks. The same can be true of
// an answer that the witness has not confirmed. A claim stands even so, but without its value.
Task<std::optional<Answer>> NameService::AwaitAnswer(const records::RecordKey& directory,
                                                     std::uint64_t id, bool is_claim) {
  const records::Epoch epoch = buckets_.GetEpoch();
  PendingRequest pending(environment_.scheduler);
  pending_requests_.emplace_hint(pending_requests_.end(), id, &pending);
  const absl::Cleanup cleanup = [this, id] { pending_requests_.erase(id); };
  StartConfirmation(directory, id);
  for (bool may_be_outdated = false; buckets_.IsCurrent(directory, epoch);) {
    if (pending.confirmation == false) {
      if (!is_claim) break;
      may_be_outdated = true;
      StartConfirmation(directory, id);
    }
    if (pending.answer && pending.confirmation == true) {
      if (may_be_outdated) pending.answer->entries.clear();
      pending.answer->stamp.epoch = epoch;
      pending.answer->first_stamp.epoch = epoch;
      co_return std::move(pending.answer);
    }
    co_await pending.completion.Wait();
  }
  co_return std::nullopt;
}

// A master's buckets may have moved while it was paused. But the new master allows no change while
// the witness can still confirm them. A sole master's records are provisional until that is over.
void NameService::StartConfirmation(const records::RecordKey& directory, std::uint64_t id) {
  std::optional<bool>& confirmation = pending_requests_.at(id)->confirmation = true;
  if (buckets_.GetMaster(directory) != environment_.self.id || buckets_.GetMasters().size() == 1)
    return;
  confirmation.reset();
  registrations_.ConfirmMastership([this, id](bool is_confirmed) {
    const auto entry = pending_requests_.find(id);
    if (entry == pending_requests_.end()) return;
    entry->second->confirmation = is_confirmed;
    entry->second->completion.NotifyAll();
  });
}

void NameService::HandleReply(const wire::Reply& reply) {
  const auto entry = pending_requests_.find(reply.id());
  if (entry == pending_requests_.end()) return locks_.HandleReply(reply);
  entry->second->completion.NotifyAll();
  entry->second->answer = DecodeAnswer(reply, environment_.scheduler.GetTime());
}

}  // namespace godwit::names
