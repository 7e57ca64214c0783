#include "fault/daemon/lost_writes.h"

#include <fcntl.h>
#include <unistd.h>

#include "fault/daemon/descriptor_path.h"

namespace godwit::fault {
namespace {

// The file offset stores the state. It belongs to the open file description, as the kernel's error
// state does, and the daemon's pread() and pwrite() ignore it.
constexpr off_t kReportBySync = off_t{1} << 40;
constexpr off_t kReportByClose = kReportBySync + 1;
constexpr off_t kWritebackPending = kReportBySync + 2;

}  // namespace

bool RecordLostWrite(int file, LossReport report) {
  if ((fcntl(file, F_GETFL) & (O_DIRECT | O_DSYNC)) != 0) return false;
  if (GetDescriptorPath(file).find("/fault-test/") == std::string::npos) return false;
  return lseek(file, report == LossReport::kSync ? kReportBySync : kWritebackPending, SEEK_SET) !=
         -1;
}

bool TakeLostWrite(int file, LossReport call) {
  const off_t state = lseek(file, 0, SEEK_CUR);
  if (state == kWritebackPending) lseek(file, kReportByClose, SEEK_SET);
  return state == (call == LossReport::kSync ? kReportBySync : kReportByClose) &&
         lseek(file, 0, SEEK_SET) == 0;
}

}  // namespace godwit::fault
