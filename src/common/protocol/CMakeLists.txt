set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM name)
  set(prefix ${generated_directory}/common/protocol/${name})
  set(outputs ${prefix}.pb.cc ${prefix}.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc --cpp_out=lite:${generated_directory} -I${PROJECT_SOURCE_DIR}/src ${schema}
    DEPENDS ${schema})
  list(APPEND generated_sources ${outputs})
endforeach()

dyad_add_module(protocol SOURCES ${generated_sources} DEPENDS dyad_format protobuf::libprotobuf-lite)
target_include_directories(dyad_protocol SYSTEM PUBLIC ${generated_directory})
