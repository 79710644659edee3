# Packs dyad-firmware into firmware/current.img. The developer key that signs it is generated once
# per build directory, outside firmware/ so that a copy of the images does not include it.
# firmware/level-4.img has the same program, and also offers format level 4, which is not released.
# firmware/level-4-next.img is that image as the next patch version, for upgrades at that level.
if(NOT TARGET dyad-controller)
  return()
endif()

math(EXPR next_patch_version "${PROJECT_VERSION_PATCH} + 1")
add_custom_command(
  OUTPUT firmware/current.img firmware/level-4.img firmware/level-4-next.img
         firmware/signing-key.pub
  COMMAND ${CMAKE_COMMAND} -E make_directory firmware keys
  COMMAND dyad-image keygen --key keys/signing-key.pem --public-key firmware/signing-key.pub
  COMMAND dyad-image pack $<TARGET_FILE:dyad-firmware> --key keys/signing-key.pem
          -o firmware/current.img
  COMMAND dyad-image pack $<TARGET_FILE:dyad-firmware> --key keys/signing-key.pem
          --max-format-level 4 -o firmware/level-4.img
  COMMAND dyad-image pack $<TARGET_FILE:dyad-firmware> --key keys/signing-key.pem
          --firmware-version ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}.${next_patch_version}
          --max-format-level 4 -o firmware/level-4-next.img
  DEPENDS dyad-firmware dyad-image
  VERBATIM)
add_custom_target(current_image ALL DEPENDS firmware/current.img)
add_dependencies(programs current_image)
