#pragma once

// Linux keeps its descriptors, pages and locks when it loses a handle. Three rules make that safe:
//
// 1. A reconnection names the lost handle, so it is where the node decides. The client opens the
//    path again, and takes its locks again, only after a status that means "not found".
// 2. That open must reach the same file, and its cached writes count only while no other client has
//    changed that file; see files::CacheOwners.
// 3. Any other open can overtake the reconnection, and would then carry the lost lease's pages. So
//    it follows a break, which makes the client write or discard them.
//
// journal/linux-lost-handles.md has the client's behavior, and tests/model/lost_handle.pml a model.

#include <optional>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "frontend/smb/exchange.h"
#include "sessions/continuity/durable_request.h"

namespace godwit::frontend::smb {

// Returns the answer to a reconnection that has failed with `status`.
Task<Status> DecideReplacement(Exchange& exchange, std::string path,
                               std::optional<files::VersionTime> version_time,
                               sessions::ReconnectRequest request, Status status);

// Discards the mapped pages of a handle that has reconnected without caching.
void CompleteReconnection(const Exchange& exchange, const sessions::OpenedFile& file);

using OpenFunction = absl::FunctionRef<Task<Result<sessions::OpenedFile>>(files::OpenOptions)>;

// Limits `lease`, which `open` passes on, and returns the result of `open`. `durable` can be null.
Task<Result<sessions::OpenedFile>> OpenLinuxHandle(Exchange& exchange, std::string_view path,
                                                   files::OpenOptions options,
                                                   std::optional<records::LeaseRequest>& lease,
                                                   const sessions::DurableRequest* durable,
                                                   OpenFunction open);

// Returns nullopt for another client. `reconnection` is null for a new handle.
std::optional<HandleTags> MakeHandleTags(const Exchange& exchange,
                                         const sessions::ReconnectRequest* reconnection,
                                         const sessions::OpenedFile& file);

// Returns true if the acknowledgement answers a break that no lease table knows, as in rule 3.
bool AcknowledgePendingBreak(const Exchange& exchange, const records::LeaseKey& key,
                             records::Caching retained);

}  // namespace godwit::frontend::smb
