#include "storage/slow/server.h"

#include <cerrno>
#include <span>
#include <thread>
#include <vector>

#include <sys/uio.h>

#include "base/check.h"
#include "platform/runtime/system_error.h"
#include "storage/slow/passthrough.h"

namespace godwit::slow_storage {
namespace {

constexpr std::chrono::microseconds kPollInterval{5};

}  // namespace

void Server::ServeRequests(DelayQueue& replies) {
  std::vector<char> buffer(kMaxTransferSize + FUSE_MIN_READ_BUFFER);
  while (true) {
    replies.RunDueCallbacks();
    const long size = read(*device_, buffer.data(), buffer.size());
    if (size >= 0) {
      HandleRequest(Request({buffer.data(), static_cast<std::size_t>(size)}), replies);
    } else if (errno == ENODEV) {
      return;
    } else if (errno == EAGAIN) {
      // A read takes the lock with which callers queue their requests. A thread that the kernel
      // has woken on this core would otherwise wait for the end of a time slice.
      const auto end_time = DelayQueue::Clock::now() + kPollInterval;
      while (DelayQueue::Clock::now() < end_time) std::this_thread::yield();
    } else {
      // ENOENT means that the caller withdrew the request.
      GODWIT_CHECK(errno == EINTR || errno == ENOENT, "cannot read /dev/fuse: {}",
                   platform::DescribeErrno());
    }
  }
}

Server::Statistics Server::TakeStatistics() {
  Statistics statistics{.peak_concurrency = peak_concurrency_.exchange(concurrency_)};
  for (std::uint32_t opcode = 0; opcode < kOpcodeLimit; ++opcode) {
    const std::string_view operation = GetOperationName(opcode);
    if (!operation.empty()) statistics.call_counts[operation] += call_counts_[opcode].exchange(0);
  }
  return statistics;
}

void Server::HandleRequest(const Request& request, DelayQueue& replies) {
  const fuse_in_header& header = request.GetHeader();
  if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET) {
    return ForgetInodes(request);
  }
  // ENOSYS also tells the kernel to send no further INTERRUPT.
  if (GetOperationName(header.opcode).empty()) {
    return SendReply({.id = header.unique}, ExecuteRequest(inodes_, request, false));
  }
  const PendingCall call{.id = header.unique,
                         .replies = &replies,
                         .deadline = DelayQueue::Clock::now() + delay_.load(),
                         .counts_as_concurrent = CountCall(request)};
  const std::optional<FaultRules::Match> match = MatchRules(request);
  const Fault fault = match ? match->fault : Fault{};
  if (!fault.is_blocking) {
    ScheduleReply(call, ExecuteWithFault(request, fault));
  } else if (fault.is_after_effect) {
    rules_.BlockCall(match->rule_index, [this, call, reply = ExecuteWithFault(request, fault)] {
      ScheduleReply(call, reply);
    });
  } else {
    rules_.BlockCall(match->rule_index,
                     [this, call, fault, bytes = std::string(request.GetBytes())] {
                       ScheduleReply(call, ExecuteWithFault(Request(bytes), fault));
                     });
  }
}

void Server::ForgetInodes(const Request& request) {
  if (request.GetHeader().opcode == FUSE_FORGET) {
    return inodes_.RemoveReferences(request.GetHeader().nodeid,
                                    request.GetArguments<fuse_forget_in>().nlookup);
  }
  const auto& batch = request.GetArguments<fuse_batch_forget_in>();
  const auto* entries = reinterpret_cast<const fuse_forget_one*>(request.GetBody(sizeof(batch)));
  for (const fuse_forget_one& entry : std::span(entries, batch.count)) {
    inodes_.RemoveReferences(entry.nodeid, entry.nlookup);
  }
}

bool Server::CountCall(const Request& request) {
  const fuse_in_header& header = request.GetHeader();
  if (inodes_.IsInClusterDirectory(header.nodeid, request.GetEntryName())) return false;
  ++call_counts_[header.opcode];
  if (header.opcode == FUSE_RELEASE || header.opcode == FUSE_RELEASEDIR) return false;
  const std::uint64_t concurrency = ++concurrency_;
  std::uint64_t peak = peak_concurrency_;
  while (peak < concurrency && !peak_concurrency_.compare_exchange_weak(peak, concurrency)) {
  }
  return true;
}

std::optional<FaultRules::Match> Server::MatchRules(const Request& request) {
  if (!rules_.HasEnabledRules()) return std::nullopt;
  const auto get_path = [this](std::uint64_t id, const char* name) {
    const std::string path = inodes_.GetPath(id);
    return name == nullptr ? path : path + (path.empty() ? "" : "/") + name;
  };
  std::vector paths{get_path(request.GetHeader().nodeid, request.GetEntryName())};
  if (const auto target = request.GetRenameTarget()) {
    paths.push_back(get_path(target->directory_id, target->name));
  }
  return rules_.MatchCall(GetOperationName(request.GetHeader().opcode), paths);
}

Reply Server::ExecuteWithFault(const Request& request, const Fault& fault) {
  if (fault.discards_write && request.GetHeader().opcode == FUSE_WRITE) {
    return Encode(fuse_write_out{.size = request.GetArguments<fuse_write_in>().size});
  }
  if (fault.error_number == 0) return ExecuteRequest(inodes_, request, fault.is_short);
  if (fault.is_after_effect) {
    if (Reply reply = ExecuteRequest(inodes_, request, fault.is_short); !reply) return reply;
  }
  return tl::unexpected(fault.error_number);
}

void Server::ScheduleReply(const PendingCall& call, Reply reply) {
  if (call.deadline <= DelayQueue::Clock::now()) return SendReply(call, reply);
  call.replies->AddCallback(call.deadline,
                            [this, call, reply = std::move(reply)] { SendReply(call, reply); });
}

void Server::SendReply(const PendingCall& call, const Reply& reply) {
  if (call.counts_as_concurrent) --concurrency_;
  const std::string_view body = reply ? std::string_view(*reply) : std::string_view();
  fuse_out_header header{.len = static_cast<std::uint32_t>(sizeof(header) + body.size()),
                         .error = reply ? 0 : -reply.error(),
                         .unique = call.id};
  const iovec parts[] = {{&header, sizeof(header)}, {const_cast<char*>(body.data()), body.size()}};
  // ENOENT means that the request was aborted, and ENODEV that the file system was unmounted.
  GODWIT_CHECK(writev(*device_, parts, std::size(parts)) >= 0 || errno == ENOENT || errno == ENODEV,
               "cannot write /dev/fuse: {}", platform::DescribeErrno());
}

}  // namespace godwit::slow_storage
