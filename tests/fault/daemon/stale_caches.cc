#include "fault/daemon/stale_caches.h"

#include <algorithm>
#include <cerrno>
#include <map>
#include <mutex>

#include "base/time.h"
#include "fault/daemon/defects.h"
#include "fault/daemon/descriptor_path.h"

namespace godwit::fault {
namespace {

constexpr Duration kMaxAge = 100ms;

// Returns what was stored for `path` within kMaxAge, or else stores `current`.
template <typename Value>
Value GetCachedValue(const std::string& path, Value current) {
  if (path.find("/tree-") == std::string::npos) return current;
  static std::mutex mutex;
  static std::map<std::string, std::pair<std::chrono::steady_clock::time_point, Value>> cache;
  const std::scoped_lock lock(mutex);
  const auto now = std::chrono::steady_clock::now();
  auto& [expiry, value] = cache[path];
  if (expiry < now) std::tie(expiry, value) = std::pair(now + kMaxAge, current);
  return value;
}

}  // namespace

int ApplyMetadataCache(int directory, const char* name, struct statx& metadata, int result) {
  const int error = errno;
  const auto get_cached = [&](auto current) {
    return GetCachedValue(GetDescriptorPath(directory) + "/" + name, current);
  };
  if (HasDefect("cached-absence") && get_cached(result != 0 && error == ENOENT)) {
    errno = ENOENT;
    return -1;
  }
  if (result == 0 && HasDefect("cached-size")) metadata.stx_size = get_cached(metadata.stx_size);
  if (result == 0 && HasDefect("cached-time")) metadata.stx_mtime = get_cached(metadata.stx_mtime);
  errno = error;
  return result;
}

ssize_t ApplyDataCache(int file, off_t offset, std::span<char> buffer, ssize_t result) {
  if (result < 0 || !HasDefect("cached-data")) return result;
  const std::string data =
      GetCachedValue(fmt::format("{} {} {}", GetDescriptorPath(file), offset, buffer.size()),
                     std::string(buffer.data(), result));
  return std::ranges::copy(data, buffer.begin()).out - buffer.begin();
}

}  // namespace godwit::fault
