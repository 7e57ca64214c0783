#pragma once

#include <memory>

#include "locking/byte_range.h"
#include "locking/entry_id.h"

namespace godwit::locking {

// An interval tree: a treap ordered by (range, ID), whose nodes know the highest range end below
// them. Updates and finding one overlap take O(log n) expected time.
class RangeIndex {
 public:
  struct Entry {
    ByteRange range;
    EntryId id{};
    EntryId owner{};
  };

  void Insert(const Entry& entry);

  // Returns false if there is no such entry.
  bool Erase(ByteRange range, EntryId id);

  bool IsEmpty() const { return root_ == nullptr; }
  bool Contains(ByteRange range, EntryId id) const;

  // Returns an entry with exactly this range, or null.
  const Entry* FindExact(ByteRange range) const;

  // Returns true if `predicate` accepts an entry that overlaps `range`.
  template <typename Predicate>
  bool HasOverlapping(ByteRange range, const Predicate& predicate) const {
    return HasOverlapping(root_.get(), range, predicate);
  }

  template <typename Visitor>
  void VisitEntries(const Visitor& visitor) const {
    VisitEntries(root_.get(), visitor);
  }

 private:
  struct Node;
  using Tree = std::unique_ptr<Node>;

  struct Node {
    RangeEnd max_end = 0;
    Entry entry;
    Tree left;
    Tree right;
  };

  static void UpdateMaxEnd(Node& node);
  static void RotateUp(Tree& tree, Tree Node::* child, Tree Node::* opposite);
  static void Insert(Tree& tree, const Entry& entry);
  static bool Erase(Tree& tree, const Entry& entry);
  static Tree Join(Tree left, Tree right);

  template <typename Predicate>
  static bool HasOverlapping(const Node* node, ByteRange range, const Predicate& predicate) {
    for (; node != nullptr && range.offset < node->max_end; node = node->right.get()) {
      if (HasOverlapping(node->left.get(), range, predicate)) return true;
      if (node->entry.range.offset >= range.GetEnd()) return false;
      if (HasOverlap(node->entry.range, range) && predicate(node->entry)) return true;
    }
    return false;
  }

  template <typename Visitor>
  static void VisitEntries(const Node* node, const Visitor& visitor) {
    for (; node != nullptr; node = node->right.get()) {
      VisitEntries(node->left.get(), visitor);
      visitor(node->entry);
    }
  }

  Tree root_;
};

}  // namespace godwit::locking
