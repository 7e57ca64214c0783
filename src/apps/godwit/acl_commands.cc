#include <map>
#include <set>
#include <tuple>

#include <absl/hash/hash.h>
#include <boost/unordered/unordered_flat_set.hpp>

#include "apps/godwit/acl_text.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"
#include "apps/godwit/remote_path.h"

namespace godwit::cli {
namespace {

struct AclSetArguments {
  std::string path;
  std::vector<std::string> entries;
  std::optional<std::string> owner;
  bool inherits = false;
  bool is_recursive = false;
};

const std::string& GetDisplayName(const proto::Principal& principal) {
  return principal.name().empty() ? principal.sid() : principal.name();
}

boost::json::object ConvertToJson(const proto::Principal& principal) {
  return {{"sid", principal.sid()}, {"name", principal.name()}};
}

void PrintAclJson(const proto::Acl& acl) {
  boost::json::array entries;
  for (const proto::AclEntry& entry : acl.entries()) {
    boost::json::object object{{"type", FormatEntryType(entry)},
                               {"principal", ConvertToJson(entry.principal())},
                               {"access", entry.access()},
                               {"flags", entry.flags()}};
    if (!entry.required_principals().empty()) {
      object["conditional_access"] = entry.conditional_access();
      boost::json::array& principals = object["required_principals"].emplace_array();
      for (const proto::Principal& principal : entry.required_principals())
        principals.push_back(ConvertToJson(principal));
    }
    entries.push_back(std::move(object));
  }
  PrintJson({{"owner", ConvertToJson(acl.owner())},
             {"group", ConvertToJson(acl.group())},
             {"is_protected", acl.is_protected()},
             {"entries", std::move(entries)}});
}

void PrintAclTable(const proto::Acl& acl) {
  PrintTable({{"Owner:", GetDisplayName(acl.owner())}, {"Group:", GetDisplayName(acl.group())}});
  Table table = {{"TYPE", "PRINCIPAL", "RIGHTS", "FLAGS"}};
  for (const proto::AclEntry& entry : acl.entries()) {
    std::string principals = GetDisplayName(entry.principal());
    for (const proto::Principal& principal : entry.required_principals())
      principals += " & " + GetDisplayName(principal);
    table.push_back({FormatEntryType(entry), std::move(principals),
                     FormatRights(entry.access() | entry.conditional_access()),
                     FormatFlags(entry.flags())});
  }
  PrintTable(std::move(table));
}

CommandTask ShowAcl(Context& context, const std::string& path) {
  const RemotePath remote = RemotePath::Parse(path);
  const auto acl = co_await remote.GetShare(context.session).GetAcl(remote.path);
  if (!acl) co_return FailOperation("read the ACL of", path, acl.error());
  co_return acl.map(context.is_json ? PrintAclJson : PrintAclTable);
}

CommandTask ApplyRequest(client::Session& session, RemotePath remote,
                         proto::SetAclRequest request) {
  const auto result = co_await remote.GetShare(session).SetAcl(remote.path, std::move(request));
  if (!result) co_return FailOperation("set the ACL of", remote.ToString(), result.error());
  co_return {};
}

// Applies `request` again if `directory` has kept its limit. It can have been removed since.
CommandTask LiftLimit(client::Session& session, RemotePath directory,
                      proto::SetAclRequest request) {
  const auto acl = co_await directory.GetShare(session).GetAcl(directory.path);
  if (!acl || !acl->limits_descendants()) co_return {};
  co_return co_await ApplyRequest(session, std::move(directory), std::move(request));
}

// Applies a request to each file below a directory, parents first. An entry that fails keeps no
// other one from the change. A rename can hide a file from one pass over the tree, so the passes
// continue until one finds no outdated ACL, and overlaps no such rename or no change at all.
class TreeUpdater {
 public:
  TreeUpdater(client::Session& session, proto::SetAclRequest request)
      : session_(session), request_(std::move(request)) {}

  CommandTask UpdateDescendants(RemotePath root) {
    root_path_ = root.path;
    bool is_complete = false;
    for (; !is_complete && pass_index_ < kMaxPassCount; ++pass_index_) {
      const auto start_counts = co_await root.GetShare(session_).CountMoves(root.path);
      needs_pass_ = pass_index_ == 0;
      has_changed_directory_ = false;
      for (directories_ = {root}; !directories_.empty();) {
        const RemotePath directory = std::move(directories_.back());
        directories_.pop_back();
        if (auto updated = co_await UpdateDirectory(directory); !updated) co_return updated;
      }
      if (needs_pass_) continue;
      is_complete =
          !has_changed_directory_ || (start_counts && co_await HasNoMoves(root, *start_counts));
    }
    if (!is_complete) {
      co_return FailLocally(fmt::format(
          "files in {:?} keep being moved, or keep appearing with another ACL, so some may have "
          "their previous ACL; repeat the command, also for single subdirectories",
          root.ToString()));
    }
    if (!first_error_) co_return co_await LiftLimits();
    co_return Fail(
        Error{*first_error_, fmt::format("{} of the files and directories keep their previous ACL; "
                                         "repeat the command",
                                         error_messages_.size())});
  }

