#pragma once

#include <cstddef>
#include <list>
#include <memory>
#include <vector>

#include "effects/wait_queue.h"
#include "platform/runtime/event_loop.h"
#include "platform/runtime/io_loop.h"

namespace godwit::platform {

// The event loops that serve client sockets for one owner loop, and their threads.
//
// A thread switch takes longer than a small request. So the owner's thread runs all loops itself
// until it is nearly always busy, and again once one thread could do the work of all. See
// journal/io-threads.md.
//
// All calls are made on the owner loop. The pool is destroyed after that loop's last iteration.
class IoThreadPool {
 public:
  // Without threads, the owner loop itself serves the sockets.
  // `observer`, if any, learns whether the threads are running.
  IoThreadPool(EventLoop& owner, std::size_t thread_count,
               Function<void(bool are_running)> observer = nullptr);

  // Returns the loop with the fewest sockets.
  IoLoop& SelectLoop();

  bool AreThreadsRunning() const { return are_threads_running_; }
  // Starts or stops the threads, until the load decides otherwise.
  void SetThreadsRunning(bool are_running);

  // Completes once a client that had begun to connect has had its turns for the handshake and the
  // logon. That takes microseconds without a backlog. A timeout of clients awaits it before it
  // takes effect, so that it does not count this node's own delay against them.
  Task<> AwaitInputBacklog();

 private:
  // Takes the path of a handshake and a frame through one loop.
  struct BacklogProbe final : EventLoop::Watcher {
    BacklogProbe(IoThreadPool& owner, IoLoop& io_loop) : pool(owner), loop(io_loop) {}
    void HandleBackgroundWork() override;

    IoThreadPool& pool;
    IoLoop& loop;
  };

  // Returns the fraction of one thread's time that the loops have used since the previous call.
  double TakeLoad();
  void CheckForOverload();

  EventLoop& owner_;
  Function<void(bool)> observer_;
  LocalIoLoop local_loop_{owner_};
  std::list<BacklogProbe> probes_;  // They outlive the threads.
  std::size_t pending_probe_count_ = 0;
  WaitQueue round_end_{owner_};
  std::vector<std::unique_ptr<ThreadedIoLoop>> loops_;
  bool are_threads_running_ = false;
  Time sample_time_;
  Duration sampled_busy_time_{};
  Timer underload_timer_{owner_};
};

}  // namespace godwit::platform
