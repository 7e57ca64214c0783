#include "node/cluster_settings.h"

#include "inspection/report.h"

namespace godwit::node {
namespace {

using persistent::FailRequest;

constexpr std::string_view kSettingPrefix = "config/";
constexpr std::string_view kFenceTestPrefix = "fence-test/";  // Followed by the node's ID.

auto FailWithoutDaemon() { return FailRequest(Status::kNotSupported, "this node has no daemon"); }

}  // namespace

void ClusterSettings::HandleReservedChange() {
  SettingValues values = ReadEntries(kSettingPrefix);
  if (daemon_ == nullptr || values == applied_values_) return;
  applied_values_ = std::move(values);
  daemon_->ApplySettings(applied_values_);
}

Task<std::string> ClusterSettings::GetHelpDeskGroup() {
  if (daemon_ == nullptr) co_return "";
  co_await databases_.WaitUntilReadable(persistent::kReservedDatabase, kSettingPrefix);
  co_return daemon_->GetEffectiveSettings()["help_desk_group"];
}

Task<sessions::AdminResult> ClusterSettings::ListSettings() {
  if (daemon_ == nullptr) co_return FailWithoutDaemon();
  co_await databases_.WaitUntilReadable(persistent::kReservedDatabase, kSettingPrefix);
  proto::AdminResponse response;
  for (const auto& [key, value] : daemon_->GetEffectiveSettings()) {
    proto::SettingListResponse::Entry& entry = *response.mutable_setting_list()->add_entries();
    entry.set_key(key);
    entry.set_value(value);
    entry.set_is_cluster_wide(applied_values_.contains(key));
  }
  co_return response;
}

Task<sessions::AdminResult> ClusterSettings::SetSetting(const proto::SettingSetRequest& request) {
  if (daemon_ == nullptr) co_return FailWithoutDaemon();
  const std::string& key = request.key();
  const SettingValues effective_values = daemon_->GetEffectiveSettings();
  // A stored key can be unknown after a downgrade, and must remain deletable.
  if (!effective_values.contains(key) && (request.has_value() || !applied_values_.contains(key))) {
    std::vector<std::string> keys;
    for (const auto& [known_key, value] : effective_values) keys.push_back(known_key);
    co_return FailRequest(Status::kInvalidParameter,
                          "key={:?} is no cluster-wide setting; expected one of {}", key,
                          fmt::join(keys, ", "));
  }
  const std::string stored_key = std::string(kSettingPrefix) + key;
  if (!request.has_value()) co_return co_await WriteEntry(stored_key, std::nullopt);
  if (const auto checked = daemon_->CheckSetting(key, request.value()); !checked) {
    co_return FailRequest(Status::kInvalidParameter, "{}", checked.error());
  }
  co_return co_await WriteEntry(stored_key, request.value());
}

Task<sessions::AdminResult> ClusterSettings::TestFencing(std::uint32_t node_id) {
  if (daemon_ == nullptr) co_return FailWithoutDaemon();
  const auto id = static_cast<NodeId>(std::min<std::size_t>(node_id, kMaxNodeCount));
  std::map<NodeId, std::string> digests = daemon_->GetFencingDigests();
  if (const auto tested = co_await cluster_.TestFenceAgent(id); !tested) {
    co_return Fail(tested.error());
  }
  co_return co_await WriteEntry(fmt::format("{}{}", kFenceTestPrefix, id), digests[id]);
}

void ClusterSettings::AddFencingWarning(proto::InspectResponse& report) const {
  if (daemon_ == nullptr || report.examined_node_ids().empty()) return;
  SettingValues tested_digests = ReadEntries(kFenceTestPrefix);
  std::map<NodeId, std::string> digests = daemon_->GetFencingDigests();
  std::vector<std::uint32_t> untested_ids;
  for (const std::uint32_t id : report.examined_node_ids()) {
    const std::string& digest = digests[static_cast<NodeId>(id)];
    if (!digest.empty() && digest != tested_digests[fmt::to_string(id)]) untested_ids.push_back(id);
  }
  // A test needs another node to run the agent.
  if (untested_ids.empty() || digests.size() == 1) return;
  *report.add_warnings() = inspection::MakeProblem(
      inspection::Problem::FENCING, static_cast<NodeId>(untested_ids.front()),
      fmt::format("no test has fenced nodes [{}] with the present agent and parameters",
                  fmt::join(untested_ids, ",")),
      "run `godwit node drain ID` and `godwit fence test ID` for each");
}

SettingValues ClusterSettings::ReadEntries(std::string_view prefix) const {
  SettingValues values;
  databases_.GetStore().ScanEntries(persistent::kReservedDatabase, prefix, std::nullopt,
                                    [&](std::string_view key, const std::string& value) {
                                      values.emplace(key.substr(prefix.size()), value);
                                      return true;
                                    });
  return values;
}

Task<sessions::AdminResult> ClusterSettings::WriteEntry(std::string key,
                                                        std::optional<std::string> value) {
  proto::DatabaseCommitRequest commit;
  commit.set_database(std::string(persistent::kReservedDatabase));
  if (value) {
    proto::DatabaseEntry& entry = *commit.add_puts();
    entry.set_key(std::move(key));
    entry.set_value(std::move(*value));
  } else {
    commit.add_deletes(std::move(key));
  }
  // Rewriting the revision, unchanged, makes every member call HandleReservedChange.
  proto::DatabaseCommitRequest::Comparison& comparison = *commit.add_comparisons();
  proto::DatabaseEntry& revision = *commit.add_puts();
  comparison.set_key(std::string(persistent::kRevisionKey));
  revision.set_key(comparison.key());
  while (true) {
    const auto current_revision = co_await databases_.ReadValue(commit.database(), revision.key());
    comparison.set_value(current_revision.value_or(""));
    revision.set_value(comparison.value());
    commit.set_transaction_id(cryptography_.GenerateRandomBytes(persistent::kTransactionIdSize));
    const auto committed = co_await databases_.CommitTransaction(commit);
    if (committed) co_return proto::AdminResponse();
    if (committed.error().status != Status::kCompareFailed || !current_revision)
      co_return Fail(committed.error());
  }
}

}  // namespace godwit::node
