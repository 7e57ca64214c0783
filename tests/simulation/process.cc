#include "simulation/process.h"

namespace godwit::simulation {

Process::Thread::Thread(Simulation& simulation, Member self, DescriptorTable& descriptors)
    : event_loop(simulation.GetEventQueue(), simulation.GetRandom(),
                 simulation.GetHostClock(self.id)),
      storage(simulation, self, event_loop, descriptors) {}

Process::Process(Simulation& simulation, NodeId node)
    : self_{node, Incarnation{simulation.GetRandom().DrawBits() | 1}},
      logger_(simulation.CreateLogger(fmt::format("node {}", node))),
      descriptors_(simulation.GetVolume()),
      file_system_(simulation.GetVolume(), descriptors_, self_),
      record_(simulation, self_, descriptors_),
      control_(simulation, self_, descriptors_),
      endpoint_(simulation.GetNetwork(), self_, control_.event_loop, record_.event_loop) {}

Environment Process::GetEnvironment(Loop loop) {
  return {self_, GetEventLoop(loop), GetCounters(loop), logger_};
}

void Process::Crash() {
  StopThreads();
  record_.storage.AbortJobs();
  control_.storage.AbortJobs();
  descriptors_.CloseAll();
  has_exited_ = true;
}

void Process::Kill() {
  if (!is_running_) return;
  StopThreads();
  control_.storage.Drain(nullptr);
  record_.storage.Drain([this] { control_.storage.Drain([this] { Crash(); }); });
}

void Process::SetPaused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  for (Thread* thread : {&record_, &control_}) {
    is_paused ? thread->event_loop.Pause() : thread->event_loop.Resume();
    thread->storage.SetPaused(is_paused);
  }
}

void Process::StopThreads() {
  is_running_ = false;
  record_.event_loop.Stop();
  control_.event_loop.Stop();
  endpoint_.Close();
}

}  // namespace godwit::simulation
