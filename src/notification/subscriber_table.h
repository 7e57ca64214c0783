#pragma once

#include <optional>

#include <absl/functional/function_ref.h>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "notification/change.h"

namespace godwit::notification {

// The union of the filters of one node's watches of one directory.
struct Subscription {
  bool Matches(Filter filter, std::size_t distance) const {
    return HasAny(filter, distance == 0 ? direct_filter | recursive_filter : recursive_filter);
  }

  Filter direct_filter = Filter::kNone;
  Filter recursive_filter = Filter::kNone;

  friend bool operator==(const Subscription&, const Subscription&) = default;
};

// The subscriptions of all members. Every node has a copy, so that it decides without a message
// who needs a change.
class SubscriberTable {
 public:
  using Visitor = absl::FunctionRef<void(NodeId node, PathHash directory, std::size_t distance)>;

  bool IsEmpty() const { return directories_.empty(); }

  // nullopt removes the subscription.
  void SetSubscription(NodeId node, PathHash directory, std::optional<Subscription> subscription);
  void RemoveNode(NodeId node);

  // Visits the subscriptions that match `change`, by ascending distance.
  void VisitMatches(const Change& change, Visitor visit) const;
  // Visits the subscriptions to `directory`, whatever their filters are.
  void VisitSubscribers(PathHash directory, absl::FunctionRef<void(NodeId node)> visit) const;

 private:
  struct Subscriber {
    NodeId node{};
    Subscription subscription;
  };
  using Subscribers = boost::container::small_vector<Subscriber, 2>;

  static void EraseSubscriber(Subscribers& subscribers, NodeId node);

  boost::unordered_flat_map<PathHash, Subscribers> directories_;
};

}  // namespace godwit::notification
