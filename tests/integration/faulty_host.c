// Preloaded into a program, this can give it a wrong wall clock, clocks that omit pauses, delayed
// reads, or storage on which other nodes do not see the data that a coherence check writes, or see
// its extended attribute only after a stat.
#define _GNU_SOURCE

#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// A daemon reads the clock many times a second, so a longer gap is a pause.
static int ReadClockWithoutPauses(clockid_t clock_id, struct timespec* time) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  static time_t previous_seconds, paused_seconds;
  pthread_mutex_lock(&mutex);
  const long result = syscall(SYS_clock_gettime, clock_id, time);
  struct timespec boot_time;
  syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &boot_time);
  const time_t gap = boot_time.tv_sec - previous_seconds;
  if (previous_seconds != 0 && gap > 2) {
    paused_seconds += gap - 1;
    syscall(SYS_clock_gettime, clock_id, time);  // The first value can precede the pause.
  }
  previous_seconds = boot_time.tv_sec;
  time->tv_sec -= paused_seconds;
  pthread_mutex_unlock(&mutex);
  return (int)result;
}

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const char* stopped_clocks = getenv("STOPPED_CLOCKS");
  if (stopped_clocks != NULL && ((clock_id == CLOCK_BOOTTIME && strstr(stopped_clocks, "boot")) ||
                                 (clock_id == CLOCK_REALTIME && strstr(stopped_clocks, "wall")))) {
    return ReadClockWithoutPauses(clock_id, time);
  }
  const long result = syscall(SYS_clock_gettime, clock_id, time);
  const char* offset = getenv("CLOCK_OFFSET_SECONDS");
  if (clock_id == CLOCK_REALTIME && offset != NULL) time->tv_sec += atoi(offset);
  // The size of this file is a further offset in seconds, which a test can change.
  const char* step_path = getenv("CLOCK_STEP_FILE");
  struct stat step_file;
  if (clock_id == CLOCK_REALTIME && step_path != NULL && stat(step_path, &step_file) == 0) {
    time->tv_sec += step_file.st_size;
  }
  return (int)result;
}

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (getenv("HIDE_CHALLENGE") != NULL && size == 6 && memcmp(data, "master", size) == 0) return 6;
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

static _Thread_local int revalidated_descriptor = -1;

int statx(int descriptor, const char* path, int flags, unsigned mask, struct statx* status) {
  if ((flags & AT_STATX_DONT_SYNC) == 0 && path[0] == 0) revalidated_descriptor = descriptor;
  return (int)syscall(SYS_statx, descriptor, path, flags, mask, status);
}

ssize_t fgetxattr(int descriptor, const char* key, void* value, size_t size) {
  const ssize_t result = syscall(SYS_fgetxattr, descriptor, key, value, size);
  if (getenv("CACHE_ATTRIBUTE") != NULL && strcmp(key, "user.godwit.probe") == 0 && result == 3 &&
      size > 0 && descriptor != revalidated_descriptor) {
    memcpy(value, "old", 3);
  }
  return result;
}

ssize_t read(int descriptor, void* data, size_t size) {
  const char* delay = getenv("READ_DELAY_MS");
  if (delay != NULL) usleep(1000 * atoi(delay));
  return syscall(SYS_read, descriptor, data, size);
}
