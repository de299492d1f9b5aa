#!/usr/bin/env bash
# Creates the JVM's ahead-of-time caches, one per role, by running a small workflow on a local
# cluster. The launcher uses them until the jar changes.
set -euo pipefail

root=$(realpath -- "$(dirname -- "$0")/..")
cache_directory=$root/aot
[[ ! -f $root/pom.xml ]] || cache_directory=$root/cli/target/aot

run_with_options() {
  FREEZEFRAME_SKIP_BUILD=1 FREEZEFRAME_JAVA_OPTIONS=$1 timeout --foreground 180 \
    "$root/freezeframe" "${@:2}" </dev/null >/dev/null
}

create_cache() {
  local role=$1 recording=$2/aot.conf
  run_with_options "-XX:AOTMode=create -XX:AOTConfiguration=$recording -XX:AOTCache=$role.aot" "$role"
  # The rename keeps a concurrent command from mapping a partial file.
  cp "$role.aot" "$cache_directory/$role.tmp"
  mv -f "$cache_directory/$role.tmp" "$cache_directory/$role.aot"
}

stop_cluster() {
  [[ ! -f cluster/client.json ]] || run_with_options "" local stop --directory cluster
}

mkdir -p "$cache_directory"
rm -f "$cache_directory"/*.{aot,tmp}
work_directory=$(mktemp -d)
cd "$work_directory"
trap 'stop_cluster; rm -rf "$work_directory"' EXIT

mkdir workflow
echo input >workflow/input
cat >workflow/training.yaml <<'END'
tasks:
  first: {run: cp input first, inputs: [input], outputs: [first], sends_to: [second]}
  second: {run: cp first second, inputs: [first], outputs: [second]}
END

# Each node runs in its own directory, so the relative path gives every JVM its own recording.
record="-XX:AOTMode=record -XX:AOTConfiguration=aot.conf"
run_with_options "$record" local start --directory cluster --coordinators 1 --workers 2
rm -f aot.conf
run_with_options "$record" run workflow/training.yaml --config cluster/client.json
stop_cluster

create_cache client .
create_cache worker cluster/worker-1
create_cache coordinator cluster/coordinator-1
