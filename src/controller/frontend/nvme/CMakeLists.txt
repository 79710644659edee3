dyad_add_module(nvme DEPENDS dyad_frontend dyad_nvme_wire)
target_link_libraries(dyad_nvme PRIVATE OpenSSL::Crypto)
