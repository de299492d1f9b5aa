# shellcheck shell=bash
# build_tool JDK ROOT MODULE JAR builds a development tool if a source is newer than its jar,
# unless FREEZEFRAME_SKIP_BUILD=1.
build_tool() {
  local jdk=$1 root=$2 module=$3 jar=$4
  if [[ ${FREEZEFRAME_SKIP_BUILD-} != 1 ]] && [[ ! -f $jar ||
    -n $(find "$root"/*/src/main "$root/$module/src/main" -newer "$jar" -print -quit) ]]; then
    JAVA_HOME=$jdk mvn --batch-mode --quiet --threads 4 --file "$root/pom.xml" -Dquick \
      -Dmaven.test.skip -Dspotless.check.skip --projects "$module" --also-make package >&2 </dev/null
  fi
}