 private:
  static constexpr int kMaxPassCount = 20;
  // A change within one tick of the storage's clock leaves a directory's times as they are.
  static constexpr int kFullPassCount = 2;

  struct Listing {
    // The directory's file ID, modification time and change time, from before the listing.
    std::optional<std::tuple<std::uint64_t, std::int64_t, std::int64_t>> version;
    std::vector<RemotePath> subdirectories;
  };

  static bool HasVanished(Status status) {
    return GetExitCode(status) == GetExitCode(Status::kObjectNameNotFound);
  }

  Task<bool> HasNoMoves(const RemotePath& root, const proto::MoveCounts& start_counts) {
    const auto counts = co_await root.GetShare(session_).CountMoves(root.path);
    co_return counts && counts->generation() == start_counts.generation() &&
        counts->started_count() == start_counts.completed_count();
  }

  // A directory's limit protects the files below it until all of them have their new entries.
  CommandTask LiftLimits() {
    if (!request_.has_dacl()) co_return {};
    proto::SetAclRequest request = request_;
    request.mutable_dacl()->clear_keeps_limit();
    for (const auto& [path, listing] : listings_) {
      for (const RemotePath& directory : listing.subdirectories) {
        if (auto lifted = co_await LiftLimit(session_, directory, request); !lifted)
          co_return lifted;
      }
    }
    co_return {};
  }

  CommandTask UpdateDirectory(const RemotePath& directory) {
    const auto info = co_await directory.GetShare(session_).Stat(directory.path);
    Listing current;
    if (info) current.version = {info->file_id(), info->modification_time(), info->change_time()};
    Listing& listing = listings_[directory.path];
    has_changed_directory_ = has_changed_directory_ || current.version != listing.version;
    const bool is_full_pass = pass_index_ < kFullPassCount;
    // A directory that has just been removed or renamed shows as a change of its parent.
    if (!info && !is_full_pass && HasVanished(info.error().status)) co_return {};
    if (is_full_pass || !info || current.version != listing.version) {
      if (auto updated = co_await UpdateEntries(directory, current.subdirectories); !updated)
        co_return updated;
      listing = std::move(current);
    }
    directories_.insert(directories_.end(), listing.subdirectories.begin(),
                        listing.subdirectories.end());
    co_return {};
  }

  // An entry that has vanished may have been renamed, so the directory is then listed again.
  CommandTask UpdateEntries(const RemotePath& directory, std::vector<RemotePath>& subdirectories) {
    constexpr int kMaxListingCount = 10;
    std::set<std::string> handled_names;
    for (int listing_count = 1;; ++listing_count) {
      const auto entries = co_await directory.GetShare(session_).ListDirectory(directory.path);
      // Another pass finds a subdirectory that has just been renamed.
      if (!entries && directory.path != root_path_ && HasVanished(entries.error().status)) {
        has_changed_directory_ = true;
        co_return {};
      }
      if (!entries)
        co_return ReportError(FailOperation("list", directory.ToString(), entries.error()).value());
      bool has_vanished = false;
      for (const proto::ListResponse::Entry& entry : *entries) {
        if (!handled_names.insert(entry.name()).second) continue;
        const RemotePath child = directory.GetChild(entry.name());
        const CommandResult result = co_await UpdateFile(child, entry.info().file_id());
        const Status status = result ? Status::kSuccess : result.error().status;
        if (status == Status::kObjectNameNotFound && listing_count < kMaxListingCount) {
          has_vanished = true;
          handled_names.erase(entry.name());
          continue;
        }
        // A symbolic link or a special file has no ACL, and that of a snapshot is fixed.
        if (status == Status::kInvalidDeviceRequest) continue;
        if (!result) {
          if (auto reported = ReportError(result.error()); !reported) co_return reported;
        } else if (entry.info().is_directory()) {
          subdirectories.push_back(child);
        }
      }
      if (!has_vanished) co_return {};
    }
  }

