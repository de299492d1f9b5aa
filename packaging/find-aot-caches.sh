# shellcheck shell=bash disable=SC2154
# Needs $root, and the variables that find_jdk sets.

jar=$root/freezeframe.jar
[[ ! -f $root/pom.xml ]] || jar=$root/cli/target/freezeframe.jar

# The JVM accepts a cache only from the same JDK, and for jars with the same modification times.
is_aot_directory_current() {
  local stamp=$aot_directory/stamp creator
  [[ -r $stamp && ! $stamp -nt $jar && ! $stamp -ot $jar ]] &&
    read -r creator <"$stamp" && [[ $creator == "$jdk $jdk_version" ]]
}

# Sets $aot_directory: beside the jar if possible, otherwise in the user's or service's cache.
find_aot_directory() {
  aot_directory=${jar%/*}/aot
  if [[ -f $jar && ! -w ${jar%/*} ]] && ! is_aot_directory_current; then
    aot_directory=${CACHE_DIRECTORY:-${XDG_CACHE_HOME:-${HOME-}/.cache}/freezeframe}/aot$root
  fi
}
