#include "frontend/smb/linux_client/linux_writes.h"

#include <algorithm>

#include "files/handles/handle.h"

namespace godwit::frontend::smb {
namespace {

constexpr std::size_t kMaxComparedSize = 64;

bool HasOnlyZeros(std::string_view data) {
  return data.find_first_not_of('\0') == std::string_view::npos;
}

bool PadsWithZeros(const PartialWrite& previous, std::uint64_t offset, std::string_view data) {
  const std::uint64_t end = previous.range.offset + previous.range.length;
  if (offset % kLinuxPageSize != 0 || end <= offset || end - offset > data.size()) return false;
  const std::string_view prefix = data.substr(0, std::max(previous.range.offset, offset) - offset);
  const std::string_view suffix = data.substr(end - offset);
  const std::string_view repeated = data.substr(prefix.size(), end - offset - prefix.size());
  return repeated.size() < data.size() && HasOnlyZeros(prefix) && HasOnlyZeros(suffix) &&
         (repeated.ends_with(previous.last_bytes) || previous.last_bytes.ends_with(repeated));
}

}  // namespace

bool MayRepeatPartialWrite(const Exchange& exchange) {
  // A Kerberos logon names no version.
  const std::uint16_t version = exchange.connection.GetNegotiation().GetSystemVersion();
  if (!exchange.IsFromLinux() || (version != 0 && version < kFirstNetfsVersion)) return false;
  const files::Handle* handle =
      exchange.GetCoreSession().GetHandles().Find(*exchange.chain.handle_id);
  return handle != nullptr && handle->is_write_through;
}

Task<bool> ErasesRestOfPage(const Exchange& exchange, std::uint64_t offset, std::string_view data) {
  OpenState* const open = exchange.FindOpen();
  if (open == nullptr) co_return false;
  const std::unique_ptr<PartialWrite> previous = std::move(open->partial_write);
  if (previous && PadsWithZeros(*previous, offset, data)) {
    const bool erases_data =
        co_await exchange.CallOnHandle(&files::FileService::WouldZeroData, offset, data) == true;
    if (erases_data)
      exchange.connection.GetServer().environment.counters.Increment("smb.refused_zeroed_pages");
    co_return erases_data;
  }
  open->partial_write = std::make_unique<PartialWrite>(PartialWrite{
      {offset, data.size()},
      std::string(data.substr(data.size() - std::min(data.size(), kMaxComparedSize)))});
  co_return false;
}

}  // namespace godwit::frontend::smb
