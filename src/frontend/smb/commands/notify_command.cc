// CHANGE_NOTIFY.

#include <algorithm>

#include "files/directories/directory_watch.h"
#include "frontend/smb/commands/commands.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::uint16_t kWatchTree = 0x1;
// Estimates of memory.
constexpr std::ptrdiff_t kWatchBytes = notification::kReservedLogBytes + 1024;
constexpr std::ptrdiff_t kRequestBytes = 4096;

struct NotifyInformation {
  Le32 next_offset;
  Le32 action;
  Le32 name_size;
};

constexpr std::size_t kMinEntrySize = sizeof(NotifyInformation) + 2;

std::string EncodeEvents(std::vector<notification::Event> events) {
  std::string bytes;
  for (notification::Event& event : events) {
    std::ranges::replace(event.path, '/', '\\');
    const std::string name = EncodeUtf16(event.path);
    const std::size_t padded_size = sizeof(NotifyInformation) + name.size() + name.size() % 4;
    const std::size_t offset = bytes.size();
    AppendStructure(bytes, NotifyInformation{ToLe32(&event == &events.back() ? 0 : padded_size),
                                             ToInteger(event.action), ToLe32(name.size())});
    bytes.append(name).resize(offset + padded_size);
  }
  return bytes;
}

Task<Result<std::shared_ptr<files::DirectoryWatch>>> AcquireWatch(Exchange& exchange,
                                                                  ChangeNotifyRequest request) {
  const OpenState* const known = exchange.FindOpen();
  if (known == nullptr) co_return Fail(Status::kInvalidParameter);  // The handle is a pipe.
  if (known->watch) co_return known->watch->watch;

  const files::WatchOptions options = known->watch_options.value_or(files::WatchOptions{
      notification::ToFilter(request.filter), (request.flags & kWatchTree) != 0});
  auto watch = co_await exchange.CallOnHandle(&files::FileService::WatchDirectory, options);
  if (!watch) co_return watch;
  OpenState* const open = exchange.FindOpen();
  if (open == nullptr) co_return Fail(Status::kFileClosed);
  if (!open->watch) {
    // The handle's previous node can have missed changes.
    if (open->watch_options || open->may_have_missed_changes) (*watch)->OverflowOnceActive();
    open->watch_options = options;
    open->may_have_missed_changes = false;
    open->watch = std::make_shared<WatchState>(*std::move(watch),
                                               exchange.connection.GetServer().sessions.GetBudget(),
                                               exchange.GetCoreSession().GetUser());
    open->watch->charge.Adjust(sessions::Resource::kMemoryBytes, kWatchBytes);
  }
  co_return open->watch->watch;
}

Task<Result<notification::Events>> WaitForEvents(Exchange& exchange, files::DirectoryWatch& watch,
                                                 std::size_t max_event_count) {
  const SmbSession& session = *exchange.chain.session;
  const bool was_active = watch.IsActive();
  const std::uint64_t listing_count = session.listing_count;
  const std::string share = exchange.GetCoreSession().GetShareName(*exchange.chain.handle_id);
  const auto get_options = [&]() -> Task<Result<files::TreeOptions>> {
    const sessions::User user = exchange.GetCoreSession().GetUser();  // A logon can replace it.
    co_return co_await exchange.connection.GetServer().sessions.GetPolicy().AuthorizeShare(user,
                                                                                           share);
  };
  bool blocks_compound = false;
  files::DirectoryWatch::Request request(
      exchange.connection.GetServer().environment.scheduler, max_event_count,
      [&] {
        // The client has sent a listing after this request, without waiting for the interim
        // response. A change after that listing may have preceded the watch on another node.
        if (!was_active && session.listing_count != listing_count) return watch.ForceOverflow();
        // MS-SMB2 3.3.5.2.7
        blocks_compound = exchange.header.next_command != 0;
        if (blocks_compound) return request.Cancel();
        exchange.send_interim_response();
      },
      get_options, [&] { return exchange.GetCoreSession().WaitWhileQuiesced(); });
  const ClientConnection::CancelScope cancel_scope(exchange.connection, exchange.header.message_id,
                                                   [&request] { request.Cancel(); });
  auto events = co_await watch.WaitForEvents(request);
  if (!was_active && session.listing_count != listing_count && events && *events) {
    watch.ForceOverflow();
  }
  if (blocks_compound) co_return Fail(kInternalError);
  co_return events;
}

}  // namespace

Task<Status> ExecuteChangeNotify(Exchange& exchange, ChangeNotifyRequest request) {
  if (!exchange.IsPayloadSizeValid(request.max_output_size)) co_return Status::kInvalidParameter;
  sessions::ResourceCharge charge(exchange.connection.GetServer().sessions.GetBudget(),
                                  exchange.GetCoreSession().GetUser());
  if (!charge.CheckAvailable(sessions::Resource::kMemoryBytes, 0)) {
    co_return Status::kInsufficientResources;
  }
  charge.Adjust(sessions::Resource::kMemoryBytes, kRequestBytes);
  const auto watch = co_await AcquireWatch(exchange, request);
  if (!watch) co_return watch.error();
  // The lost response can have had events.
  if (exchange.IsChannelReplay()) (*watch)->ForceOverflow();

  auto events = co_await WaitForEvents(exchange, **watch, request.max_output_size / kMinEntrySize);
  if (!events && events.error() != Status::kFileClosed) co_return events.error();
  std::string bytes = events && *events ? EncodeEvents(std::move(**events)) : "";
  if (bytes.size() > request.max_output_size) bytes.clear();
  AppendStructure(exchange.output,
                  QueryResponse{.output = {kPayloadOffset<QueryResponse>, ToLe32(bytes.size())}});
  exchange.output.append(bytes);
  if (!events) co_return kNotifyCleanup;
  co_return bytes.empty() ? kNotifyEnumerateDirectory : Status::kSuccess;
}

}  // namespace godwit::frontend::smb
