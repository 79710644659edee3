#include "lab/load/job_stream.h"

namespace dyad::load {

using host::OperationType;

JobStream::JobStream(Reactor& reactor, VerifyingIssuer& issuer, const JobSpec& job,
                     const AccessPattern& pattern, uint32_t stream_index, uint64_t seed)
    : reactor_(reactor),
      issuer_(issuer),
      job_(job),
      pattern_(pattern),
      stream_index_(stream_index),
      pass_bytes_(job.io_bytes.value_or(pattern.get_pass_bytes())),
      random_(seed),
      timer_(reactor.create_timer([this] { issue_due_requests(); })) {
  if (job.has_verify && job.does_verify && !job.is_time_based && !job.directions[read_direction]) {
    readback_pattern_ = pattern;
  }
}

void JobStream::start(TimePoint now) {
  is_issuing_ = true;
  start_time_ = now + job_.start_delay;
  end_time_ =
      job_.runtime > Duration() ? start_time_ + job_.ramp_time + job_.runtime : TimePoint::max();
  arrival_times_.fill(TimePoint::max());
  for (const Direction direction : {read_direction, write_direction, trim_direction}) {
    if (job_.directions[direction] && job_.rates[direction] > 0) {
      is_open_loop_ = true;
      arrival_times_[direction] =
          job_.add_burst_time(start_time_, job_.is_poisson ? draw_interval(direction) : 0s);
    }
  }
  issue_due_requests();
}

void JobStream::issue_due_requests() {
  const TimePoint now = reactor_.get_time();
  while (is_issuing_ && requests_.get_used_count() < job_.depth) {
    if (volume_to_flush_ != nullptr) {
      issue_request(OperationType::flush, {std::exchange(volume_to_flush_, nullptr)}, now, now);
      continue;
    }
    if (!prepare_pass()) {
      return;
    }
    const Direction direction = choose_direction();
    const TimePoint scheduled_time = is_open_loop_
                                         ? arrival_times_[direction]
                                         : job_.add_burst_time(std::max(now, start_time_), 0s);
    if (std::max(scheduled_time, now) >= end_time_) {
      stop_issuing();
    } else if (scheduled_time > now) {
      timer_->start(scheduled_time - now);
      return;
    } else {
      issue_operation(direction, scheduled_time, now);
    }
  }
  if (is_issuing_ && volume_to_flush_ == nullptr) {
    prepare_pass();  // If the last operation filled the queue, this starts the drain timeout.
  }
}

// Moves on to the next pass if this one is over. Returns whether an operation may be issued.
bool JobStream::prepare_pass() {
  const bool has_reached_count = job_.operation_limit > 0 && issued_count_ >= job_.operation_limit;
  if (job_.is_time_based || (issued_bytes_ < pass_bytes_ && !has_reached_count)) {
    return true;
  }
  if (readback_pattern_ && !is_reading_back_) {
    if (requests_.get_used_count() > 0) {
      return false;
    }
    std::swap(pattern_, *readback_pattern_);
    is_reading_back_ = true;
  } else if (++finished_pass_count_ < job_.loop_count) {
    is_reading_back_ = false;
  } else {
    stop_issuing();
  }
  issued_bytes_ = issued_count_ = 0;
  return is_issuing_;
}

Direction JobStream::choose_direction() {
  if (is_open_loop_) {
    return static_cast<Direction>(std::ranges::min_element(arrival_times_) -
                                  arrival_times_.begin());
  }
  if (job_.is_mixed()) {
    return random_.draw_below(100) < job_.read_percent ? read_direction : write_direction;
  }
  return static_cast<Direction>(std::ranges::find(job_.directions, true) - job_.directions.begin());
}

Duration JobStream::draw_interval(Direction direction) {
  const double scale = job_.is_poisson ? -std::log1p(-random_.draw_fraction()) : 1;
  return Duration(std::llround(scale * 1e9 / static_cast<double>(job_.rates[direction])));
}

void JobStream::issue_operation(Direction direction, TimePoint scheduled_time, TimePoint now) {
  const ByDirection<OperationType> types{
      OperationType::read, job_.writes_zeroes ? OperationType::write_zeroes : OperationType::write,
      OperationType::deallocate};
  const OperationType type = is_reading_back_ ? OperationType::read : types[direction];
  const BlockRange range = pattern_.draw_range(direction, scheduled_time);
  issued_bytes_ += range.length_bytes;
  ++issued_count_;
  if (is_open_loop_) {
    arrival_times_[direction] = job_.add_burst_time(scheduled_time, draw_interval(direction));
  }
  if (type != OperationType::read && ++unflushed_write_count_ == job_.writes_per_flush) {
    unflushed_write_count_ = 0;
    volume_to_flush_ = range.volume;
  }
  issue_request(type, range, scheduled_time, now);
}

void JobStream::issue_request(OperationType type, const BlockRange& range, TimePoint scheduled_time,
                              TimePoint now) {
  const uint32_t index = requests_.allocate();
  StreamRequest& request = requests_[index];
  if (request.stream == nullptr) {
    request.stream = this;
    request.index = index;
    request.buffer.resize(job_.get_buffer_bytes());
    request.data = request.buffer.data();
    request.queue_index = stream_index_;
    request.has_zero_buffer = job_.has_zero_buffers;
    request.on_complete = [](host::Request& completed) {
      auto& own_request = static_cast<StreamRequest&>(completed);
      own_request.stream->finish_request(own_request);
    };
  }
  request.scheduled_time = scheduled_time;
  request.issue_time = last_issue_time_ = now;
  request.is_measured = scheduled_time >= start_time_ + job_.ramp_time;
  issuer_.issue_request(request, type, range);
}

void JobStream::finish_request(StreamRequest& request) {
  if (!issuer_.finish_request(request) && !job_.continues_on_error) {
    stop_issuing();
  }
  requests_.release(request.index);
  issue_due_requests();
}

// A job without a runtime would never reach its end behind requests that do not complete.
TimePoint JobStream::get_drain_start_time() const {
  return end_time_ == TimePoint::max() && requests_.get_used_count() > 0 ? last_issue_time_
                                                                         : end_time_;
}

void JobStream::stop_issuing() {
  is_issuing_ = false;
  end_time_ = std::min(end_time_, reactor_.get_time());
}

}  // namespace dyad::load
