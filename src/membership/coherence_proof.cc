#include "membership/coherence_proof.h"

#include <fmt/format.h>

namespace godwit::membership {
namespace {

using cluster_log::LogErrorCode;

// Equal sizes, so that a cache is not invalidated by the change of size alone.
constexpr std::string_view kJoinerContent = "joiner";
constexpr std::string_view kMasterContent = "master";

struct ProofNames {
  std::string written;
  std::string created;
};

ProofNames GetProofNames(Member joiner, Member master) {
  const std::string prefix = GetIncarnationFileName(joiner) + "." + GetIncarnationFileName(master);
  return {prefix + ".written", prefix + ".created"};
}

// Opens it as a node opens its lease file.
LogResult<ScopedDescriptor> OpenProofFile(const Directory& directory, const std::string& name,
                                          OpenMode mode) {
  FileSystem& file_system = directory.GetFileSystem();
  return directory
      .AddContext(
          OpenUncachedFile(file_system, directory.GetDescriptor(), name, mode, IoMode::kDirect),
          "open", name)
      .map([&](Descriptor file) { return ScopedDescriptor(file_system, file); });
}

}  // namespace

LogResult<Descriptor> PrepareCoherenceProof(const Directory& directory, Member joiner,
                                            Member master) {
  const ProofNames names = GetProofNames(joiner, master);
  directory.DiscardFile(names.written);  // Left by a failed attempt.
  if (const auto created = directory.CreateSyncedFile(names.written, kJoinerContent); !created) {
    return Fail(created.error());
  }
  auto file = OpenProofFile(directory, names.written, OpenMode::kRead);
  if (!file) return Fail(file.error());
  const auto content = directory.ReadOpenFile(**file, names.written);
  if (!content) return Fail(content.error());
  const auto has_name = directory.HasFile(names.created);
  if (!has_name) return Fail(has_name.error());
  return file->Release();
}

LogResult<std::optional<Descriptor>> WriteCoherenceChallenge(const Directory& directory,
                                                             Member joiner, Member master) {
  const ProofNames names = GetProofNames(joiner, master);
  auto file = OpenProofFile(directory, names.written, OpenMode::kWrite);
  if (!file && file.error().code == LogErrorCode::kMissing) return std::nullopt;
  if (!file) return Fail(file.error());
  const auto written = directory.AddContext(
      directory.GetFileSystem().WriteFile(**file, 0, kMasterContent), "write", names.written);
  if (!written) return Fail(written.error());
  const auto created = directory.CreateEmptyFile(names.created);
  if (!created && created.error().code != LogErrorCode::kConflict) return Fail(created.error());
  return file->Release();
}

LogResult<std::optional<std::string>> FindIncoherence(const Directory& directory, Member joiner,
                                                      Member master, Descriptor file) {
  const ProofNames names = GetProofNames(joiner, master);
  // As for a client's read, no lookup precedes this one: it could refresh the cache.
  std::string content(kMasterContent.size(), '\0');
  const auto size = directory.AddContext(directory.GetFileSystem().ReadFile(file, 0, content),
                                         "read", names.written);
  if (!size) return Fail(size.error());
  const auto has_name = directory.HasFile(names.created);
  if (!has_name) return Fail(has_name.error());
  directory.DiscardFile(names.written);
  directory.DiscardFile(names.created);
  if (!*has_name) {
    return fmt::format(
        "this node does not see {}, which node {} was asked to create: the nodes mount different "
        "storage, or this mount caches missing names",
        directory.GetPath(names.created), master.id);
  }
  if (content != kMasterContent) {
    return fmt::format(
        "this node does not see the data that node {} wrote to {}: a mount caches file data "
        "and ignores O_DIRECT",
        master.id, directory.GetPath(names.written));
  }
  return std::nullopt;
}

}  // namespace godwit::membership
