// Faults that leave a link working, but slowly.
#pragma once

#include "lab/array/lab_array.h"

namespace dyad::lab {

// A value of 0 leaves its property healthy.
struct LinkImpairment {
  Duration delay{};  // In each direction.
  double loss_percent = 0;
  uint64_t mtu_bytes = 0;
  uint64_t bytes_per_second = 0;
  // The directions as the link's controller sees them. For the mirror link, that is a.
  bool affects_inbound = true;
  bool affects_outbound = true;
};

// `settings` is a list such as "loss=0.1%,mtu=1000,rate=10MB,direction=in", or "delay=20ms".
StatusOr<LinkImpairment> parse_link_impairment(std::string_view settings);

// The link proxy adds delay, because many kernels lack netem. The rest needs network namespaces.
Status check_impairment_support(const LinkImpairment& impairment, const ArrayOptions& options);

// Replaces the link's earlier impairment.
Status impair_link(const LabArray& array, const std::string& link_name,
                   const LinkImpairment& impairment);
// Removes the packet filters and rate limits from all links of a lab with network namespaces.
Status remove_packet_impairments(const ArrayLayout& layout);

}  // namespace dyad::lab
