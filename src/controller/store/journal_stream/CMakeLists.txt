dyad_add_module(journal_stream DEPENDS dyad_journal dyad_store_cipher dyad_stripe
                TEST_DEPENDS dyad_store_support)
