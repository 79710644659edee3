#pragma once

#include <map>
#include <set>
#include <variant>
#include <vector>

#include "controller/frontend/common/front_end.h"
#include "controller/frontend/nvme/association.h"

namespace dyad::nvme {

struct Admission {
  std::shared_ptr<Association> association;
  size_t worker_index = 0;
};

// Decides Connect commands, and assigns CNTLIDs and workers. It runs on the control reactor.
class AssociationRegistry {
 public:
  using Decision = std::variant<Admission, ConnectRefusal>;

  explicit AssociationRegistry(const FrontEndOptions& options);

  // Each Admission needs one remove_queue, once its queue is gone.
  Decision admit_queue(const ConnectRequest& request, const Catalog& catalog);
  void remove_queue(uint16_t cntlid, uint16_t qid, size_t worker_index);

  std::vector<HostPath> list_host_paths() const;
  // Returns the associations whose host is not in `catalog`.
  std::vector<std::shared_ptr<Association>> list_unauthorized(const Catalog& catalog) const;

 private:
  struct Entry {
    std::shared_ptr<Association> association;
    int queue_count = 0;  // Unauthenticated queues included.
  };
  struct WorkerLoad {
    int admin_queue_count = 0;
    int io_queue_count = 0;
    std::map<uint32_t, int> io_queue_count_by_port;
  };

  Admission admit_admin_queue(const ConnectRequest& request, const CatalogHost& host);
  Decision admit_io_queue(const ConnectRequest& request, const CatalogHost& host);
  Admission add_queue(Entry& entry, uint16_t qid);
  void count_queue(const Association& association, uint16_t qid, size_t worker_index, int delta);
  size_t select_worker(uint16_t qid, uint32_t port_index);
  uint16_t allocate_cntlid();
  void check_invariants() const;

  const FrontEndOptions& options_;
  std::map<uint16_t, Entry> entries_;  // By CNTLID.
  std::vector<WorkerLoad> worker_loads_;
  std::map<HostId, int> queue_count_by_host_;
  std::set<HostId> unprobeable_host_ids_;  // They get no TBKAS.
  int queue_count_ = 0;
  uint64_t cntlid_sequence_;
};

}  // namespace dyad::nvme
