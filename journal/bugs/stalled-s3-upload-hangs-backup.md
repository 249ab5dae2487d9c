# stalled-s3-upload-hangs-backup

Status: fixed
Rank: 2

One connection that stopped reading hung a backup.

## Who found it, and how it showed

A tester, a model that wrote none of the code, found it in 0.5.0. The job was still at 0% after 170 s.

## The cause

A socket's timeout covers only reads.

## The fix

An upload has a minute, and is then sent again with twice the time, up to three times. It runs on a virtual thread, whose interrupt closes the socket. Every other attempt has ten minutes.

## The test

`UnrulyServerTest`.

## The cost

A link that needs over a minute for 8 MB sends a part more than once.
