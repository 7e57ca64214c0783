#include <algorithm>
#include <array>
#include <set>

#include "simulation/cluster/workload.h"

namespace godwit::simulation {
namespace {

constexpr const char* kDatabase = "counter";
constexpr std::array kKeys = {"first", "second"};

class TransactionWorkload final : public Workload {
 public:
  explicit TransactionWorkload(Cluster& cluster)
      : cluster_(cluster), random_(cluster.GetSimulation().GetRandom()) {}

  Task<> RunIteration(ClientSession& session) override {
    if (latest_commit_ && random_.DrawBool(0.1)) {
      co_await RepeatCommit(session);
    } else if (const auto value = co_await ReadValue(session); value && random_.DrawBool(0.5)) {
      co_await CommitIncrement(session, *value);
    }
  }

  Task<> CheckFinalState(ClientSession& session) override {
    const auto value = co_await ReadValue(session);
    if (value) co_await CommitIncrement(session, *value);
    if (value != visible_value_ - 1) cluster_.ReportViolation("the final transaction failed");
  }

 private:
  Task<std::optional<int>> ReadValue(ClientSession& session) {
    const int minimum = visible_value_;
    proto::AdminRequest request;
    request.mutable_database_get()->set_database(kDatabase);
    request.mutable_database_get()->set_key(random_.DrawElement(kKeys));
    const auto response = co_await session.Administer(request);
    if (!response) co_return std::nullopt;
    const int value =
        response->database_get().has_value() ? std::stoi(response->database_get().value()) : 0;
    if (value < minimum || value > proposed_value_) {
      cluster_.ReportViolation(
          fmt::format("a persistent read is wrong: value={} minimum={} maximum={}", value, minimum,
                      proposed_value_));
    }
    visible_value_ = std::max(visible_value_, value);
    co_return value;
  }

  Task<> CommitIncrement(ClientSession& session, int value) {
    proto::AdminRequest request;
    proto::DatabaseCommitRequest& commit = *request.mutable_database_commit();
    commit.set_transaction_id(fmt::format("{:016x}", random_.DrawBits()));
    commit.set_database(kDatabase);
    commit.add_comparisons()->set_key(random_.DrawElement(kKeys));
    if (value > 0) commit.mutable_comparisons(0)->set_value(std::to_string(value));
    for (const char* key : kKeys) {
      proto::DatabaseEntry& put = *commit.add_puts();
      put.set_key(key);
      put.set_value(std::to_string(value + 1));
    }
    proposed_value_ = std::max(proposed_value_, value + 1);

    const auto response = co_await session.Administer(request);
    if (!response && response.error() != Status::kCompareFailed) co_return;
    // A failed comparison, too, states that the counter has passed `value`.
    visible_value_ = std::max(visible_value_, value + 1);
    if (!response) co_return;
    latest_commit_ = request;
    if (!committed_values_.insert(value + 1).second) {
      cluster_.ReportViolation(
          fmt::format("two transactions passed the same comparison: value={}", value));
    }
  }

  Task<> RepeatCommit(ClientSession& session) {
    const auto response = co_await session.Administer(*latest_commit_);
    if (!response && response.error() == Status::kCompareFailed) {
      cluster_.ReportViolation("a repeated transaction ID was evaluated again");
    }
  }

  Cluster& cluster_;
  Random& random_;
  int visible_value_ = 0;   // The highest that any client knows to be committed.
  int proposed_value_ = 0;  // The highest that any client has sent.
  std::set<int> committed_values_;
  std::optional<proto::AdminRequest> latest_commit_;
};

}  // namespace

std::unique_ptr<Workload> CreateTransactionWorkload(Cluster& cluster) {
  return std::make_unique<TransactionWorkload>(cluster);
}

}  // namespace godwit::simulation
