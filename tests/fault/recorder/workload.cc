#include "fault/recorder/workload.h"

#include <array>

#include "fault/recorder/tree_client.h"

namespace godwit::fault {
namespace {

using enum OperationKind;

// Byte-range locks protect this slot of a document, and share modes protect slot 0.
constexpr std::uint8_t kLockedDocumentSlot = 1;

constexpr std::uint32_t kInfiniteTimeoutMs = 0xFFFFFFFF;
constexpr std::array<std::uint32_t, 6> kTimeoutsMs = {
    0, 3, 2000, kInfiniteTimeoutMs, kInfiniteTimeoutMs, kInfiniteTimeoutMs};
// A record whose delegations are recalled too often stops delegating.
constexpr Duration kMaxConflictInterval = 60ms;
// After a loss a client uses a public address for this many steps. It then returns to its home
// node, so that a restarted node gets load again.
constexpr int kFailoverStepCount = 40;
constexpr int kStepsAfterStorageError = 20;
constexpr int kStepsPerForcedClose = 100;
constexpr std::size_t kReadsPerCopy = 32;

bool HasSoleAccess(const Operation& open, std::uint8_t access) {
  return (open.access & access) != 0 && (open.share_access & access) == 0;
}

}  // namespace

WorkloadClient::WorkloadClient(const RecorderContext& context, const WorkloadOptions& options,
                               std::uint32_t client_index, NodeId home_node)
    : context_(context),
      options_(options),
      client_index_(client_index),
      protocol_(client_index + options.smb_client_count < options.total_client_count
                    ? Protocol::kNative
                    : Protocol::kSmb),
      home_node_(home_node),
      random_(std::uint64_t{options.seed} << 32 | client_index) {}

Task<> WorkloadClient::RunSteps(Callback ready_handler, const std::atomic<bool>& should_stop) {
  const bool is_always_public = options_.has_public_smb_clients && protocol_ == Protocol::kSmb;
  for (bool is_at_home = true; !should_stop; is_at_home = !session_->IsLost()) {
    co_await StartSession(is_at_home && !is_always_public ? std::optional(home_node_)
                                                          : std::nullopt);
    if (session_->HasStorageError()) continue;
    co_await AcquireLongLivedHandles();
    if (ready_handler && !session_->IsLost()) std::exchange(ready_handler, nullptr)();
    for (int step = 0; is_at_home || step < kFailoverStepCount; ++step) {
      co_await SleepUpTo(2ms * options_.think_time_ms);
      if (should_stop || session_->IsLost() || !counter_file_) break;
      // A handle that has lost a write fails for good, so its client starts anew after a while.
      if (session_->HasStorageError() && GenerateBelow(kStepsAfterStorageError) == 0) break;
      const bool should_force_close =
          options_.is_replacing && GenerateBelow(kStepsPerForcedClose) == 0;
      co_await (should_force_close ? RunStepsUntilForcedClose() : RunStep());
    }
    co_await session_->SendRequest({.kind = kLogOff});
  }
}

Task<> WorkloadClient::ReadAllValues() {
  co_await StartSession(home_node_);
  for (std::uint32_t number = 0; number < context_.data_set.object_count; ++number) {
    for (const ObjectType type : {ObjectType::kCounterFile, ObjectType::kDocument}) {
      const auto open = co_await OpenShared({type, number});
      for (std::uint8_t slot = 0; open && slot < kMaxSlotCount; ++slot) {
        co_await session_->SendRequest(*open, {.kind = kRead, .slot = slot});
      }
    }
    const Object file{ObjectType::kRenamedFile, number};
    if (const auto name = co_await session_->SendRequest({.kind = kList, .object = file})) {
      co_await session_->SendRequest({.kind = kOpen, .object = file, .value = name->value});
    }
    if (const auto open = co_await OpenShared({ObjectType::kReplacedFile, number})) {
      co_await session_->SendRequest(*open, {.kind = kRead});
    }
    co_await session_->SendRequest({.kind = kGet, .object = {ObjectType::kDatabaseKey, number}});
    co_await TreeClient(*session_, {ObjectType::kTree, number}, random_()).ListAllDirectories();
  }
  co_await session_->SendRequest({.kind = kLogOff});
}

Task<> WorkloadClient::ProbeAllHeldFiles() {
  co_await StartSession(home_node_);
  for (std::uint32_t number = 0; number < GetHeldFileCount(); ++number) {
    co_await ProbeHeldFile(number);
  }
  co_await session_->SendRequest({.kind = kLogOff});
}

Task<> WorkloadClient::StartSession(std::optional<NodeId> node) {
  // The previous session must not be destroyed inside the delivery of its last answer.
  co_await SleepFor(context_.scheduler, 1ms);
  session_.emplace(context_, protocol_, node);
  co_await session_->SendRequest({.kind = kConnect, .can_move = !node});
}

Task<> WorkloadClient::OpenCounterFile() {
  counter_file_ = co_await OpenShared(
      {ObjectType::kCounterFile, GenerateBelow(context_.data_set.object_count)});
}

Task<> WorkloadClient::AcquireLongLivedHandles() {
  const std::optional<Success> old_counter_file = counter_file_;
  co_await OpenCounterFile();
  for (std::uint32_t offset = 0; offset < options_.held_file_count; ++offset) {
    co_await AcquireHeldFile(client_index_ * options_.held_file_count + offset);
  }
  // An application keeps its descriptors when its client reconnects.
  if (old_counter_file) co_await session_->UseOldHandle(*old_counter_file);
}

// Holds an even file by a byte-range lock and an odd one by its share mode. It waits for a probe,
// or for the release of the client's previous session.
Task<> WorkloadClient::AcquireHeldFile(std::uint32_t number) {
  const Object file{ObjectType::kHeldFile, number};
  if (number % 2 == 0) {
    const auto open = co_await OpenShared(file);
    if (!open) co_return;
    co_await session_->SendRequest(
        *open, {.kind = kLock, .is_exclusive = true, .timeout_ms = kInfiniteTimeoutMs});
    co_return;
  }
  const Operation deny_all{.kind = kOpen, .access = kReadAccess, .object = file};
  while (!co_await session_->SendRequest(deny_all) && !session_->IsLost()) {
    co_await SleepUpTo(100ms);
  }
}

Task<> WorkloadClient::RunStep() {
  if (options_.is_copying) return CopyLargeFile();
  if (!options_.is_replacing || GenerateBelow(3) != 0) {
    return options_.is_repetitive ? RunRepetitiveStep() : RunRandomStep();
  }
  const Object file{ObjectType::kReplacedFile, GenerateBelow(context_.data_set.object_count)};
  return GenerateBelow(GetStepsPerChange(file)) == 0 ? ReplaceFile(file) : ReadOrDeleteFile(file);
}

Task<> WorkloadClient::RunRandomStep() {
  constexpr std::array kSteps = {
      &WorkloadClient::LockCounter,       &WorkloadClient::LockCounter,
      &WorkloadClient::LockCounter,       &WorkloadClient::AccessUnlockedCounter,
      &WorkloadClient::EditDocument,      &WorkloadClient::EditDocument,
      &WorkloadClient::RenameFile,        &WorkloadClient::ProbeRandomHeldFile,
      &WorkloadClient::UpdateDatabaseKey, &WorkloadClient::UpdateDatabaseKey,
      &WorkloadClient::ChangeTree,        &WorkloadClient::ObserveTree,
      &WorkloadClient::ObserveTree};
  return (this->*kSteps[GenerateBelow(kSteps.size())])();
}

// A client that needs only its own node continues while that node is cut off from the others.
Task<> WorkloadClient::RunRepetitiveStep() {
  // The size is coprime to the node counts, so each node has clients for every step.
  constexpr std::array kSteps = {
      &WorkloadClient::LockOwnSlot,       &WorkloadClient::LockOwnSlot,
      &WorkloadClient::QueueForFirstSlot, &WorkloadClient::QueueForFirstSlot,
      &WorkloadClient::ReadSharedFiles,   &WorkloadClient::ReadSharedFiles,
      &WorkloadClient::RunConflictingStep};
  return (this->*kSteps[client_index_ % kSteps.size()])();
}

Task<> WorkloadClient::LockOwnSlot() {
  const std::uint8_t slot = kFirstOwnSlot + client_index_ % (kMaxSlotCount - kFirstOwnSlot);
  return UseLockedRange(*counter_file_, GenerateSlotLock(slot));
}

Task<> WorkloadClient::QueueForFirstSlot() {
  Operation request = GenerateSlotLock(0);
  request.is_exclusive = true;
  return UseLockedRange(*counter_file_, request);
}

Task<> WorkloadClient::ReadSharedFiles() {
  const std::uint32_t number = GenerateBelow(context_.data_set.object_count);
  Operation request{.kind = kOpen,
                    .access = kReadAccess,
                    .share_access = GenerateBelow(8) == 0 ? kReadAccess : kAllAccess,
                    .object = {ObjectType::kRenamedFile, number}};
  co_await OpenCurrentName(request);
  request.object.type = ObjectType::kDocument;
  const auto open = co_await session_->SendRequest(request);
  if (!open) co_return;
  co_await SleepUpTo(kMaxHoldTime);
  const std::uint8_t slot = request.share_access == kAllAccess ? kLockedDocumentSlot : 0;
  co_await session_->SendRequest(*open, {.kind = kRead, .slot = slot});
  co_await session_->SendRequest(*open, {.kind = kClose});
}

Task<> WorkloadClient::RunConflictingStep() {
  constexpr std::array kSteps = {&WorkloadClient::LockAnySlot,   &WorkloadClient::AccessAnySlot,
                                 &WorkloadClient::LockDocument,  &WorkloadClient::RenameFile,
                                 &WorkloadClient::RunRandomStep, &WorkloadClient::RunRandomStep};
  co_await SleepUpTo(kMaxConflictInterval);
  co_await (this->*kSteps[GenerateBelow(kSteps.size())])();
}

Task<> WorkloadClient::LockAnySlot() {
  return UseLockedRange(*counter_file_, GenerateSlotLock(GenerateBelow(kMaxSlotCount)));
}

Task<> WorkloadClient::LockDocument() {
  const auto open =
      co_await OpenShared({ObjectType::kDocument, GenerateBelow(context_.data_set.object_count)});
  if (!open) co_return;
  co_await UseLockedRange(*open, GenerateSlotLock(kLockedDocumentSlot));
  co_await session_->SendRequest(*open, {.kind = kClose});
}

Task<> WorkloadClient::UseLockedRange(Success open, Operation request) {
  const auto lock = co_await session_->SendRequest(open, request);
  if (!lock) co_return;
  if (request.is_exclusive) {
    co_await IncrementSlot(open, request.slot, lock->index);
    if (!context_.history.GetOperation(open.index).is_write_through) {
      co_await session_->SendRequest(open, {.kind = kFlush});
    }
  } else {
    co_await SleepUpTo(kMaxHoldTime);
    co_await session_->SendRequest(
        open, {.kind = kRead, .slot = request.slot, .lock_index = lock->index});
  }
  co_await session_->SendRequest(open, {.kind = kUnlock,
                                        .slot = request.slot,
                                        .slot_count = request.slot_count,
                                        .lock_index = lock->index});
}

Task<> WorkloadClient::AccessUnlockedSlot(Success open, std::uint8_t slot_limit) {
  co_await session_->SendRequest(open, {.kind = GenerateBelow(2) == 0 ? kRead : kWritePadding,
                                        .slot = GenerateBelow(slot_limit)});
}

Task<> WorkloadClient::EditDocument() {
  const Operation request = GenerateOpen(ObjectType::kDocument);
  const auto open = co_await session_->SendRequest(request);
  if (!open) co_return;
  if (HasSoleAccess(request, kWriteAccess) && (request.access & kReadAccess) != 0) {
    co_await IncrementSlot(*open, 0, kNoOperation);
  } else {
    co_await SleepUpTo(kMaxHoldTime);
  }
  co_await session_->SendRequest(*open, {.kind = kClose});
}

// Also increments the name, if the share mode of `request` excludes other renames.
Task<> WorkloadClient::OpenCurrentName(Operation request) {
  const auto name = co_await session_->SendRequest({.kind = kList, .object = request.object});
  if (!name) co_return;
  request.value = name->value;
  const auto open = co_await session_->SendRequest(request);
  if (!open) co_return;
  if (HasSoleAccess(request, kDeleteAccess)) {
    co_await session_->SendRequest(*open, {.kind = kRename, .value = {name->value.count + 1}});
  }
  co_await session_->SendRequest(*open, {.kind = kClose});
}

Task<> WorkloadClient::ProbeHeldFile(std::uint32_t number) {
  const auto open = co_await OpenShared({ObjectType::kHeldFile, number});
  if (!open) co_return;
  co_await session_->SendRequest(*open, {.kind = kLock});
  co_await session_->SendRequest(*open, {.kind = kClose});
}

Task<> WorkloadClient::UpdateDatabaseKey() {
  if (protocol_ == Protocol::kSmb) co_return;
  const Object key{ObjectType::kDatabaseKey, GenerateBelow(context_.data_set.object_count)};
  const auto read = co_await session_->SendRequest({.kind = kGet, .object = key});
  if (!read || GenerateBelow(4) != 0) co_return;
  co_await session_->SendRequest(
      {.kind = kCommit, .object = key, .value = GenerateSuccessor(read->value)}, read->value);
}

Task<> WorkloadClient::CopyLargeFile() {
  const auto open = co_await OpenShared({ObjectType::kLargeFile});
  if (!open) co_return;
  co_await session_->SendPipelined(open, std::vector(kReadsPerCopy, Operation{.kind = kReadLarge}));
  co_await session_->SendRequest(*open, {.kind = kClose});
}

Task<> WorkloadClient::ChangeTree() {
  const std::uint32_t number = GenerateBelow(context_.data_set.object_count);
  const auto guard = co_await OpenShared({ObjectType::kTreeGuard, number});
  if (!guard) co_return;
  if (co_await session_->SendRequest(
          *guard, {.kind = kLock, .is_exclusive = true, .timeout_ms = kInfiniteTimeoutMs})) {
    co_await TreeClient(*session_, {ObjectType::kTree, number}, random_(), kMaxHoldTime)
        .ChangeEntries();
  }
  co_await session_->SendRequest(*guard, {.kind = kClose});
}

Task<> WorkloadClient::ObserveTree() {
  const Object tree{ObjectType::kTree, GenerateBelow(context_.data_set.object_count)};
  co_await TreeClient(*session_, tree, random_()).ObserveEntries();
}

RecordingSession::Outcome WorkloadClient::OpenShared(Object object) {
  return session_->SendRequest(
      {.kind = kOpen,
       .access = kReadAccess | kWriteAccess,
       .share_access = kAllAccess,
       .is_write_through = GenerateBelow(2) == 0,
       .object = object,
       .needs_fencing_tokens = protocol_ == Protocol::kNative && !options_.is_repetitive});
}

Task<> WorkloadClient::IncrementSlot(Success open, std::uint8_t slot, OperationIndex lock_index) {
  const auto read =
      co_await session_->SendRequest(open, {.kind = kRead, .slot = slot, .lock_index = lock_index});
  if (!read) co_return;
  co_await SleepUpTo(kMaxHoldTime);
  co_await session_->SendRequest(open, {.kind = kWrite,
                                        .slot = slot,
                                        .value = GenerateSuccessor(read->value),
                                        .lock_index = lock_index});
}

Task<> WorkloadClient::SleepUpTo(Duration max_duration) {
  return SleepFor(context_.scheduler, Duration(GenerateBelow(max_duration.count() + 1)));
}

Operation WorkloadClient::GenerateLock() {
  Operation lock{.kind = kLock,
                 .slot = GenerateBelow(kCounterCount),
                 .slot_count = static_cast<std::uint8_t>(1 + GenerateBelow(kMaxLockedSlotCount)),
                 .is_exclusive = GenerateBelow(4) != 0,
                 .should_cancel = GenerateBelow(8) == 0,
                 .timeout_ms = kTimeoutsMs[GenerateBelow(kTimeoutsMs.size())]};
  if (protocol_ == Protocol::kSmb && lock.timeout_ms > 0) lock.timeout_ms = kInfiniteTimeoutMs;
  return lock;
}

Operation WorkloadClient::GenerateSlotLock(std::uint8_t slot) {
  Operation lock = GenerateLock();
  lock.slot = slot;
  lock.slot_count = 1;
  return lock;
}

Operation WorkloadClient::GenerateOpen(ObjectType type) {
  return {.kind = kOpen,
          .access = GenerateBelow<std::uint8_t>(kAllAccess + 1),
          .share_access = GenerateBelow<std::uint8_t>(kAllAccess + 1),
          .object = {type, GenerateBelow(context_.data_set.object_count)}};
}

Value WorkloadClient::GenerateSuccessor(Value value) {
  return {.count = value.count + 1, .nonce = static_cast<std::uint32_t>(random_())};
}

}  // namespace godwit::fault
