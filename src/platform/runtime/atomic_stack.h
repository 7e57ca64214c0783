#pragma once

#include <atomic>
#include <utility>

namespace godwit::platform {

// Passes nodes between threads, none of which ever waits for another. A Node has a member
// `Node* next`. Unlike Boost.Lockfree's containers, it does not allocate and has no data race.
template <typename Node>
class AtomicStack {
 public:
  void Push(Node* node) {
    node->next = top_;
    while (!top_.compare_exchange_weak(node->next, node)) {
    }
  }

  bool IsEmpty() const { return top_ == nullptr; }

  // Removes all nodes, and calls `consume(node)` for each in the order of their pushes.
  void ConsumeAll(auto consume) {
    if (IsEmpty()) return;
    Node* oldest = nullptr;
    for (Node* node = top_.exchange(nullptr); node != nullptr;) {
      Node* const older = std::exchange(node->next, oldest);
      oldest = std::exchange(node, older);
    }
    while (oldest != nullptr) consume(std::exchange(oldest, oldest->next));
  }

 private:
  std::atomic<Node*> top_ = nullptr;
};

}  // namespace godwit::platform
