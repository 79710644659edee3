add_executable(io_benchmark EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(io_benchmark PRIVATE dyad_io)
set_target_properties(io_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
