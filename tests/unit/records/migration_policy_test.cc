#include "records/migration_policy.h"

#include <gtest/gtest.h>

#include "records/origin.h"
#include "simulation/process.h"

namespace godwit::records {
namespace {

TEST(MigrationPolicyTest, KeepsARecordThatCouldExceedAPeerMessage) {
  simulation::Simulation simulation;
  simulation::Process process(simulation, NodeId{0});
  wire::BatchRequest request;
  request.set_requester(1);
  request.add_operations()->mutable_open();
  Record empty_record;
  Record large_record;
  for (std::uint64_t index = 0; index < 300'000; ++index) {
    large_record.table.GetOpens().Restore(locking::OpenEntry{.id = MakeEntryId(NodeId{1}, index)});
  }
  for (const MigrationMode mode : {MigrationMode::kAlways, MigrationMode::kAdaptive}) {
    MigrationPolicy policy(process.GetEnvironment(), {.migration_mode = mode});
    EXPECT_TRUE(policy.ShouldMigrate(empty_record, request));
    EXPECT_FALSE(policy.ShouldMigrate(large_record, request));
  }
}

}  // namespace
}  // namespace godwit::records
