// The machine that runs the production enclosure server on simulated storage. It checks the
// single-writer promise on every accepted write, and traces every change of a reservation.
#pragma once

#include <functional>
#include "enclosure/server/stored_state.h"
#include "enclosure/server/write_audit.h"
#include "sim/array/array_options.h"
#include "sim/array/enclosure_firmware.h"
#include "sim/array/simulated_drives.h"

namespace dyad::sim {

inline bool do_ranges_overlap(const DriveRange& first, const DriveRange& second) {
  return first.drive_index == second.drive_index &&
         first.offset_bytes < second.offset_bytes + second.length_bytes &&
         second.offset_bytes < first.offset_bytes + first.length_bytes;
}

struct StorageFaults {
  // The share of writes, deallocations, syncs and table commits that fail.
  uint32_t failure_percent = 0;
  Duration extra_sync_delay{};   // It also delays a FUA write after its data has become visible.
  Duration extra_write_delay{};  // Before a write takes effect.
  Duration extra_deallocation_delay{};
  Extent failing_extent;                           // Every write to it fails,
  std::optional<uint32_t> exempt_drive_index;      // except on this drive.
  Extent unreadable_extent;                        // Every read that overlaps it fails,
  std::optional<uint32_t> unreadable_drive_index;  // on only this drive if it is set.
  std::optional<uint32_t> failed_drive_index;      // It fails every command that has a range.
  std::optional<uint32_t> hung_drive_index;        // Such commands take an hour on it.

  bool is_space_exhausted = false;  // The enclosure reports it, and no write fails.

  bool operator==(const StorageFaults&) const = default;
};

// A fault that the parity of format level 4 covers, so the pause limits still apply.
struct DriveFault {
  bool is_failed = false;  // Every command that has a range fails.
  bool is_hung = false;    // Such commands continue only once this is false again.
  Duration extra_read_delay{};
  Duration extra_write_delay{};
};

// What a drive does with a write that it reports as successful.
struct WriteFault {
  enum Kind : uint8_t { none, lost, corrupt, misdirected, torn };

  Kind kind = none;
  uint64_t offset_bytes = 0;  // Where on its drive a misdirected write lands.
  uint64_t length_bytes = 0;  // Of the prefix that a torn write stores.

  std::string_view get_verb() const {
    return std::array{"stores", "loses", "corrupts", "misdirects", "tears"}.at(kind);
  }
};

// What a drive has beside its sectors and its label's counters.
struct DriveBay {
  bool is_empty = false;  // Its drive has been removed, and may return.
  bool is_blank = false;  // Its drive has no label.
  uint32_t incarnation = 0;
  // The two parts of its copy of the store. The rest of each has zeros.
  std::string copy_area;
  std::string record_base_area;
};

// The contents of the enclosure's directory.
struct EnclosureMedia {
  SimulatedDrives drives;
  std::array<enclosure::LabelCounters, drive_count> labels;
  std::array<DriveBay, drive_count> bays;
  bool is_store_lost = false;  // The server cannot read `state` until it has stored a snapshot.
  std::optional<DriveRange> bad_range;  // Reads that overlap it fail until a write does.
  enclosure::StoredState state{.table = {.drive_bytes = simulated_drive_bytes}};
};

// Returns the media of an array that resembles the one in `state`, but is further along.
EnclosureMedia make_foreign_media(const enclosure::StoredState& state);

class EnclosureNode {
 public:
  EnclosureNode(Network& network, const EnclosureOptions& options);

  // Stores an array's first transaction. The server must not be running.
  void format_drives(const ReservationTransaction& transaction, uint64_t generation);

  // Does nothing if the server is running. A server that refuses its media exits.
  void start();
  // The operating system keeps unsynced writes.
  void kill();
  // Drops or tears unsynced writes, and resets no connection.
  void cut_power();
  // Starts the stopped server on `media`. The enclosure is not healthy until restore_own_media,
  // which kills the server, and reports a violation if a controller has changed the table of
  // `media`.
  void start_on_wrong_media(EnclosureMedia media);
  void restore_own_media();

  // Loses all that the drive in that bay had.
  void insert_blank_drive(uint32_t drive_index);

  // Replace parts of the media only while the server is down. The drives may be damaged at any
  // time.
  EnclosureMedia& get_media() { return media_; }
  // `selector` is asked once for each write, until it is replaced. It may be null.
  void set_write_fault_selector(std::function<WriteFault(const DriveRange&)> selector) {
    select_write_fault_ = std::move(selector);
  }

  Machine& get_machine() { return machine_; }
  Endpoint get_endpoint() const { return {machine_.address, enclosure_port}; }
  // Returns null while the server is down.
  Process* get_process() { return process_.get(); }
  EnclosureFirmware& get_firmware() { return firmware_; }
  bool is_healthy() const;
  StorageFaults& get_storage_faults() { return faults_; }
  std::array<DriveFault, drive_count>& get_drive_faults() { return drive_faults_; }
  const enclosure::StoredState& get_stored_state() const { return media_.state; }
  // Counts started syncs and completed commits: the steps of checkpoints and transactions.
  uint64_t get_storage_step_count() const { return storage_step_count_; }
  uint64_t get_transferred_bytes() const { return transferred_bytes_; }  // In the foreground.

 private:
  class Storage;

  void create_process(Duration boot_duration);
  void start_server();
  void store_update(const enclosure::StateUpdate& update);
  // For the coverage of rare states.
  void mark_drive_faults(std::string_view event);
  void trace_reservation(VolumeId volume_id);

  Network& network_;
  Simulation& simulation_;
  EnclosureOptions options_;
  Machine& machine_;
  EnclosureMedia media_;
  std::optional<EnclosureMedia> own_media_;  // While `media_` is wrong.
  std::map<VolumeId, Reservation> wrong_reservations_;
  std::function<WriteFault(const DriveRange&)> select_write_fault_;
  enclosure::SingleWriterChecker single_writer_checker_;
  StorageFaults faults_;
  std::array<DriveFault, drive_count> drive_faults_;
  uint64_t storage_step_count_ = 0;
  uint64_t transferred_bytes_ = 0;
  EnclosureFirmware firmware_{simulation_, [this](Duration delay) { create_process(delay); }};
  std::unique_ptr<Process> process_;
};

}  // namespace dyad::sim
