// Injects the faults that cannot be caused from outside a process. It is linked only into the test
// daemons, and follows a file that runner/injector.py writes.

#include <array>
#include <atomic>
#include <csignal>
#include <thread>

#include <fcntl.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "apps/godwitd/instrumentation.h"
#include "base/check.h"
#include "fault/daemon/descriptor_path.h"
#include "fault/daemon/lost_writes.h"
#include "fault/daemon/stale_caches.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::fault {
namespace {

constexpr Duration kPollInterval = 20ms;

// The same layout as Control in runner/injector.py.
struct Control {
  std::atomic<std::int32_t> is_control_loop_hung;
  std::atomic<std::int32_t> is_record_loop_hung;
  std::atomic<std::int32_t> is_record_loop_in_allocator;
  std::atomic<std::int32_t> is_storage_stalled;
  std::atomic<std::int32_t> are_data_writes_stalled;
  std::atomic<std::int32_t> stalled_data_write_count;
  std::atomic<std::int32_t> writes_per_lost_write;
  std::atomic<std::int32_t> is_loss_reported_by_close;
  std::atomic<std::int32_t> wall_clock_offset_s;
  std::atomic<std::int32_t> event_signal;  // Raised once, at the next `event_name`.
  std::array<char, 64> event_name;
};

Control& MapControl() {
  const char* path = std::getenv("GODWIT_FAULT_CONTROL");
  GODWIT_CHECK(path != nullptr, "GODWIT_FAULT_CONTROL is not set");
  const platform::UniqueDescriptor file(open(path, O_RDWR | O_CLOEXEC));
  void* mapping = mmap(nullptr, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED, *file, 0);
  GODWIT_CHECK(mapping != MAP_FAILED, "cannot map {}", path);
  return *static_cast<Control*>(mapping);
}

Control& GetControl() {
  static Control& control = MapControl();
  return control;
}

void BlockWhile(const std::atomic<std::int32_t>& flag) {
  while (flag != 0) std::this_thread::sleep_for(kPollInterval);
}

void BlockOnStorageStall() { BlockWhile(GetControl().is_storage_stalled); }

// Emulates a write of a document that has passed the lease check and is still in the kernel.
void BlockOnDataWriteStall(int descriptor) {
  Control& control = GetControl();
  if (control.are_data_writes_stalled == 0) return;
  if (GetDescriptorPath(descriptor).find("/document-") == std::string::npos) return;
  ++control.stalled_data_write_count;
  BlockWhile(control.are_data_writes_stalled);
}

bool LoseWrite(int descriptor) {
  static std::atomic<std::int32_t> write_count = 0;
  const Control& control = GetControl();
  const std::int32_t interval = control.writes_per_lost_write;
  return interval != 0 && ++write_count % interval == 0 &&
         RecordLostWrite(descriptor, control.is_loss_reported_by_close != 0 ? LossReport::kClose
                                                                            : LossReport::kSync);
}

int FailIfWriteWasLost(bool was_lost, int result) {
  if (!was_lost) return result;
  errno = ENOSPC;
  return -1;
}

// Spends nearly all the time in the allocator, or with the lock of glibc's heap, which the daemon
// must not use.
void SpinInAllocatorWhile(const std::atomic<std::int32_t>& flag) {
  for (std::size_t size = 1; flag != 0; size = size % 100'000 + 1) {
    void* volatile block = malloc(size);
    mallinfo2();
    free(block);
  }
}

void PollHangFlag(Scheduler& scheduler, const std::atomic<std::int32_t>& flag,
                  decltype(&BlockWhile) hang_while = BlockWhile) {
  scheduler.StartTimer(scheduler.GetTime() + kPollInterval, [&, hang_while] {
    hang_while(flag);
    PollHangFlag(scheduler, flag, hang_while);
  });
}

void HandleEvent(std::string_view name) {
  Control& control = GetControl();
  if (control.event_signal != 0 && name == control.event_name.data()) {
    std::raise(control.event_signal.exchange(0));
  }
}

}  // namespace
}  // namespace godwit::fault

