#!/usr/bin/env bash
# Runs one task of Freezeframe on the copy of its inputs in files/, which also receives its outputs.
#
#   run.sh                      runs command.sh
#   run.sh PROGRAM...           runs a program, such as bash, in the task's directory and environment
#   run.sh --test [WRAPPER...]  runs a test's own command in its own directory and environment
set -euo pipefail

fail() {
  echo "run.sh: $1" >&2
  exit 125
}

cd "$(dirname "${BASH_SOURCE[0]}")"
declare -a environment roots test_arguments
declare build_directory
# shellcheck source=/dev/null
source ./task.sh

# A mount can hide this directory, so the scripts are passed as descriptors.
if (($# == 0)); then
  exec 9<command.sh
  set -- /bin/sh /dev/fd/9
else
  environment=("TERM=${TERM-dumb}" "${environment[@]}")
  if [[ $1 == --test ]]; then
    ((${#test_arguments[@]} > 0)) || fail "the task is not a single test of CTest or Meson"
    exec 9<run_test.py
    set -- python3 -I /dev/fd/9 "${test_arguments[@]}" "${@:2}"
  fi
fi
set -- env -i "PATH=$PATH" "${environment[@]}" "$@"
cd files
((${#roots[@]} > 0)) || exec "$@"

# The commands of a Ninja build contain absolute paths. In a private mount namespace, the copies
# appear at those paths, and the directories of this machine stay unchanged.
for root in "${roots[@]}"; do
  [[ -d $root ]] || fail "the task needs a mount point at $root; create that directory"
done
# shellcheck disable=SC2016
exec unshare --map-root-user --mount bash -c '
  for root in "${@:2:$1}"; do
    mount --no-canonicalize --bind ".$root" "$root" || exit 125
  done
  exec "${@:$1+2}"' run.sh "${#roots[@]}" "${roots[@]}" \
  unshare --map-user="$(id -u)" --map-group="$(id -g)" --wd="$build_directory" "$@"
