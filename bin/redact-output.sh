# shellcheck shell=bash
# Replaces the store's credentials in all that a worker's processes write to descriptors 1 and 2.
# The filters are separate processes, so that they also copy the last output of a crashing JVM.

# As in io.spotline.execution.Secrets.
secret_variables=(AWS_SECRET_ACCESS_KEY AWS_SESSION_TOKEN AWS_CONTAINER_AUTHORIZATION_TOKEN)
min_secret_length=8
max_line_bytes=1048576
# A process that a job has leaked can hold a filter's input open.
filter_exit_timeout_seconds=2

# Prints a sed command for each secret in the environment.
print_redaction_script() {
  local variable secret
  for variable in "${secret_variables[@]}"; do
    while IFS=$' \t\r' read -r secret; do
      ((${#secret} < min_secret_length)) || printf '%s\n' "$secret"
    done <<<"${!variable:-}"
  done | LC_ALL=C sed 's|[][\\/.*^$]|\\&|g; s|.*|s/&/[redacted]/g|'
}

# Copies stdin to stdout through the sed script $1, in a detached process that ends with its input.
# The script is no argument of any process. If sed is killed, the rest of the current
# line is dropped and another sed continues. sed buffers a whole line, so CR becomes LF, and cut
# ends a line after max_line_bytes and marks it with a CR. Only the start of such a line is kept,
# because its end can be a part of a secret. After a failed write, as on a full disk, another cat continues.
start_filter() {
  local truncation='/\r/s/^\(.\{200\}\).*/\1 [truncated]/'
  trap '' HUP INT QUIT TERM
  # shellcheck disable=SC2016
  SPOTLINE_SED_SCRIPT=$1$'\n'$truncation LC_ALL=C exec setsid --fork bash -c '
    until stdbuf -o0 tr "\r" "\n" | stdbuf -oL cut "$@" | stdbuf -oL sed -f <(echo "$SPOTLINE_SED_SCRIPT"); do
      while read -r -n 65536 || exit; ((${#REPLY} == 65536)); do :; done
    done | until cat; do :; done' bash --bytes="1-$max_line_bytes,$((max_line_bytes + 1))" --output-delimiter=$'\r'
}

# Redirects this shell's stdout and stderr through filters, and makes its exit wait for them.
# The filters hold a lock of the file $1 while they run.
redact_output() {
  local sed_script lock_descriptor
  # A filter's own input would otherwise take a closed descriptor, and never end.
  [[ -e /proc/$$/fd/1 ]] || exec >/dev/null
  [[ -e /proc/$$/fd/2 ]] || exec 2>/dev/null
  sed_script=$(print_redaction_script)
  [[ -n $sed_script ]] || return 0
  command -v stdbuf >/dev/null || fail "stdbuf is not on PATH; install coreutils"
  filter_lock_file=$1
  exec {lock_descriptor}>>"$filter_lock_file"
  flock "$lock_descriptor"
  exec > >(start_filter "$sed_script")
  exec 2> >(start_filter "$sed_script" >&2)
  exec {lock_descriptor}>&-
  trap 'exec &>/dev/null; flock -w "$filter_exit_timeout_seconds" "$filter_lock_file" true || true' EXIT
}
