#!/usr/bin/env bash

# run_on_cpus CPUS COMMAND...: CPUS is a list for taskset, or empty for all.
run_on_cpus() {
  local cpus=$1
  shift
  if [[ -n $cpus ]]; then taskset --cpu-list "$cpus" "$@"; else "$@"; fi
}
