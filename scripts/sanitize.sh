#!/usr/bin/env bash
# Runs the end-to-end tests and some seeds of the fault run on a build with sanitizers.
# Usage: sanitize.sh BUILD_DIR [UNIT_TEST...]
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
for unit_test in "$@"; do
  "$build/bin/$unit_test" --gtest_brief=1 || status=1
done
pytest -q --numprocesses auto --maxprocesses 8 --basetemp "$work/pytest" \
  tests/e2e/test_{join,join_options,approx,index,recovery}.py || status=1
python -m tests.faults run --seeds 4 --dir "$work/faults" || status=1

for report in "$work"/reports/*; do
  [[ -e $report ]] && cat "$report" && status=1
done
exit $status
