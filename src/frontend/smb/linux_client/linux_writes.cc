#include "frontend/smb/linux_client/linux_writes.h"

#include <algorithm>

#include "files/handles/handle.h"
#include "records/leases/lease_table.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::size_t kMaxComparedSize = 64;

bool CanPadPages(const Exchange& exchange) {
  // A Kerberos logon names no version.
  const std::uint16_t version = exchange.connection.GetNegotiation().GetSystemVersion();
  return exchange.IsFromLinux() && (version == 0 || version >= kFirstNetfsVersion);
}

// Returns true if the write repeats the end of `open`'s partial write beside a zero. The padding
// can include earlier writes, which the page keeps after a refusal. Any repetition clears that
// partial write.
bool ConsumePartialWrite(OpenState* open, std::uint64_t offset, std::string_view data) {
  if (open == nullptr || !open->partial_write) return false;
  PartialWrite& previous = *open->partial_write;
  const std::uint64_t end = previous.range.offset + previous.range.length;
  if (end <= offset || end - offset > data.size()) return false;
  const std::string_view prefix = data.substr(0, std::max(previous.range.offset, offset) - offset);
  const std::string_view suffix = data.substr(end - offset);
  const std::string_view repeated = data.substr(prefix.size(), end - offset - prefix.size());
  if (!repeated.ends_with(previous.last_bytes) && !previous.last_bytes.ends_with(repeated))
    return false;
  previous = {};
  return prefix.find('\0') != std::string_view::npos || suffix.find('\0') != std::string_view::npos;
}

}  // namespace

void TrackPartialWrites(const Exchange& exchange, const CreateRequest& request) {
  constexpr std::uint32_t kMask = CreateRequest::kWriteThrough | CreateRequest::kNoBuffering;
  if ((request.options & kMask) != CreateRequest::kWriteThrough || !CanPadPages(exchange)) return;
  OpenState* const open = exchange.FindOpen();
  if (open != nullptr && !open->partial_write)
    open->partial_write = std::make_unique<PartialWrite>();
}

bool RepeatsPartialWrite(const Exchange& exchange, std::uint64_t offset, std::string_view data) {
  if (!CanPadPages(exchange)) return false;
  sessions::HandleTable& handles = exchange.GetCoreSession().GetHandles();
  const files::Handle* handle = handles.Find(*exchange.chain.handle_id);
  if (handle == nullptr) return false;
  OpenState* const open = exchange.FindOpen();
  if (offset % kLinuxPageSize == 0) {
    bool is_padded = ConsumePartialWrite(open, offset, data);
    // Linux writes a page through any handle of its file, even one that the program has closed.
    for (const records::LeaseHandle& member : records::LeaseTable::GetHandles(*handle->claim)) {
      is_padded |= ConsumePartialWrite(
          handles.FindExtension<OpenState>(sessions::HandleId{member.id}), offset, data);
    }
    if (is_padded) return true;
  }
  if (open->partial_write) {
    *open->partial_write = {
        {offset, data.size()},
        std::string(data.substr(data.size() - std::min(data.size(), kMaxComparedSize)))};
  }
  return false;
}

Task<bool> ErasesRestOfPage(const Exchange& exchange, std::uint64_t offset, std::string_view data) {
  const bool erases_data =
      co_await exchange.CallOnHandle(&files::FileService::WouldZeroData, offset, data) == true;
  if (erases_data)
    exchange.connection.GetServer().environment.counters.Increment("smb.refused_zeroed_pages");
  co_return erases_data;
}

}  // namespace godwit::frontend::smb
