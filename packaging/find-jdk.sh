# shellcheck shell=bash

is_supported_jdk() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  while read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      # shellcheck disable=SC2034
      jdk_version=$line
      ((BASH_REMATCH[1] >= 25))
      return
    fi
  done <"$1/release"
  return 1
}

# Sets $jdk to the home directory of a JDK 25 or later and $jdk_version to its version, or exits.
find_jdk() {
  for jdk in "${JAVA_HOME-}" {/usr/lib/jvm,/usr/java,/opt,~/.jdks,~/.sdkman/candidates/java}/*; do
    if is_supported_jdk "$jdk"; then
      return
    fi
  done
  jdk=$(realpath -- "$(command -v java)" 2>/dev/null) || true
  jdk=${jdk%/bin/java}
  if ! is_supported_jdk "$jdk"; then
    cat >&2 <<'END'
freezeframe: JDK 25 or later is required, and none was found. Install one, for example:
  sudo apt-get install openjdk-25-jdk-headless
  sudo dnf install java-25-openjdk-devel
or unpack one from https://adoptium.net/ and set JAVA_HOME to its directory.
END
    exit 1
  fi
}
