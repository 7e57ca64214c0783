#pragma once

#include <spdlog/logger.h>

#include "effects/environment.h"
#include "simulation/fiber_storage.h"
#include "simulation/simulation.h"

namespace godwit::simulation {

enum class Loop : std::uint8_t { kRecord, kControl };

// One incarnation of a daemon: its two event loops, their storage and its transports. It outlives
// the state machines that use it. Destroy those only after Crash, or when no further event runs.
// A restart is a new Process with the same node ID.
class Process {
 public:
  // Draws a new incarnation. Requires: no other process of `node` is running.
  Process(Simulation& simulation, NodeId node);
  ~Process() { Crash(); }

  Member GetMember() const { return self_; }
  Environment GetEnvironment(Loop loop = Loop::kRecord);
  // Pausing one EventLoop simulates a hung thread.
  EventLoop& GetEventLoop(Loop loop = Loop::kRecord) { return GetThread(loop).event_loop; }
  Counters& GetCounters(Loop loop = Loop::kRecord) { return GetThread(loop).counters; }
  FiberStorage& GetStorage(Loop loop = Loop::kRecord) { return GetThread(loop).storage; }
  // These deliver on the record loop and on the control loop, respectively.
  ReliableTransport& GetReliableTransport() { return endpoint_.GetReliableTransport(); }
  DatagramTransport& GetDatagramTransport() { return endpoint_.GetDatagramTransport(); }
  Endpoint& GetEndpoint() { return endpoint_; }

  // For direct calls from a test, which take no time and never stall.
  FileSystem& GetFileSystem() { return file_system_; }
  std::size_t GetDescriptorCount() const { return descriptors_.GetOpenCount(); }

  // SIGSTOP and SIGCONT, for both loops and all jobs. The current callback still completes.
  void Pause() { SetPaused(true); }
  void Resume() { SetPaused(false); }
  bool IsPaused() const { return is_paused_; }

  // Exits at once: drops all events, aborts all jobs and closes all descriptors. When called from
  // a callback of this process, such as a Counters observer, the rest of it has no outside effect.
  // Requires: the caller is not a job of this process.
  void Crash();

  // SIGKILL: like Crash, but the process exits, and releases its OFD locks, in a later event, once
  // its stalled modifying calls have taken effect. The state machines must exist until then.
  void Kill();

  bool IsRunning() const { return is_running_; }
  bool HasExited() const { return has_exited_; }

 private:
  struct Thread {
    Thread(Simulation& simulation, Member self, DescriptorTable& descriptors);

    Counters counters;
    EventLoop event_loop;
    FiberStorage storage;
  };

  Thread& GetThread(Loop loop) { return loop == Loop::kRecord ? record_ : control_; }
  void SetPaused(bool is_paused);
  void StopThreads();

  Member self_;
  spdlog::logger logger_;
  DescriptorTable descriptors_;
  SimulatedFileSystem file_system_;
  Thread record_;
  Thread control_;
  Endpoint endpoint_;
  bool is_paused_ = false;
  bool is_running_ = true;
  bool has_exited_ = false;
};

}  // namespace godwit::simulation
