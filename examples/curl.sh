#!/usr/bin/env bash
# Writes an item, finds it, and takes it down, with curl alone.
# Run it against `freshet demo`, or any loopback cluster with Quillmarket's groups.
set -euo pipefail
url=${FRESHET_URL:-http://127.0.0.1:7400}
url=${url%%,*} # the first of several gateways
id=example-$RANDOM$RANDOM

# Sends the lines on standard input, and prints a token that covers them all.
write() {
  curl -fsS -o /dev/null -D - "$url/v1/changes" --data-binary @- |
    sed -n 's/^Freshet-Token: \([^[:space:]]*\).*/\1/p'
}

# Searches, once the write with the given token is searchable.
search() {
  curl -fsS "$url/v1/search" -d '{"q": "zwieback", "filter": {"id": "'"$id"'"}, "wait_for": "'"$1"'"}'
}

echo "Two sources write their parts of one record:"
token=$(
  write <<LINES
{"id": "$id", "group": "catalog", "version": 1, "fields": {"title": "Zwieback, twice baked"}}
{"id": "$id", "group": "quality", "version": 1, "fields": {"score": 0.9}}
LINES
)
search "$token"

echo "A takedown hides it:"
token=$(
  write <<LINES
{"id": "$id", "group": "moderation", "version": 1, "fields": {"state": "taken_down"}}
LINES
)
search "$token"
