#include "membership/lease_file.h"

#include <cerrno>

#include "godwit/proto/membership.pb.h"

namespace godwit::membership {
namespace {

constexpr std::size_t kBlockSize = 4096;
constexpr std::uint64_t kRevocationOffset = kBlockSize;
constexpr std::string_view kRevocation = "R";

std::string EncodeCounter(std::uint64_t counter) {
  proto::LeaseCounter message;
  message.set_counter(counter);
  return message.SerializeAsString();
}

}  // namespace

// Both blocks are allocated now, so that a full volume stops neither a renewal nor a revocation.
std::string GetInitialLeaseFileContent() {
  std::string content = EncodeCounter(0);
  content.resize(2 * kBlockSize);
  return content;
}

SystemResult<Descriptor> OpenLeaseFile(FileSystem& file_system, Descriptor directory,
                                       const std::string& name) {
  return OpenUncachedFile(file_system, directory, name, OpenMode::kReadWrite, IoMode::kDirectSync);
}

SystemResult<bool> IsLeaseRevoked(FileSystem& file_system, Descriptor file) {
  char revocation = 0;
  const auto size = file_system.ReadFile(file, kRevocationOffset, {&revocation, 1});
  if (!size) return Fail(size.error());
  return *size == 0 || revocation != 0;
}

SystemResult<bool> WriteLeaseCounter(FileSystem& file_system, Descriptor file,
                                     std::uint64_t counter) {
  const auto written = file_system.WriteFile(file, 0, EncodeCounter(counter));
  if (!written) return Fail(written.error());
  return IsLeaseRevoked(file_system, file);
}

SystemResult<> RevokeLease(FileSystem& file_system, Descriptor file) {
  return file_system.WriteFile(file, kRevocationOffset, kRevocation);
}

SystemResult<std::uint64_t> ReadLeaseCounter(FileSystem& file_system, Descriptor file) {
  std::string content = EncodeCounter(0);
  const auto size = file_system.ReadFile(file, 0, content);
  if (!size) return Fail(size.error());
  proto::LeaseCounter message;
  if (*size == content.size() && message.ParseFromString(content) && message.has_counter()) {
    return message.counter();
  }
  return Fail(std::errc::bad_message);
}

bool IsMountLost(std::errc error) {
  // CephFS reports a blocklisted client with ESHUTDOWN, and its kernel client also with EACCES and
  // EBADF.
  return error == std::errc{ESHUTDOWN} || error == std::errc::permission_denied ||
         error == std::errc::bad_file_descriptor || error == std::errc::not_connected ||
         error == std::errc{ESTALE};
}

}  // namespace godwit::membership
