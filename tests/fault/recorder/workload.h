#pragma once

#include <atomic>
#include <random>

#include "fault/recorder/recording_session.h"

namespace godwit::fault {

struct WorkloadOptions {
  // Most clients repeat one step, and none asks for fencing tokens. Nodes then use delegations and
  // hand-offs.
  bool is_repetitive = false;
  // Some steps replace or delete a file, or have an administrator close a handle or the session.
  bool is_replacing = false;
  // The SMB clients use only public addresses, so their connections can move.
  bool has_public_smb_clients = false;
  // Every step is a copy of a large file, with more reads in progress than a socket can buffer.
  bool is_copying = false;
  std::uint32_t seed = 0;
  std::uint32_t total_client_count = 0;  // Over all processes.
  std::uint32_t smb_client_count = 0;    // The last of those.
  std::uint32_t held_file_count = 3;     // Per client, which also keeps one counter file open.
  std::uint32_t think_time_ms = 20;      // The mean time between two steps of a client.
};

// One desktop, which runs random steps in one session after another.
class WorkloadClient {
 public:
  // `client_index` is unique over all processes.
  WorkloadClient(const RecorderContext& context, const WorkloadOptions& options,
                 std::uint32_t client_index, NodeId home_node);

  // Calls `ready_handler` when the first session has its long-lived handles. Once `should_stop` is
  // set, finishes the current step and logs off.
  Task<> RunSteps(Callback ready_handler, const std::atomic<bool>& should_stop);

  // The same with only files that no other client uses, and one that all only read.
  Task<> RunUnrelatedSteps(Callback ready_handler, const std::atomic<bool>& should_stop);

  // Reads every value through the home node.
  Task<> ReadAllValues();

  // Tries once to open and lock each file that the other clients hold.
  Task<> ProbeAllHeldFiles();

 private:
  // The slots of a counter file that random steps increment.
  static constexpr std::uint8_t kCounterCount = 4;
  static constexpr std::uint8_t kMaxLockedSlotCount = 3;
  // The slots from this one on are divided among the clients of a repetitive workload.
  static constexpr std::uint8_t kFirstOwnSlot = kCounterCount + kMaxLockedSlotCount;
  static_assert(kFirstOwnSlot < kMaxSlotCount);
  static constexpr Duration kMaxHoldTime = 8ms;

  Task<> StartSession(std::optional<NodeId> node);
  Task<> AcquireLongLivedHandles();
  Task<> OpenCounterFile();
  Task<> AcquireHeldFile(std::uint32_t number);
  Task<> RunStep();
  Task<> RunRandomStep();
  Task<> RunRepetitiveStep();

  Task<> LockCounter() { return UseLockedRange(*counter_file_, GenerateLock()); }
  Task<> AccessUnlockedCounter() { return AccessUnlockedSlot(*counter_file_, kCounterCount); }
  Task<> EditDocument();
  Task<> RenameFile() { return OpenCurrentName(GenerateOpen(ObjectType::kRenamedFile)); }
  Task<> ProbeRandomHeldFile() { return ProbeHeldFile(GenerateBelow(GetHeldFileCount())); }
  Task<> ProbeHeldFile(std::uint32_t number);
  Task<> UpdateDatabaseKey();
  Task<> CopyLargeFile();
  Task<> ChangeTree();
  Task<> ObserveTree();

  Task<> LockOwnSlot();
  Task<> QueueForFirstSlot();
  Task<> ReadSharedFiles();
  Task<> RunConflictingStep();
  Task<> LockAnySlot();
  Task<> AccessAnySlot() { return AccessUnlockedSlot(*counter_file_, kMaxSlotCount); }
  Task<> LockDocument();

  // In unrelated_steps.cc.
  Task<> UsePrivateFile();
  Task<> ReadCommonFile();

  // In replacing_steps.cc.
  static std::uint32_t GenerateUniqueNumber();
  Task<> ReplaceFile(Object file);
  Task<> ReadOrDeleteFile(Object file);
  Task<> RunStepsUntilForcedClose();
  Task<std::uint64_t> FindSessionId(RecordingSession& administrator);
  RecordingSession::Outcome CreateTemporaryFile();
  Task<> CloseFile(Success open, bool should_delete);

  RecordingSession::Outcome OpenShared(Object object);
  Task<> UseLockedRange(Success open, Operation request);
  Task<> AccessUnlockedSlot(Success open, std::uint8_t slot_limit);
  Task<> OpenCurrentName(Operation request);
  Task<> IncrementSlot(Success open, std::uint8_t slot, OperationIndex lock_index);
  Task<> SleepUpTo(Duration max_duration);
  std::uint32_t GetHeldFileCount() const {
    return options_.total_client_count * options_.held_file_count;
  }
  // An odd kReplacedFile changes so rarely that its opens are delegated meanwhile.
  static int GetStepsPerChange(Object file) { return file.number % 2 == 0 ? 6 : 100; }
  Operation GenerateLock();
  Operation GenerateSlotLock(std::uint8_t slot);
  Operation GenerateOpen(ObjectType type);
  Value GenerateSuccessor(Value value);
  template <typename Integer>
  Integer GenerateBelow(Integer limit) {
    return static_cast<Integer>(random_() % limit);
  }

  const RecorderContext& context_;
  const WorkloadOptions& options_;
  const std::uint32_t client_index_;
  const Protocol protocol_;
  const NodeId home_node_;
  std::mt19937_64 random_;
  std::optional<RecordingSession> session_;
  std::optional<Success> counter_file_;
};

}  // namespace godwit::fault
