#pragma once

#include <optional>
#include <vector>

#include "common/nvme_wire/nvme_tcp.h"
#include "controller/frontend/nvme/request.h"

namespace dyad::nvme {

// The R2T transfers of one connection. Each command gets one R2T for all its data, and H2CData is
// copied to the command's buffer as it arrives, so no PDU is ever buffered whole.
class DataReceiver {
 public:
  struct Progress {
    size_t consumed_bytes = 0;
    Request* completed_request = nullptr;
  };

  // Returns the R2T to send.
  TransferPdu start_transfer(Request& request);
  bool has_transfers() const;
  // Abandons all transfers, and returns their requests.
  std::vector<Request*> take_requests();

  // Accepts the header of an H2CData PDU. The input that follows goes to receive_data for as long
  // as is_inside_pdu().
  [[nodiscard]] std::optional<PduError> begin_pdu(const PduLayout& layout, Bytes input);
  bool is_inside_pdu() const { return pdu_.has_value(); }
  Progress receive_data(Bytes input);

 private:
  struct PartialPdu {
    uint16_t ttag = 0;
    uint32_t remaining_bytes = 0;
    bool has_digest = false;
    uint32_t digest = 0;
  };

  std::vector<Request*> request_by_ttag_;  // nullptr: the tag is free.
  std::optional<PartialPdu> pdu_;
};

}  // namespace dyad::nvme
