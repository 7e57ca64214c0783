#pragma once

#include <filesystem>
#include <string>

#include <boost/unordered/unordered_flat_set.hpp>

namespace godwit::bench {

inline constexpr const char* kAclAttributeName = "security.NTACL";

// Returns a department's typical ACL in Samba's format. Its last entry lets every user change and
// delete the files.
std::string EncodeDepartmentAcl(bool is_directory);

// Stores that ACL directly on the storage. Requires root, and exits the program on failure.
class AclWriter {
 public:
  explicit AclWriter(std::filesystem::path share_directory);

  // Stores the ACL of the file at `path`, which is relative to the share, and of its ancestors.
  void StoreAcls(const std::filesystem::path& path);

 private:
  void StoreAttribute(const std::filesystem::path& path, const std::string& value) const;

  std::filesystem::path share_directory_;
  std::string file_attribute_;
  std::string directory_attribute_;
  boost::unordered_flat_set<std::string> directories_;  // That have their ACL.
};

}  // namespace godwit::bench
