dyad_add_module(link DEPENDS dyad_io TEST_DEPENDS dyad_protocol)
target_link_libraries(dyad_link PRIVATE OpenSSL::Crypto)
