dyad_add_module(image DEPENDS dyad_protocol)
target_link_libraries(dyad_image PRIVATE nlohmann_json::nlohmann_json OpenSSL::Crypto)
dyad_add_program(dyad-image DEPENDS dyad_image CLI11::CLI11)
