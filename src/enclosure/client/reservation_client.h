#pragma once

#include "common/format/reservation.h"
#include "common/io/reactor.h"
#include "enclosure/client/access.h"

namespace dyad {

namespace enclosure {
class RequestQueue;
}

// Reads and changes the reservation table. Replies show only durable state. A call made while
// disconnected waits for the next connection attempt. Callbacks run from the reactor's loop, and
// never after the client is destroyed.
class ReservationClient {
 public:
  using TableCallback = Callback<void(StatusOr<ReservationTable>)>;
  using UpdateCallback = Callback<void(StatusOr<TableUpdate>)>;

  ReservationClient(Reactor& reactor, const EnclosureAccess& access);
  ~ReservationClient();

  // The result includes the outcome of every earlier transaction of this client, answered or not.
  void read_table(TableCallback on_reply);

  // Replies with the resulting table. kAborted: the generation differs. kInvalidArgument: the
  // transaction breaks a rule. After any other error the outcome is unknown.
  void compare_and_swap(const ReservationTransaction& transaction, TableCallback on_reply);

  // These two are the same for a caller that has the table of `known_generation`, or of the
  // transaction's expected_generation. From protocol 3 on, the reply has only what changed.
  void read_changes(uint64_t known_generation, UpdateCallback on_reply);
  void commit_changes(ReservationTransaction transaction, UpdateCallback on_reply);

  // Reads at most max_record_page_count records and max_record_page_bytes.
  void read_records(RecordTable table, const RecordRange& range,
                    Callback<void(StatusOr<RecordPage>)> on_reply);

  // Replaces the connection, unless it is with the restarted process `new_boot_id`. The calls that
  // it has sent fail before this returns.
  void reconnect(BootId new_boot_id = 0);

  // Changes the cap on the write rate of all drives together. 0 removes it.
  void set_write_rate(uint64_t bytes_per_second, Callback<void(Status)> on_reply);
  // Makes the enclosure apply the file of common/protocol/drive_faults.h.
  void reload_faults(Callback<void(Status)> on_reply);

 private:
  std::unique_ptr<enclosure::RequestQueue> queue_;
};

}  // namespace dyad
