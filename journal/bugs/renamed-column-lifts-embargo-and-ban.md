# renamed-column-lifts-embargo-and-ban

Status: fixed
Rank: 1

A renamed column emptied a time of `serve`, or the link to a banned creator.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. After two columns were renamed under real Debezium, an edit of each title served both hidden videos.

## The cause

`KeyDrift` guarded only the fields of `hide_when`.

## The fix

It guards `Configuration.hidingFields`, in events, lookups and the replies of derivers.

## The test

`KeyDriftTest`, which fails without the fix for a bound, a link and an input.

## The cost

An event that leaves out such a field on purpose, beside a key that nothing reads, is now a dead letter. Its producer must send `null`, or the key must be listed in `paths.ignore`. This holds from `upgrade finish` on.
