// Lets a handler read and write a volume as a host does: through admission, and through the partner
// if that owns it.
#pragma once

#include "controller/frontend/common/io_request.h"
#include "controller/frontend/common/range_report.h"
#include "controller/management/api/request_context.h"

namespace dyad::api {

struct VolumeOperation {
  IoOperation operation = IoOperation::read_version;
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;  // Any length, which is divided into requests.
  std::byte* data = nullptr;
};

class VolumeAccess {
 public:
  // Waits for a permit, which bounds the work of all such handlers. A revocation after `view`
  // stops the writes (safety rule 14).
  static StatusOr<VolumeAccess> open(RequestContext& context, const ArrayView& view,
                                     VolumeId volume_id);

  // The operations run in any order, and are retried until shortly before the request's deadline.
  // `buffer` owns their data, since they may outlast the call.
  Status run_operations(std::vector<VolumeOperation> operations, const VersionQuery& query,
                        std::shared_ptr<const void> buffer);
  // Returns one step of `query`, which ends after `offset_bytes`.
  StatusOr<std::shared_ptr<const RangeReport>> report_ranges(const VersionQuery& query,
                                                             uint64_t offset_bytes);

 private:
  struct ReleasePermit {
    void operator()(Services* services) const { services->chunk_permits.release(); }
  };

  VolumeAccess(RequestContext& context, VolumePort port, VolumeId volume_id, uint64_t generation)
      : context_(&context), port_(port), volume_id_(volume_id), generation_(generation) {}

  RequestContext* context_;
  VolumePort port_;
  VolumeId volume_id_;
  uint64_t generation_;
  std::unique_ptr<Services, ReleasePermit> permit_{&context_->get_services()};
};

}  // namespace dyad::api
