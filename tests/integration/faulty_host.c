// Preloaded into a program, this can give it a wrong wall clock, delayed reads, or storage on which
// other nodes do not see the data that a coherence check writes.
#define _GNU_SOURCE

#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const long result = syscall(SYS_clock_gettime, clock_id, time);
  const char* offset = getenv("CLOCK_OFFSET_SECONDS");
  if (clock_id == CLOCK_REALTIME && offset != NULL) time->tv_sec += atoi(offset);
  return (int)result;
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (getenv("HIDE_CHALLENGE") != NULL && size == 6 && memcmp(data, "master", size) == 0) return 6;
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

ssize_t read(int descriptor, void* data, size_t size) {
  const char* delay = getenv("READ_DELAY_MS");
  if (delay != NULL) usleep(1000 * atoi(delay));
  return syscall(SYS_read, descriptor, data, size);
}
