// Checks that no accepted path can leave its share, and that letter case affects no comparison.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "file_store/blocked_names.h"
#include "file_store/names.h"
#include "file_store/snapshot_jobs.h"
#include "file_store/stream_format.h"

namespace godwit::files {
namespace {

void CheckName(std::string_view name, std::string_view pattern) {
  GODWIT_CHECK(IsValidName(name) && name != "." && name != ".." &&
                   name.find_first_of(std::string_view("\\:\0", 3)) == std::string_view::npos,
               "a normalized path has name={:?}", name);
  const std::string folded = FoldName(name);
  GODWIT_CHECK(FoldName(folded) == folded && HashName(folded) == HashName(name),
               "name={:?} is not equivalent to {:?}", name, folded);
  GODWIT_CHECK(MatchPattern("*", name) && MatchPattern(folded, name) &&
                   MatchPattern(pattern, folded) == MatchPattern(pattern, name),
               "name={:?} is matched wrongly; pattern={:?}", name, pattern);
  // An administrator's patterns have only the wildcards '*' and '?'.
  if (pattern.empty() || pattern.find_first_of(",<>\"") != std::string_view::npos) return;
  const TreeOptions options{.blocked_names = std::make_shared<const std::string>(pattern)};
  GODWIT_CHECK(IsBlockedName(options, name) == MatchPattern(pattern, name),
               "name={:?} is blocked wrongly; pattern={:?}", name, pattern);
}

void CheckStreamPath(std::string_view path) {
  const auto parts = ParseStreamPath(path);
  if (!parts) return;
  GODWIT_CHECK(
      path.starts_with(parts->file) && parts->file.find(':') == std::string_view::npos &&
          parts->stream.find_first_of(std::string_view("/:\\\0", 4)) == std::string_view::npos,
      "path={:?} has file={:?} and stream={:?}", path, parts->file, parts->stream);
}

void CheckPath(std::string_view path, std::string_view pattern) {
  CheckStreamPath(path);
  // Any bytes can be a stored name.
  if (!path.empty() && path.size() <= kMaxNameSize && path.find('/') == std::string_view::npos) {
    std::ignore = FindTimeInName(std::string(path));
    const std::string escaped = EscapeName(path);
    GODWIT_CHECK(IsValidName(escaped) && FoldName(escaped) == FoldName(path),
                 "stored name={:?} cannot be reached as {:?}", path, escaped);
  }
  const auto normalized = NormalizePath(path);
  if (!normalized || normalized->empty()) return;
  GODWIT_CHECK(NormalizePath(normalized->substr(1)) == normalized,
               "the normalization of path={:?} is not idempotent", path);
  for (std::string_view rest = *normalized; !rest.empty(); rest = GetParentPath(rest)) {
    CheckName(GetLastName(rest), pattern);
  }
}

}  // namespace
}  // namespace godwit::files

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  const std::string pattern = input.ConsumeRandomLengthString(godwit::files::kMaxNameSize);
  godwit::files::CheckPath(input.ConsumeRemainingBytesAsString(), pattern);
  return 0;
}
