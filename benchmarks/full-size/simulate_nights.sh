#!/bin/bash
# Simulates a full-size night on 800 workers of 8 cores.
# Usage: benchmarks/full-size/simulate_nights.sh JOB [OPTIONS OF spotline simulate-sweep]
#   hash-chain      HashChain with 186 TB of shuffles, and an ideal time of 8,000 s
#   nightly         the nightly pipeline on 30 TB of reads
#   nightly-scaled  the same data, and an ideal time of 8,000 s
#   weighted        the weighted pipeline on 30 TB of reads, with an ideal time of 8,000 s
set -euo pipefail
directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
case ${1:-} in
  hash-chain) job=(--job-report "$directory/hash-chain-profile.json" --data-scale 2200 --ideal-time 8000s) ;;
  nightly) job=(--job-report "$directory/nightly-profile.json" --data-scale 2609) ;;
  nightly-scaled) job=(--job-report "$directory/nightly-profile.json" --data-scale 2609 --ideal-time 8000s) ;;
  weighted)
    job=(--job-report "$directory/../fleet/weighted-nightly-484-profile.json" --data-scale 344.4 --ideal-time 8000s)
    ;;
  *)
    echo "JOB='${1:-}'; expected hash-chain, nightly, nightly-scaled or weighted" >&2
    exit 2
    ;;
esac
exec "$directory/../../bin/spotline" simulate-sweep "${job[@]}" "${@:2}"
