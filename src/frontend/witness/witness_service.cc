#include "frontend/witness/witness_service.h"

#include <fmt/format.h>

#include "base/wire_structure.h"
#include "frontend/rpc/ndr.h"
#include "frontend/utf16.h"
#include "platform/network/endpoint.h"
#include "platform/tls/random.h"

namespace godwit::frontend::witness {
namespace {

enum class Operation : std::uint16_t {
  kGetInterfaceList,
  kRegister,
  kUnregister,
  kAsyncNotify,
  kRegisterEx,
  kUnregisterEx,
};

enum class Error : std::uint32_t {
  kNone = 0,
  kNotEnoughMemory = 8,
  kInvalidParameter = 87,
  kNotFound = 1168,
  kRevisionMismatch = 1306,
  kTimeout = 1460,
  kInvalidState = 5023,
};

constexpr std::uint32_t kVersion1 = 0x10001;
constexpr std::uint32_t kVersion2 = 0x20000;
constexpr std::uint32_t kResourceChange = 1;
constexpr std::uint32_t kClientMove = 2;
constexpr std::uint32_t kAvailable = 1;
constexpr std::uint32_t kUnavailable = 0xFF;
constexpr std::uint32_t kIpv4 = 0x1;
constexpr std::uint32_t kIpv6 = 0x2;
constexpr std::uint32_t kWitnessInterface = 0x4;
constexpr std::uint32_t kOnline = 0x8;

constexpr std::size_t kHandleSize = 20;
constexpr std::size_t kGroupNameSize = 520;
constexpr std::size_t kMaxRegistrationCountPerConnection = 16;
constexpr Duration kCheckInterval = 50ms;

// Appends an IPv4 and an IPv6 address, of which one is zero. Returns the flag of the other.
std::uint32_t AppendAddress(std::string& bytes, const std::string& address) {
  const platform::Endpoint endpoint = platform::Endpoint::Parse(address, 0).value();
  const std::span<const std::byte> value = endpoint.GetAddressBytes();
  bytes.append(endpoint.IsIpv6() ? 4 : 0, '\0');
  bytes.append(reinterpret_cast<const char*>(value.data()), value.size());
  bytes.append(endpoint.IsIpv6() ? 0 : 16, '\0');
  return endpoint.IsIpv6() ? kIpv6 : kIpv4;
}

std::string EncodeResult(std::string bytes, Error error) {
  AppendStructure(bytes, Le32(ToInteger(error)));
  return bytes;
}

std::string EncodeNotification(std::uint32_t type, std::uint32_t count, std::string_view messages) {
  rpc::NdrWriter writer;
  writer.WritePointer();
  for (const std::uint32_t field : {type, static_cast<std::uint32_t>(messages.size()), count})
    writer.WriteInteger(field);
  writer.WritePointer();
  writer.WriteByteArray(messages);
  writer.WriteInteger(ToInteger(Error::kNone));
  return writer.TakeBytes();
}

std::string EncodeChange(const std::string& address, std::uint32_t state) {
  const std::string name = EncodeUtf16(address).append(2, '\0');
  return std::string(GetBytes(std::array{ToLe32(2 * sizeof(Le32) + name.size()), Le32(state)})) +
         name;
}

}  // namespace

Task<rpc::CallResult> WitnessService::Call(Caller caller, std::uint16_t operation,
                                           std::string arguments) {
  using enum Operation;
  const Operation kind{operation};
  if (kind == kGetInterfaceList) co_return ListInterfaces();
  if (kind == kRegister || kind == kRegisterEx)
    co_return Register(std::move(caller), arguments, kind == kRegisterEx);
  if (kind > kUnregisterEx) co_return Fail(rpc::Fault::kUnknownOperation);
  if (arguments.size() < kHandleSize) co_return Fail(rpc::Fault::kBadStubData);
  arguments.resize(kHandleSize);
  if (kind == kAsyncNotify)
    co_return co_await WaitForNotification(std::move(caller), std::move(arguments));
  Registration* const registration = FindRegistration(caller, arguments);
  const Error error = registration != nullptr ? Error::kNone : Error::kInvalidParameter;
  if (registration != nullptr) {
    registration->change.NotifyAll();
    registrations_.erase(arguments);
  }
  co_return EncodeResult(std::string(kind == kUnregisterEx ? kHandleSize : 0, '\0'), error);
}

std::size_t WitnessService::CountRegistrations(std::uint64_t connection_id) const {
  return std::ranges::count(registrations_, connection_id,
                            [](const auto& entry) { return entry.second->caller.connection_id; });
}

void WitnessService::HandleDisconnection(std::uint64_t connection_id,
                                         std::optional<std::uint64_t> successor_id) {
  for (const auto& [handle, registration] : registrations_) {
    if (registration->caller.connection_id == connection_id && successor_id &&
        CountRegistrations(*successor_id) < kMaxRegistrationCountPerConnection)
      registration->caller.connection_id = *successor_id;
  }
  std::erase_if(registrations_, [connection_id](const auto& entry) {
    if (entry.second->caller.connection_id != connection_id) return false;
    entry.second->change.NotifyAll();
    return true;
  });
}

std::optional<Member> WitnessService::FindHolder(const std::string& address) const {
  const auto assigned = cluster_.public_addresses.find(address);
  for (const Member member : cluster_.view.members) {
    const auto fixed = cluster_.fixed_addresses.find(member.id);
    if ((assigned != cluster_.public_addresses.end() && assigned->second == member) ||
        (fixed != cluster_.fixed_addresses.end() && fixed->second == address)) {
      return member;
    }
  }
  return std::nullopt;
}

bool WitnessService::IsKnown(const std::string& address) const {
  return cluster_.public_addresses.contains(address) ||
         std::ranges::any_of(cluster_.fixed_addresses,
                             [&](const auto& entry) { return entry.second == address; });
}

bool WitnessService::MustMove(const Registration& registration) const {
  const bool moves_with_address =
      can_move_connections_ && cluster_.public_addresses.contains(registration.address);
  return registration.holder && !moves_with_address &&
         !cluster_.view.GetServingNodes().contains(registration.holder->id);
}

std::string WitnessService::ListInterfaces() const {
  const std::set<NodeId> serving_nodes = cluster_.view.GetServingNodes();
  std::string entries;
  for (const auto& [node, address] : cluster_.fixed_addresses) {
    std::string name = EncodeUtf16(fmt::format("node{}", node));
    name.resize(kGroupNameSize);
    entries += name;
    AppendStructure(
        entries,
        std::array<Le32, 2>{kVersion2, serving_nodes.contains(node) ? kAvailable : kUnavailable});
    // The client's SMB connection is on this node, which cannot report its own failure.
    const std::uint32_t role = node == environment_.self.id ? 0 : kWitnessInterface;
    AppendStructure(entries, Le32(AppendAddress(entries, address) | role));
  }
  const auto count = static_cast<std::uint32_t>(cluster_.fixed_addresses.size());
  rpc::NdrWriter writer;
  for (int level = 0; level < 2; ++level) {  // The list, and its array.
    writer.WritePointer();
    writer.WriteInteger(count);
  }
  return EncodeResult(writer.TakeBytes() + entries, Error::kNone);
}

rpc::CallResult WitnessService::Register(Caller caller, std::string_view arguments,
                                         bool is_extended) {
  rpc::NdrReader reader(arguments);
  const auto read_string = [&] { return reader.ReadPointer() ? reader.ReadString() : ""; };
  const std::uint32_t version = reader.ReadInteger();
  const std::string server_name = read_string();
  if (is_extended) read_string();  // Every node serves every share.
  const auto endpoint = platform::Endpoint::Parse(read_string(), 0);
  const std::string client_name = read_string();
  if (is_extended) reader.SkipIntegers(1);
  const std::uint32_t timeout_seconds = is_extended ? reader.ReadInteger() : 0;
  if (reader.HasFailed()) return Fail(rpc::Fault::kBadStubData);

  std::string handle(kHandleSize, '\0');
  if (version != (is_extended ? kVersion2 : kVersion1))
    return EncodeResult(handle, Error::kRevisionMismatch);
  if (server_name.empty() || client_name.empty() || !endpoint)
    return EncodeResult(handle, Error::kInvalidParameter);
  const std::string address = endpoint->GetAddress();
  if (!IsKnown(address)) return EncodeResult(handle, Error::kInvalidState);
  if (CountRegistrations(caller.connection_id) >= kMaxRegistrationCountPerConnection)
    return EncodeResult(handle, Error::kNotEnoughMemory);
  handle =
      handle.substr(0, sizeof(Le32)) + platform::GenerateRandomBytes(kHandleSize - sizeof(Le32));
  auto& registration = registrations_[handle];
  // NOLINTNEXTLINE(modernize-make-unique): that takes no designated initializers.
  registration.reset(new Registration{.caller = std::move(caller),
                                      .address = address,
                                      .holder = FindHolder(address),
                                      .change = WaitQueue(environment_.scheduler)});
  if (timeout_seconds > 0) registration->timeout = std::chrono::seconds(timeout_seconds);
  if (!check_timer_.IsPending()) CheckCluster();
  return EncodeResult(handle, Error::kNone);
}

WitnessService::Registration* WitnessService::FindRegistration(const Caller& caller,
                                                               const std::string& handle) {
  const auto entry = registrations_.find(handle);
  return entry != registrations_.end() && entry->second->caller.user_sid == caller.user_sid
             ? entry->second.get()
             : nullptr;
}

Task<std::string> WitnessService::WaitForNotification(Caller caller, std::string handle) {
  const std::string null_pointer(sizeof(Le32), '\0');
  Registration* registration = FindRegistration(caller, handle);
  Timer timer(environment_.scheduler);
  bool has_timed_out = false;
  if (registration != nullptr && registration->timeout) {
    timer.Start(*registration->timeout, [&] {
      has_timed_out = true;
      if (Registration* waiting = FindRegistration(caller, handle)) waiting->change.NotifyAll();
    });
  }
  for (; registration != nullptr; registration = FindRegistration(caller, handle)) {
    if (auto notification = TakeNotification(*registration)) co_return *std::move(notification);
    if (has_timed_out) co_return EncodeResult(null_pointer, Error::kTimeout);
    co_await registration->change.Wait();
  }
  co_return EncodeResult(null_pointer, Error::kNotFound);
}

std::optional<std::string> WitnessService::TakeNotification(Registration& registration) const {
  const std::optional<Member> holder = FindHolder(registration.address);
  const bool is_lost = registration.holder && !cluster_.view.HasMember(*registration.holder);
  if (is_lost || (!registration.holder && holder)) {
    registration.holder = is_lost ? std::nullopt : holder;
    environment_.counters.Increment("witness.notifications");
    return EncodeNotification(
        kResourceChange, 1,
        EncodeChange(registration.address, is_lost ? kUnavailable : kAvailable));
  }
  if (holder) registration.holder = holder;
  if (std::exchange(registration.is_move_announced, MustMove(registration)) ||
      !registration.is_move_announced) {
    return std::nullopt;
  }
  std::string entries;
  std::uint32_t count = 0;
  for (const NodeId node : cluster_.view.GetServingNodes()) {
    if (!cluster_.fixed_addresses.contains(node)) continue;
    std::string address;
    AppendStructure(entries,
                    Le32(AppendAddress(address, cluster_.fixed_addresses.at(node)) | kOnline));
    entries += address;
    ++count;
  }
  const std::array header{ToLe32(3 * sizeof(Le32) + entries.size()), Le32(0), Le32(count)};
  environment_.counters.Increment("witness.notifications");
  return EncodeNotification(kClientMove, 1, std::string(GetBytes(header)) + entries);
}

void WitnessService::CheckCluster() {
  if (registrations_.empty()) return;
  check_timer_.Start(kCheckInterval, [this] { CheckCluster(); });
  if (checked_view_ == cluster_.view && checked_addresses_ == cluster_.public_addresses) return;
  checked_view_ = cluster_.view;
  checked_addresses_ = cluster_.public_addresses;
  for (const auto& [handle, registration] : registrations_) {
    // A planned move is no event, even if its source exits before the client waits again.
    const std::optional<Member> holder = FindHolder(registration->address);
    if (holder && registration->holder && cluster_.view.HasMember(*registration->holder))
      registration->holder = holder;
    registration->change.NotifyAll();
  }
}

}  // namespace godwit::frontend::witness
