#pragma once

#include <optional>
#include <string>

#include "membership/incarnation_file.h"

// A joiner's proof that it sees the master's changes to the shared storage at once. The three
// steps block, and run in this order.
namespace godwit::membership {

// On the joiner: fills its host's caches with a missing name and with a file's old content.
// Returns that file, open.
LogResult<Descriptor> PrepareCoherenceProof(const Directory& directory, Member joiner,
                                            Member master);

// On the master: creates the name and overwrites the content, without a sync. Returns the file,
// which must stay open during the last step because closing it can flush it, or nullopt if the
// master does not see it.
LogResult<std::optional<Descriptor>> WriteCoherenceChallenge(const Directory& directory,
                                                             Member joiner, Member master);

// On the joiner: returns the description of an incoherence, or nullopt if there is none.
LogResult<std::optional<std::string>> FindIncoherence(const Directory& directory, Member joiner,
                                                      Member master, Descriptor file);

}  // namespace godwit::membership
