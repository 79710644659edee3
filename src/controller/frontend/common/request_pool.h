#pragma once

#include <deque>
#include <vector>

namespace dyad {

// One reactor's reusable requests. A reused one keeps the fields of its last use, except `buffer`.
template <typename Request>
class RequestPool {
 public:
  Request& acquire() {
    if (free_requests_.empty()) {
      return requests_.emplace_back();
    }
    Request& request = *free_requests_.back();
    free_requests_.pop_back();
    return request;
  }

  void release(Request& request) {
    request.buffer.reset();
    free_requests_.push_back(&request);
  }

 private:
  std::deque<Request> requests_;
  std::vector<Request*> free_requests_;
};

}  // namespace dyad
