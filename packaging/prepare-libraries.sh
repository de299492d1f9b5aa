#!/usr/bin/env bash
# Runs PrepareLibraries.java on the directory $1. The first java in PATH may be too old for it.
set -euo pipefail

# shellcheck source=packaging/find-jdk.sh
source "$(dirname -- "$0")/find-jdk.sh"
find_jdk
exec "$jdk/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 \
  "$(dirname -- "$0")/PrepareLibraries.java" "$1"
