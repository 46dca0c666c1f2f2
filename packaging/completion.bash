# Bash completion of lemark and lemarkd. The candidates come from --help, and the default is file names.
_lemark_list_subcommands() { "$@" --help | sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\) .*/\1/p'; }

_lemark_complete_word() {
  local command=("$1") word candidates
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    _lemark_list_subcommands "${command[@]}" | grep -qxF -- "$word" || break
    command+=("$word")
  done
  if [[ $2 == -* ]]; then
    candidates=$("${command[@]}" --help | sed -En 's/^ {2,4}(-[a-z],)?(--[a-z0-9-]+).*/\2/p')
  elif ((${#command[@]} == COMP_CWORD)); then
    candidates=$(_lemark_list_subcommands "${command[@]}")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$2")
}

complete -o default -F _lemark_complete_word lemark lemarkd
