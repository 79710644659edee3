# shellcheck shell=bash
# Completion for Dyad's programs. It reads their --help, so it matches the installed version.

_dyad_list_subcommands() {
  "$@" --help 2>/dev/null | sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z0-9-]*\).*/\1/p'
}

_dyad_complete_word() {
  local command=("$1") current_word=$2 word candidates
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if _dyad_list_subcommands "${command[@]}" | grep -qxF -- "$word"; then
      command+=("$word")
    fi
  done
  if [[ $current_word == -* ]]; then
    candidates=$("${command[@]}" --help 2>/dev/null | grep -oE -- '--[a-z][a-z0-9-]*' | sort -u)
  elif [[ $3 != --array ]]; then
    candidates=$(_dyad_list_subcommands "${command[@]}")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current_word")
}

complete -o default -F _dyad_complete_word dyad dyad-host dyad-image
