# scripts/build-firmware includes this file in an older release's project, to give it a unity build.
set(CMAKE_UNITY_BUILD ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
