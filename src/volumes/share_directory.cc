#include "volumes/share_directory.h"

#include "file_store/metadata.h"
#include "file_store/names.h"

namespace godwit::files {

ShareError ToShareError(std::errc error) {
  const Status status = ToStatus(error);
  const bool is_failure =
      status == Status::kUnexpectedIoError || status == Status::kInsufficientResources;
  return {std::make_error_code(error).message(), is_failure ? status : Status::kBadNetworkName};
}

Task<ShareResult<ShareDirectory>> OpenShareDirectory(Storage& storage, DescriptorCloser& closer,
                                                     const ShareAddress& address) {
  ShareDirectory directory;
  const JobKey key = MakePathJobKey(address.file_system_id, address.path);
  const SystemResult<bool> is_on_volume = co_await storage.Run(key, [&](FileSystem& file_system) {
    return OpenRootWithoutLinks(file_system, address.path)
        .and_then([&](Descriptor opened) {
          directory.descriptor = OwnedDescriptor(closer, opened);
          return file_system.GetMetadata(opened);
        })
        .and_then([&](const FileMetadata& metadata) {
          directory.metadata = metadata;
          return IsOnVolume(file_system, *directory.descriptor, metadata.device, address.volume);
        });
  });
  if (is_on_volume == Fail(std::errc::too_many_symbolic_link_levels))
    co_return Fail(ShareError{"the path has a symbolic link"});
  if (!is_on_volume) co_return Fail(ToShareError(is_on_volume.error()));
  if (*is_on_volume) co_return directory;
  co_return Fail(ShareError{
      "the directory lacks the share's volume ID: its volume is not mounted, or the directory was "
      "replaced and needs `godwit share set NAME --adopt-directory`"});
}

}  // namespace godwit::files
