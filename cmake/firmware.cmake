# Packs dyad-firmware into firmware/current.img. The developer key that signs it is generated once
# per build directory, outside firmware/ so that a copy of the images does not include it.
# firmware/next.img is the same program as the next patch version, for upgrades at the newest format
# level, which the previous release may lack.
if(NOT TARGET dyad-controller)
  return()
endif()

math(EXPR next_patch_version "${PROJECT_VERSION_PATCH} + 1")
add_custom_command(
  OUTPUT firmware/current.img firmware/next.img firmware/signing-key.pub
  COMMAND ${CMAKE_COMMAND} -E make_directory firmware keys
  COMMAND dyad-image keygen --key keys/signing-key.pem --public-key firmware/signing-key.pub
  COMMAND dyad-image pack $<TARGET_FILE:dyad-firmware> --key keys/signing-key.pem
          -o firmware/current.img
  COMMAND dyad-image pack $<TARGET_FILE:dyad-firmware> --key keys/signing-key.pem
          --firmware-version ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}.${next_patch_version}
          -o firmware/next.img
  DEPENDS dyad-firmware dyad-image
  VERBATIM)
add_custom_target(current_image ALL DEPENDS firmware/current.img)
add_dependencies(programs current_image)