void godwit::daemon::InstrumentEventLoops(const Environment& control, const Environment& record) {
  fault::PollHangFlag(control.scheduler, fault::GetControl().is_control_loop_hung);
  fault::PollHangFlag(record.scheduler, fault::GetControl().is_record_loop_hung);
  fault::PollHangFlag(record.scheduler, fault::GetControl().is_record_loop_in_allocator,
                      fault::SpinInAllocatorWhile);
  control.counters.SetObserver(fault::HandleEvent);
  record.counters.SetObserver(fault::HandleEvent);
}

// The linker's --wrap option sends the daemon's calls of `name` to __wrap_name.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define WRAP_STORAGE_CALL(Type, name, parameters, arguments) \
  extern "C" Type __real_##name parameters;                  \
  extern "C" Type __wrap_##name parameters {                 \
    godwit::fault::BlockOnStorageStall();                    \
    return __real_##name arguments;                          \
  }
// NOLINTEND(bugprone-macro-parentheses)

WRAP_STORAGE_CALL(int, ftruncate, (int file, off_t size), (file, size))
WRAP_STORAGE_CALL(int, linkat,
                  (int from, const char* name, int to, const char* new_name, int flags),
                  (from, name, to, new_name, flags))
WRAP_STORAGE_CALL(int, openat, (int directory, const char* name, int flags, mode_t mode),
                  (directory, name, flags, mode))
WRAP_STORAGE_CALL(int, renameat2,
                  (int from, const char* name, int to, const char* new_name, unsigned flags),
                  (from, name, to, new_name, flags))
WRAP_STORAGE_CALL(int, unlinkat, (int directory, const char* name, int flags),
                  (directory, name, flags))

extern "C" ssize_t __real_pwrite(int file, const void* data, size_t size, off_t offset);
extern "C" ssize_t __wrap_pwrite(int file, const void* data, size_t size, off_t offset) {
  godwit::fault::BlockOnDataWriteStall(file);
  godwit::fault::BlockOnStorageStall();
  if (godwit::fault::LoseWrite(file)) return static_cast<ssize_t>(size);
  return __real_pwrite(file, data, size, offset);
}

extern "C" int __real_fsync(int file);
extern "C" int __wrap_fsync(int file) {
  godwit::fault::BlockOnStorageStall();
  const bool was_lost = godwit::fault::TakeLostWrite(file, godwit::fault::LossReport::kSync);
  return godwit::fault::FailIfWriteWasLost(was_lost, __real_fsync(file));
}

extern "C" int __real_close(int file);
extern "C" int __wrap_close(int file) {
  const bool was_lost = godwit::fault::TakeLostWrite(file, godwit::fault::LossReport::kClose);
  return godwit::fault::FailIfWriteWasLost(was_lost, __real_close(file));
}

extern "C" ssize_t __real_pread(int file, void* data, size_t size, off_t offset);
extern "C" ssize_t __wrap_pread(int file, void* data, size_t size, off_t offset) {
  godwit::fault::BlockOnStorageStall();
  return godwit::fault::ApplyDataCache(file, offset, {static_cast<char*>(data), size},
                                       __real_pread(file, data, size, offset));
}

extern "C" int __real_statx(int directory, const char* name, int flags, unsigned mask,
                            struct statx* metadata);
extern "C" int __wrap_statx(int directory, const char* name, int flags, unsigned mask,
                            struct statx* metadata) {
  godwit::fault::BlockOnStorageStall();
  return godwit::fault::ApplyMetadataCache(directory, name, *metadata,
                                           __real_statx(directory, name, flags, mask, metadata));
}

// std::chrono::system_clock::now().
extern "C" std::int64_t __real__ZNSt6chrono3_V212system_clock3nowEv();
extern "C" std::int64_t __wrap__ZNSt6chrono3_V212system_clock3nowEv() {
  const godwit::Duration offset =
      std::chrono::seconds(godwit::fault::GetControl().wall_clock_offset_s);
  return __real__ZNSt6chrono3_V212system_clock3nowEv() + offset.count();
}
