#include "sim/runtime/process.h"

namespace dyad::sim {

Process::Process(Network& network, Machine& machine, const ProcessOptions& options)
    : network_(network), machine_(machine), options_(options) {
  for (size_t index = 0; index < options.reactor_count; ++index) {
    reactors_.push_back(std::make_unique<SimulatedReactor>(
        *this, index == 0 ? machine.name : fmt::format("{}/{}", machine.name, index)));
  }
}

Process::~Process() {
  alive_ = false;
  while (!objects_.empty()) {
    objects_.pop_back();
  }
  for (const auto& reactor : reactors_) {
    reactor->discard_work();
  }
}

void Process::kill(std::unique_ptr<Process> process, Duration socket_close_delay) {
  if (process == nullptr) {
    return;
  }
  process->alive_ = false;
  process->lost_power_ = !process->machine_.powered;
  process->socket_close_delay_ = socket_close_delay;
  Simulation& simulation = process->get_simulation();
  simulation.schedule_event({}, [killed = std::move(process)]() mutable { killed.reset(); });
}

std::vector<Reactor*> Process::get_worker_reactors() {
  std::vector<Reactor*> workers;
  for (size_t index = reactors_.size() > 1 ? 1 : 0; index < reactors_.size(); ++index) {
    workers.push_back(reactors_[index].get());
  }
  return workers;
}

bool Process::is_healthy() const {
  return is_runnable() && slowdown_ == Duration::zero() &&
         std::ranges::all_of(reactors_, &SimulatedReactor::is_healthy);
}

Duration Process::get_slowdown() const {
  Duration slowdown{};
  for (const auto& reactor : reactors_) {
    slowdown = std::max(slowdown, reactor->get_slowdown());
  }
  return slowdown_ * 3 / 5 + slowdown;  // See draw_scheduling_delay.
}

void Process::resume() {
  paused_ = false;
  slowdown_ = {};
  for (const auto& reactor : reactors_) {
    reactor->set_hung(false);
    reactor->set_slowdown({});
    reactor->wake();
  }
}

void Process::advance_clock(Duration amount) {
  machine_.clock_offset += amount;
  for (const auto& reactor : reactors_) {
    reactor->wake();
  }
}

Duration Process::draw_scheduling_delay() {
  Random& random = get_simulation().get_random();
  if (slowdown_ > Duration::zero()) {
    return random.draw_duration(slowdown_ / 8, slowdown_);
  }
  if (random.draw_index(1000) < options_.preemption_permille) {
    return random.draw_duration(200us, 10ms);
  }
  return random.draw_duration(options_.max_scheduling_delay / 16, options_.max_scheduling_delay);
}

void Process::close_socket(const std::shared_ptr<Connection>& connection, Connection::Side side) {
  if (lost_power_) {
    connection->abandon_socket(side);
  } else if (socket_close_delay_ == Duration::zero()) {
    connection->close_socket(side);
  } else {
    get_simulation().schedule_event(socket_close_delay_,
                                    [connection, side] { connection->close_socket(side); });
  }
}

}  // namespace dyad::sim
