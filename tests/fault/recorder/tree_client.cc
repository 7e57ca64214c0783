#include "fault/recorder/tree_client.h"

#include <limits>

namespace godwit::fault {
namespace {

using enum OperationKind;

constexpr std::array<EntryIndex, 3> kListedEntries = {kRootEntry, kDirectoryEntries[0],
                                                      kDirectoryEntries[1]};

}  // namespace

Task<> TreeClient::ChangeEntries() {
  for (int count = 1 + GenerateBelow(3); count > 0; --count) {
    co_await (GenerateOneIn(5) ? ChangeDirectory() : ChangeFile());
    if (GenerateOneIn(2)) co_await session_.SendRequest(GenerateObservation());
  }
}

Task<> TreeClient::ObserveEntries() {
  std::vector<Operation> requests(1 + GenerateBelow(4));
  for (Operation& request : requests) request = GenerateObservation();
  co_await session_.SendPipelined(std::nullopt, std::move(requests));
}

Task<> TreeClient::ListAllDirectories() {
  for (const EntryIndex entry : kListedEntries) {
    co_await session_.SendRequest({.kind = kList, .object = tree_, .tree = {.entry = entry}});
  }
}

Task<> TreeClient::ChangeFile() {
  using enum Disposition;
  const EntryIndex entry = SelectElement(kFileEntries);
  const auto open = co_await OpenEntry(
      entry, SelectElement(std::array{kOpen, kOpen, kOpenIf, kCreate, kOverwriteIf}));
  if (!open) co_return;
  const Operation read{
      .kind = kRead, .slot = GenerateBelow(kTreeSlotCount), .tree = {.entry = entry}};
  if (GenerateOneIn(2)) co_await session_.SendRequest(*open, read);
  if (GenerateOneIn(2)) co_await ChangeData(*open, entry);
  if (GenerateOneIn(2)) co_await session_.SendRequest(GenerateObservation());
  if (GenerateOneIn(4)) co_await session_.SendRequest(*open, read);
  if (GenerateOneIn(2)) co_await ChangeName(*open, entry);
  if (GenerateOneIn(3)) {
    co_await SleepFor(session_.GetContext().scheduler,
                      Duration(random_() % (max_hold_time_.count() + 1)));
  }
  co_await session_.SendRequest(*open, {.kind = kClose});
}

Task<> TreeClient::ChangeDirectory() {
  const EntryIndex entry = SelectElement(kDirectoryEntries);
  const auto open =
      co_await OpenEntry(entry, GenerateOneIn(4) ? Disposition::kCreate : Disposition::kOpen);
  if (!open) co_return;
  co_await ChangeName(*open, entry);
  co_await session_.SendRequest(*open, {.kind = kClose});
}

Task<> TreeClient::ChangeData(const Success& open, EntryIndex entry) {
  if (GenerateOneIn(2)) {
    const Operation truncation{
        .kind = kSetSize, .slot = GenerateBelow(kTreeSlotCount + 1), .tree = {.entry = entry}};
    co_await session_.SendRequest(open, truncation);
  } else {
    // In increasing order, so that either order of execution shows only sizes that this one does.
    std::vector<Operation> writes;
    for (std::uint8_t slot = GenerateBelow(kTreeSlotCount); slot < kTreeSlotCount;
         slot += 1 + GenerateBelow(kTreeSlotCount)) {
      writes.push_back(GenerateWrite(entry, slot));
    }
    co_await session_.SendPipelined(open, std::move(writes));
  }
  if (GenerateOneIn(3)) co_return;
  if (GenerateOneIn(2)) co_await session_.SendRequest(GenerateObservation());
  const auto time =
      static_cast<std::uint16_t>(1 + random_() % std::numeric_limits<std::uint16_t>::max());
  co_await session_.SendRequest(open, {.kind = kSetTime, .tree = {.entry = entry, .time = time}});
}

Task<> TreeClient::ChangeName(const Success& open, EntryIndex entry) {
  const bool is_directory = IsDirectoryEntry(entry);
  const TreeArguments names{
      .entry = entry,
      .new_entry = is_directory ? SelectElement(kDirectoryEntries) : SelectElement(kFileEntries),
      .is_uppercase = GenerateOneIn(2),
      .can_replace = GenerateOneIn(2)};
  OperationKind kind = SelectElement(std::array{kRename, kRename, kLink, kDelete, kDelete});
  const bool can_link = !is_directory && names.new_entry != entry;
  if (kind == kLink && !can_link) kind = kRename;
  co_await session_.SendRequest(open, {.kind = kind, .tree = names});
}

RecordingSession::Outcome TreeClient::OpenEntry(EntryIndex entry, Disposition disposition) {
  // A node may cache the data of a file whose handle denies writing. Listings need the sharing.
  const std::uint8_t share_access =
      IsDirectoryEntry(entry)
          ? kAllAccess
          : SelectElement(std::array<std::uint8_t, 3>{0, kReadAccess, kAllAccess});
  return session_.SendRequest({.kind = OperationKind::kOpen,
                               .access = IsDirectoryEntry(entry) ? kDeleteAccess : kAllAccess,
                               .share_access = share_access,
                               .disposition = disposition,
                               .object = tree_,
                               .tree = {.entry = entry, .is_uppercase = GenerateOneIn(3)}});
}

Operation TreeClient::GenerateObservation() {
  const bool is_listing = GenerateOneIn(2);
  const EntryIndex entry =
      is_listing || GenerateOneIn(6) ? SelectElement(kListedEntries) : SelectElement(kFileEntries);
  return {.kind = is_listing ? kList : kStat,
          .object = tree_,
          .tree = {.entry = entry, .is_uppercase = GenerateOneIn(3)}};
}

Operation TreeClient::GenerateWrite(EntryIndex entry, std::uint8_t slot) {
  return {.kind = kWrite,
          .slot = slot,
          .value = {.count = 1, .nonce = static_cast<std::uint32_t>(random_())},
          .tree = {.entry = entry}};
}

}  // namespace godwit::fault
