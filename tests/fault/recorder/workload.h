#pragma once

#include <atomic>
#include <random>

#include "fault/recorder/recording_session.h"

namespace godwit::fault {

struct WorkloadOptions {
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

  // Reads every value through the home node.
  Task<> ReadAllValues();

  // Tries once to open and lock each file that the other clients hold.
  Task<> ProbeAllHeldFiles();

 private:
  Task<> StartSession(std::optional<NodeId> node);
  Task<> AcquireLongLivedHandles();
  Task<> AcquireHeldFile(std::uint32_t number);
  Task<> RunRandomStep();

  Task<> LockCounter();
  Task<> AccessUnlockedCounter();
  Task<> EditDocument();
  Task<> RenameFile();
  Task<> ProbeRandomHeldFile() { return ProbeHeldFile(GenerateBelow(GetHeldFileCount())); }
  Task<> ProbeHeldFile(std::uint32_t number);
  Task<> UpdateDatabaseKey();

  RecordingSession::Outcome OpenShared(Object object);
  Task<> IncrementSlot(Success open, std::uint8_t slot, OperationIndex lock_index);
  Task<> SleepUpTo(Duration max_duration);
  std::uint32_t GetHeldFileCount() const {
    return options_.total_client_count * options_.held_file_count;
  }
  Operation GenerateLock();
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
