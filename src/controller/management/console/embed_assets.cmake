# Writes asset_table.inc, with the name and the contents of each text file in ASSETS.
set(table "")
foreach(path IN LISTS ASSETS)
  cmake_path(GET path FILENAME name)
  file(READ ${path} contents)
  string(APPEND table "{\"${name}\", R\"dyad_asset(${contents})dyad_asset\"sv},\n")
endforeach()
file(WRITE asset_table.inc "${table}")
