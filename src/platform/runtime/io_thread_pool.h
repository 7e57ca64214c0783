#pragma once

#include <cstddef>
#include <list>
#include <memory>
#include <thread>
#include <vector>

#include "effects/wait_queue.h"
#include "platform/runtime/event_loop.h"
#include "platform/runtime/io_loop.h"

namespace godwit::platform {

// Fractions of one thread's time.
struct IoLoad {
  double owner = 0;
  double max_thread = 0;
  double thread_sum = 0;
};

// Returns how many of `thread_count` threads should be active, if `active_count` had `load`.
std::size_t ChooseActiveThreadCount(std::size_t thread_count, std::size_t active_count,
                                    IoLoad load);

// The event loops that serve the sockets of one owner loop, and their threads.
//
// A thread switch takes longer than a small request, and a thread with little work sleeps between
// requests. So the loops share as few threads as keep up: first the owner's, then one of the pool,
// then twice as many in each step. See journal/io-threads.md.
//
// All calls are made on the owner loop. The pool is destroyed after that loop's last iteration.
class IoThreadPool {
 public:
  // What the owner can hand to other threads at present.
  struct Relief {
    // The loop of a thread that usually polls, so that a Post to it costs no wake-up. Null unless
    // that thread is less busy than the owner.
    EventLoop* polling_loop = nullptr;
    // The owner is saturated even without the sockets, and there are spare cores.
    bool should_offload_jobs = false;
  };

  // Without threads, the owner loop itself serves the sockets.
  IoThreadPool(EventLoop& owner, std::size_t thread_count,
               Function<void(Relief)> observer = nullptr);
  ~IoThreadPool() { JoinThreads(); }

  // Afterwards, the objects that use the loops can be destroyed. The owner loop must not run again.
  void JoinThreads();

  // Returns the clients' loop with the fewest sockets.
  IoLoop& SelectLoop();
  // Returns a loop that serves no client.
  IoLoop& GetPeerLoop();

  std::size_t GetActiveThreadCount() const { return active_count_; }
  // Distributes the loops over `count` threads, until the load decides otherwise.
  void SetActiveThreadCount(std::size_t count);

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

  struct Thread {
    Thread();

    EventLoop loop;
    Duration sampled_busy_time{};
    std::jthread thread;
  };

  // Measures the load since the previous call, and acts on it.
  void AdaptToLoad();

  EventLoop& owner_;
  Function<void(Relief)> observer_;
  LocalIoLoop local_loop_{owner_};
  std::list<BacklogProbe> probes_;  // They outlive the threads.
  std::size_t pending_probe_count_ = 0;
  WaitQueue round_end_{owner_};
  std::vector<std::unique_ptr<Thread>> threads_;
  std::vector<std::unique_ptr<MovableIoLoop>> client_loops_;
  std::unique_ptr<MovableIoLoop> peer_loop_;  // Null without threads.
  std::size_t active_count_ = 0;
  bool should_offload_jobs_ = false;
  bool is_first_thread_busier_ = false;  // Than the owner.
  Time sample_time_;
  Duration sampled_busy_time_{};
  Timer sample_timer_{owner_};
};

}  // namespace godwit::platform
