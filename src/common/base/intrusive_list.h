#pragma once

#include <cstddef>

namespace dyad {

// A doubly linked list of nodes that it does not own. `GetLinks{}(node)` returns an object with
// `previous` and `next` pointers.
template <typename Node, typename GetLinks>
class IntrusiveList {
 public:
  bool empty() const { return first_ == nullptr; }
  size_t size() const { return size_; }
  Node* front() const { return first_; }
  Node* back() const { return last_; }

  // A null `position` stands for the position before the first node.
  Node* get_successor(Node* position) const {
    return position != nullptr ? GetLinks{}(*position).next : first_;
  }

  void insert_after(Node* position, Node& node) {
    Node* next = get_successor(position);
    GetLinks{}(node).previous = position;
    GetLinks{}(node).next = next;
    (position != nullptr ? GetLinks{}(*position).next : first_) = &node;
    (next != nullptr ? GetLinks{}(*next).previous : last_) = &node;
    ++size_;
  }

  void push_back(Node& node) { insert_after(last_, node); }

  Node& erase(Node& node) {
    auto& links = GetLinks{}(node);
    (links.previous != nullptr ? GetLinks{}(*links.previous).next : first_) = links.next;
    (links.next != nullptr ? GetLinks{}(*links.next).previous : last_) = links.previous;
    --size_;
    return node;
  }

  Node& pop_front() { return erase(*first_); }

 private:
  Node* first_ = nullptr;
  Node* last_ = nullptr;
  size_t size_ = 0;
};

}  // namespace dyad
