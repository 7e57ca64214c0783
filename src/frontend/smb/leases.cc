#include "frontend/smb/leases.h"

#include <algorithm>

namespace godwit::frontend::smb {
namespace {

using records::Caching;

constexpr std::size_t kVersion1Size = offsetof(LeaseContext, parent_key);

constexpr std::array<std::pair<OplockLevel, Caching>, 4> kOplockLevels = {{
    {OplockLevel::kBatch, Caching::kAll},
    {OplockLevel::kExclusive, Caching::kRead | Caching::kWrite},
    {OplockLevel::kShared, Caching::kRead},
    {OplockLevel::kNone, Caching::kNone},
}};

LeaseContext ReadLeaseContext(std::string_view data) {
  LeaseContext context{};
  data.copy(reinterpret_cast<char*>(&context), sizeof(context));
  return context;
}

std::uint32_t EncodeCaching(const records::LeaseState& state, Caching caching) {
  return ToInteger(state.hides_write_caching ? caching - Caching::kWrite : caching);
}

std::string EncodeNotification(std::uint64_t session_id, std::string_view body) {
  const Header header{.command = ToInteger(Command::kOplockBreak),
                      .flags = Header::kResponse,
                      .message_id = UINT64_MAX,
                      .session_id = session_id};
  return std::string(GetBytes(header)).append(body);
}

}  // namespace

std::optional<Caching> ToCaching(OplockLevel level) {
  const auto* entry =
      std::ranges::find(kOplockLevels, level, &std::pair<OplockLevel, Caching>::first);
  return entry == kOplockLevels.end() ? std::nullopt : std::optional(entry->second);
}

OplockLevel ToOplockLevel(const std::optional<records::LeaseState>& state) {
  if (!state) return OplockLevel::kNone;
  return state->key ? OplockLevel::kLease : ToOplockLevel(state->caching);
}

OplockLevel ToOplockLevel(Caching caching) {
  const auto is_covered = [caching](const auto& entry) { return HasAll(caching, entry.second); };
  return std::ranges::find_if(kOplockLevels, is_covered)->first;
}

std::optional<records::LeaseRequest> ParseLeaseRequest(OplockLevel level, std::string_view context,
                                                       Dialect dialect, const Guid& client_guid) {
  if (level != OplockLevel::kLease) {
    const Caching caching = ToCaching(level).value_or(Caching::kNone);
    if (caching == Caching::kNone) return std::nullopt;
    return records::LeaseRequest{.caching = caching};
  }
  if (context.empty() || dialect == Dialect::kSmb202) return std::nullopt;
  const LeaseContext lease = ReadLeaseContext(context);
  records::LeaseRequest request{{{client_guid, lease.key}},
                                static_cast<Caching>(lease.state & ToInteger(Caching::kAll))};
  if (context.size() == sizeof(LeaseContext) && dialect >= Dialect::kSmb300) {
    request.epoch = lease.epoch;
  }
  return request;
}

records::LeaseTag ParseParentLease(std::string_view context, const Guid& client_guid) {
  if (context.size() != sizeof(LeaseContext)) return {};
  const LeaseContext lease = ReadLeaseContext(context);
  if ((lease.flags & LeaseContext::kHasParentKey) == 0) return {};
  return records::MakeLeaseTag({client_guid, lease.parent_key});
}

bool IsValidLeaseContext(std::string_view context) {
  return context.size() == kVersion1Size || context.size() == sizeof(LeaseContext);
}

std::string EncodeLeaseContext(const records::LeaseState& state, std::string_view request_context) {
  LeaseContext context{.key = state.key->key,
                       .state = EncodeCaching(state, state.caching),
                       .flags = state.is_breaking ? LeaseContext::kBreakInProgress : 0};
  if (!state.epoch) return std::string(GetBytes(context).substr(0, kVersion1Size));
  context.epoch = *state.epoch;
  const LeaseContext requested = ReadLeaseContext(request_context);
  if ((requested.flags & LeaseContext::kHasParentKey) != 0 &&
      request_context.size() == sizeof(LeaseContext)) {
    context.flags |= LeaseContext::kHasParentKey;
    context.parent_key = requested.parent_key;
  }
  return std::string(GetBytes(context));
}

std::string EncodeLeaseBreak(const records::LeaseBreak& notification) {
  const records::LeaseState& previous = notification.previous;
  const LeaseBreakNotification body{
      .epoch = previous.epoch.value_or(0),
      .flags = previous.is_breaking ? LeaseBreakNotification::kNeedsAcknowledgement : 0,
      .key = previous.key->key,
      .previous_state = EncodeCaching(previous, previous.caching),
      .state = EncodeCaching(previous, notification.retained)};
  return EncodeNotification(/*session_id=*/0, GetBytes(body));
}

std::string EncodeOplockBreak(const records::LeaseBreak& notification, std::uint64_t session_id,
                              const FileId& file_id) {
  const OplockBreak body{.level = ToOplockLevel(notification.retained), .file_id = file_id};
  return EncodeNotification(session_id, GetBytes(body));
}

}  // namespace godwit::frontend::smb
