// iscsi_load: random 4 KiB I/O with 60% writes against any iSCSI target with 512-byte blocks. It
// first writes its working set, and checks every read. compare_targets.py runs it.
#include <deque>

#include "common/base/check.h"
#include "common/base/fast_random.h"
#include "common/base/limits.h"
#include "common/io/event_loop.h"
#include "conformance/iscsi/initiator.h"
#include "controller/frontend/iscsi/text.h"
#include "lab/history/sector_data.h"

namespace dyad::iscsi {
namespace {

constexpr uint64_t working_set_page_count = 64 * mib / page_bytes;
constexpr uint32_t sectors_per_page = page_bytes / sector_bytes;

// Keeps one command outstanding, on pages that no other stream uses.
class LoadStream {
 public:
  LoadStream(InitiatorSession& session, uint32_t lun, uint64_t first_page, size_t page_count,
             uint64_t seed)
      : session_(session),
        lun_(lun),
        first_page_(first_page),
        random_(seed),
        write_ids_(page_count) {}

  bool is_filled() const { return operation_count_ >= write_ids_.size(); }
  uint64_t get_operation_count() const { return operation_count_; }

  void start_operation() {
    const uint64_t page_index =
        is_filled() ? random_.draw_below(write_ids_.size()) : operation_count_;
    const uint64_t first_sector = (first_page_ + page_index) * sectors_per_page;
    if (!is_filled() || random_.draw_below(100) < 60) {
      write_ids_[page_index] = random_.draw_bits();
      command_ = {.lun = lun_,
                  .cdb = make_block_cdb(0x8A, first_sector, sectors_per_page),
                  .data_out = expected_};
    } else {
      command_ = {.lun = lun_,
                  .cdb = make_block_cdb(0x88, first_sector, sectors_per_page),
                  .data_in = actual_};
    }
    history::generate_sectors({.sector_index = first_sector}, write_ids_[page_index], expected_);
    submit_command();
  }

 private:
  void submit_command() {
    command_.on_complete = [this](std::optional<scsi::Outcome> outcome) {
      using namespace scsi::outcomes;
      if (outcome == power_on_or_reset || outcome == task_set_full || outcome == busy) {
        submit_command();
        return;
      }
      CHECK(outcome == good);
      CHECK(command_.data_in.empty() || std::memcmp(&actual_, &expected_, page_bytes) == 0);
      ++operation_count_;
      start_operation();
    };
    session_.submit_command(command_);
  }

  InitiatorSession& session_;
  const uint32_t lun_;
  const uint64_t first_page_;
  FastRandom random_;
  std::vector<history::WriteId> write_ids_;  // By page.
  uint64_t operation_count_ = 0;
  InitiatorCommand command_;
  std::array<std::byte, page_bytes> expected_{};
  std::array<std::byte, page_bytes> actual_{};
};

void run_for(EventLoop& loop, Duration duration) {
  const auto timer = loop.create_timer([&] { loop.stop(); });
  timer->start(duration);
  loop.run();
}

// Prints the operation count once a second, from the moment that the working set is written.
Status run_load(std::span<char*> arguments) {
  if (arguments.size() != 6) {
    return make_input_error("usage: iscsi_load PORTAL HOST_IQN TARGET_IQN LUN SESSIONS DEPTH");
  }
  ASSIGN_OR_RETURN(const Endpoint portal, parse_endpoint(arguments[0]));
  const std::optional<uint32_t> lun = parse_number(arguments[3]);
  const uint64_t session_count = parse_number(arguments[4]).value_or(0);
  const uint64_t stream_count = session_count * parse_number(arguments[5]).value_or(0);
  if (!lun || stream_count == 0 || stream_count > working_set_page_count) {
    return make_input_error("LUN must be a number, and SESSIONS x DEPTH from 1 to {}",
                            working_set_page_count);
  }
  ASSIGN_OR_RETURN(const auto loop, create_event_loop());
  std::deque<InitiatorSession> sessions;
  for (uint64_t isid = 1; isid <= session_count; ++isid) {
    sessions
        .emplace_back(*loop, InitiatorSession::Options{portal, arguments[1], arguments[2], isid})
        .start_login();
  }
  run_for(*loop, 1s);
  if (!std::ranges::all_of(sessions, &InitiatorSession::is_logged_in)) {
    return make_error(StatusCode::kUnavailable, "cannot log in at {}", to_string(portal));
  }

  std::deque<LoadStream> streams;
  const uint64_t page_count = working_set_page_count / stream_count;
  for (uint64_t index = 0; index < stream_count; ++index) {
    streams
        .emplace_back(sessions[index % session_count], *lun, index * page_count, page_count,
                      loop->generate_id())
        .start_operation();
  }
  while (std::fflush(stdout) == 0) {
    run_for(*loop, 1s);
    uint64_t operation_count = 0;
    for (const LoadStream& stream : streams) {
      operation_count += stream.get_operation_count();
    }
    if (std::ranges::all_of(streams, &LoadStream::is_filled)) {
      fmt::print("{}\n", operation_count);
    }
  }
  return make_error(StatusCode::kUnavailable, "cannot write to standard output");
}

}  // namespace
}  // namespace dyad::iscsi

int main(int argc, char** argv) {
  const dyad::Status status = dyad::iscsi::run_load({argv + 1, argv + argc});
  fmt::print(stderr, "{}\n", dyad::get_message(status));
  return EXIT_FAILURE;
}
