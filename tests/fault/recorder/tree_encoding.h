#pragma once

// How every protocol converts between a kTree's records and its requests and answers.

#include <string_view>

#include "fault/recorder/protocol_session.h"

namespace godwit::fault {

// The modification time that a kSetTime with TreeArguments::time sets.
WallTime EncodeTime(std::uint16_t time);

EntryInfo SummarizeEntry(std::uint64_t size, WallTime modification_time);

// Adds one entry of a listing. A repeated or unknown name makes `answer` malformed.
void AddListedEntry(std::string_view name, EntryInfo info, Answer& answer);

}  // namespace godwit::fault
