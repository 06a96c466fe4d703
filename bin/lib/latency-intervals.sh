#!/usr/bin/env bash
# Reads the result of `wulan bench --json $directory/run.json`. The caller sets $wulan and $directory.

# Prints, under the name $1, the latencies of the operations scheduled between the Unix times $2 and $3.
# shellcheck disable=SC2154
print_latencies() {
  jq --argjson from "$2" --argjson to "$3" '.start_epoch_s as $start
    | .seconds |= map(select($start + .second + 1 > $from and $start + .second < $to) | .second = 0)' \
    "$directory/run.json" >"$directory/interval.json"
  "$wulan" bench merge "$directory/interval.json" --json "$directory/merged.json" >/dev/null || true
  jq -r --arg name "$1" '.seconds[0] // empty | "\($name): search p99 \(.search.p99_ms) ms, write p99 "
    + "\(.write.p99_ms) ms, \(.failures) of \(.operations) operations failed"' "$directory/merged.json"
}
