#pragma once

#include <optional>
#include <string>

#include "file_store/owned_descriptor.h"

namespace godwit::files {

// One host's side of a test in which two hosts take turns at a hidden directory of a share. In each
// round a host checks the other's changes, by the calls that serve clients, and makes its own.
// Names, sizes and data that it checks were in its caches, with older values, two rounds earlier.
//
// The methods block.
class CoherenceProbe {
 public:
  // The initiator runs the even rounds.
  static constexpr std::uint32_t kLastRound = 7;

  // Completes the sentence "This node ...", or is nullopt if the round saw no stale state.
  using Finding = std::optional<std::string>;

  // Shows whether the hosts see each other's writes without PublishWrites. Each round reads the
  // previous one's write to a further file, and writes it again.
  struct FlushTest {
    std::uint32_t write_count = 0;  // kLastRound at the end, unless a host has not taken part.
    bool needs_flush = false;       // A host has missed a write.
  };

  // `root` is the share's directory, and outlives this object.
  CoherenceProbe(DescriptorCloser& closer, Descriptor root, std::string name)
      : closer_(closer), root_(root), name_(std::move(name)) {}

  // Round 0 creates the directory. Continues `flush_test`, unless that is null.
  SystemResult<Finding> RunRound(FileSystem& file_system, std::uint32_t round,
                                 FlushTest* flush_test = nullptr);
  void CloseFile(FileSystem& file_system);
  // Leaves whatever it cannot remove.
  void RemoveFiles(FileSystem& file_system);

  // After this host's first round: the mode in which its shared handles transfer data.
  IoMode GetIoMode() const { return io_mode_; }

 private:
  SystemResult<> CreateFiles(FileSystem& file_system);
  SystemResult<> OpenFiles(FileSystem& file_system);
  SystemResult<Finding> CheckNames(FileSystem& file_system, std::uint32_t round);
  SystemResult<Finding> CheckData(FileSystem& file_system, std::uint32_t round);
  SystemResult<bool> HasCachedContent(FileSystem& file_system, std::uint32_t round);
  SystemResult<Finding> TestIdleWriter(FileSystem& file_system, std::uint32_t round);
  SystemResult<> OpenIdleWriter(FileSystem& file_system);
  void ChangeIdleWritersFile(FileSystem& file_system);
  SystemResult<Finding> CheckIdleWriter(FileSystem& file_system);
  SystemResult<> MakeChanges(FileSystem& file_system, std::uint32_t round);
  SystemResult<> WriteContent(FileSystem& file_system, std::uint32_t round);
  SystemResult<bool> HasUnflushedContent(FileSystem& file_system, std::uint32_t round);
  SystemResult<> WriteUnflushedContent(FileSystem& file_system, std::uint32_t round);

  DescriptorCloser& closer_;
  const Descriptor root_;
  const std::string name_;
  OwnedDescriptor directory_;
  OwnedDescriptor file_;
  OwnedDescriptor idle_writer_;
  OwnedDescriptor unflushed_file_;
  IoMode io_mode_ = IoMode::kDirect;
};

}  // namespace godwit::files
