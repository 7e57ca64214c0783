#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <tuple>
#include <utility>

#include <boost/container_hash/hash.hpp>

#include "locking/byte_range.h"
#include "locking/entry_id.h"

namespace godwit::locking {

// Selects the entries that overlap `range` and start at or after `min_offset`.
struct RangeQuery {
  ByteRange range;
  RangeEnd min_offset = 0;
};

// An interval tree: a treap ordered by (range, ID), whose nodes know the highest range end below
// them. Updates and finding one overlap take O(log n) expected time.
//
// An `Entry` has the members `range` and `id`. It also defines a summary of a subtree, with which a
// search skips the subtrees that its filter would reject: `GetSummary()` returns that of one entry,
// and the static `MergeSummaries(left, right)` that of a union.
template <typename Entry>
class RangeIndex {
 public:
  using Summary = decltype(std::declval<Entry>().GetSummary());

  void Insert(const Entry& entry) { Insert(root_, entry); }

  // Returns the removed entry, if there was one.
  std::optional<Entry> Erase(ByteRange range, EntryId id) { return Erase(root_, {range, id}); }

  bool IsEmpty() const { return root_ == nullptr; }

  // Returns an entry with exactly this range and, if it is given, this ID; or null.
  const Entry* FindExact(ByteRange range, std::optional<EntryId> id = std::nullopt) const {
    for (const Node* node = root_.get(); node != nullptr;) {
      const auto order = Key{range, id.value_or(node->entry.id)} <=> GetKey(node->entry);
      if (order == 0) return &node->entry;
      node = (order < 0 ? node->left : node->right).get();
    }
    return nullptr;
  }

  // Returns true if a single entry contains `range`.
  bool HasContaining(ByteRange range) const {
    for (const Node* node = root_.get(); node != nullptr;) {
      if (node->entry.range.offset > range.offset) {
        node = node->left.get();
      } else if (std::max(node->entry.range.GetEnd(), GetMaxEnd(node->left)) >= range.GetEnd()) {
        return true;
      } else {
        node = node->right.get();
      }
    }
    return false;
  }

  // Returns an entry of `query` that `is_match` accepts, or null. `may_match` must accept the
  // summary of every subtree that has such an entry.
  //
  // A node is tested before its children, so the result is a pseudo-random one of the candidates.
  template <typename SummaryFilter, typename EntryFilter>
  const Entry* Find(RangeQuery query, const SummaryFilter& may_match,
                    const EntryFilter& is_match) const {
    return Find(root_.get(), query, may_match, is_match);
  }

  template <typename EntryFilter>
  const Entry* Find(RangeQuery query, const EntryFilter& is_match) const {
    return Find(query, [](const Summary& /*summary*/) { return true; }, is_match);
  }

  // Visits the entries in order, until `visitor` returns false. Returns false if it did.
  template <typename Visitor>
  bool VisitEntries(const Visitor& visitor) const {
    return VisitEntries([](const Summary& /*summary*/) { return true; }, visitor);
  }
  // Skips the subtrees whose summaries `may_match` rejects.
  template <typename SummaryFilter, typename Visitor>
  bool VisitEntries(const SummaryFilter& may_match, const Visitor& visitor) const {
    return VisitEntries(root_.get(), may_match, visitor);
  }

 private:
  struct Node;
  using Tree = std::unique_ptr<Node>;
  using Key = std::pair<ByteRange, EntryId>;

  struct Node {
    RangeEnd max_end = 0;
    Tree left;
    Tree right;
    Entry entry;
    Summary summary;
  };

  static Key GetKey(const Entry& entry) { return {entry.range, entry.id}; }
  static RangeEnd GetMaxEnd(const Tree& tree) { return tree ? tree->max_end : 0; }

  static std::size_t GetPriority(const Entry& entry) {
    std::size_t priority = 0;
    boost::hash_combine(priority, entry.id);
    return priority;
  }

  static void UpdateNode(Node& node) {
    node.max_end =
        std::max({node.entry.range.GetEnd(), GetMaxEnd(node.left), GetMaxEnd(node.right)});
    node.summary = node.entry.GetSummary();
    if (node.left) node.summary = Entry::MergeSummaries(node.summary, node.left->summary);
    if (node.right) node.summary = Entry::MergeSummaries(node.summary, node.right->summary);
  }

  // Divides `tree` into the entries below `key` and the others.
  static void Split(Tree tree, const Key& key, Tree& lower, Tree& upper) {
    if (!tree) return;
    Node& node = *tree;
    if (GetKey(node.entry) < key) {
      Split(std::move(node.right), key, node.right, upper);
      lower = std::move(tree);
    } else {
      Split(std::move(node.left), key, lower, node.left);
      upper = std::move(tree);
    }
    UpdateNode(node);
  }

  static Tree Join(Tree lower, Tree upper) {
    if (!lower) return upper;
    if (!upper) return lower;
    if (GetPriority(lower->entry) > GetPriority(upper->entry)) {
      lower->right = Join(std::move(lower->right), std::move(upper));
      UpdateNode(*lower);
      return lower;
    }
    upper->left = Join(std::move(lower), std::move(upper->left));
    UpdateNode(*upper);
    return upper;
  }

  static void Insert(Tree& root, const Entry& entry) {
    const std::size_t priority = GetPriority(entry);
    Tree* tree = &root;
    while (*tree && GetPriority((*tree)->entry) > priority) {
      Node& ancestor = **tree;
      ancestor.max_end = std::max(ancestor.max_end, entry.range.GetEnd());
      ancestor.summary = Entry::MergeSummaries(ancestor.summary, entry.GetSummary());
      tree = GetKey(entry) < GetKey(ancestor.entry) ? &ancestor.left : &ancestor.right;
    }
    auto node = std::make_unique<Node>(Node{.entry = entry});
    Split(std::move(*tree), GetKey(entry), node->left, node->right);
    UpdateNode(*node);
    *tree = std::move(node);
  }

  static std::optional<Entry> Erase(Tree& tree, const Key& key) {
    if (!tree) return std::nullopt;
    const auto order = key <=> GetKey(tree->entry);
    if (order == 0) {
      const Entry entry = tree->entry;
      tree = Join(std::move(tree->left), std::move(tree->right));
      return entry;
    }
    std::optional<Entry> entry = Erase(order < 0 ? tree->left : tree->right, key);
    if (entry) UpdateNode(*tree);
    return entry;
  }

  template <typename SummaryFilter, typename EntryFilter>
  static const Entry* Find(const Node* node, const RangeQuery& query,
                           const SummaryFilter& may_match, const EntryFilter& is_match) {
    for (; node != nullptr && query.range.offset < node->max_end && may_match(node->summary);
         node = node->right.get()) {
      const Entry& entry = node->entry;
      if (entry.range.offset < query.min_offset) continue;
      if (HasOverlap(entry.range, query.range) && is_match(entry)) return &entry;
      if (const Entry* match = Find(node->left.get(), query, may_match, is_match)) return match;
      if (entry.range.offset >= query.range.GetEnd()) break;
    }
    return nullptr;
  }

  template <typename SummaryFilter, typename Visitor>
  static bool VisitEntries(const Node* node, const SummaryFilter& may_match,
                           const Visitor& visitor) {
    return node == nullptr || !may_match(node->summary) ||
           (VisitEntries(node->left.get(), may_match, visitor) && visitor(node->entry) &&
            VisitEntries(node->right.get(), may_match, visitor));
  }

  Tree root_;
};

}  // namespace godwit::locking
