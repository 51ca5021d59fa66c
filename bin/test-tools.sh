# shellcheck shell=bash
# Sourced by bin/test, after find-jdk.sh. Installs the tools that the checks need.

readonly TOOLS_DIRECTORY=${XDG_CACHE_HOME:-$HOME/.cache}/spotline
readonly CONDA_DIRECTORY=$TOOLS_DIRECTORY/ci-tools
readonly VENV_DIRECTORY=$TOOLS_DIRECTORY/venv
# The oldest Python that the package supports. conda-forge's Airflow cannot be installed with it.
readonly PYTHON_DIRECTORY=$TOOLS_DIRECTORY/python-3.11
readonly PYTHON_PACKAGES=(
  python=3.11 cloudpickle pyarrow tqdm urllib3 numpy pandas polars
  hatchling pip mypy pandas-stubs types-tqdm pytest pytest-timeout
)
readonly AIRFLOW_DIRECTORY=$TOOLS_DIRECTORY/airflow
# Airflow 3.1 fails to start with SQLAlchemy 2.1, which its package permits.
readonly AIRFLOW_PACKAGES=(python=3.12 apache-airflow-core=3.1 sqlalchemy=2.0 cloudpickle pyarrow tqdm urllib3)
readonly JDK_PACKAGE=openjdk-$REQUIRED_JAVA_VERSION-jdk-headless

# Each entry is a program or a library, and its Debian package.
readonly DEBIAN_TOOLS=(
  git:git mvn:maven python3:python3 shellcheck:shellcheck ip:iproute2
  bwrap:bubblewrap bwa:bwa samtools:samtools bcftools:bcftools bgzip:tabix zstd:zstd bzip2:bzip2 xz:xz-utils
  chromium:chromium chromedriver:chromium-driver
  libisal.so.2:libisal2 faketime/libfaketimeMT.so.1:libfaketime '*/bin/initdb:postgresql'
)

skipped_checks=()

has_program() {
  command -v "$1" >/dev/null
}

has_tool() {
  has_program "$1" || compgen -G "/usr/lib/*/$1" >/dev/null
}

has_jdk() {
  (export_java_home javac) 2>/dev/null
}

can_create_namespaces() {
  local arguments=(--mount --net --pid --fork --mount-proc)
  ((EUID == 0)) || arguments+=(--map-root-user)
  unshare "${arguments[@]}" true 2>/dev/null
}

run_apt_get() {
  local command=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes "$@")
  has_program apt-get || return
  if ((EUID == 0)); then
    "${command[@]}"
  else
    has_program sudo && sudo --non-interactive "${command[@]}"
  fi
}

install_debian_packages() {
  echo "bin/test: installing $*"
  run_apt_get update && run_apt_get install --no-install-recommends "$@"
}

# Installs the packages $2... in the prefix $1, unless it has them all.
install_conda_environment() {
  local prefix=$1 action=create package has_all_packages=true
  shift
  for package in "$@"; do
    [[ $package == *=* ]] || package+='=[0-9]*'
    compgen -G "$prefix/conda-meta/${package/=/-}.*json" >/dev/null || has_all_packages=false
  done
  ! $has_all_packages || return 0
  has_program micromamba || return
  [[ ! -d $prefix/conda-meta ]] || action=install
  echo "bin/test: installing $* in $prefix"
  micromamba "$action" --yes --quiet --prefix "$prefix" --channel conda-forge "$@"
}

install_conda_package() {
  install_conda_environment "$CONDA_DIRECTORY" "$1"
}

# Exports the interpreters that the tests of the Python package and of batch functions use.
install_test_interpreters() {
  if [[ -n ${SPOTLINE_TEST_PYTHON:-} ]] || install_conda_environment "$PYTHON_DIRECTORY" "${PYTHON_PACKAGES[@]}"; then
    export SPOTLINE_TEST_PYTHON=${SPOTLINE_TEST_PYTHON:-$PYTHON_DIRECTORY/bin/python}
  else
    skipped_checks+=("the Python package and batch functions; install micromamba, or set SPOTLINE_TEST_PYTHON to an interpreter with ${PYTHON_PACKAGES[*]:1}")
  fi
  if install_conda_environment "$AIRFLOW_DIRECTORY" "${AIRFLOW_PACKAGES[@]}"; then
    export SPOTLINE_TEST_AIRFLOW_PYTHON=$AIRFLOW_DIRECTORY/bin/python
  else
    skipped_checks+=("the Airflow task; install micromamba")
  fi
}

