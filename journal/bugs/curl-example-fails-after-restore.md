# curl-example-fails-after-restore

Status: fixed
Rank: 3

`examples/curl.sh` failed with 400 on any restored cluster.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

The first search was refused.

## Cause

The example kept only the digits, dots and underscores of a token, and a restored cluster's tokens begin with a
hexadecimal prefix.

## Fix

It keeps the whole header value.

## Test

`ExamplesTest.curlExampleWorksOnARestoredCluster`.

## Cost

Nothing.
