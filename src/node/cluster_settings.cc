#include "node/cluster_settings.h"

#include "identity/records.h"
#include "inspection/report.h"

namespace godwit::node {
namespace {

using persistent::FailRequest;
using persistent::kFenceTestPrefix;
using persistent::kSettingPrefix;

// The value of a setting that was unset. A restore would bring a deleted key back.
constexpr std::string_view kUnsetValue{"\0", 1};

template <typename Value>
Task<> IgnoreResult(Task<Value> task) {
  std::ignore = co_await std::move(task);
}

std::string FormatFenceTestKey(NodeId id) { return fmt::format("{}{}", kFenceTestPrefix, id); }

auto FailWithoutDaemon() { return FailRequest(Status::kNotSupported, "this node has no daemon"); }

}  // namespace

void ClusterSettings::HandleReservedChange() {
  SettingValues values = ReadEntries(kSettingPrefix);
  if (daemon_ == nullptr) return;
  if (values != applied_values_) {
    applied_values_ = std::move(values);
    daemon_->ApplySettings(applied_values_);
  }
  // The name can come from a file, or its group can have been added just now.
  if (help_desk_task_.IsEmpty())
    help_desk_task_.Spawn(IgnoreResult(FindHelpDeskSid(/*should_look_up=*/false)));
}

// It has no key, so no read waits for it.
void ClusterSettings::RecordModeChange() {
  proto::DatabaseCommitRequest commit;
  commit.set_database(std::string(persistent::kReservedDatabase));
  commit.set_transaction_id(cryptography_.GenerateRandomBytes(persistent::kTransactionIdSize));
  mode_tasks_.Spawn(IgnoreResult(databases_.CommitTransaction(std::move(commit))));
}

Task<std::string> ClusterSettings::FindHelpDeskSid(bool should_look_up) {
  if (daemon_ == nullptr) co_return "";
  co_await databases_.WaitUntilReadable(persistent::kReservedDatabase, kSettingPrefix);
  const std::string name = daemon_->GetEffectiveSettings()["help_desk_group"];
  if (name.empty()) co_return "";
  const std::string key = std::string(persistent::kHelpDeskPrefix) + identity::FoldName(name);
  const std::string stored_sid =
      (co_await databases_.ReadValue(persistent::kReservedDatabase, key)).value_or("");
  if (!stored_sid.empty() && !should_look_up) co_return stored_sid;
  const auto group = (co_await principals_->FindPrincipals({name})).front();
  const bool is_group = group && group->type == identity::PrincipalType::kGroup;
  std::string sid = is_group ? access::FormatSid(group->sid) : "";
  if (sid != stored_sid && !co_await WriteEntry(key, sid)) sid.clear();
  co_return sid;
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
  if (!request.has_value()) co_return co_await WriteEntry(stored_key, std::string(kUnsetValue));
  if (const auto checked = daemon_->CheckSetting(key, request.value()); !checked) {
    co_return FailRequest(Status::kInvalidParameter, "{}", checked.error());
  }
  co_return co_await WriteEntry(stored_key, request.value());
}

Task<sessions::AdminResult> ClusterSettings::TestFencing(std::uint32_t node_id) {
  if (daemon_ == nullptr) co_return FailWithoutDaemon();
  const auto id = static_cast<NodeId>(std::min<std::size_t>(node_id, kMaxNodeCount));
  FencingDigests digests = daemon_->GetFencingDigests();
  if (const auto tested = co_await cluster_.TestFenceAgent(id); !tested) {
    co_return Fail(tested.error());
  }
  co_return co_await WriteEntry(FormatFenceTestKey(id),
                                digests.contains(id) ? digests[id].front() : "");
}

Task<sessions::AdminResult> ClusterSettings::ResealFenceTests() {
  if (daemon_ == nullptr) co_return proto::AdminResponse();
  for (const auto& [id, digests] : daemon_->GetFencingDigests()) {
    const std::string key = FormatFenceTestKey(id);
    const auto tested = co_await databases_.ReadValue(persistent::kReservedDatabase, key);
    if (!tested || tested == digests.front() || std::ranges::count(digests, *tested) == 0) continue;
    if (auto written = co_await WriteEntry(key, digests.front()); !written) co_return written;
  }
  co_return proto::AdminResponse();
}

void ClusterSettings::AddFencingWarning(proto::InspectResponse& report) const {
  if (daemon_ == nullptr || report.examined_node_ids().empty()) return;
  SettingValues tested_digests = ReadEntries(kFenceTestPrefix);
  FencingDigests digests = daemon_->GetFencingDigests();
  std::vector<std::uint32_t> untested_ids;
  for (const std::uint32_t id : report.examined_node_ids()) {
    const std::vector<std::string>& valid = digests[static_cast<NodeId>(id)];
    if (!valid.empty() && std::ranges::count(valid, tested_digests[fmt::to_string(id)]) == 0)
      untested_ids.push_back(id);
  }
  // A test needs another node to run the agent.
  if (untested_ids.empty() || digests.size() == 1) return;
  *report.add_warnings() = inspection::MakeProblem(
      inspection::Problem::FENCING, static_cast<NodeId>(untested_ids.front()),
      fmt::format("no test has fenced nodes [{}] with the present agent and parameters",
                  fmt::join(untested_ids, ",")),
      "run `godwit node drain ID` and `godwit fence test ID` for each");
}

void ClusterSettings::AddSecretProblem(proto::InspectResponse& report) const {
  // A wrong secret affects all passwords, and this runs on the record loop.
  constexpr int kMaxExaminedCount = 500;
  if (report.examined_node_ids().empty()) return;
  int examined_count = 0;
  const auto check_password = [&](const proto::UserRecord& user) {
    if (!user.has_password() || cryptography_.UnsealNtHash(user.password().sealed_nt_hash())) {
      return ++examined_count < kMaxExaminedCount;
    }
    *report.add_problems() = inspection::MakeProblem(
        inspection::Problem::CONFIGURATION, databases_.GetNodeId(),
        fmt::format("no line of cluster.secret_file decrypts the password of user={:?}, so its SMB "
                    "logons fail",
                    user.name()),
        "install the secret under which it was set; if that is lost, set again each password that "
        "`godwit user reseal` names");
    return false;
  };
  identity::Records(databases_.GetStore()).ScanRecords(identity::kUsers, "", check_password);
}

SettingValues ClusterSettings::ReadEntries(std::string_view prefix) const {
  SettingValues values;
  databases_.GetStore().ScanEntries(persistent::kReservedDatabase, prefix, std::nullopt,
                                    [&](std::string_view key, const std::string& value) {
                                      if (value != kUnsetValue)
                                        values.emplace(key.substr(prefix.size()), value);
                                      return true;
                                    });
  return values;
}

Task<sessions::AdminResult> ClusterSettings::WriteEntry(std::string key, std::string value) {
  proto::DatabaseCommitRequest commit;
  commit.set_database(std::string(persistent::kReservedDatabase));
  proto::DatabaseEntry& entry = *commit.add_puts();
  entry.set_key(std::move(key));
  entry.set_value(std::move(value));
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
