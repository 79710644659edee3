// A history is the record of the operations of one run of one host.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "common/base/status.h"
#include "common/base/time.h"

namespace dyad::history {

// Identifies the contents of a sector: the write that produced them, or one of the values below.
using WriteId = uint64_t;
constexpr WriteId zero_contents = 0;
constexpr WriteId corrupt_contents = 1;
constexpr WriteId misdirected_contents = 2;  // Intact, but written for another address.
std::string describe_contents(WriteId write_id);

// A run numbers its writes consecutively from a random first ID. Lower IDs than min_write_id stand
// for contents that no run wrote.
constexpr WriteId min_write_id = uint64_t{1} << 62;
constexpr uint64_t max_writes_per_run = uint64_t{1} << 38;
constexpr WriteId make_first_write_id(uint64_t random_value) {
  return min_write_id + (random_value >> 1);
}

enum class OperationType : uint8_t { read, write, write_zeroes, deallocate, flush };
std::string_view to_string(OperationType type);

enum class Outcome : uint8_t {
  success,
  error,      // The host reported an error to its application.
  abandoned,  // Still outstanding when the run ended. It is a host error too.
};

// Consecutive sectors with the same contents.
struct SectorRun {
  uint32_t sector_count = 0;
  WriteId write_id = zero_contents;

  bool operator==(const SectorRun&) const = default;
};

struct Operation {
  OperationType type = OperationType::read;
  Outcome outcome = Outcome::success;
  uint16_t nvme_status = 0;   // With Outcome::error.
  uint32_t volume_index = 0;  // Into HistoryHeader::volumes.
  uint64_t first_sector = 0;
  uint32_t sector_count = 0;   // 0 for a flush.
  uint32_t attempt_count = 1;  // How often it was sent.
  TimePoint scheduled_time;    // The wait is completion_time - scheduled_time.
  TimePoint issue_time;        // Not after the first attempt.
  TimePoint completion_time;
  WriteId write_id = zero_contents;     // Of a write.
  std::span<const SectorRun> contents;  // Of a successful read. It covers sector_count sectors.
};

// Describes an operation whose outcome is not `success`.
std::string describe_failure(const Operation& operation);

struct VolumeIdentity {
  uint64_t key = 0;  // The same on every host, and unique across arrays.
  std::string name;

  bool operator==(const VolumeIdentity&) const = default;
};

struct HistoryHeader {
  std::string clock_id;  // Times are comparable between histories with equal clock_id.
  WriteId first_write_id = min_write_id;
  bool has_zeroing_writes = false;  // The run may issue write_zeroes or deallocate.
  std::vector<VolumeIdentity> volumes;

  bool operator==(const HistoryHeader&) const = default;
};

// A history holds every operation that was issued before its watermark. This value marks a run
// that finished; a host that was killed leaves an earlier one.
constexpr TimePoint final_watermark = TimePoint::max();

class HistorySink {
 public:
  virtual ~HistorySink() = default;
  virtual void record_operation(const Operation& operation) = 0;
  // Returns an error once the sink can no longer record.
  virtual Status advance_watermark(TimePoint watermark) = 0;
};

using OperationVisitor = absl::FunctionRef<void(const Operation&)>;

class HistorySource {
 public:
  virtual ~HistorySource() = default;
  virtual const std::string& get_name() const = 0;
  virtual const HistoryHeader& get_header() const = 0;
  virtual TimePoint get_watermark() const = 0;
  // Visits the operations in completion order. Every call visits the same ones.
  virtual Status read_operations(OperationVisitor visitor) const = 0;
};

using HistorySources = std::span<const HistorySource* const>;

// A history for tests and the simulator. Its watermark starts as final_watermark.
class MemoryHistory final : public HistorySink, public HistorySource {
 public:
  MemoryHistory(std::string name, HistoryHeader header)
      : name_(std::move(name)), header_(std::move(header)) {}

  void record_operation(const Operation& operation) override;
  Status advance_watermark(TimePoint watermark) override;

  const std::string& get_name() const override { return name_; }
  const HistoryHeader& get_header() const override { return header_; }
  TimePoint get_watermark() const override { return watermark_; }
  Status read_operations(OperationVisitor visitor) const override;

  // Returns the index of the volume with volume.key, which it adds to the header if necessary.
  uint32_t add_volume(const VolumeIdentity& volume);

 private:
  std::string name_;
  HistoryHeader header_;
  TimePoint watermark_ = final_watermark;
  std::vector<std::pair<Operation, std::vector<SectorRun>>> operations_;
};

}  // namespace dyad::history
