# Functions that the other scripts share. Sourcing this file changes to the repository root.
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Installs the Debian packages of scripts/packages.txt that are missing.
install_packages() {
  local missing_packages privilege_prefix=()
  mapfile -t missing_packages < <(
    grep -vxFf <(dpkg-query -W -f '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p') scripts/packages.txt
  )
  ((${#missing_packages[@]} > 0)) || return 0
  ((EUID == 0)) || privilege_prefix=(sudo)
  echo "Installing ${missing_packages[*]}"
  "${privilege_prefix[@]}" apt-get update -qq
  "${privilege_prefix[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing_packages[@]}"
}

# Prints $LEMARK_JOB_COUNT, or else one job per core and per 1.5 GiB of available memory.
get_job_count() {
  local core_count memory_job_count
  core_count=$(nproc)
  memory_job_count=$(awk '/^MemAvailable:/ { print int($2 / 1572864) + 1 }' /proc/meminfo)
  echo "${LEMARK_JOB_COUNT:-$((core_count < memory_job_count ? core_count : memory_job_count))}"
}

# Usage: build_preset PRESET [TARGET...]
build_preset() {
  cmake --preset "$1" --log-level=WARNING >/dev/null
  ninja -C "build/$1" -j "$(get_job_count)" "${@:2}"
}
