# long-key-read-as-avro-deletes-other-item

Status: fixed
Rank: 2

A plain 8-byte key was taken for Avro, and its tombstone deleted another item.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. The tombstone of item 44080129 deleted item 10000.

## The cause

Any key that began with a zero byte and fitted the schema which its next bytes spell counted as framed.

## The fix

A key of eight bytes that gives a single value needs proof: the registry lists its schema under the topic's key, or a key of another length has used it there. Where a registry lists no subjects, a string passes without that, since few numbers spell one. A key that gives a record needs `paths.key`, which states its encoding.

## The test

`SchemaRegistryTest.keyOfEightBytesIsFramedOnlyIfItsSchemaIsTheTopics`, with a stand-in for the registry.

## The cost

One more request for each such schema and topic. With another strategy for subjects, an 8-byte key can become a dead letter until a key of another length has come.
