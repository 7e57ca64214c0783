// Parses a referral request and a stored link. Valid targets must survive their encoding.

#include "base/check.h"
#include "file_store/dfs_format.h"
#include "frontend/smb/wire/dfs_referrals.h"

namespace godwit::frontend::smb {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const std::vector<std::string> targets = files::DecodeDfsTargets("msdfs:" + std::string(input));
  GODWIT_CHECK(files::DecodeDfsTargets(files::EncodeDfsTargets(targets)) == targets,
               "an encoded link has other targets");
  for (const bool is_extended : {false, true}) {
    const auto request = ParseReferralRequest(input, is_extended);
    const auto path = request ? ParseDfsPath(request->path) : std::nullopt;
    if (!path) continue;
    GODWIT_CHECK(request->path.starts_with(path->root) && request->path.ends_with(path->path) &&
                     path->root.ends_with(path->share),
                 "the parts of path={:?} are wrong", request->path);
    std::ignore = EncodeReferrals(3, path->root, targets, /*is_root=*/false);
  }
  return 0;
}

}  // namespace godwit::frontend::smb
