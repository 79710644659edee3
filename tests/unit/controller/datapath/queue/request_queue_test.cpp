#include "controller/datapath/queue/request_queue.h"

#include <gtest/gtest.h>

#include "support/run_until.h"
#include "support/status_assertions.h"

namespace dyad {
namespace {

struct TestWrite : IoRequest {
  TestWrite(Reactor& reactor, uint64_t page_index) {
    operation = IoOperation::write;
    offset_bytes = page_index * page_bytes;
    length_bytes = page_bytes;
    data = contents.data();
    origin = &reactor;
    deadline = &association_deadline;
    on_complete = [](IoRequest& request) { static_cast<TestWrite&>(request).is_complete = true; };
  }

  std::array<std::byte, page_bytes> contents{};
  std::atomic<TimePoint> association_deadline{TimePoint::max()};
  bool is_complete = false;
};

TEST(RequestQueue, InterruptsOnlyThePartlyWrittenRequestsThatAWriteOvertakes) {
  const auto loop = create_event_loop(IoBackend::epoll).value();
  RetrySeniority seniority;
  SchedulerTotals totals;
  ResourceScheduler resources(totals, 1024, 0);
  RequestQueue queue(resources, seniority);
  TestWrite overtaken(*loop, 0);
  TestWrite disjoint(*loop, 1);
  TestWrite unstarted(*loop, 0);
  overtaken.progress.is_partly_written = disjoint.progress.is_partly_written = true;
  for (TestWrite* write : {&overtaken, &disjoint, &unstarted}) {
    queue.add_request(*write);
  }

  queue.interrupt_overtaken_writes(TestWrite(*loop, 0));
  ASSERT_EQ(queue.get_requests(RequestClass::small_write).size(), 2);
  ASSERT_OK(run_until(*loop, [&] { return overtaken.is_complete; }));
  EXPECT_EQ(overtaken.status, IoStatus::busy);
}

}  // namespace
}  // namespace dyad
