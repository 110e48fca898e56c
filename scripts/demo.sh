#!/usr/bin/env bash
# Starts a local cluster, joins generated data on it, verifies the result and shows it.
# Usage: demo.sh PROGRAM FOLDER
set -euo pipefail
program=$1
folder=$2
job=(--queries "$folder/data/queries" --base "$folder/data/base" --out "$folder/result" -k 20)

nearjoin() {
  printf '\n$ nearjoin %s\n' "$*"
  "$program" "$@"
}

nearjoin generate --out "$folder/data" --base-rows 1000000 --query-rows 50000 --dims 64
nearjoin cluster up --workers 4 --dir "$folder/cluster"
trap 'nearjoin cluster down --dir "$folder/cluster"' EXIT
nearjoin join "${job[@]}" --cluster "$folder/cluster/cluster.json"
nearjoin verify "${job[@]}"

printf '\nThe result is a Delta table:\n'
python -c 'import sys, polars; print(polars.read_delta(sys.argv[1]).sort("query_id", "rank"))' "$folder/result"
