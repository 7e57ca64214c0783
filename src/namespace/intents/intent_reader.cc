#include "namespace/intents/intent_reader.h"

#include "files/context.h"

namespace godwit::files {
namespace {

constexpr Duration kResponseTimeout = 2s;

IntentList RunQuery(FileSystem& file_system, const std::string& cluster_directory,
                    const proto::FilesMessage::IntentQuery& query) {
  IntentList list;
  if (!query.has_intent()) {
    list = ListIntents(file_system, cluster_directory);
  } else {
    list.result = ReadIntent(file_system, cluster_directory, query.intent())
                      .map([&](const std::optional<proto::Intent>& stored) {
                        if (stored) list.intents.push_back(*stored);
                      });
  }
  // A fenced mount can report every file as absent, and this node's lease does not protect the
  // requester from that.
  if (list.result) list.result = CheckIntentDirectory(file_system, cluster_directory);
  return list;
}

}  // namespace

Task<IntentList> IntentReader::ListIntents() {
  IntentList list = co_await context_.storage.Run([this](FileSystem& file_system) {
    return files::ListIntents(file_system, context_.options.cluster_directory);
  });
  if (list.result) co_return list;
  auto intents = co_await AskMembers({});
  co_return intents ? IntentList{.intents = *std::move(intents)} : std::move(list);
}

Task<SystemResult<std::optional<proto::Intent>>> IntentReader::ReadIntent(
    const proto::Intent& intent) {
  auto stored =
      co_await context_.storage.Run(MakeClusterDirectoryJobKey(), [&](FileSystem& file_system) {
        return files::ReadIntent(file_system, context_.options.cluster_directory, intent);
      });
  if (stored) co_return stored;
  proto::FilesMessage::IntentQuery query;
  *query.mutable_intent() = intent;
  const auto intents = co_await AskMembers(std::move(query));
  if (!intents) co_return stored;
  co_return intents->empty() ? std::nullopt : std::optional(intents->front());
}

Task<std::optional<std::vector<proto::Intent>>> IntentReader::AskMembers(
    proto::FilesMessage::IntentQuery query) {
  proto::FilesMessage request;
  *request.mutable_read_intents() = std::move(query);
  const auto outcome =
      co_await context_.poll.AskMembers([&request](NodeId) { return request; }, kResponseTimeout);
  const std::vector<Member>& members = context_.poll.GetView().members;
  for (const auto& [node, response] : outcome.responses) {
    if (!response.has_read_intents() || std::ranges::count(members, node, &Member::id) == 0) {
      continue;
    }
    context_.environment.counters.Increment("files.remote_intent_reads");
    co_return std::vector(response.intents().begin(), response.intents().end());
  }
  co_return std::nullopt;
}

void IntentReader::HandleRequest(NodeId sender, const proto::FilesMessage& message) {
  if (sender == context_.environment.self.id)
    return context_.poll.SendResponse(sender, message.request_id(), {});
  tasks_.Spawn(AnswerQuery(sender, message.request_id(), message.read_intents()));
}

Task<> IntentReader::AnswerQuery(NodeId sender, std::uint64_t request_id,
                                 proto::FilesMessage::IntentQuery query) {
  const IntentList list =
      co_await context_.storage.Run(MakeClusterDirectoryJobKey(), [&](FileSystem& file_system) {
        return RunQuery(file_system, context_.options.cluster_directory, query);
      });
  MemberPoll::Response response;
  response.set_has_read_intents(list.result.has_value());
  if (list.result) response.mutable_intents()->Add(list.intents.begin(), list.intents.end());
  context_.poll.SendResponse(sender, request_id, std::move(response));
}

}  // namespace godwit::files
