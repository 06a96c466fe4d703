#!/usr/bin/env bash
# Functions for the test scripts, which source this file. The scripts may run in parallel.

# Unless WULAN_TEST_PORT is set, sets it to the first of 20 free ports, whose transport ports (500
# higher) are free too. A lock reserves them against other scripts until this shell exits. The
# range is below that of PortAllocator, and below the ephemeral ports.
reserve_ports() {
  [[ -z ${WULAN_TEST_PORT:-} ]] || return 0
  local first_port lock_descriptor hexadecimal_ports
  for ((first_port = 19000; first_port < 19500; first_port += 20)); do
    exec {lock_descriptor}>>"${TMPDIR:-/tmp}/wulan-ports-$UID-$first_port.lock"
    # shellcheck disable=SC2046 # Each port is one argument.
    hexadecimal_ports=$(printf '%04X|' $(seq "$first_port" $((first_port + 19))) $(seq $((first_port + 500)) $((first_port + 519))))
    # The state 0A is LISTEN.
    if flock --nonblock "$lock_descriptor" &&
      ! grep -Eqs ":(${hexadecimal_ports%|}) [0-9A-F:]+ 0A " /proc/net/tcp /proc/net/tcp6; then
      WULAN_TEST_PORT=$first_port
      return 0
    fi
    exec {lock_descriptor}>&-
  done
  echo "No 20 consecutive ports from 19000 to 19499 are free. Set WULAN_TEST_PORT." >&2
  return 1
}

# Runs one micromamba at a time, because all share its package cache.
# Usage: create_environment DIRECTORY MICROMAMBA_ARGUMENT...
create_environment() {
  flock "${TMPDIR:-/tmp}/wulan-micromamba-$UID.lock" micromamba create --quiet --yes --prefix "$@"
}

# Puts the tools of client-tests/environment.yml on PATH. Without micromamba, they must be there already.
install_python_tools() {
  command -v micromamba >/dev/null || return 0
  mkdir -p target
  (
    flock 9
    if ! cmp --silent client-tests/environment.yml .python-tools/environment.yml; then
      create_environment "$PWD/.python-tools" --file client-tests/environment.yml &&
        cp client-tests/environment.yml .python-tools/
    fi
  ) 9>>target/python-tools.lock
  PATH=$PWD/.python-tools/bin:$PATH
}
