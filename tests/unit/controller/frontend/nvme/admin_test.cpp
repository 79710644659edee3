#include <gtest/gtest.h>

#include "controller/frontend/nvme/target_limits.h"
#include "support/current_catalog_source.h"
#include "unit/controller/frontend/nvme/test_host.h"

namespace dyad::nvme {
namespace {

using Events = std::vector<uint64_t>;

constexpr size_t ana_entry_bytes = sizeof(AnaGroupDescriptor) + sizeof(uint32_t);

class NvmeAdmin : public testing::Test {
 protected:
  ByteVector read_log(LogId id, size_t length_bytes = 4096, uint64_t offset_bytes = 0) {
    const Command command =
        make_get_log_page(id, static_cast<uint32_t>(length_bytes), offset_bytes);
    return host_.admin.execute_command(command).data;
  }

  void set_path_state(uint32_t nsid, PathState state) {
    target_.catalog.volumes[nsid - 1].path_state = state;
    target_.apply_catalog();
  }

  CommandStatus try_connect(const HostOptions& options, uint16_t qid = 0) {
    const Response response =
        TestQueue(target_.get_port(), options).connect_queue(qid, host_.cntlid);
    EXPECT_FALSE(response.completion.has_do_not_retry());
    return response.get_status();
  }

  TestTarget target_;
  TestHost host_{target_.get_port()};
};

template <typename Data>
Data read_identify_data(TestHost& host, IdentifyCns cns, uint32_t nsid = 0) {
  return load_struct<Data>(host.admin.execute_command(make_identify(cns, nsid)).data);
}

AnaGroupDescriptor get_ana_group(const ByteVector& log, size_t index) {
  return load_struct<AnaGroupDescriptor>(log, sizeof(AnaLogHeader) + index * ana_entry_bytes);
}

TEST_F(NvmeAdmin, RefusesInvalidConnectsWithoutDoNotRetry) {
  constexpr auto invalid_parameters = CommandStatus::connect_invalid_parameters;
  EXPECT_EQ(try_connect({.host_nqn = "nqn.unknown\n"}), CommandStatus::connect_invalid_host);
  EXPECT_EQ(try_connect({.subsystem_nqn = "nqn.unknown"}), invalid_parameters);
  EXPECT_EQ(try_connect({.sqsize = max_queue_depth}), invalid_parameters);
  EXPECT_EQ(try_connect({}, max_io_queue_count + 1), invalid_parameters);
  EXPECT_EQ(try_connect({.host_nqn = second_host_nqn}, 2), invalid_parameters);
  EXPECT_EQ(try_connect({}, 1), CommandStatus::command_sequence_error);
  EXPECT_EQ(host_.read_data(1, 0, 512), ByteVector(512));
}

TEST_F(NvmeAdmin, HoldsOneLongPollForItsDelay) {
  Command command = make_command(AdminOpcode::long_poll, 0, 320);
  command.cid = 41;
  host_.admin.send_command(command);
  command.cid = 42;
  EXPECT_EQ(host_.admin.execute_command(command).get_status(),
            CommandStatus::command_sequence_error);
  target_.advance_time(319ms);
  EXPECT_TRUE(host_.admin.collect_responses().empty());
  target_.advance_time(2ms);
  const Response response = host_.admin.receive_response();
  EXPECT_EQ(response.completion.cid, 41);
  EXPECT_EQ(response.get_status(), CommandStatus::success);
}

TEST_F(NvmeAdmin, DiscoveryListsThePortalsOfBothControllers) {
  TestQueue discovery(target_.get_port(1), {.subsystem_nqn = discovery_nqn});
  ASSERT_EQ(discovery.connect_queue(0).get_status(), CommandStatus::success);
  discovery.set_configuration(cc_enable);
  const ByteVector log = discovery.execute_command(make_get_log_page(LogId::discovery, 5120)).data;

  EXPECT_EQ(load_struct<DiscoveryLogHeader>(log).numrec, 4);
  const auto last_entry = load_struct<DiscoveryLogEntry>(log, 4096);
  EXPECT_EQ(last_entry.adrfam, AddressFamily::ipv6);
  EXPECT_EQ(get_text_field(last_entry.traddr), "::1");
  EXPECT_EQ(get_text_field(last_entry.trsvcid), "4421");
  EXPECT_EQ(get_text_field(last_entry.subnqn), array_nqn);
}

TEST_F(NvmeAdmin, SlotsUseDisjointCntlidRanges) {
  const TestTarget partner(Slot::b);
  EXPECT_LE(host_.cntlid, max_cntlid / 2);
  EXPECT_GT(TestHost(partner.get_port()).cntlid, max_cntlid / 2);
}

TEST_F(NvmeAdmin, LargestAnaLogFitsTheTransferLimit) {
  for (const uint32_t limit_bytes : {8192U, 65536U, max_transfer_bytes}) {
    const TestTarget target(Slot::a, limit_bytes);
    TestHost host(target.get_port());
    const auto data = read_identify_data<IdentifyController>(host, IdentifyCns::controller);
    EXPECT_EQ(4096U << data.mdts, limit_bytes);
    EXPECT_LE(16 + 32 * data.nanagrpid + 4 * data.mnan, limit_bytes);
  }
}

TEST_F(NvmeAdmin, HostSeesOnlyItsMappedVolumes) {
  TestHost host(target_.get_port(), {.host_nqn = second_host_nqn});
  EXPECT_EQ(read_identify_data<NamespaceList>(host, IdentifyCns::active_namespaces),
            NamespaceList{2});
  EXPECT_EQ(read_identify_data<IdentifyNamespace>(host, IdentifyCns::namespace_data, 1).nsze, 0);
  EXPECT_EQ(read_identify_data<IdentifyNamespace>(host, IdentifyCns::namespace_data, 2).nsze,
            test_volume_bytes / page_bytes);
  EXPECT_EQ(host.write_data(1, 0, ByteVector(512)), CommandStatus::invalid_namespace);

  set_path_state(1, PathState::inaccessible);
  EXPECT_EQ(host.request_event(), Events{});
}

TEST_F(NvmeAdmin, AnaLogOf1024NamespacesIsTheSameInPartsOfAnySize) {
  target_.catalog = make_catalog(max_volume_count);
  target_.apply_catalog();
  const ByteVector log = read_log(LogId::ana, 16 + max_volume_count * ana_entry_bytes);
  ASSERT_EQ(load_struct<AnaLogHeader>(log).ngrps, max_volume_count);
  EXPECT_EQ(get_ana_group(log, 1022).state, AnaState::optimized);
  EXPECT_EQ(get_ana_group(log, 1023).state, AnaState::non_optimized);
  EXPECT_EQ(load_struct<uint32_t>(log, log.size() - 4), max_volume_count);

  for (const size_t part_bytes : {100U, 4096U, 30'000U}) {
    ByteVector joined;
    while (joined.size() < log.size()) {
      const ByteVector part = read_log(LogId::ana, part_bytes, joined.size());
      ASSERT_EQ(part.size(), part_bytes);
      joined.insert(joined.end(), part.begin(), part.end());
    }
    joined.resize(log.size());
    EXPECT_EQ(joined, log);
  }
}

TEST_F(NvmeAdmin, CoalescesAnaChangesUntilTheLogIsRead) {
  host_.request_event();
  set_path_state(1, PathState::non_optimized);
  EXPECT_EQ(host_.collect_events(), Events{event_ana_change});
  set_path_state(2, PathState::inaccessible);
  EXPECT_EQ(host_.request_event(), Events{});

  EXPECT_EQ(get_ana_group(read_log(LogId::ana), 1).state, AnaState::inaccessible);
  EXPECT_EQ(host_.collect_events(), Events{});
  set_path_state(2, PathState::optimized);
  EXPECT_EQ(host_.collect_events(), Events{event_ana_change});
}

TEST_F(NvmeAdmin, ChangeBetweenPartsOfAnAnaLogReadRaisesAnotherEvent) {
  set_path_state(1, PathState::non_optimized);
  ASSERT_EQ(host_.request_event(), Events{event_ana_change});
  Command header_read = make_get_log_page(LogId::ana, sizeof(AnaLogHeader));
  header_read.cdw10 |= retain_async_event;
  host_.admin.execute_command(header_read);

  set_path_state(1, PathState::optimized);
  EXPECT_EQ(host_.request_event(), Events{});
  const ByteVector groups = read_log(LogId::ana, 72, sizeof(AnaLogHeader));
  EXPECT_EQ(load_struct<AnaGroupDescriptor>(groups).state, AnaState::non_optimized);
  EXPECT_EQ(host_.collect_events(), Events{event_ana_change});
}

TEST_F(NvmeAdmin, ReportsResizedMappedAndUnmappedNamespaces) {
  target_.catalog.volumes[1].size_bytes *= 2;
  target_.apply_catalog();
  EXPECT_EQ(host_.request_event(), Events{event_namespace_change});
  EXPECT_EQ(load_struct<NamespaceList>(read_log(LogId::changed_namespaces)), NamespaceList{2});
  EXPECT_EQ(host_.write_data(2, test_volume_bytes, ByteVector(4096)), CommandStatus::success);

  target_.catalog.volumes.push_back(make_catalog(3).volumes[2]);
  target_.catalog.hosts[0].nsids = {2, 3};
  target_.apply_catalog();
  EXPECT_EQ(host_.request_event(), Events{event_ana_change});
  EXPECT_EQ(host_.request_event(), Events{event_namespace_change});
  EXPECT_EQ(load_struct<NamespaceList>(read_log(LogId::changed_namespaces)), (NamespaceList{1, 3}));
}

TEST_F(NvmeAdmin, ReportsThinAndWriteProtectedNamespaces) {
  const auto identify = [this] {
    return read_identify_data<IdentifyNamespace>(host_, IdentifyCns::namespace_data, 1);
  };
  EXPECT_EQ(std::tuple(identify().nsfeat, identify().nawupf, identify().nsattr),
            std::tuple(0x10, 0, 0));
  target_.catalog.volumes[0].is_thin = true;
  target_.catalog.hosts[0].read_only_nsids = {1};
  target_.apply_catalog();
  EXPECT_EQ(host_.request_event(), Events{event_namespace_change});
  EXPECT_EQ(std::tuple(identify().nsfeat, identify().nawupf, identify().nsattr),
            std::tuple(0x13, 7, 1));
}

TEST_F(NvmeAdmin, NamespaceUtilizationCountsTheMappedBlocksOfAThinVolume) {
  const auto get_used_block_count = [this](uint32_t nsid) {
    return read_identify_data<IdentifyNamespace>(host_, IdentifyCns::namespace_data, nsid).nuse;
  };
  const auto report_mapped_bytes = [this](uint64_t mapped_bytes) {
    auto report = std::make_shared<HostSpaceReport>();
    for (const CatalogVolume& volume : target_.catalog.volumes) {
      report->mapped_bytes_by_volume[volume.id] = mapped_bytes;
    }
    CurrentCatalogSource::get_instance()->set_space_report(std::move(report));
  };
  report_mapped_bytes(mib);
  EXPECT_EQ(get_used_block_count(1), test_volume_bytes / sector_bytes);

  for (CatalogVolume& volume : target_.catalog.volumes) {
    volume.is_thin = true;
  }
  target_.apply_catalog();
  EXPECT_EQ(get_used_block_count(1), mib / sector_bytes);
  EXPECT_EQ(get_used_block_count(2), mib / page_bytes);

  // NUSE is at most NCAP, and 0 in the ANA state Inaccessible.
  report_mapped_bytes(test_volume_bytes + page_bytes);
  EXPECT_EQ(get_used_block_count(1), test_volume_bytes / sector_bytes);
  set_path_state(1, PathState::inaccessible);
  EXPECT_EQ(get_used_block_count(1), 0);

  // A volume that has no report yet counts as fully mapped.
  CurrentCatalogSource::get_instance()->set_space_report(std::make_shared<HostSpaceReport>());
  EXPECT_EQ(get_used_block_count(2), test_volume_bytes / page_bytes);
}

TEST_F(NvmeAdmin, RefusesASecondEventRequest) {
  host_.request_event();
  EXPECT_EQ(
      host_.admin.execute_command(make_command(AdminOpcode::async_event_request)).get_status(),
      CommandStatus::async_event_limit_exceeded);
}

TEST_F(NvmeAdmin, GrantsAtMostTheMaximumQueueCount) {
  const Command command = make_command(AdminOpcode::set_features, 0,
                                       static_cast<uint32_t>(FeatureId::queue_count), 0x03FF03FF);
  EXPECT_EQ(host_.admin.execute_command(command).completion.result, 0x003F003F);
}

TEST_F(NvmeAdmin, RemovingAHostClosesItsQueuesAndRemovesItsPath) {
  const TestHost other_host(target_.get_port(1), {.host_nqn = second_host_nqn});
  EXPECT_EQ(target_.list_host_paths().size(), 2);
  target_.catalog.hosts.erase(target_.catalog.hosts.begin());
  target_.apply_catalog();

  EXPECT_FALSE(host_.io.receive_pdu());
  EXPECT_FALSE(host_.admin.receive_pdu());
  const std::vector<HostPath> paths = target_.list_host_paths();
  ASSERT_EQ(paths.size(), 1);
  EXPECT_EQ(paths[0].host_id, 2);
  EXPECT_EQ(paths[0].port_index, 1);
}

}  // namespace
}  // namespace dyad::nvme
