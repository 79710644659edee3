dyad_add_module(provision DEPENDS dyad_config dyad_enclosure_client OpenSSL::Crypto
                TEST_DEPENDS dyad_enclosure)
