#pragma once

#include "file_store/types.h"
#include "namespace/resolution/path_resolver.h"

namespace godwit::files {

// Reads the pages of a directory from its record, and from the storage what the record lacks.
class DirectoryLister {
 public:
  DirectoryLister(names::NameService& names, RecoveryGate& gate, EntryReader& reader,
                  RecordFiller& filler, NameLookup& lookup, PathResolver& resolver)
      : names_(names),
        gate_(gate),
        reader_(reader),
        filler_(filler),
        lookup_(lookup),
        resolver_(resolver) {}

  // Fails with kRetry if the directory has been renamed or removed.
  Task<Result<ListPage>> ReadPage(const Tree& tree, const Directory& directory,
                                  ListOptions options);

 private:
  class PageReader;

  names::NameService& names_;
  RecoveryGate& gate_;
  EntryReader& reader_;
  RecordFiller& filler_;
  NameLookup& lookup_;
  PathResolver& resolver_;
};

}  // namespace godwit::files
