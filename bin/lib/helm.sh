# Sourced by bin/test. The chart is tested with real Helm. Where there is none, that test is skipped.

PATH=$PATH:$PWD/.tools/helm/bin
if ! command -v helm >/dev/null; then
  micromamba create --yes --quiet --prefix "$PWD/.tools/helm" --channel conda-forge kubernetes-helm ||
    echo "Helm could not be installed, so the chart's test is skipped." >&2
fi
