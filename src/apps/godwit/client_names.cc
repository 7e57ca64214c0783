#include "apps/godwit/client_names.h"

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include <netdb.h>

#include "base/time.h"
#include "platform/network/endpoint.h"

namespace godwit::cli {
namespace {

constexpr std::size_t kMaxThreadCount = 16;
constexpr Duration kLookupTimeout = 1s;

// A lookup cannot be cancelled, so its thread can outlive the caller.
struct Lookups {
  std::mutex mutex;
  std::condition_variable progress;
  std::vector<std::string> queued_addresses;
  std::size_t unfinished_count = 0;
  std::map<std::string, std::string> names;
};

std::string LookUpName(const std::string& address) {
  const auto endpoint = platform::Endpoint::Parse(address);
  char name[NI_MAXHOST] = "";
  const bool is_found =
      endpoint && getnameinfo(endpoint->GetSocketAddress(), endpoint->GetSocketAddressSize(), name,
                              sizeof name, nullptr, 0, NI_NAMEREQD) == 0;
  return is_found ? name : "";
}

void RunLookups(const std::shared_ptr<Lookups>& lookups) {
  std::unique_lock lock(lookups->mutex);
  while (!lookups->queued_addresses.empty()) {
    const std::string address = std::move(lookups->queued_addresses.back());
    lookups->queued_addresses.pop_back();
    lock.unlock();
    std::string name = LookUpName(address);
    lock.lock();
    if (!name.empty()) lookups->names[address] = std::move(name);
    if (--lookups->unfinished_count == 0) lookups->progress.notify_all();
  }
}

}  // namespace

std::map<std::string, std::string> FindClientNames(const std::set<std::string>& addresses) {
  const auto lookups = std::make_shared<Lookups>();
  lookups->queued_addresses.assign(addresses.begin(), addresses.end());
  lookups->unfinished_count = addresses.size();
  for (std::size_t index = 0; index < std::min(addresses.size(), kMaxThreadCount); ++index) {
    std::thread(RunLookups, lookups).detach();
  }
  std::unique_lock lock(lookups->mutex);
  lookups->progress.wait_for(lock, kLookupTimeout, [&] { return lookups->unfinished_count == 0; });
  lookups->queued_addresses.clear();
  return lookups->names;
}

}  // namespace godwit::cli
