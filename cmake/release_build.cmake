# scripts/build-firmware includes this file in an older release's project, to give it a unity build.
set(CMAKE_UNITY_BUILD ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)

# Before 1.3.0, private names in these files collide with others in their module.
function(dyad_separate_colliding_sources)
  file(GLOB sources src/api/*_routes.cpp src/enclosure/state_committer.cpp src/scsi/command.cpp)
  foreach(source IN LISTS sources)
    cmake_path(GET source PARENT_PATH directory)
    set_property(SOURCE ${source} DIRECTORY ${directory} PROPERTY SKIP_UNITY_BUILD_INCLUSION ON)
  endforeach()
endfunction()
cmake_language(DEFER CALL dyad_separate_colliding_sources)
