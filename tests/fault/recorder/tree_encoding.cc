#include "fault/recorder/tree_encoding.h"

#include <algorithm>

#include <absl/strings/ascii.h>

namespace godwit::fault {
namespace {

constexpr WallTime kTimeBase{1'000'000'000s};  // In the year 2001.

}  // namespace

WallTime EncodeTime(std::uint16_t time) { return kTimeBase + time * 1s; }

EntryInfo SummarizeEntry(std::uint64_t size, WallTime modification_time) {
  const auto time = static_cast<std::uint16_t>((modification_time - kTimeBase) / 1s);
  return {.is_present = true,
          .size = static_cast<std::uint8_t>(std::min<std::uint64_t>(size, 255)),
          .time = EncodeTime(time) == modification_time ? time : kStorageTime};
}

void AddListedEntry(std::string_view name, EntryInfo info, Answer& answer) {
  for (EntryIndex position = 0; position < kChildCount; ++position) {
    info.is_uppercase = name == absl::AsciiStrToUpper(kChildNames.at(position));
    if (!info.is_uppercase && name != kChildNames.at(position)) continue;
    if (std::exchange(answer.infos.at(position), info).is_present) break;
    return;
  }
  answer.value = kMalformedValue;
}

}  // namespace godwit::fault
