#include "records/master/data_master.h"

#include "records/protocol/entry_origin.h"

namespace godwit::records {
namespace {

// An operation does this much of its table's work itself, which is usually all. It includes the
// grant to the first waiter, on which a hand-off relies.
constexpr std::size_t kImmediateStepCount = 16;
// One iteration of the event loop does this much of the rest, in about 1 ms.
constexpr std::size_t kScheduledStepCount = 1024;
// From all nodes together. Each node limits only its own clients, and one master holds all of a
// file's locks.
constexpr std::size_t kMaxFileLockCount = std::size_t{1} << 22;
// A file can have this many locks while others have filled its master.
constexpr std::size_t kReservedFileLockCount = 64;

// Keeps a record near Options::max_migration_size from moving back and forth.
constexpr std::size_t kReturnSizeFactor = 4;

}  // namespace

DataMaster::DataMaster(Environment environment, const Options& options, const ClaimTable& claims,
                       const BucketMap& buckets, Outbox& outbox, Handlers handlers)
    : environment_(environment),
      options_(options),
      buckets_(buckets),
      outbox_(outbox),
      handlers_(std::move(handlers)),
      store_(claims, options.recent_record_capacity),
      vacuum_timer_(environment.scheduler),
      idle_timer_(environment.scheduler, buckets, options.registration_idle_time,
                  [this] { ReturnIdleRecords(); }),
      idle_sweep_(environment.scheduler,
                  [this](const RecordKey& key) {
                    if (store_.CheckIdleness(key)) ReturnRecord(key);
                  }),
      work_timer_(environment.scheduler) {}

wire::OperationResult DataMaster::ExecuteOperation(const RecordKey& key, Record& record,
                                                   const wire::Operation& operation) {
  std::vector<locking::Resolution> resolutions;
  record.IncrementSequenceNumber();
  wire::OperationResult result =
      ApplyOperation(record, buckets_.MakeVersion(record.sequence_number), operation,
                     GetMaxFileLockCount(), resolutions);
  ContinueWork(key, record, kImmediateStepCount, std::move(resolutions));
  ScheduleVacuum();
  // A later recall would occupy both nodes for as long as the record takes to copy.
  if (record.table.GetSize() > kReturnSizeFactor * options_.max_migration_size &&
      !IsLocationMaster(key)) {
    environment_.scheduler.Post([this, key] { ReturnRecord(key); });
  }
  return result;
}

void DataMaster::StartWork(const RecordKey& key, Record& record) {
  ContinueWork(key, record, kImmediateStepCount);
}

void DataMaster::ScheduleWork(const RecordKey& key) {
  keys_with_work_.insert(key);
  if (!work_timer_.IsPending()) work_timer_.Start(1us, [this] { RunScheduledWork(); });
}

Record& DataMaster::ImportRecord(const wire::Record& message) {
  const RecordKey key = Decode(message.key());
  Record& record = store_.FindOrCreate(key);
  record.sequence_number =
      std::max(record.sequence_number, SequenceNumber{message.sequence_number()});
  if (message.has_scope()) record.scope = Decode(message.scope());
  record.ImportContents(Decode(message.contents()));
  StartWork(key, record);
  ScheduleVacuum();
  return record;
}

void DataMaster::ExportRecord(const RecordKey& key, wire::Record& message) {
  const Record& record = store_.FindOrCreate(key);
  Encode(key, *message.mutable_key());
  if (record.table.GetSize() > 0) {
    Encode(record.ExportContents(), *message.mutable_contents());
  }
  message.set_sequence_number(ToInteger(record.sequence_number));
  store_.Erase(key);
}

void DataMaster::ReturnRecord(const RecordKey& key) {
  if (IsLocationMaster(key) || !store_.Contains(key)) return;
  ExportRecord(key, *outbox_.GetMessage(buckets_.GetMaster(key)).add_returned_records());
  environment_.counters.Increment("records.returned");
}

std::size_t DataMaster::GetMaxFileLockCount() const {
  if (lock_count_ < options_.master_lock_limit) return kMaxFileLockCount;
  return lock_count_ < 2 * options_.master_lock_limit ? kReservedFileLockCount : 0;
}

void DataMaster::ContinueWork(const RecordKey& key, Record& record, std::size_t step_count,
                              std::vector<locking::Resolution> resolutions) {
  if (record.table.HasWork()) {
    record.table.GetRanges().ContinueWork(step_count, buckets_.MakeVersion(record.sequence_number),
                                          resolutions);
    if (record.table.HasWork()) ScheduleWork(key);
  }
  record.lock_count.SetCount(lock_count_,
                             record.table.GetSize() - record.table.GetOpens().GetSize());
  for (locking::Resolution& resolution : resolutions) {
    record.IncrementSequenceNumber();
    const Version version = buckets_.MakeVersion(record.sequence_number);
    if (buckets_.HasAbsentNode()) resolution.successors.clear();  // See WithheldGrants.
    if (!resolution.successors.empty()) successor_epoch_ = buckets_.GetEpoch();
    if (resolution.lock && !buckets_.IsPresent(GetOrigin(resolution.id))) {
      handlers_.on_withheld_grant(key, std::move(resolution), version);
    } else {
      SendResolution(resolution, version);
    }
  }
}

// The records take turns, so that a large one does not delay the others.
void DataMaster::RunScheduledWork() {
  auto next = keys_with_work_.upper_bound(last_work_key_);
  if (next == keys_with_work_.end()) next = keys_with_work_.begin();
  const RecordKey key = last_work_key_ = keys_with_work_.extract(next).value();
  if (!keys_with_work_.empty()) ScheduleWork(*keys_with_work_.begin());
  if (Record* record = store_.Find(key)) {
    ContinueWork(key, *record, kScheduledStepCount);
    environment_.counters.Increment("records.work_continued");
    if (!record->table.IsComplete()) return;
  }
  handlers_.on_completion(key);
}

void DataMaster::SendResolution(const locking::Resolution& resolution, Version version) {
  const NodeId origin = GetOrigin(resolution.id);
  if (origin == environment_.self.id) {
    handlers_.on_resolution(resolution, version);
    return;
  }
  wire::Resolution& message = *outbox_.GetMessage(origin).add_resolutions();
  Encode(resolution, message);
  message.set_sequence_number(ToInteger(version.sequence_number));
}

void DataMaster::ReturnIdleRecords() {
  idle_sweep_.Start(store_.ListRecentKeys());
  if (std::exchange(is_used_, false)) idle_timer_.Start();
}

void DataMaster::ScheduleVacuum() {
  is_used_ = true;
  idle_timer_.Start();
  if (store_.NeedsVacuum() && !vacuum_timer_.IsPending()) {
    vacuum_timer_.Start({}, [this] { VacuumRecords(); });
  }
}

void DataMaster::VacuumRecords() {
  for (const auto& [key, sequence_number] : store_.Vacuum()) {
    environment_.counters.Increment("records.vacuumed");
    if (IsLocationMaster(key)) continue;
    wire::Record& message = *outbox_.GetMessage(buckets_.GetMaster(key)).add_returned_records();
    Encode(key, *message.mutable_key());
    message.set_sequence_number(ToInteger(sequence_number));
  }
}

}  // namespace godwit::records
