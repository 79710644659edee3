# Writes the source file OUTPUT, which defines dyad_bundled_files with PROGRAMS and their libraries.
# Those with a stable ABI stay the distribution's, so that they get its security updates.
set(paths ${PROGRAMS})
foreach(program IN LISTS PROGRAMS)
  file(GET_RUNTIME_DEPENDENCIES EXECUTABLES ${program} RESOLVED_DEPENDENCIES_VAR libraries
       PRE_EXCLUDE_REGEXES "^ld-" "^lib(c|m|gcc_s|stdc\\+\\+|ssl|crypto|z|brotli[a-z]+)\\.so")
  cmake_path(GET program STEM name)
  foreach(path IN LISTS program libraries)
    string(APPEND users_${path} "<${name}>")
  endforeach()
  list(APPEND paths ${libraries})
endforeach()
list(REMOVE_DUPLICATES paths)

set(assembly ".pushsection .rodata\n.globl dyad_bundled_files\ndyad_bundled_files:\n")
foreach(path IN LISTS paths)
  file(SIZE ${path} size_bytes)
  set(users users_${path})
  # The compiler cache does not read an included binary, so the source has its hash.
  file(SHA256 ${path} hash)
  string(APPEND assembly ".asciz \"${${users}}\"\n.quad ${size_bytes}\n"
                         ".incbin \"${path}\" /* ${hash} */\n")
endforeach()
file(WRITE ${OUTPUT} "asm(R\"(${assembly}.byte 0\n.popsection)\");\n")
