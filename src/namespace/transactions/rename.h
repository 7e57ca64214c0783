#pragma once

#include "files/handles/handle.h"

namespace godwit::files {

struct Context;

// Gives an open file a new name. FileService documents the methods of the same names.
class LinkRenamer {
 public:
  explicit LinkRenamer(Context& context) : context_(context) {}

  Task<Status> Rename(Handle& handle, std::string_view new_path, bool can_replace,
                      const Tree* caller);
  Task<Status> PublishFile(Handle& handle, std::string_view new_path, bool can_replace,
                           const Tree* caller);
  Task<Status> CreateHardLink(Handle& handle, std::string_view new_path, bool can_replace,
                              const Tree* caller);

 private:
  Context& context_;
};

}  // namespace godwit::files
