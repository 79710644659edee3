#include "controller/datapath/scheduler/volume_limiter.h"

#include "controller/datapath/scheduler/request_class.h"

namespace dyad {

Duration VolumeLimiter::get_delay(uint64_t byte_count, TimePoint now, Duration max_delay) {
  operations_.refill(static_cast<double>(operations_per_second_), now);
  bytes_.refill(static_cast<double>(bytes_per_second_), now);
  const bool has_credit =
      byte_count < large_request_bytes && byte_count <= small_request_credit_bytes_;
  return std::max(operations_.get_delay(max_delay),
                  has_credit ? Duration() : bytes_.get_delay(max_delay));
}

void VolumeLimiter::charge_request(uint64_t byte_count) {
  operations_.charge(operations_per_second_ != 0 ? 1 : 0);
  bytes_.charge(bytes_per_second_ != 0 ? byte_count : 0);
  small_request_credit_bytes_ = byte_count < large_request_bytes
                                    ? subtract_saturating(small_request_credit_bytes_, byte_count)
                                    : byte_count;
}

}  // namespace dyad
