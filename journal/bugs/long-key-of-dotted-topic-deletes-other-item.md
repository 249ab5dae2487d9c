# long-key-of-dotted-topic-deletes-other-item

Status: fixed
Rank: 2

The subject `videos-key` counted as proof for the topic `search.videos`.

## Who found it, and how it showed

A tester of the fixes for encodings, a model that wrote none of them. The registry was a stand-in.

## The cause

A prefix was allowed for mirrored topics.

## The fix

Only the topic's own subject counts.

## The test

It has none but the tester's case.

## The cost

On a mirrored topic, such a key is a dead letter until one of another length has come.
