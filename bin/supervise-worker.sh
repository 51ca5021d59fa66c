# shellcheck shell=bash
# Runs a worker's JVM, and starts another when job code has ended it. A shell does this because a
# second JVM would add to every worker's start time and memory; see journal/job-isolation.md.

# After this many consecutive JVMs that ran for less than stable_run_seconds, each restart waits one
# second longer than the last, up to stable_run_seconds.
undelayed_restart_count=5
stable_run_seconds=10
# The leader has asked for the next JVM, so this is no crash loop.
undelayed_restart_status=75

# Opens the file $2, and sets the variable $1 to a path of it that is valid while this process lives.
open_named_file() {
  local descriptor
  exec {descriptor}<>"$2" || fail "cannot open $2"
  printf -v "$1" /proc/%d/fd/%d $$ "$descriptor"
}

# Like open_named_file, for a new file that disappears with this process.
open_anonymous_file() {
  local file
  file=$(mktemp) || fail "cannot create a file in ${TMPDIR:-/tmp}"
  open_named_file "$1" "$file"
  rm "$file"
}

# Waits for child_pid and sets exit_status. A trapped signal interrupts the wait builtin.
wait_for_child() {
  local finished_signal_count=-1
  while ((finished_signal_count != signal_count)); do
    finished_signal_count=$signal_count
    ((signal_count == 0)) || kill -TERM "$child_pid" 2>/dev/null || true
    exit_status=0
    wait "$child_pid" 2>/dev/null || exit_status=$?
  done
}

# Usage: supervise_worker JAVA ARGUMENT...
# The JVM empties its crash record unless it needs a successor: job code can cause any exit status.
supervise_worker() {
  local crash_record error_report filter_lock child_pid='' start_seconds
  local exit_status=0 signal_count=0 short_run_count=0 delay_seconds
  command -v setpriv >/dev/null || fail "setpriv is not on PATH; install util-linux 2.33 or later"
  if [[ -n ${SPOTLINE_CRASH_RECORD:-} ]]; then
    open_named_file crash_record "$SPOTLINE_CRASH_RECORD"
    # A record that outlasted its supervisor means that both processes received SIGKILL.
    [[ ! -s $crash_record ]] || exit_status=137
  else
    open_anonymous_file crash_record
  fi
  open_anonymous_file error_report
  open_anonymous_file filter_lock
  redact_output "$filter_lock"
  trap '((++signal_count)); kill -TERM "$child_pid" 2>/dev/null || true' TERM INT HUP
  while ((signal_count == 0)); do
    start_seconds=$SECONDS
    (
      # Background commands would ignore these signals, and so would the commands of tasks.
      trap - INT QUIT
      SPOTLINE_SUPERVISOR_PID=$$ exec setpriv --pdeathsig KILL "$1" \
        "-XX:ErrorFile=$error_report" -XX:-CreateCoredumpOnCrash \
        "-Dspotline.crashRecord=$crash_record" "-Dspotline.errorReport=$error_report" \
        "-Dspotline.previousExitStatus=$exit_status" "${@:2}"
    ) &
    child_pid=$!
    wait_for_child
    # A signal can end a JVM that is starting or being replaced, with any status.
    ((signal_count == 0)) || break
    [[ -s $crash_record ]] || exit "$exit_status"
    ((exit_status != undelayed_restart_status)) || continue
    short_run_count=$((SECONDS - start_seconds < stable_run_seconds ? short_run_count + 1 : 0))
    delay_seconds=$((short_run_count - undelayed_restart_count))
    if ((delay_seconds > 0)); then
      ((delay_seconds <= stable_run_seconds)) || delay_seconds=$stable_run_seconds
      echo "spotline: $short_run_count JVMs ended within $stable_run_seconds s each;" \
        "the next starts in $delay_seconds s" >&2
      sleep "$delay_seconds" &
      child_pid=$!
      wait "$child_pid" || true
    fi
  done
  exit 0
}
