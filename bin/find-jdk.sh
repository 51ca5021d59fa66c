# shellcheck shell=bash
# Sourced by the scripts in this directory.

readonly REQUIRED_JAVA_VERSION=25

# Succeeds if the directory $1 holds a recent enough Java installation with the program $2.
is_usable_jdk() {
  local line
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  while IFS= read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= REQUIRED_JAVA_VERSION))
      return
    fi
  done <"$1/release"
  return 1
}

# Exports JAVA_HOME, or exits with instructions. $1 is the program needed: java or javac.
export_java_home() {
  local candidate path_program
  is_usable_jdk "${JAVA_HOME:-}" "$1" && return
  path_program=$(readlink -f "$(command -v "$1")" || true)
  for candidate in "${path_program%/bin/*}" \
    {/usr/lib/jvm,/usr/java,/opt,/opt/java,/usr/local}/* \
    "${HOME:-}"/{.sdkman/candidates/java,.jdks,.asdf/installs/java}/* \
    "${CONDA_PREFIX:-}/lib/jvm"; do
    if is_usable_jdk "$candidate" "$1"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<MESSAGE
spotline: no JDK $REQUIRED_JAVA_VERSION or later was found in JAVA_HOME, on PATH or in the usual locations.
Install one and set JAVA_HOME to its directory, for example from https://adoptium.net or with
  micromamba create -p ~/jdk -c conda-forge openjdk=$REQUIRED_JAVA_VERSION && export JAVA_HOME=~/jdk/lib/jvm
MESSAGE
  exit 8
}
