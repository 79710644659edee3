#include "lab/array/port_block.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "common/base/file.h"
#include "common/base/file_tree.h"
#include "common/io/tcp_socket.h"

namespace dyad::lab {
namespace {

// All users share it, whatever their TMPDIR.
constexpr const char* registry_directory = "/var/tmp/dyad-lab-ports";
constexpr int lowest_port = 10240;

std::string get_claim_path(const PortBlock& block) {
  return fmt::format("{}/{}", registry_directory, block.first_port);
}

std::string get_marker_path(const PortBlock& block, const std::string& lab_directory) {
  return fmt::format("{}/ports-{}", lab_directory, block.first_port);
}

StatusOr<FileDescriptor> lock_registry() {
  constexpr mode_t shared_mode = 01777;
  if (::mkdir(registry_directory, shared_mode) == 0) {
    ::chmod(registry_directory, shared_mode);  // Overrides the umask.
  }
  return lock_directory(registry_directory);
}

// The order is random, so that a block is rarely reused soon. Blocks in the ephemeral range come
// last: some machines extend it over all ports.
std::vector<PortBlock> list_candidate_blocks() {
  int first_ephemeral_port = 32768;
  int last_ephemeral_port = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >>
      last_ephemeral_port;

  std::vector<PortBlock> blocks;
  for (int port = lowest_port; port <= UINT16_MAX; port += PortBlock::port_count) {
    blocks.push_back({static_cast<uint16_t>(port)});
  }
  std::ranges::shuffle(blocks, std::minstd_rand(std::random_device()()));
  std::ranges::partition(blocks, [&](const PortBlock& block) {
    return block.first_port + PortBlock::port_count <= first_ephemeral_port ||
           block.first_port > last_ephemeral_port;
  });
  return blocks;
}

bool are_all_ports_free(const PortBlock& block) {
  for (size_t offset = 0; offset < PortBlock::port_count; ++offset) {
    if (!check_port_is_free(block.get_endpoint(offset)).ok()) {
      return false;
    }
  }
  return true;
}

}  // namespace

Endpoint PortBlock::get_direct_endpoint(Slot slot, Service service) const {
  const size_t row_index = service == Service::enclosure ? 0 : to_index(slot);
  return get_endpoint(row_index * service_count + static_cast<size_t>(service));
}

Endpoint PortBlock::get_proxied_endpoint(Slot slot, Service service) const {
  const size_t row_index = all_slots.size() + to_index(slot);
  return get_endpoint(row_index * service_count + static_cast<size_t>(service));
}

StatusOr<PortBlock> allocate_port_block(const std::string& lab_directory) {
  for (const PortBlock& block : list_candidate_blocks()) {
    const Status claim = claim_port_block(block, lab_directory);
    if (absl::IsAlreadyExists(claim)) {
      continue;
    }
    RETURN_IF_ERROR(claim);
    // Only a claimed block may be probed: a probe could make another lab's restart fail to bind.
    if (are_all_ports_free(block)) {
      return block;
    }
    RETURN_IF_ERROR(release_port_block(block, lab_directory));
  }
  return make_error(StatusCode::kResourceExhausted,
                    "no block of {} ports is free: remove the unused labs that {} links to",
                    PortBlock::port_count, registry_directory);
}

Status claim_port_block(const PortBlock& block, const std::string& lab_directory) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_registry());
  const std::string claim_path = get_claim_path(block);
  const std::string marker_path = get_marker_path(block, lab_directory);
  const std::string holder_path = read_symlink(claim_path);
  if (holder_path != marker_path) {
    // Only its owner can remove a stale claim.
    if (!holder_path.empty() && (path_exists(holder_path) || ::unlink(claim_path.c_str()) != 0)) {
      return make_error(StatusCode::kAlreadyExists, "the ports from {} are claimed by {}",
                        block.first_port, holder_path);
    }
    if (::symlink(marker_path.c_str(), claim_path.c_str()) != 0) {
      return make_errno_error("cannot create " + claim_path);
    }
  }
  return write_file_atomically(marker_path, "", 0644);
}

Status release_port_block(const PortBlock& block, const std::string& lab_directory) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_registry());
  const std::string marker_path = get_marker_path(block, lab_directory);
  if (read_symlink(get_claim_path(block)) == marker_path) {
    RETURN_IF_ERROR(remove_tree(get_claim_path(block)));
  }
  return remove_tree(marker_path);
}

Status check_port_is_free(const Endpoint& endpoint) {
  return open_listening_socket(endpoint).status();
}

}  // namespace dyad::lab
