dyad_add_module(iscsi DEPENDS dyad_scsi)
target_link_libraries(dyad_iscsi PRIVATE OpenSSL::Crypto)
