#!/usr/bin/env bash
# Creates the JVM's ahead-of-time caches, one per role, by taking a local cluster through a failover,
# a debug cycle and a Ninja build. The launcher runs this when the jar or the JDK has changed.
set -euo pipefail

root=$(realpath -- "$(dirname -- "$0")/..")
# shellcheck source=packaging/find-jdk.sh
source "$root/packaging/find-jdk.sh"
# shellcheck source=packaging/find-aot-caches.sh
source "$root/packaging/find-aot-caches.sh"

run_with_options() {
  FREEZEFRAME_SKIP_BUILD=1 FREEZEFRAME_AOT_CACHES=0 FREEZEFRAME_JAVA_OPTIONS=$1 \
    timeout --foreground 180 release/freezeframe "${@:2}" </dev/null >/dev/null 9<&-
}

create_cache() {
  local role=$1 recording=$2/aot.conf command=${3-$1}
  run_with_options "-XX:AOTMode=create -XX:AOTConfiguration=$recording -XX:AOTCache=$role.aot" "$command"
  # The JVM does not verify a cache's content, so a partial file must never have the final name.
  install -m 644 "$role.aot" "$aot_directory/$role.tmp"
  sync "$aot_directory/$role.tmp"
  mv -f "$aot_directory/$role.tmp" "$aot_directory/$role.aot"
}

stop_cluster() {
  if [[ -f cluster/client.json ]]; then
    run_with_options "" local stop --directory cluster
    rm cluster/client.json
  fi
}

# A failure is stamped too, so that it is not repeated by every command.
finish() {
  stop_cluster || true
  install -p -m 644 stamp "$aot_directory/stamp" || true
  rm -rf "$work_directory"
}

find_jdk
find_aot_directory
mkdir -p "$aot_directory"
exec 9<"$aot_directory"
flock 9
if [[ ${1-} == --if-stale ]] && is_aot_directory_current; then
  exit
fi

rm -f "$aot_directory"/{stamp,*.aot,*.tmp}
work_directory=$(mktemp -d)
cd "$work_directory"
echo "$jdk $jdk_version" >stamp
touch -r "$jar" stamp
trap finish EXIT
trap 'echo interrupted >stamp; exit 1' HUP INT TERM

# The training run uses a copy, because a build may replace or delete the jars meanwhile.
mkdir release
cp -R --preserve=timestamps "$root"/{freezeframe,packaging} "$jar" "${jar%/*}/lib" release

# Each node runs in its own directory, so the relative path gives every JVM its own recording.
record="-XX:AOTMode=record -XX:AOTConfiguration=aot.conf"
# Followers and a failover would add minutes on a small machine.
coordinator_count=$(($(nproc) > 2 ? 3 : 1))
run_with_options "$record" local start --directory cluster --coordinators "$coordinator_count" \
  --workers 3 --slots 1 --sandbox auto --set min-relayed-worker-count=1
rm -f aot.conf
if ((coordinator_count == 1)); then
  # A second name for the coordinator makes the client run its code for several replicas.
  sed -i -E 's#"https://127.0.0.1:([0-9]+)"#&, "https://localhost:\1"#' cluster/client.json
fi
run_with_options "$record" train
mkdir query
run_with_options "${record/aot.conf/query/aot.conf}" train --queries
stop_cluster

create_cache client . &
client_job=$!
create_cache query query status &
query_job=$!
create_cache worker cluster/worker-1 &
worker_job=$!
create_cache coordinator leader
wait "$client_job"
wait "$query_job"
wait "$worker_job"
