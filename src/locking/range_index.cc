#include "locking/range_index.h"

#include <algorithm>
#include <tuple>

#include <boost/container_hash/hash.hpp>

namespace godwit::locking {
namespace {

auto CompareEntries(const RangeIndex::Entry& left, const RangeIndex::Entry& right) {
  return std::tie(left.range, left.id) <=> std::tie(right.range, right.id);
}

std::size_t GetPriority(const RangeIndex::Entry& entry) {
  std::size_t priority = 0;
  boost::hash_combine(priority, entry.id);
  return priority;
}

}  // namespace

void RangeIndex::Insert(const Entry& entry) { Insert(root_, entry); }

bool RangeIndex::Erase(ByteRange range, EntryId id) { return Erase(root_, {range, id}); }

bool RangeIndex::Contains(ByteRange range, EntryId id) const {
  for (const Node* node = root_.get(); node != nullptr;) {
    const auto order = CompareEntries({range, id}, node->entry);
    if (order == 0) return true;
    node = (order < 0 ? node->left : node->right).get();
  }
  return false;
}

const RangeIndex::Entry* RangeIndex::FindExact(ByteRange range) const {
  const Node* node = root_.get();
  while (node != nullptr && node->entry.range != range) {
    node = (range < node->entry.range ? node->left : node->right).get();
  }
  return node == nullptr ? nullptr : &node->entry;
}

void RangeIndex::UpdateMaxEnd(Node& node) {
  node.max_end = std::max({node.entry.range.GetEnd(), node.left ? node.left->max_end : 0,
                           node.right ? node.right->max_end : 0});
}

void RangeIndex::RotateUp(Tree& tree, Tree Node::* child, Tree Node::* opposite) {
  Tree new_root = std::move((*tree).*child);
  (*tree).*child = std::move((*new_root).*opposite);
  UpdateMaxEnd(*tree);
  (*new_root).*opposite = std::move(tree);
  tree = std::move(new_root);
}

void RangeIndex::Insert(Tree& tree, const Entry& entry) {
  if (!tree) {
    tree = std::make_unique<Node>(entry.range.GetEnd(), entry);
    return;
  }
  const auto [child, opposite] = CompareEntries(entry, tree->entry) < 0
                                     ? std::pair(&Node::left, &Node::right)
                                     : std::pair(&Node::right, &Node::left);
  Tree& subtree = (*tree).*child;
  Insert(subtree, entry);
  if (GetPriority(subtree->entry) > GetPriority(tree->entry)) RotateUp(tree, child, opposite);
  UpdateMaxEnd(*tree);
}

bool RangeIndex::Erase(Tree& tree, const Entry& entry) {
  if (!tree) return false;
  const auto order = CompareEntries(entry, tree->entry);
  if (order == 0) {
    tree = Join(std::move(tree->left), std::move(tree->right));
    return true;
  }
  const bool is_erased = Erase(order < 0 ? tree->left : tree->right, entry);
  UpdateMaxEnd(*tree);
  return is_erased;
}

RangeIndex::Tree RangeIndex::Join(Tree left, Tree right) {
  if (!left) return right;
  if (!right) return left;
  if (GetPriority(left->entry) > GetPriority(right->entry)) {
    left->right = Join(std::move(left->right), std::move(right));
    UpdateMaxEnd(*left);
    return left;
  }
  right->left = Join(std::move(left), std::move(right->left));
  UpdateMaxEnd(*right);
  return right;
}

}  // namespace godwit::locking
