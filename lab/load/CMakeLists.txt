dyad_add_module(load DEPENDS dyad_api_client dyad_initiator)
dyad_add_program(dyad-host DEPENDS CLI11::CLI11 dyad_load)
