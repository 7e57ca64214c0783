#include "sessions/continuity/handover/root_checker.h"

#include <vector>

namespace godwit::handover {

Task<> RootChecker::AnswerProbe(NodeId source, Message request, Message answer) {
  std::vector<std::shared_ptr<const Check>> checks;
  for (const auto& root : request.probe().roots()) checks.push_back(StartCheck(root));
  Message::ProbeAnswer& result = *answer.mutable_probe_answer();
  result.set_is_opening_roots(true);
  Timer timer(scheduler_);
  for (std::uint32_t index = 0; index < checks.size(); ++index) {
    const Check& check = *checks[index];
    const Time deadline = check.start_time + Duration(request.probe().timeout());
    while (!check.is_available && scheduler_.GetTime() < deadline) {
      timer.Start(deadline - scheduler_.GetTime(), [this] { change_.NotifyAll(); });
      co_await change_.Wait();
    }
    if (!check.is_available.value_or(false)) result.add_unavailable_root_indexes(index);
    if (!check.is_available.value_or(true)) result.set_is_opening_roots(false);
  }
  messenger_.SendMessage(source, request.transfer_id(), std::move(answer));
}

std::shared_ptr<const RootChecker::Check> RootChecker::StartCheck(
    const proto::handover::TreeOptions& root) {
  const auto [entry, is_new] = running_checks_.try_emplace(sessions::GetRootKey(root));
  if (!is_new) return entry->second;
  const auto check = std::make_shared<Check>(Check{scheduler_.GetTime()});
  entry->second = check;
  tasks_.Spawn(RunCheck(root, check));
  return check;
}

Task<> RootChecker::RunCheck(proto::handover::TreeOptions root, std::shared_ptr<Check> check) {
  check->is_available = co_await session_transfer_.OpenRoot(root) != nullptr;
  running_checks_.erase(sessions::GetRootKey(root));
  change_.NotifyAll();
}

}  // namespace godwit::handover