  CommandTask UpdateFile(const RemotePath& file, std::uint64_t file_id) {
    const std::size_t hash = absl::HashOf(file.path, file_id);
    if (updated_hashes_.contains(hash)) co_return {};
    // Most files that a later pass finds are new, and have inherited the right entries.
    std::optional<std::string> previous_entries;
    if (!needs_pass_) previous_entries = co_await ReadEncodedEntries(file);
    const CommandResult result = co_await ApplyRequest(session_, file, request_);
    if (!result) co_return result;
    updated_hashes_.insert(hash);
    if (!needs_pass_) needs_pass_ = previous_entries != co_await ReadEncodedEntries(file);
    co_return result;
  }

  Task<std::optional<std::string>> ReadEncodedEntries(const RemotePath& file) {
    auto acl = co_await file.GetShare(session_).GetAcl(file.path);
    if (!acl) co_return std::nullopt;
    acl->clear_owner();
    co_return acl->SerializeAsString();
  }

  // Fails if the cluster is lost, and every further entry would fail too.
  CommandResult ReportError(const Error& error) {
    if (GetExitCode(error.status) == GetExitCode(Status::kSessionLost)) return Fail(error);
    if (error_messages_.insert(DescribeError(error)).second)
      PrintDiagnostic("godwit: {}\n", DescribeError(error));
    first_error_ = first_error_.value_or(error.status);
    return {};
  }

  client::Session& session_;
  const proto::SetAclRequest request_;
  std::string root_path_;
  std::vector<RemotePath> directories_;
  std::map<std::string, Listing> listings_;                // The latest one of each path.
  boost::unordered_flat_set<std::size_t> updated_hashes_;  // Of each file's path and ID.
  int pass_index_ = 0;
  bool needs_pass_ = true;
  bool has_changed_directory_ = false;  // In this pass.
  std::optional<Status> first_error_;
  std::set<std::string> error_messages_;
};

CommandTask SetAcl(Context& context, const AclSetArguments& arguments) {
  proto::SetAclRequest request;
  if (arguments.owner) request.mutable_owner()->set_name(*arguments.owner);
  if (arguments.inherits) request.mutable_dacl()->set_inherits(true);
  // A denial that follows a grant would have no effect.
  for (const bool is_denying : {true, false}) {
    for (const std::string& text : arguments.entries) {
      auto entry = ParseAclEntry(text);
      if (!entry) co_return Fail(entry.error());
      if (entry->is_denying() == is_denying)
        *request.mutable_dacl()->add_entries() = *std::move(entry);
    }
  }
  if (!request.has_owner() && !request.has_dacl()) {
    co_return FailUsage("nothing to set; expected an ENTRY, --inherit or --owner");
  }
  const RemotePath remote = RemotePath::Parse(arguments.path);
  if (!arguments.is_recursive) co_return co_await ApplyRequest(context.session, remote, request);
  proto::SetAclRequest recursive_request = request;
  if (request.has_dacl()) recursive_request.mutable_dacl()->set_keeps_limit(true);
  CommandResult result = co_await ApplyRequest(context.session, remote, recursive_request);
  if (!result) co_return result;
  const auto info = co_await remote.GetShare(context.session).Stat(remote.path);
  if (!info) co_return FailOperation("stat", arguments.path, info.error());
  if (!info->is_directory()) co_return {};
  if (request.has_dacl()) {
    recursive_request.mutable_dacl()->clear_entries();
    recursive_request.mutable_dacl()->set_inherits(true);
  }
  result =
      co_await TreeUpdater(context.session, std::move(recursive_request)).UpdateDescendants(remote);
  if (!result || !arguments.inherits) co_return result;
  co_return co_await LiftLimit(context.session, remote, std::move(request));
}

}  // namespace

void AddAclCommands(Command root) {
  Command acl = root.AddCommand("acl", "Show and change who may access a file or directory");

  Command show =
      acl.AddCommand("show", "Show the owner and the entries", "godwit acl show data/hr");
  show.AddRequired("PATH", show.SetAction(ShowAcl), "SHARE/PATH");

  Command set = acl.AddCommand("set", "Replace the entries, or the owner",
                               "godwit acl set data/hr allow:admin:full allow:hanna:modify -r\n"
                               "godwit acl set data/hr/plan.txt deny:erik:write --inherit");
  AclSetArguments& arguments = set.SetAction(SetAcl);
  set.AddRequired("PATH", arguments.path, "SHARE/PATH");
  set.AddOption("ENTRY", arguments.entries, DescribeAclEntrySyntax());
  set.AddOption("--owner PRINCIPAL", arguments.owner,
                "Yourself; an administrator can name anybody");
  set.AddFlag("--inherit", arguments.inherits, "Append the entries that the parent passes on");
  set.AddFlag("-r,--recursive", arguments.is_recursive,
              "Replace the entries of everything below with the inherited ones, and the owner too");

  AddAclStorageCommands(acl);
}

}  // namespace godwit::cli
