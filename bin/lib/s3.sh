# Sourced by bin/test. s3:// URLs are tested with SeaweedFS. Where there is none, that test is skipped.

PATH=$PATH:$PWD/.tools/seaweedfs/bin
if ! command -v weed >/dev/null; then
  micromamba create --yes --quiet --prefix "$PWD/.tools/seaweedfs" --channel conda-forge seaweedfs ||
    echo "SeaweedFS could not be installed, so the test of S3 is skipped." >&2
fi
