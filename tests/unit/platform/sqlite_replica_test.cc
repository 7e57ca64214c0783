#include "platform/storage/sqlite_replica.h"

#include <fstream>

#include <gmock/gmock.h>

#include "persistent/store.h"
#include "simulation/random.h"
#include "unit/platform/fixtures.h"

namespace godwit::platform {
namespace {

using persistent::Batch;

Batch DrawBatch(simulation::Random& random) {
  Batch batch;
  batch.mutable_position()->set_index(random.DrawBits());
  batch.mutable_position()->set_writer(random.DrawBits());
  *batch.add_outcomes() =
      persistent::BuildOutcome({random.DrawBits(), random.DrawBits()}, Status::kCompareFailed);
  if (random.DrawBool(0.1)) batch.set_erase_from(random.DrawOneOf({"", "\x01"}));
  for (int count = 0; count < 20; ++count) {
    Batch::Mutation& mutation = *batch.add_mutations();
    mutation.set_key(persistent::BuildStoredKey(random.DrawOneOf({"", "a"}), random.DrawBytes(1)));
    if (random.DrawBool(0.7)) mutation.set_value(random.DrawBytes(random.DrawBelow(3)));
  }
  return batch;
}

TEST(SqliteReplicaTest, LoadsWhatAStoreHasAfterTheSameBatches) {
  const TemporaryDirectory directory;
  simulation::Random random(1);
  persistent::Store expected;
  persistent::LastView expected_view;
  for (int round = 0; round < 100; ++round) {
    SqliteReplica replica(directory.GetPath() / "nodes/state");
    auto image = replica.LoadImage().value();
    if (round > 0) {
      image.contents.set_format_version(persistent::kBatchFormatVersion);
      ASSERT_EQ(image.contents.DebugString(), expected.ExportSnapshot().DebugString());
      ASSERT_EQ(image.checksum, expected.GetChecksum());
    }
    ASSERT_EQ(image.last_view, expected_view);
    expected_view = {random.DrawBits(), Generation{random.DrawBits()},
                     Incarnation{random.DrawBits()}};
    ASSERT_TRUE(replica.StoreLastView(expected_view));
    const auto batch = std::make_shared<const Batch>(DrawBatch(random));
    if (batch->has_erase_from()) expected = expected.CopyBelow(batch->erase_from());
    expected.ApplyBatch(*batch);
    ASSERT_TRUE(replica.ApplyBatches({&batch, 1}, expected.GetChecksum()));
  }
}

TEST(SqliteReplicaTest, ReplacesAFileThatIsNotADatabaseWithAPrivateOne) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "replica.sqlite";
  std::ofstream(path) << std::string(5000, 'x');
  SqliteReplica replica(directory.GetPath());
  const auto image = replica.LoadImage();
  ASSERT_FALSE(image);
  EXPECT_THAT(image.error(), testing::HasSubstr(path.native()));
  ASSERT_TRUE(replica.DiscardImage());
  EXPECT_TRUE(replica.LoadImage());
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
}

}  // namespace
}  // namespace godwit::platform
