# Writes the source file OUTPUT, which defines dyad_bundled_files with PROGRAM and its libraries.
# Those with a stable ABI stay the distribution's, so that they get its security updates.
file(GET_RUNTIME_DEPENDENCIES EXECUTABLES ${PROGRAM} RESOLVED_DEPENDENCIES_VAR libraries
     PRE_EXCLUDE_REGEXES "^ld-" "^lib(c|m|gcc_s|stdc\\+\\+|ssl|crypto|z|brotli[a-z]+)\\.so")

set(assembly ".pushsection .rodata\n.globl dyad_bundled_files\ndyad_bundled_files:\n")
foreach(path IN LISTS PROGRAM libraries)
  file(SIZE ${path} size_bytes)
  # The compiler cache does not read an included binary, so the source has its hash.
  file(SHA256 ${path} hash)
  string(APPEND assembly ".quad ${size_bytes}\n.incbin \"${path}\" /* ${hash} */\n")
endforeach()
file(WRITE ${OUTPUT} "asm(R\"(${assembly}.quad 0\n.popsection)\");\n")
