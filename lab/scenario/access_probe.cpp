#include "lab/scenario/access_probe.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/limits.h"
#include "common/base/network_namespace.h"
#include "common/base/polling.h"

namespace dyad::scenario {
namespace {

using nvme::CommandStatus;
using nvme::IoOpcode;

constexpr const char* probe_name = "access-probe";
constexpr const char* probe_nqn = "nqn.2025-01.example.dyad:access-probe";
constexpr uint32_t initial_block_count = 256;
constexpr uint32_t final_block_count = 512;

}  // namespace

// No timer of the host expires, so none can be what stops its writes.
AccessProbe::AccessProbe(api::Client client, std::unique_ptr<EventLoop> loop, Duration timeout)
    : client_(std::move(client)),
      loop_(std::move(loop)),
      timeout_(timeout),
      options_{.host_nqn = probe_nqn,
               .subsystem_nqn = client_.get_profile().nqn,
               .io_timeout = timeout,
               .admin_timeout = timeout,
               .keep_alive_timeout = timeout} {}

StatusOr<std::unique_ptr<AccessProbe>> AccessProbe::create(const std::string& lab_directory,
                                                           Duration timeout) {
  ASSIGN_OR_RETURN(Profile profile, load_profile(lab_directory));
  ASSIGN_OR_RETURN(api::Client client, api::Client::create(std::move(profile)));
  ASSIGN_OR_RETURN(auto loop, create_event_loop(IoBackend::epoll));
  return std::make_unique<AccessProbe>(std::move(client), std::move(loop), timeout);
}

Status AccessProbe::hold_writes() {
  const api::Json volume{{"name", probe_name},
                         {"size_bytes", initial_block_count * page_bytes},
                         {"block_bytes", page_bytes}};
  ASSIGN_OR_RETURN(const api::Json created,
                   client_.send_change("POST", "/v1/volumes", volume.dump()));
  nsid_ = created.at("nsid");
  const api::Json host{{"name", probe_name}, {"nqn", probe_nqn}};
  RETURN_IF_ERROR(client_.send_change("POST", "/v1/hosts", host.dump()).status());
  RETURN_IF_ERROR(change_mapping("map"));
  for (const Slot slot : all_slots) {
    paths_.emplace_back(*loop_, options_, client_.get_profile().nvme_portals[to_index(slot)].at(0));
    paths_.back().on_failure = [this, slot] {
      for (Exchange& exchange : exchanges_) {
        exchange.is_complete |= exchange.slot == slot;
      }
    };
  }
  for (const Slot slot : all_slots) {
    RETURN_IF_ERROR(read_first_block({&slot, 1}).status());
    host::QueuePair* queue = paths_[to_index(slot)].find_queue(1);
    if (queue == nullptr) {
      return make_error(StatusCode::kUnavailable, "controller {} disconnected", to_string(slot));
    }
    queue->set_capsule_data_limit(0);
    queue->set_data_paused(true);
    held_writes_.push_back(&submit_transfer(slot, IoOpcode::write, 0));
    RETURN_IF_ERROR(read_first_block({&slot, 1}).status());  // The write's header has now arrived.
  }
  return {};
}

Status AccessProbe::revoke_access() {
  RETURN_IF_ERROR(change_mapping("unmap"));
  RETURN_IF_ERROR(change_mapping("map"));
  const api::Json size{{"size_bytes", final_block_count * page_bytes}};
  RETURN_IF_ERROR(
      client_.send_change("POST", fmt::format("/v1/volumes/{}/resize", probe_name), size.dump())
          .status());
  for (const Slot slot : all_slots) {
    if (host::QueuePair* queue = paths_[to_index(slot)].find_queue(1)) {
      queue->set_data_paused(false);
    }
    size_queries_.push_back(
        &submit_command(slot, 0, {.opcode = static_cast<uint8_t>(nvme::AdminOpcode::identify)}));
    new_block_reads_.push_back(&submit_transfer(slot, IoOpcode::read, final_block_count - 1));
  }
  return run_until("one controller's answer",
                   [&] { return std::ranges::any_of(size_queries_, &Exchange::is_complete); });
}

Status AccessProbe::check_access() {
  RETURN_IF_ERROR(run_until("the answers to the access probe", [&] {
    return std::ranges::all_of(exchanges_, &Exchange::is_complete);
  }));
  RETURN_IF_ERROR(check_answers());
  ASSIGN_OR_RETURN(const Exchange* read, read_first_block(all_slots));
  if (read->data != std::vector<std::byte>(page_bytes)) {
    return absl::DataLossError("a write that arrived before an unmap changed the volume after it");
  }
  for (const char* collection : {"hosts", "volumes"}) {
    RETURN_IF_ERROR(
        client_.send_forced_change("DELETE", fmt::format("/v1/{}/{}", collection, probe_name))
            .status());
  }
  return {};
}

Status AccessProbe::check_answers() const {
  for (const Exchange* write : held_writes_) {
    if (write->status == CommandStatus::success) {
      return make_error(StatusCode::kDataLoss, "controller {} acknowledged a revoked write",
                        to_string(write->slot));
    }
  }
  for (const Exchange* query : size_queries_) {
    Bytes data = query->data;
    if (query->status == CommandStatus::success &&
        take_struct<uint64_t>(data) != final_block_count) {
      return make_error(StatusCode::kDataLoss, "controller {} reported the size before a resize",
                        to_string(query->slot));
    }
  }
  for (const Exchange* read : new_block_reads_) {
    if (read->status != CommandStatus::success && !nvme::is_path_error(read->status)) {
      return make_error(StatusCode::kDataLoss,
                        "controller {} failed a read after a resize with status {:#x}",
                        to_string(read->slot), static_cast<int>(read->status));
    }
  }
  return {};
}

Status AccessProbe::change_mapping(std::string_view action) {
  const std::string path = fmt::format("/v1/hosts/{}/{}", probe_name, action);
  const std::string body = api::Json{{"volumes", api::Json::array({probe_name})}}.dump();
  return (action == "unmap" ? client_.send_forced_change("POST", path, body)
                            : client_.send_change("POST", path, body))
      .status();
}

const AccessProbe::Exchange& AccessProbe::submit_command(Slot slot, size_t queue_id,
                                                         nvme::Command command) {
  host::QueuePair* queue = paths_[to_index(slot)].find_queue(queue_id);
  Exchange& exchange =
      exchanges_.emplace_back(Exchange{.slot = slot,
                                       .data = std::vector(page_bytes, std::byte{0x55}),
                                       .is_complete = queue == nullptr});
  if (queue != nullptr) {
    command.nsid = nsid_;
    queue->submit_command(command, exchange.data, /*is_timed=*/false,
                          [&exchange](const nvme::Completion& completion) {
                            exchange.status = completion.get_status();
                            exchange.is_complete = true;
                          });
  }
  return exchange;
}

const AccessProbe::Exchange& AccessProbe::submit_transfer(Slot slot, IoOpcode opcode,
                                                          uint32_t block_index) {
  return submit_command(slot, 1, {.opcode = static_cast<uint8_t>(opcode), .cdw10 = block_index});
}

// Tries `slots` in turn, until a read succeeds.
StatusOr<const AccessProbe::Exchange*> AccessProbe::read_first_block(std::span<const Slot> slots) {
  const Exchange* read = &submit_transfer(slots[0], IoOpcode::read, 0);
  RETURN_IF_ERROR(run_until("a read of the access probe", [&] {
    if (read->is_complete && read->status != CommandStatus::success) {
      read = &submit_transfer(slots[exchanges_.size() % slots.size()], IoOpcode::read, 0);
    }
    return read->status == CommandStatus::success;
  }));
  return read;
}

Status AccessProbe::run_until(std::string_view description, absl::FunctionRef<bool()> predicate) {
  const auto stop_timer = loop_->create_timer([this] { loop_->stop(); });
  const auto run_and_test = [&]() -> StatusOr<bool> {
    stop_timer->start(5ms);
    loop_->run();
    return predicate();
  };
  return run_in_network_namespace(client_.get_profile().network_namespace, [&] {
    return wait_until(description, timeout_, run_and_test, Duration());
  });
}

}  // namespace dyad::scenario
