#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "client/file.h"

namespace godwit::client {

// See OpenRequest in client.proto. The default reads an existing file and denies writers.
struct OpenOptions {
  std::uint32_t access = proto::ACCESS_RIGHT_READ_DATA;
  std::uint32_t share_access = proto::SHARE_ACCESS_READ;  // What other handles may do.
  proto::OpenRequest::Disposition disposition = proto::OpenRequest::OPEN;
  proto::OpenRequest::Kind kind = proto::OpenRequest::ANY;
  bool delete_on_close = false;
  bool write_through = false;
  // Gives the open and each lock a token that orders the file's grants. Off because a token costs a
  // round trip between nodes on a shared file; turn it on if the lock protects a resource outside
  // the cluster. See journal/delegations.md.
  bool fencing_tokens = false;
  bool temporary = false;  // The new file is deleted at its close, unless File::Publish keeps it.
};

// The operations on the paths of one share. Paths are UTF-8, relative to the share's root and
// separated by '/'. Constructing a Share sends nothing.
class Share {
 public:
  Share(Session& session, std::string_view name)
      : session_(&session), tree_id_(session.GetTreeId(name)) {}

  Task<Result<File, Error>> Open(std::string path, OpenOptions options = {}) const;
  Task<Result<proto::FileInfo, Error>> Stat(std::string path) const;
  // Returns the entries of all pages, in the server's order.
  Task<Result<std::vector<proto::ListResponse::Entry>, Error>> ListDirectory(
      std::string path) const;
  Task<Result<void, Error>> MakeDirectory(std::string path) const;
  Task<Result<void, Error>> Rename(std::string path, std::string new_path,
                                   bool should_replace = false) const;
  Task<Result<void, Error>> MakeHardLink(std::string path, std::string new_path) const;
  // Deletes a file or an empty directory.
  Task<Result<void, Error>> Remove(std::string path) const;
  Task<Result<proto::Acl, Error>> GetAcl(std::string path) const;
  Task<Result<proto::MoveCounts, Error>> CountMoves(std::string path) const;
  // Ignores the tree and the path in `changes`.
  Task<Result<void, Error>> SetAcl(std::string path, proto::SetAclRequest changes) const;

 private:
  Task<Result<void, Error>> SendRequest(proto::Request request) const;

  Session* session_;
  std::uint32_t tree_id_;
};

}  // namespace godwit::client
