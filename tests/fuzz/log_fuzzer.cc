// Decodes log entries, snapshots and backups, and checks that what is accepted survives encoding.

#include <google/protobuf/stubs/logging.h>

#include "base/check.h"
#include "cluster_log/encoding.h"
#include "persistent/backup.h"

namespace godwit::persistent {
namespace {

constexpr cluster_log::LogIndex kIndex = 100;

void CheckBatch(const std::string& payload) {
  const auto batch = DecodeBatch(payload);
  if (!batch) return;
  Store store;
  store.ApplyBatch(*batch);
  Store copy;
  copy.ApplyBatch(DecodeBatch(store.ExportSnapshot().SerializeAsString()).value());
  GODWIT_CHECK(copy.GetChecksum() == store.GetChecksum(), "the snapshot differs from its store");
  GODWIT_CHECK(ExtractMutations(EncodeBackup(store), ""), "the store's backup cannot be restored");
}

void CheckFile(const std::string& content) {
  if (const auto body = cluster_log::DecodeFile(content)) CheckBatch(*body);
  const auto decoded = cluster_log::DecodeEntry(kIndex, content);
  if (!decoded) return;
  if (const auto* batch = std::get_if<cluster_log::Batch>(&decoded->entry.content)) {
    return CheckBatch(batch->payload);
  }
  const auto encode_state = [](const cluster_log::LinkedEntry& linked) {
    return EncodeState(linked.previous_state,
                       std::get<cluster_log::ClusterState>(linked.entry.content));
  };
  const auto repeat_encoding = [&](const std::string& encoded) {
    return encode_state(cluster_log::DecodeEntry(kIndex, encoded).value());
  };
  // The first repetition replaces a generation of zero with the index.
  const std::string canonical = repeat_encoding(encode_state(*decoded));
  GODWIT_CHECK(repeat_encoding(canonical) == canonical, "the state changes when it is encoded");
}

}  // namespace
}  // namespace godwit::persistent

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const google::protobuf::LogSilencer silencer;
  const std::string input(data, data + size);
  godwit::persistent::CheckFile(input);
  // Mutation alone would never produce a valid checksum.
  godwit::persistent::CheckFile(godwit::cluster_log::EncodeFile(input));
  return 0;
}
