# shellcheck shell=bash
# build_tool JDK ROOT MODULE JAR builds a development tool if a source is newer than its jar,
# unless FREEZEFRAME_SKIP_BUILD=1.
build_tool() {
  local jdk=$1 root=$2 module=$3 jar=$4
  [[ ${FREEZEFRAME_SKIP_BUILD-} != 1 ]] || return 0
  {
    # The launcher's builds take the same lock, because they write the same modules.
    flock 9
    if [[ ! -f $jar ||
      -n $(find "$root"/*/src/main "$root/$module/src/main" -newer "$jar" -print -quit) ]]; then
      JAVA_HOME=$jdk mvn --batch-mode --quiet --threads 4 --file "$root/pom.xml" -Dquick \
        -Dmaven.test.skip -Dspotless.check.skip --projects "$module" --also-make package \
        >&2 </dev/null 9<&-
    fi
  } 9<"$root"
}
