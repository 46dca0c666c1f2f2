# Functions that the other scripts share. Sourcing this file changes to the repository root.
cd "$(dirname "${BASH_SOURCE[0]}")/.."

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Installs what is missing of the Debian packages in scripts/packages.txt, and in each further LIST_FILE.
# Usage: install_packages [LIST_FILE...]
install_packages() {
  local missing_packages
  [[ $(dpkg --print-architecture) != amd64 ]] || set -- scripts/amd64_packages.txt "$@"
  mapfile -t missing_packages < <(
    grep -hvxFf <(dpkg-query -W -f '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p') \
      scripts/packages.txt "$@"
  )
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing ${missing_packages[*]}"
  run_as_root apt-get update -qq
  run_as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing_packages[@]}"
}

# Prints $LEMARK_JOB_COUNT, or else one job per core and per 2 GiB of available memory.
get_job_count() {
  local core_count memory_job_count
  core_count=$(nproc)
  memory_job_count=$(awk '/^MemAvailable:/ { print int($2 / 2097152) + 1 }' /proc/meminfo)
  echo "${LEMARK_JOB_COUNT:-$((core_count < memory_job_count ? core_count : memory_job_count))}"
}

# Usage: run_ninja BUILD_DIRECTORY [TARGET...]
run_ninja() {
  ninja -C "$1" -j "$(get_job_count)" "${@:2}"
}

# Usage: build_preset PRESET [TARGET...]
build_preset() {
  cmake --preset "$1" --log-level=WARNING >/dev/null && run_ninja "build/$1" "${@:2}"
}
