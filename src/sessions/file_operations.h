#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <type_traits>

#include "sessions/request_withdrawer.h"
#include "sessions/session_auditor.h"

namespace godwit::sessions {

class DurableTable;

// The target of a rename, or of a new hard link.
struct NewName {
  std::string_view path;
  bool can_replace = false;
  bool is_link = false;
  bool is_publication = false;  // With a handle only; see FileService::PublishFile.
};

// Runs a session's calls of FileService, other than opens, closes and lock requests.
class FileOperations {
 public:
  FileOperations(SessionState& session, membership::NodeLease& lease, files::FileService& files,
                 DurableTable& durable_table, TreeTable& trees, HandleTable& handles,
                 RequestWithdrawer& withdrawer, SessionAuditor& auditor)
      : session_(session),
        lease_(lease),
        files_(files),
        durable_table_(durable_table),
        trees_(trees),
        handles_(handles),
        withdrawer_(withdrawer),
        auditor_(auditor) {}

  // These call the methods of FileService whose effect the audit log records.
  Task<Status> SetDeletePending(HandleId handle_id, bool is_delete_pending);
  Task<Status> CreateDirectory(TreeId tree_id, std::string_view path);
  Task<Status> DeletePath(TreeId tree_id, std::string_view path);
  // The new name is a path, so it is added with the permissions that the user has now.
  Task<Status> AddName(HandleId handle_id, NewName name);
  Task<Status> AddName(TreeId tree_id, std::string_view path, NewName name);
  Task<Status> SetDescriptor(HandleId handle_id, access::DescriptorUpdate update);
  Task<Status> SetPathDescriptor(TreeId tree_id, std::string_view path,
                                 access::DescriptorUpdate update, bool inherits);

  // Applies the share's current access-based enumeration.
  Task<Result<files::ListPage>> ListDirectory(HandleId handle_id, files::ListOptions options);

  // These call any other method of FileService:
  //
  //   co_await operations.CallOnHandle(handle_id, &files::FileService::Write, offset, data);
  template <membership::LeaseCheck kCheck = membership::LeaseCheck::kFinal, typename Value,
            typename... Parameters>
  Task<Value> CallOnHandle(HandleId handle_id,
                           Task<Value> (files::FileService::*method)(files::Handle&, Parameters...),
                           std::type_identity_t<Parameters>... arguments) {
    const HandleTable::Entry* const entry = handles_.FindEntry(handle_id);
    if (entry == nullptr) co_return MakeFailure<Value>(Status::kFileClosed);
    std::optional<OperationTracker::Scope> change;
    const auto start_call = [&] {
      Task<Value> call = withdrawer_.RunWithdrawable((files_.*method)(*entry->handle, arguments...),
                                                     entry->tree_id, handle_id);
      if constexpr (kIsChange<Value>) {
        change.emplace(session_.handle_changes, ToInteger(entry->tree_id));
        if (entry->durable && IsMethod(method, &files::FileService::Flush))
          return RunDurableFlush(entry->durable, std::move(call));
        if (entry->durable) return RunDurableChange(entry->durable, std::move(call));
      }
      return call;
    };
    const auto start_audited_call = [&] {
      if constexpr (kIsChange<Value>) {
        if (const Change kind = GetChange(method); kind > entry->audited_change) {
          const bool may_change_nothing = IsMethod(method, &files::FileService::SetAllocationSize);
          return RunAuditedChange(handle_id, kind, may_change_nothing, start_call());
        }
      }
      return start_call();
    };
    ShareStatistics::Operation operation = trees_.StartOperation(entry->tree_id);
    Value result = co_await start_audited_call();
    if (IsWithdrawn(result)) co_return result;
    operation.Complete();
    if constexpr (std::is_same_v<decltype(method), decltype(&files::FileService::Read)>) {
      if (method == &files::FileService::Read)
        operation.GetShare().read_byte_count += result.value_or(0);
    } else if constexpr (std::is_same_v<decltype(method), decltype(&files::FileService::Write)>) {
      if (method == &files::FileService::Write && result == Status::kSuccess) {
        operation.GetShare().written_byte_count += std::get<1>(std::tie(arguments...)).size();
      }
    }
    if (!lease_.CanAnswerAtOnce(kCheck)) co_await lease_.WaitUntilValid(kCheck);
    co_return result;
  }

  template <typename Value, typename... Parameters>
  Task<Value> CallOnTree(TreeId tree_id,
                         Task<Value> (files::FileService::*method)(const files::Tree&,
                                                                   Parameters...),
                         std::type_identity_t<Parameters>... arguments) {
    const auto tree = co_await trees_.Find(tree_id);
    if (!tree) co_return MakeFailure<Value>(tree.error());
    std::optional<OperationTracker::Scope> change;
    if constexpr (kIsChange<Value>) change.emplace(session_.path_changes, ToInteger(tree_id));
    ShareStatistics::Operation operation = trees_.StartOperation(tree_id);
    Value result =
        co_await withdrawer_.RunWithdrawable((files_.*method)(**tree, arguments...), tree_id);
    operation.Complete();
    if (!lease_.CanAnswerAtOnce()) co_await lease_.WaitUntilValid();
    co_return result;
  }

 private:
  // The methods of FileService that change a file return only a status.
  template <typename Value>
  static constexpr bool kIsChange = std::is_same_v<Value, Status>;

  using Change = HandleTable::Change;

  template <typename Method, typename Other>
  static bool IsMethod(Method method, Other other) {
    if constexpr (std::is_same_v<Method, Other>) return method == other;
    return false;
  }

  static Change GetChange(auto method) {
    using files::FileService;
    if (IsMethod(method, &FileService::Write) || IsMethod(method, &FileService::ZeroRange) ||
        IsMethod(method, &FileService::SetSize) ||
        IsMethod(method, &FileService::SetAllocationSize)) {
      return Change::kData;
    }
    return IsMethod(method, &FileService::SetAttributes) ||
                   IsMethod(method, &FileService::SetClientAttributes)
               ? Change::kAttributes
               : Change::kNone;
  }

  // Requires: the handle is open.
  Task<Result<files::TreePointer>> FindTreeOfHandle(HandleId handle_id);
  Task<Status> RunAuditedChange(HandleId handle_id, Change kind, bool may_change_nothing,
                                Task<Status> change);
  // Updates the handle's backup before it returns.
  Task<Status> RunDurableChange(std::shared_ptr<DurableHandle> handle, Task<Status> change);
  // Stores the backup again that unsynced writes have prevented.
  Task<Status> RunDurableFlush(std::shared_ptr<DurableHandle> handle, Task<Status> flush);

  SessionState& session_;
  membership::NodeLease& lease_;
  files::FileService& files_;
  DurableTable& durable_table_;
  TreeTable& trees_;
  HandleTable& handles_;
  RequestWithdrawer& withdrawer_;
  SessionAuditor& auditor_;
};

}  // namespace godwit::sessions
