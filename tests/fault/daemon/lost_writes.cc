#include "fault/daemon/lost_writes.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/ids.h"
#include "fault/daemon/descriptor_path.h"

namespace godwit::fault {
namespace {

// The file offset stores the pending report. It belongs to the open file description, as the
// kernel's error state does, and the daemon's pread() and pwrite() ignore it.
off_t GetMarkerOffset(LossReport report) { return (off_t{1} << 40) + ToInteger(report); }

}  // namespace

bool RecordLostWrite(int file, LossReport report) {
  if ((fcntl(file, F_GETFL) & (O_DIRECT | O_DSYNC)) != 0) return false;
  if (GetDescriptorPath(file).find("/fault-test/") == std::string::npos) return false;
  return lseek(file, GetMarkerOffset(report), SEEK_SET) != -1;
}

bool TakeLostWrite(int file, LossReport report) {
  return lseek(file, 0, SEEK_CUR) == GetMarkerOffset(report) && lseek(file, 0, SEEK_SET) == 0;
}

}  // namespace godwit::fault
