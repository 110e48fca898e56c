#!/usr/bin/env bash
# Runs tests on a build with sanitizers, and fails if any process left a report.
# Usage: sanitize.sh BUILD_DIR TEST...
# A test is a unit test's program, a file of end-to-end tests, or `faults` for some seeds of the fault test.
set -uo pipefail

build=$(realpath "$1")
shift
work=$build/sanitize
rm -rf "$work"
mkdir -p "$work/reports"

# Reports go to files, since a cluster rides out the death of a node and no test would notice.
to_files=log_path=$work/reports/report
# The prebuilt protobuf grows repeated fields without updating their annotations.
export ASAN_OPTIONS=$to_files:detect_container_overflow=0
export UBSAN_OPTIONS=$to_files:print_stacktrace=1
export TSAN_OPTIONS=$to_files:suppressions=$PWD/scripts/tsan-suppressions.txt
export NEARJOIN_BIN=$build/bin/nearjoin

status=0
cores=$(nproc)
for test in "$@"; do
  case $test in
    faults) python -m tests.faults run --seeds 4 --dir "$work/faults" ;;
    *.py) pytest -q --numprocesses auto --maxprocesses 8 --basetemp "$work/pytest" "$test" ;;
    *) seq 0 $((cores - 1)) | GTEST_TOTAL_SHARDS=$cores xargs -P "$cores" -I{} \
      env GTEST_SHARD_INDEX={} "$build/bin/$test" --gtest_brief=1 ;;
  esac || status=1
done

for report in "$work"/reports/*; do
  [[ -e $report ]] && cat "$report" && status=1
done
exit $status
