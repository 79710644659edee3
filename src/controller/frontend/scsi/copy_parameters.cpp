#include "controller/frontend/scsi/copy_parameters.h"

#include <algorithm>

#include "controller/frontend/scsi/reports.h"

namespace dyad::scsi {
namespace {

struct CopyDevice {
  uint32_t lun = 0;
  const CatalogVolume* volume = nullptr;  // Null if the host has no such logical unit.
};

CopyDevice find_designated_unit(Bytes designator, const LogicalUnits& units) {
  for (uint32_t lun = 0; lun < max_volume_count; ++lun) {
    const CatalogVolume* volume = units.find_volume(lun);
    if (volume != nullptr && is_volume_designator(*volume, designator)) {
      return {lun, volume};
    }
  }
  return {};
}

Outcome decode_copy_devices(Bytes descriptors, const LogicalUnits& units,
                            std::vector<CopyDevice>& devices) {
  constexpr uint8_t device_type_bits = 0x1F;  // 0 is a disk. SPC-4 ignores the other bits.
  for (; !descriptors.empty(); descriptors = descriptors.subspan(copy_device_descriptor_bytes)) {
    if (load_field<1>(descriptors, 0) != identification_descriptor_code) {
      return outcomes::unsupported_copy_device_type;
    }
    if (descriptors.size() < copy_device_descriptor_bytes) {
      return outcomes::parameter_list_length_error;
    }
    if (devices.size() == max_copy_device_count) {
      return outcomes::too_many_copy_devices;
    }
    const bool is_disk = (load_field<1>(descriptors, 1) & device_type_bits) == 0;
    const CopyDevice& device = devices.emplace_back(
        is_disk ? find_designated_unit(descriptors.subspan(4), units) : CopyDevice());
    if (device.volume != nullptr && load_field<3>(descriptors, 29) != device.volume->block_bytes) {
      return outcomes::invalid_field_in_parameter_list;
    }
  }
  return outcomes::good;
}

Outcome check_segment_descriptors(Bytes descriptors) {
  for (uint32_t count = 0; !descriptors.empty(); ++count) {
    if (load_field<1>(descriptors, 0) != block_segment_descriptor_code) {
      return outcomes::unsupported_copy_segment_type;
    }
    if (descriptors.size() < copy_segment_descriptor_bytes) {
      return outcomes::parameter_list_length_error;
    }
    if (load_field<2>(descriptors, 2) != copy_segment_descriptor_bytes - 4) {
      return outcomes::invalid_field_in_parameter_list;
    }
    if (count == max_copy_segment_count) {
      return outcomes::too_many_copy_segments;
    }
    descriptors = descriptors.subspan(copy_segment_descriptor_bytes);
  }
  return outcomes::good;
}

Outcome decode_copy_address(const CopyDevice& device, uint64_t first_block, uint64_t length_bytes,
                            CopyAddress& address) {
  const CatalogVolume& volume = *device.volume;
  if (length_bytes % volume.block_bytes != 0) {
    return outcomes::inexact_copy_segment;
  }
  address = {device.lun, volume.id, first_block * volume.block_bytes};
  return volume.contains_blocks(first_block, length_bytes / volume.block_bytes)
             ? outcomes::good
             : outcomes::copy_aborted;
}

Outcome decode_copy_segment(Bytes descriptor, std::span<const CopyDevice> devices,
                            const HostView& view, CopySegment& segment) {
  constexpr uint8_t counts_destination_blocks = 0x02;
  const auto get_device = [&](size_t offset) {
    const size_t index = load_field<2>(descriptor, offset);
    return index < devices.size() ? devices[index] : CopyDevice();
  };
  const CopyDevice source = get_device(4);
  const CopyDevice destination = get_device(6);
  if (source.volume == nullptr || destination.volume == nullptr) {
    return outcomes::copy_device_not_reachable;
  }
  if (view.is_write_protected(*destination.volume)) {
    return outcomes::write_protected;
  }
  const CopyDevice& counted =
      (load_field<1>(descriptor, 1) & counts_destination_blocks) != 0 ? destination : source;
  segment.length_bytes = uint64_t{load_field<2>(descriptor, 10)} * counted.volume->block_bytes;
  const Outcome outcome = decode_copy_address(source, load_field<8>(descriptor, 12),
                                              segment.length_bytes, segment.source);
  return outcome.is_good() ? decode_copy_address(destination, load_field<8>(descriptor, 20),
                                                 segment.length_bytes, segment.destination)
                           : outcome;
}

bool overwrites_source(const CopySegment& writer, const CopySegment& reader) {
  return writer.destination.volume_id == reader.source.volume_id &&
         std::max(writer.destination.offset_bytes, reader.source.offset_bytes) <
             std::min(writer.destination.offset_bytes + writer.length_bytes,
                      reader.source.offset_bytes + reader.length_bytes);
}

Outcome decode_copy_segments(Bytes descriptors, std::span<const CopyDevice> devices,
                             const HostView& view, std::vector<CopySegment>& segments) {
  Outcome outcome = check_segment_descriptors(descriptors);
  for (; outcome.is_good() && !descriptors.empty();
       descriptors = descriptors.subspan(copy_segment_descriptor_bytes)) {
    outcome = decode_copy_segment(descriptors, devices, view, segments.emplace_back());
  }
  const bool has_overlap = std::ranges::any_of(segments, [&](const CopySegment& writer) {
    return std::ranges::any_of(segments, std::bind_front(overwrites_source, writer));
  });
  return outcome.is_good() && has_overlap ? outcomes::invalid_field_in_parameter_list : outcome;
}

}  // namespace

Outcome decode_copy_parameters(Bytes list, const LogicalUnits& units, CopyParameters& parameters) {
  constexpr uint8_t list_id_usage_bits = 0x18;
  if (list.size() < copy_header_bytes) {
    return outcomes::parameter_list_length_error;
  }
  const uint64_t device_bytes = load_field<2>(list, 2);
  const uint64_t segment_bytes = load_field<4>(list, 8);
  if (copy_header_bytes + device_bytes + segment_bytes > list.size()) {
    return outcomes::parameter_list_length_error;
  }
  if (load_field<4>(list, 12) != 0) {
    return outcomes::inline_data_length_exceeded;
  }
  if ((load_field<1>(list, 1) & list_id_usage_bits) == 0) {
    parameters.list_id = load_field<1>(list, 0);
  }
  std::vector<CopyDevice> devices;
  const Outcome outcome =
      decode_copy_devices(list.subspan(copy_header_bytes, device_bytes), units, devices);
  return outcome.is_good()
             ? decode_copy_segments(list.subspan(copy_header_bytes + device_bytes, segment_bytes),
                                    devices, units.get_view(), parameters.segments)
             : outcome;
}

}  // namespace dyad::scsi
