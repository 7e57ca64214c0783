# Bash completion for godwit. The program lists its own commands and options.
# shellcheck shell=bash

_godwit_complete() {
  local current=${COMP_WORDS[COMP_CWORD]} candidates
  candidates=$("$1" list-completions -- "${COMP_WORDS[@]:1:COMP_CWORD-1}" 2>/dev/null)
  # Before a hyphen is typed, a file name is more likely than an option.
  [[ $current == -* ]] || candidates=$(grep -v '^-' <<<"$candidates")
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

complete -o default -F _godwit_complete godwit
