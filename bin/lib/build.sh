# Sourced in a checkout, with $root set. ensure_built sets $lib to a folder of up-to-date jars.
#
# Maven runs on a copy of the sources, so it never meets another build of the checkout. Each result
# gets a folder of its own that is never written again, so neither a rebuild nor `mvnw clean` can break a
# running node.

builds=$root/.tools/launcher

sources() {
  (cd "$root" && find pom.xml ./*/pom.xml ./*/src/main "$@")
}

is_current() {
  [[ -e $builds/current/started && -z $(sources -newer "$builds/current/started" -print -quit) ]]
}

build() {
  local work=$builds/work result jars jar
  echo "freshet: building (the first time also downloads libraries)" >&2
  result=$(mktemp -d "$builds/build.XXXXXX")
  chmod 755 "$result"
  # Always from nothing: Maven keeps what it made from files that have since been deleted.
  rm -rf "$work"
  mkdir "$work" "$result/lib"
  touch "$result/started"
  (cd "$root" && tar -cf - mvnw .mvn pom.xml ./*/pom.xml ./*/src/main) | tar -xf - -C "$work"
  if ! (cd "$work" && ./mvnw -B -T 1C -Dquick -Dmaven.test.skip package) \
    >"$builds/build.log" 2>&1 </dev/null; then
    rm -rf "$result"
    tail -n 30 "$builds/build.log" >&2
    echo "freshet: the build failed; the whole log is $builds/build.log" >&2
    exit 1
  fi
  IFS=: read -r -a jars <<<"$(<"$work/testbed/target/classpath")"
  for jar in "${jars[@]}" "$work"/testbed/target/freshet-testbed-*.jar; do
    case ${jar##*/} in
      freshet-*) cp "$jar" "$result/lib/" ;;
      *) ln -sf "$jar" "$result/lib/" ;;
    esac
  done
  cp "$work/cli/src/main/resources/io/freshet/cli/cluster/node.options" "$result/lib/"
  cp "$work/cli/target/classpath" "$result/product-classpath"
  ln -sfn "$result" "$builds/current"
}

# Deletes the builds that are over a day old and that no process uses.
prune() {
  local running old
  running=$(ps -A -ww -o args=) || return 0
  find "$builds" -maxdepth 1 -name 'build.*' -type d -mtime +0 | while read -r old; do
    [[ $running == *"$old"* ]] || rm -rf "$old"
  done
}

ensure_built() {
  if ! is_current; then
    mkdir -p "$builds"
    (
      # macOS has lockf in place of flock.
      if command -v flock >/dev/null; then flock 9; else lockf 9; fi
      is_current || { build && prune; }
    ) 9>"$builds/lock"
  fi
  lib=$(cd "$builds/current" && pwd -P)/lib
}
