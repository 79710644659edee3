#include "controller/frontend/nvme/data_receiver.h"

#include "common/base/checksum.h"

namespace dyad::nvme {

TransferPdu DataReceiver::start_transfer(Request& request) {
  auto entry = std::ranges::find(request_by_ttag_, nullptr);
  if (entry == request_by_ttag_.end()) {
    entry = request_by_ttag_.insert(entry, nullptr);
  }
  *entry = &request;
  request.received_bytes = 0;
  request.has_digest_error = false;
  return {.common = {.type = PduType::r2t},
          .cid = request.command.cid,
          .ttag = static_cast<uint16_t>(entry - request_by_ttag_.begin()),
          .length_bytes = request.command.sgl.length};
}

bool DataReceiver::has_transfers() const {
  return std::ranges::any_of(request_by_ttag_,
                             [](const Request* request) { return request != nullptr; });
}

std::vector<Request*> DataReceiver::take_requests() {
  pdu_.reset();
  std::erase(request_by_ttag_, nullptr);
  return std::exchange(request_by_ttag_, {});
}

std::optional<PduError> DataReceiver::begin_pdu(const PduLayout& layout, Bytes input) {
  const auto header = layout.get_header<TransferPdu>(input);
  const Request* request =
      header.ttag < request_by_ttag_.size() ? request_by_ttag_[header.ttag] : nullptr;
  if (request == nullptr || request->command.cid != header.cid) {
    return PduError{.information = offsetof(TransferPdu, ttag),
                    .message = fmt::format("H2CData with cid={} ttag={} matches no R2T", header.cid,
                                           header.ttag)};
  }
  if (header.length_bytes == 0 || header.length_bytes != layout.data_bytes) {
    return PduError{.information = offsetof(TransferPdu, length_bytes),
                    .message = fmt::format("H2CData with length_bytes={} carries {} bytes",
                                           header.length_bytes, layout.data_bytes)};
  }
  const size_t missing_bytes = request->buffer.size() - request->received_bytes;
  if (header.offset_bytes != request->received_bytes || header.length_bytes > missing_bytes) {
    return PduError{
        .status = FatalStatus::data_out_of_range,
        .message = fmt::format("H2CData has {} bytes at offset {}, expected up to {} at offset {}",
                               header.length_bytes, header.offset_bytes, missing_bytes,
                               request->received_bytes)};
  }
  pdu_ = PartialPdu{.ttag = header.ttag,
                    .remaining_bytes = header.length_bytes,
                    .has_digest = (layout.common.flags & pdu_flag_data_digest) != 0};
  return std::nullopt;
}

DataReceiver::Progress DataReceiver::receive_data(Bytes input) {
  PartialPdu& pdu = *pdu_;
  Request& request = *request_by_ttag_[pdu.ttag];
  const auto data_bytes =
      static_cast<uint32_t>(std::min<size_t>(input.size(), pdu.remaining_bytes));
  std::copy_n(input.data(), data_bytes, request.buffer.data() + request.received_bytes);
  request.received_bytes += data_bytes;
  pdu.remaining_bytes -= data_bytes;
  if (pdu.has_digest) {
    pdu.digest = compute_crc32c(input.first(data_bytes), pdu.digest);
  }

  Progress progress{.consumed_bytes = data_bytes};
  Bytes trailer = input.subspan(data_bytes);
  if (pdu.remaining_bytes > 0 || (pdu.has_digest && trailer.size() < digest_bytes)) {
    return progress;
  }
  if (pdu.has_digest) {
    request.has_digest_error |= take_struct<uint32_t>(trailer) != pdu.digest;
    progress.consumed_bytes += digest_bytes;
  }
  if (request.received_bytes == request.buffer.size()) {
    progress.completed_request = std::exchange(request_by_ttag_[pdu.ttag], nullptr);
  }
  pdu_.reset();
  return progress;
}

}  // namespace dyad::nvme
