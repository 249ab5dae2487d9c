# Sourced by the other scripts: exports JAVA_HOME as a JDK 25 or newer, or exits.

is_jdk_25() {
  [[ -x $1/bin/java && -r $1/release ]] &&
    [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= 25))
}

find_jdk() {
  local on_path home
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for home in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_jdk_25 "$home"; then
      export JAVA_HOME=$home
      return
    fi
  done
  echo "freshet: no JDK 25 was found. Install one, or point JAVA_HOME at it." >&2
  exit 1
}

find_jdk
