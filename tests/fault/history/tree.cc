#include "fault/history/tree.h"

#include <absl/strings/ascii.h>

namespace godwit::fault {

std::string FormatEntryPath(EntryIndex entry, bool is_uppercase) {
  if (entry == kRootEntry) return "";
  const std::string name = kChildNames.at(entry % kChildCount);
  return FormatEntryPath(GetParentEntry(entry), false) + "/" +
         (is_uppercase ? absl::AsciiStrToUpper(name) : name);
}

}  // namespace godwit::fault
