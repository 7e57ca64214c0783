#include "sessions/requests/node_budget.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

namespace godwit::sessions {
namespace {

// A user may hold this multiple of the free sessions, handles or locks: alone, three quarters.
constexpr std::size_t kMaxCountPerFreeCount = 3;
constexpr Duration kLogInterval = 60s;

}  // namespace

struct NodeBudget::Account {
  Account(std::shared_ptr<NodeBudget> node_budget, const identity::User& user)
      : budget(std::move(node_budget)),
        sid(user.sid),
        user_name(user.name),
        queue(budget->scheduler_, user) {}
  ~Account() { budget->accounts_.erase(sid); }

  std::shared_ptr<NodeBudget> budget;
  std::string sid;
  std::string user_name;
  UserQueue queue;
  Amounts amounts{};
  Time next_log_time = Time::min();
};

NodeBudget::NodeBudget(Environment environment, const Limits& limits)
    : environment_(environment),
      capacities_{limits.max_node_session_count, limits.max_node_handle_count,
                  limits.max_node_lock_count, limits.max_node_memory_bytes} {}

ResourceCharge::ResourceCharge(std::shared_ptr<NodeBudget> budget, const identity::User& user) {
  std::weak_ptr<NodeBudget::Account>& entry = budget->accounts_[user.sid];
  account_ = entry.lock();
  if (!account_) entry = account_ = std::make_shared<NodeBudget::Account>(std::move(budget), user);
}

ResourceCharge::~ResourceCharge() {
  for (std::size_t index = 0; index < amounts_.size(); ++index) {
    Adjust(static_cast<Resource>(index), -static_cast<std::ptrdiff_t>(amounts_[index]));
  }
}

void ResourceCharge::Adjust(Resource resource, std::ptrdiff_t difference) {
  for (auto* amounts : {&amounts_, &account_->amounts, &account_->budget->amounts_}) {
    (*amounts)[ToInteger(resource)] += difference;
  }
  if (resource == Resource::kSessions)
    account_->queue.SetSessionCount(account_->amounts[ToInteger(resource)]);
}

UserQueuePointer ResourceCharge::GetUserQueue() const { return {account_, &account_->queue}; }

NodeBudget& ResourceCharge::GetBudget() const { return *account_->budget; }

MemoryPressure ResourceCharge::GetMemoryPressure(std::size_t further_bytes) const {
  const std::size_t used_bytes =
      account_->amounts[ToInteger(Resource::kMemoryBytes)] + further_bytes;
  std::size_t free_bytes = account_->budget->GetFreeAmount(Resource::kMemoryBytes);
  free_bytes -= std::min(free_bytes, further_bytes);
  if (used_bytes <= free_bytes / 2) return MemoryPressure::kNone;
  if (used_bytes <= free_bytes) return MemoryPressure::kHigh;
  return used_bytes <= 2 * free_bytes ? MemoryPressure::kFull : MemoryPressure::kExceeded;
}

bool ResourceCharge::IsExhaustingMemory() const {
  return GetMemoryPressure() == MemoryPressure::kExceeded &&
         account_->amounts[ToInteger(Resource::kMemoryBytes)] >
             account_->budget->GetCapacity(Resource::kMemoryBytes) / 2;
}

bool ResourceCharge::CheckAvailable(Resource resource, std::size_t count) const {
  const std::size_t free_count = account_->budget->GetFreeAmount(resource);
  const bool is_count_available =
      count == 0 || (count <= free_count && account_->amounts[ToInteger(resource)] + count <=
                                                kMaxCountPerFreeCount * (free_count - count));
  // An administrator whose own account is full needs a session to close the others.
  const MemoryPressure refusing_pressure =
      resource == Resource::kSessions ? MemoryPressure::kExceeded : MemoryPressure::kFull;
  if (is_count_available && GetMemoryPressure() < refusing_pressure) return true;
  ReportRefusal();
  return false;
}

void ResourceCharge::ReportRefusal() const {
  const Environment& environment = account_->budget->environment_;
  environment.counters.Increment("sessions.limit_refusals");
  const Time now = environment.scheduler.GetTime();
  if (now < account_->next_log_time) return;
  account_->next_log_time = now + kLogInterval;
  environment.logger.warn("refusing requests beyond a user's limits: {}", DescribeAmounts());
}

std::string ResourceCharge::DescribeAmounts() const {
  const auto [sessions, handles, locks, bytes] = account_->amounts;
  const auto [max_sessions, max_handles, max_locks, max_bytes] = account_->budget->capacities_;
  return fmt::format(
      "user={:?} holds sessions={} handles={} locks={} memory_mib={} on node={}, whose users "
      "share sessions={} handles={} locks={} memory_mib={}",
      account_->user_name, sessions, handles, locks, bytes >> 20,
      account_->budget->environment_.self.id, max_sessions, max_handles, max_locks,
      max_bytes >> 20);
}

std::size_t NodeBudget::GetFreeAmount(Resource resource) const {
  const std::size_t capacity = capacities_[ToInteger(resource)];
  return capacity - std::min(capacity, amounts_[ToInteger(resource)]);
}

}  // namespace godwit::sessions
