# Declares the library dyad_sim_<name> from the sources in the subdirectory <name>.
function(dyad_add_simulator_library name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
  add_library(dyad_sim_${name} STATIC EXCLUDE_FROM_ALL ${sources})
  target_include_directories(dyad_sim_${name} PUBLIC ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(dyad_sim_${name} PUBLIC ${ARGN})
endfunction()

dyad_add_simulator_library(runtime dyad_io)
dyad_add_simulator_library(array dyad_config dyad_controller dyad_enclosure dyad_enclosure_upgrade
                           dyad_history dyad_initiator
                           dyad_sim_runtime dyad_upgrade)
dyad_add_simulator_library(campaign dyad_sim_array)

add_executable(dyad-sim EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(dyad-sim PRIVATE CLI11::CLI11 absl::strings dyad_sim_campaign)
set_target_properties(dyad-sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
add_dependencies(unit_tests dyad-sim)

file(GLOB scenario_sources CONFIGURE_DEPENDS scenarios/*.cpp)
dyad_add_test(sim SOURCES ${scenario_sources} DEPENDS dyad_sim_campaign)

# These suites depend on neither the layout of levels 1 to 3 nor its throughput, and run again with
# every volume in the store of level 4.
set(store_suites
    *Failover* *Handover* Backpressure Resize Firmware *FieldFailure* SlowResync SlowFailure
    EightHostCluster *Quarantine Seeds/SafetyRule Seeds/SwappedCache Seeds/CacheScrub
    Seeds/RecentCacheCopy CacheAfterAReplay AbandonedHistory OldEnclosureCopy BoundedWork
    Protocols/SwappedMedia OldMedia VolumeLimits ThrottledVolume Writes/JournalCopy FullPartnerCache
    NoisyNeighbor JournalOverload *WriteStarvation SlowSyncs SlowNetwork)
list(JOIN store_suites ".*:" store_filter)
string(APPEND store_filter ".*:JournaledMode.PowerLoss*:JournaledMode.IsUsed*"
       "-*/1?:*/2?:*/3?"  # Ten seeds of each.
       ":*WriteThrough*:*CannotDestage*:*Congestion*:*CacheThatLostPages*"
       ":*NewMirrorSession*"  # Its setup depends on the timing of a level 2 boot.
       ":*BothControllersServeAfter*")  # A partition does not open while no drive takes a write.
gtest_discover_tests(sim_test TEST_PREFIX sim_store. TEST_FILTER ${store_filter} NO_PRETTY_VALUES
                     PROPERTIES ENVIRONMENT DYAD_SIM_USE_STORE=1
                     DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)

# The seeds start first, and use the CPU time that other tests leave. One process runs the whole
# range, because it judges coverage and overload over all seeds.
function(dyad_add_seed_test name flags)
  add_test(NAME ${name} COMMAND sh -c "exec nice -n 19 \"$0\" --jobs $(nproc) ${flags}"
                                $<TARGET_FILE:dyad-sim>)
  set_tests_properties(${name} PROPERTIES COST 1000)
endfunction()

dyad_add_seed_test(sim_mixed_seeds "--mixed-traffic --seeds 1..60")
dyad_add_seed_test(sim_store_mixed_seeds "--format-level 4 --mixed-traffic --seeds 1..30")
if(DYAD_SANITIZERS)
  dyad_add_seed_test(sim_store_seeds "--format-level 4 --seeds 1..100")
  dyad_add_seed_test(sim_conversion_seeds "--conversion --seeds 1..30")
  dyad_add_seed_test(sim_seeds "--seeds 1..300")
else()
  dyad_add_seed_test(sim_store_seeds "--format-level 4 --seeds 1..1500 --require-coverage")
  dyad_add_seed_test(sim_conversion_seeds "--conversion --seeds 1..300")
  dyad_add_seed_test(sim_seeds "--seeds 1..3000 --require-coverage")
endif()
