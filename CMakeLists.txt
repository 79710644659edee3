cmake_minimum_required(VERSION 3.25)
project(dyad VERSION 2.0.0 LANGUAGES CXX)

set(DYAD_FIRMWARE_VERSION "" CACHE STRING "Overrides the version that the programs report")
set(DYAD_SANITIZERS "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
# Objects do not depend on the checkout's path, so checkouts share the compiler cache.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
if(DYAD_SANITIZERS)
  add_compile_options(-fsanitize=${DYAD_SANITIZERS} -fno-sanitize-recover=all -O1)
  add_compile_definitions(DYAD_HAS_SANITIZER)
  add_link_options(-fsanitize=${DYAD_SANITIZERS})
endif()

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

file(GLOB_RECURSE module_lists CONFIGURE_DEPENDS
     src/*/CMakeLists.txt lab/*/CMakeLists.txt tests/*/CMakeLists.txt benchmarks/*/CMakeLists.txt)
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

include(cmake/firmware.cmake)