install_python_package() {
  echo "bin/test: installing $1 in $VENV_DIRECTORY"
  python3 -c 'import ensurepip' 2>/dev/null || install_debian_packages python3-venv || return
  python3 -m venv "$VENV_DIRECTORY" &&
    "$VENV_DIRECTORY/bin/pip" install --quiet --retries 1 "$1"
}

list_missing_packages() {
  local entry package
  for entry in "${DEBIAN_TOOLS[@]}"; do
    has_tool "${entry%:*}" && continue
    package=${entry#*:}
    if grep --quiet --no-messages '^ID=ubuntu' /etc/os-release; then
      case $package in
        chromium) package=chromium-browser ;;
        chromium-driver) package=chromium-chromedriver ;;
      esac
    fi
    echo "$package"
  done
}

# Debian 12 has no package of this JDK.
install_jdk() {
  install_debian_packages "$JDK_PACKAGE" || install_conda_package "openjdk=$REQUIRED_JAVA_VERSION"
}

# The arguments are the missing Debian packages. A missing JDK is reported too.
exit_with_instructions() {
  echo "bin/test: cannot install the missing tools. On Debian or Ubuntu, run as root:" >&2
  echo "  apt-get update && apt-get install $*" >&2
  export_java_home javac
  exit 1
}

print_skipped_checks() {
  local message
  for message in "${skipped_checks[@]}"; do
    echo "bin/test: SKIPPED: $message"
  done
}

# Exports PATH, JAVA_HOME and the interpreters, or exits with instructions. Checks whose tool is in no Debian
# package are added to skipped_checks if that tool cannot be installed.
install_test_tools() {
  local packages
  export PATH=$PATH:$CONDA_DIRECTORY/bin:$VENV_DIRECTORY/bin:/usr/sbin:/snap/bin

  mapfile -t packages < <(list_missing_packages)
  if ((${#packages[@]} > 0)) && ! install_debian_packages "${packages[@]}"; then
    has_program mypy || packages+=(mypy)
    exit_with_instructions "${packages[@]}"
  fi
  has_jdk || is_usable_jdk "$CONDA_DIRECTORY/lib/jvm" javac || install_jdk || true
  has_jdk || export JAVA_HOME=$CONDA_DIRECTORY/lib/jvm
  export_java_home javac
  if ! python3 -c 'import sys; sys.exit(sys.version_info < (3, 11))'; then
    echo "bin/test: python3 is $(python3 --version); put Python 3.11 or later first on PATH" >&2
    exit 1
  fi

  # Debian's mypy comes last because it is years older.
  has_program mypy || install_conda_package mypy || install_python_package mypy ||
    install_debian_packages mypy || exit_with_instructions mypy
  has_program ruff || install_conda_package ruff || install_python_package ruff ||
    skipped_checks+=("ruff is not on PATH, so Python files are only type-checked; run 'pipx install ruff'")
  has_program minio || install_conda_package minio-server ||
    skipped_checks+=("the tests against MinIO; put 'minio' on PATH (conda-forge's minio-server), or install micromamba")
  has_program moto_server || install_conda_package moto || install_python_package 'moto[server]' ||
    skipped_checks+=("the tests of the EC2 driver; put 'moto_server' on PATH (conda-forge's moto)")
  install_test_interpreters
  can_create_namespaces ||
    skipped_checks+=("the promise checker's runs; run as root, or permit 'unshare --map-root-user --net'")
  if [[ ${SPOTLINE_TEST_STRICT:-} == on ]] && ((${#skipped_checks[@]} > 0)); then
    print_skipped_checks >&2
    echo "bin/test: SPOTLINE_TEST_STRICT=on permits no skipped check" >&2
    exit 1
  fi
}
