#pragma once

#include <semaphore>

#include "common/base/units.h"
#include "common/protocol/management.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/api/control_bridge.h"
#include "controller/management/api/https_server.h"
#include "controller/management/api/request_fields.h"

namespace dyad::telemetry {
class Monitor;
}
namespace dyad::upgrade {
class Agent;
}

namespace dyad::api {

class AuditForwarder;

// What all requests share.
struct Services {
  ControlBridge bridge;
  ControlPlane* control_plane = nullptr;
  upgrade::Agent* upgrade_agent = nullptr;
  telemetry::Monitor* monitor = nullptr;
  const AuditForwarder* audit_forwarder = nullptr;
  std::mutex upload_mutex;  // Limits the memory of uploads to one image.
  // Limits the chunks of exports and imports that are being read or written.
  std::counting_semaphore<> chunk_permits{8};
};

// What a route's handler may do. It lives on a server thread, for one authenticated request.
class RequestContext {
 public:
  RequestContext(const Request& request, Services& services, wire::TokenConfig token)
      : request_(request), services_(services), token_(std::move(token)) {}

  // Returns the caller's token, which is empty on a public route.
  const wire::TokenConfig& get_token() const { return token_; }
  // Returns the method, the path and the fields, in printable ASCII and without secrets.
  std::string describe_request() const;

  const Request& get_request() const { return request_; }
  Services& get_services() const { return services_; }
  // Marks the audit entry as routine, unless the request has the field "force" or "locked".
  void set_routine(bool is_routine) { is_routine_ = is_routine; }
  StatusOr<RequestFields> read_fields(FieldNames known_names);
  // Replaces the fields in describe_request.
  void set_audit_fields(std::string text) { field_text_ = std::move(text); }
  // Stands for the contents of an upload in update_config.
  void set_upload_id(std::string upload_id);
  std::unique_lock<std::mutex> try_lock_upload() {
    return {services_.upload_mutex, std::try_to_lock};
  }

  // Returns a configuration that has every change that completed before this call.
  StatusOr<std::shared_ptr<const wire::ArrayConfig>> get_confirmed_config();
  // Fails unless the token is in a configuration that is confirmed as current during this call.
  Status confirm_token();

  Services& get_services() { return services_; }
  StatusOr<ArrayView> get_view();
  // See ControlPlane::read_records.
  StatusOr<RecordPage> read_records(RecordTable table, RecordRange range);
  // Returns the generation of the last view, unless that view may be outdated.
  std::optional<uint64_t> get_current_generation() const { return current_generation_; }

  // Applies `mutation`, unless an earlier request with the same ID and contents has been applied.
  // Call read_fields first. `mutation` must own what it uses: see ControlBridge::Operation.
  Status update_array(ArrayMutation mutation);
  // The same, for ControlPlane::update_versions.
  Status update_versions(VersionUpdate update);
  Status update_config(ConfigMutation mutation) {
    return update_array(to_array_mutation(std::move(mutation)));
  }
  Status update_access(Callback<Status(wire::AccessConfig&)> edit_access);
  // As update_config. Without the field "force", `mutation` must neither affect a connected host,
  // nor reuse a LUN or an NSID for which a host may have queued writes.
  Status update_host_access(const RequestFields& fields, ConfigMutation mutation);
  // Returns the reply for the object `name`, whose lookup has failed with `error`. A change that
  // has been applied must succeed, even if a later one has deleted its object.
  StatusOr<Json> describe_missing_object(const std::string& name, const Status& error) const;

  template <typename Result>
  Result call_agent(Callback<void(upgrade::Agent&, Callback<void(Result)>)> operation) {
    return call_service<Result>(services_.upgrade_agent, "upgrade agent", std::move(operation));
  }
  template <typename Result>
  Result call_control_plane(Callback<void(ControlPlane&, Callback<void(Result)>)> operation) {
    Result result =
        call_service<Result>(services_.control_plane, "control plane", std::move(operation));
    // A client asks the partner only if a reply has no generation.
    current_generation_ = result.ok() ? current_generation_ : std::nullopt;
    return result;
  }
  template <typename Result>
  Result call_monitor(Callback<void(telemetry::Monitor&, Callback<void(Result)>)> operation) {
    return call_service<Result>(services_.monitor, "telemetry", std::move(operation));
  }

 private:
  template <typename Result, typename Service, typename Operation>
  Result call_service(Service* service, std::string_view name, Operation operation) {
    if (service == nullptr) {
      return make_error(StatusCode::kFailedPrecondition, "this controller has no {}", name);
    }
    return services_.bridge.run_operation<Result>(
        request_.get_deadline(),
        [service, operation = std::move(operation)](Callback<void(Result)> on_done) mutable {
          operation(*service, std::move(on_done));
        });
  }

  std::optional<uint64_t> compute_request_id() const;

  const Request& request_;
  Services& services_;
  wire::TokenConfig token_;
  std::string body_;
  std::string field_text_;
  std::optional<uint64_t> current_generation_;
  bool is_routine_ = false;
  bool is_change_applied_ = false;
};

}  // namespace dyad::api
