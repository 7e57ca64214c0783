#pragma once

// The DOS attributes and a changed creation time, which POSIX metadata cannot hold. One extended
// attribute stores them, if they differ from the defaults. Storage that has no extended attributes
// always gives the defaults. Both functions run inside a Storage job.

#include "files/metadata.h"

namespace godwit::files {

// Completes `info`, which describes `name` in `directory`, or `directory` itself if `name` is
// empty.
FileInfo AddStoredAttributes(FileSystem& file_system, Descriptor directory, const std::string& name,
                             FileInfo info);

// Applies the `creation_time` and `dos_attributes` of `update`.
SystemResult<> UpdateStoredAttributes(FileSystem& file_system, Descriptor file,
                                      const AttributeUpdate& update);

}  // namespace godwit::files
