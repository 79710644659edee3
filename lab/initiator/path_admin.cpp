// A path's use of its admin queue.
#include "common/base/fast_random.h"
#include "common/base/limits.h"
#include "lab/initiator/path.h"

namespace dyad::host {
namespace {

constexpr uint32_t max_nsid = 65535;
constexpr size_t scan_batch_size =
    24;  // The admin queue also holds keep-alives and an event request.
constexpr uint8_t cmic_ana_reporting = 1U << 3;

nvme::Command make_identify(nvme::IdentifyCns cns, uint32_t nsid = 0) {
  return {.opcode = static_cast<uint8_t>(nvme::AdminOpcode::identify),
          .nsid = nsid,
          .cdw10 = static_cast<uint32_t>(cns)};
}

nvme::Command make_set_features(nvme::FeatureId feature, uint32_t value) {
  return {.opcode = static_cast<uint8_t>(nvme::AdminOpcode::set_features),
          .cdw10 = static_cast<uint32_t>(feature),
          .cdw11 = value};
}

}  // namespace

Task<> Path::use_controller() {
  co_await run_admin_command(make_identify(nvme::IdentifyCns::controller),
                             view_output(controller_));
  if ((controller_.ctratt & nvme::ctratt_traffic_based_keep_alive) != 0) {
    enable_traffic_based_keep_alive();
  }
  co_await connect_io_queues();
  const uint32_t event_mask =
      controller_.oaes & (nvme::event_mask_namespace_change | nvme::event_mask_ana_change);
  co_await run_admin_command(
      make_set_features(nvme::FeatureId::async_event_configuration, event_mask));
  request_async_event();

  for (needs_scan_ = true;;) {
    if (std::exchange(needs_scan_, false)) {
      co_await scan_namespaces();
    }
    needs_ana_log_ = false;
    const auto optimized_count = std::ranges::count(ana_states_, nvme::AnaState::optimized);
    co_await read_ana_log();
    if (std::exchange(is_live_, true) &&
        std::ranges::count(ana_states_, nvme::AnaState::optimized) > optimized_count) {
      on_promotion_();
      if (!is_live_) {  // Its own I/O queues were silent.
        co_await std::suspend_always();
      }
    }
    on_change_();
    if (!needs_scan_ && !needs_ana_log_) {
      co_await await_callback([&](auto resume) { resume_event_loop_ = resume; });
    }
  }
}

Task<> Path::connect_io_queues() {
  const uint32_t last_index = options_.io_queue_count - 1;
  const uint64_t granted = co_await run_admin_command(
      make_set_features(nvme::FeatureId::queue_count, last_index << 16 | last_index));
  backlogs_.assign(std::min<uint64_t>(last_index, granted & 0xFFFF) + 1, {});
  queue_depth_ = std::min<uint32_t>(options_.queue_depth, get_max_entry_count() - 1);
  for (size_t queue_id = 1; queue_id <= backlogs_.size(); ++queue_id) {
    co_await connect_queue(queue_depth_ + 1);
    get_queue(queue_id).set_capsule_data_limit(
        subtract_saturating(controller_.ioccsz * 16, sizeof(nvme::Command)));
  }
}

Task<> Path::scan_namespaces() {
  nvme::NamespaceList nsids{};
  if (is_live_) {  // Reading this log unmasks its event.
    co_await run_admin_command(
        nvme::make_get_log_page(nvme::LogId::changed_namespaces, sizeof(nsids)),
        view_output(nsids));
  }
  co_await run_admin_command(make_identify(nvme::IdentifyCns::active_namespaces),
                             view_output(nsids));

  std::vector<Namespace> namespaces;
  std::vector<ScannedNamespace> batch;
  batch.reserve(scan_batch_size);
  const auto* end =
      std::ranges::find_if(nsids, [](uint32_t nsid) { return nsid == 0 || nsid > max_nsid; });
  for (const auto* nsid = nsids.cbegin(); nsid != end; batch.clear()) {
    while (nsid != end && batch.size() < scan_batch_size) {
      batch.push_back({.nsid = *nsid++});
    }
    co_await identify_namespaces(batch, namespaces);
  }
  namespaces_ = std::move(namespaces);
  sizes_bytes_.clear();
  for (const Namespace& scanned : namespaces_) {
    sizes_bytes_.resize(std::max<size_t>(sizes_bytes_.size(), scanned.nsid + 1));
    sizes_bytes_[scanned.nsid] = scanned.size_bytes;
  }
}

Task<> Path::identify_namespaces(std::span<ScannedNamespace> results,
                                 std::vector<Namespace>& namespaces) {
  size_t pending_count = results.size();
  co_await await_callback([&](auto resume) {
    for (ScannedNamespace& result : results) {
      get_queue(0).submit_command(
          make_identify(nvme::IdentifyCns::namespace_data, result.nsid), view_output(result.data),
          true, [&result, &pending_count, resume](const nvme::Completion& completion) {
            result.completion = completion;
            if (--pending_count == 0) {
              resume();
            }
          });
    }
  });
  for (const auto& [nsid, completion, data] : results) {
    // As in Linux, only a failure with DNR removes the namespace.
    if (completion.get_status() != nvme::CommandStatus::success && !completion.has_do_not_retry()) {
      fail(make_error(StatusCode::kUnavailable, "Identify of nsid={} failed with status {:#x}",
                      nsid, static_cast<int>(completion.get_status())));
      co_await std::suspend_always();
    }
    const uint32_t block_shift = data.lbaf[data.flbas & 0xF].lbads;
    if (completion.get_status() == nvme::CommandStatus::success && data.nsze > 0 &&
        block_shift >= 9 && block_shift <= 16) {
      const auto nguid = std::bit_cast<std::array<uint64_t, 2>>(data.nguid);
      namespaces.push_back({.nsid = nsid,
                            .volume_key = mix_bits(mix_bits(nguid[0] + nsid) + nguid[1]),
                            .size_bytes = data.nsze << block_shift,
                            .block_bytes = 1U << block_shift});
    }
  }
}

Task<> Path::read_ana_log() {
  const bool has_ana = (controller_.cmic & cmic_ana_reporting) != 0;
  const uint64_t log_bytes = sizeof(nvme::AnaLogHeader) +
                             controller_.nanagrpid * sizeof(nvme::AnaGroupDescriptor) +
                             controller_.mnan * sizeof(uint32_t);
  std::vector<std::byte> log(has_ana ? std::min(log_bytes, mib) : 0);
  if (has_ana) {
    co_await run_admin_command(nvme::make_get_log_page(nvme::LogId::ana, log.size()), log);
  }

  // A scanned namespace that the log omits is `change`, and one that was not scanned stays
  // unusable.
  ana_states_.clear();
  for (const Namespace& scanned : namespaces_) {
    ana_states_.resize(std::max<size_t>(ana_states_.size(), scanned.nsid + 1),
                       nvme::AnaState::inaccessible);
    ana_states_[scanned.nsid] = has_ana ? nvme::AnaState::change : nvme::AnaState::optimized;
  }
  Bytes input = log;
  for (auto count = take_struct<nvme::AnaLogHeader>(input).value_or(nvme::AnaLogHeader()).ngrps;
       count > 0; --count) {
    const auto group =
        take_struct<nvme::AnaGroupDescriptor>(input).value_or(nvme::AnaGroupDescriptor());
    for (uint32_t index = 0; index < group.nnsids && input.size() >= sizeof(uint32_t); ++index) {
      const uint32_t nsid = *take_struct<uint32_t>(input);
      if (nsid < ana_states_.size() && ana_states_[nsid] == nvme::AnaState::change) {
        ana_states_[nsid] = static_cast<nvme::AnaState>(static_cast<uint8_t>(group.state) & 0xF);
      }
    }
  }
}

void Path::request_async_event() {
  const nvme::Command command{.opcode =
                                  static_cast<uint8_t>(nvme::AdminOpcode::async_event_request)};
  get_queue(0).submit_command(command, {}, false, [this](const nvme::Completion& completion) {
    if (completion.get_status() == nvme::CommandStatus::success) {
      request_async_event();
      needs_scan_ |= static_cast<uint32_t>(completion.result) == nvme::event_namespace_change;
      needs_ana_log_ |= static_cast<uint32_t>(completion.result) == nvme::event_ana_change;
      wake_event_loop();
    }
  });
}

void Path::wake_event_loop() {
  if (resume_event_loop_ && (needs_scan_ || needs_ana_log_)) {
    std::exchange(resume_event_loop_, nullptr)();
  }
}

void Path::probe_controller() {
  if (is_live_ && !std::exchange(is_probing_, true)) {
    send_keep_alive([this](const nvme::Completion&) {
      is_probing_ = false;
      on_change_();
    });
  }
}

void Path::handle_failure() {
  is_probing_ = false;
  resume_event_loop_ = nullptr;
  const bool was_live = std::exchange(is_live_, false);
  reset_count_ += was_live ? 1 : 0;
  if (was_live && absl::IsDeadlineExceeded(get_last_error())) {
    on_timeout_();
  }
}

void Path::retry_unsent_requests() {
  for (RequestQueue& backlog : backlogs_) {
    while (Request* request = backlog.pop()) {
      on_retry_(*request);
    }
  }
}

PathStatus Path::get_status() const {
  return {.portal = get_portal(),
          .is_live = is_live_,
          .command_count = command_count_,
          .reset_count = reset_count_,
          .protocol_error_count = get_protocol_error_count(),
          .last_error = get_last_error()};
}

}  // namespace dyad::host
