#include "notification/subscriber_table.h"

#include <algorithm>

namespace godwit::notification {

void SubscriberTable::SetSubscription(NodeId node, PathHash directory,
                                      std::optional<Subscription> subscription) {
  Subscribers& subscribers = directories_[directory];
  EraseSubscriber(subscribers, node);
  if (subscription) subscribers.push_back({node, *subscription});
  if (subscribers.empty()) directories_.erase(directory);
}

void SubscriberTable::RemoveNode(NodeId node) {
  boost::unordered::erase_if(directories_, [node](auto& entry) {
    EraseSubscriber(entry.second, node);
    return entry.second.empty();
  });
}

void SubscriberTable::VisitMatches(const Change& change, Visitor visit) const {
  const auto hashes = HashAncestors(change.path);
  for (std::size_t distance = 0; distance < hashes.size(); ++distance) {
    const auto entry = directories_.find(hashes[distance]);
    if (entry == directories_.end()) continue;
    for (const auto& [node, subscription] : entry->second) {
      if (subscription.Matches(change.filter, distance)) visit(node, entry->first, distance);
    }
  }
}

void SubscriberTable::VisitSubscribers(PathHash directory,
                                       absl::FunctionRef<void(NodeId)> visit) const {
  const auto entry = directories_.find(directory);
  if (entry == directories_.end()) return;
  for (const Subscriber& subscriber : entry->second) visit(subscriber.node);
}

void SubscriberTable::EraseSubscriber(Subscribers& subscribers, NodeId node) {
  const auto position = std::ranges::find(subscribers, node, &Subscriber::node);
  if (position != subscribers.end()) subscribers.erase(position);
}

}  // namespace godwit::notification
