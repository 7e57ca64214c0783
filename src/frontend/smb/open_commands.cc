// CREATE and CLOSE.

#include "frontend/smb/access_rights.h"
#include "frontend/smb/commands.h"
#include "frontend/smb/file_summary.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint32_t kMaxImpersonationLevel = 3;
constexpr std::uint32_t kReservedOptions = 0xFF000000;

struct CreateContext {
  Le32 next_offset;
  Extent<Le16, Le16> name;
  Le16 reserved;
  Extent<Le16, Le32> data;
};

// Refuses the contexts that would change the open's result. Omitting the response to any other one
// declines its feature.
Status CheckContexts(std::string_view contexts) {
  while (!contexts.empty()) {
    const auto context = ReadStructure<CreateContext>(contexts);
    const auto name = context ? context->name.ReadFrom(contexts) : std::nullopt;
    if (!name || name->size() < 4 || !context->data.ReadFrom(contexts) ||
        context->next_offset % 8 != 0 || context->next_offset > contexts.size()) {
      return Status::kInvalidParameter;
    }
    if (name == "ExtA") return kEasNotSupported;
    if (name == "SecD") return Status::kNotSupported;
    if (name == "TWrp" || name == "DHnC" || name == "DH2C") return Status::kObjectNameNotFound;
    if (context->next_offset == 0) break;
    contexts.remove_prefix(context->next_offset);
  }
  return Status::kSuccess;
}

Result<files::OpenOptions> ParseOptions(const CreateRequest& request) {
  const auto has_option = [&](std::uint32_t option) { return (request.options & option) != 0; };
  const bool is_directory = has_option(CreateRequest::kDirectory);
  const bool is_regular = has_option(CreateRequest::kNonDirectory);
  if (request.impersonation_level > kMaxImpersonationLevel) return Fail(kBadImpersonationLevel);
  if (request.disposition > ToInteger(files::Disposition::kOverwriteIf) ||
      request.share_access > ToInteger(locking::Access::kAll) || has_option(kReservedOptions) ||
      (is_directory && is_regular)) {
    return Fail(Status::kInvalidParameter);
  }
  if (has_option(CreateRequest::kOpenByFileId | CreateRequest::kReserveOpfilter)) {
    return Fail(Status::kNotSupported);
  }
  if ((request.access & rights::kReserved) != 0) return Fail(Status::kAccessDenied);
  if ((request.access & rights::kSystemSecurity) != 0) return Fail(kPrivilegeNotHeld);

  files::OpenOptions options{
      .access = rights::MapGenericRights(request.access),
      .share = static_cast<locking::Access>(request.share_access.value()),
      .disposition = static_cast<files::Disposition>(request.disposition.value()),
      .is_delete_on_close = has_option(CreateRequest::kDeleteOnClose),
      .is_write_through = has_option(CreateRequest::kWriteThrough),
      .is_created_read_only = (request.attributes & kReadOnlyAttribute) != 0,
      .dos_attributes = files::ToDosAttributes(request.attributes)};
  if (is_directory) options.kind = files::FileKind::kDirectory;
  if (is_regular) options.kind = files::FileKind::kRegular;
  return options;
}

// A denied open has no effect, so the first access that is not denied is the maximum.
Task<Result<sessions::OpenedFile>> OpenWithMaximumAccess(Exchange& exchange, std::string_view path,
                                                         files::OpenOptions options) {
  constexpr std::uint32_t kDelete = ToInteger(files::AccessMask::kDelete);
  constexpr std::uint32_t kWriteData =
      ToInteger(files::AccessMask::kWriteData | files::AccessMask::kAppendData);
  constexpr std::uint32_t kCandidates[] = {
      rights::kFileAll, rights::kFileAll & ~kDelete, rights::kFileAll & ~kWriteData,
      rights::kFileRead | rights::kFileExecute, ToInteger(files::AccessMask::kReadAttributes)};
  const files::AccessMask required_access = options.access;
  for (const std::uint32_t candidate : kCandidates) {
    options.access =
        required_access | files::AccessMask{candidate | (options.is_delete_on_close ? kDelete : 0)};
    const auto opened =
        co_await exchange.GetCoreSession().Open(exchange.chain.tree_id, path, options);
    if (opened || opened.error() != Status::kAccessDenied) co_return opened;
  }
  co_return Fail(Status::kAccessDenied);
}

Task<Result<sessions::OpenedFile>> OpenFile(Exchange& exchange, const CreateRequest& request) {
  const auto encoded_path = request.path.ReadFrom(exchange.message);
  const auto contexts = request.contexts.ReadFrom(exchange.message);
  if (!encoded_path || !contexts) co_return Fail(Status::kInvalidParameter);
  const auto options = ParseOptions(request);
  if (!options) co_return Fail(options.error());
  if (const Status status = CheckContexts(*contexts); status != Status::kSuccess)
    co_return Fail(status);
  const auto path = DecodeUtf16(*encoded_path);
  if (!path) co_return Fail(Status::kObjectNameInvalid);
  if (exchange.chain.session->trees.at(exchange.chain.tree_id) == TreeKind::kIpc) {
    co_return Fail(Status::kObjectNameNotFound);
  }

  std::string_view file_path = *path;
  if (file_path.ends_with(kDefaultStreamName)) file_path.remove_suffix(kDefaultStreamName.size());
  co_return co_await (
      (request.access & rights::kMaximumAllowed) != 0
          ? OpenWithMaximumAccess(exchange, file_path, *options)
          : exchange.GetCoreSession().Open(exchange.chain.tree_id, file_path, *options));
}

}  // namespace

Task<Status> ExecuteCreate(Exchange& exchange, CreateRequest request) {
  const auto opened = co_await OpenFile(exchange, request);
  ChainState& chain = exchange.chain;
  chain.handle_id = opened.map([](const sessions::OpenedFile& file) { return file.handle_id; });
  if (!opened) co_return opened.error();
  AppendStructure(exchange.output,
                  CreateResponse{.action = ToInteger(opened->action),
                                 .summary = SummarizeFile(opened->info),
                                 .file_id = chain.session->GetFileId(opened->handle_id)});
  co_return Status::kSuccess;
}

Task<Status> ExecuteClose(Exchange& exchange, CloseRequest request) {
  CloseResponse response{};
  if ((request.flags & CloseRequest::kQueryAttributes) != 0) {
    if (const auto info = co_await exchange.CallOnHandle(&files::FileService::QueryInfo)) {
      response.flags = CloseRequest::kQueryAttributes;
      response.summary = SummarizeFile(*info);
    }
  }
  AppendStructure(exchange.output, response);
  co_return co_await exchange.GetCoreSession().Close(*exchange.chain.handle_id);
}

}  // namespace godwit::frontend::smb
